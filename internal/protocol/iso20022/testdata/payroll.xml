<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>PAY-2030-01</MsgId>
      <CreDtTm>2030-01-25T08:00:00Z</CreDtTm>
      <NbOfTxs>2</NbOfTxs>
      <CtrlSum>34.955</CtrlSum>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>0001</EndToEndId><UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>
      <IntrBkSttlmAmt Ccy="USD">33.95</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Åkesson &amp; Söner</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>LAAASEL0XXX</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>LAABUSL0</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Ada Berg</Nm></Cdtr>
      <CdtrAcct><Id><IBAN>SE4550000000058398257466</IBAN></Id></CdtrAcct>
      <RmtInf><Ustrd>Salary</Ustrd><Ustrd>January</Ustrd></RmtInf>
    </CdtTrfTxInf>
    <CdtTrfTxInf>
      <PmtId><EndToEndId>0002</EndToEndId></PmtId>
      <IntrBkSttlmAmt Ccy="KWD">1.005</IntrBkSttlmAmt>
      <ChrgBr>SLEV</ChrgBr>
      <Dbtr><Nm>Åkesson &amp; Söner</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>LAAASEL0</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><ClrSysMmbId><MmbId>000000010</MmbId></ClrSysMmbId></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Noor Haddad</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>

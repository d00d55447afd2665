package paymentfile

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lindqvist-cooperative/ledger/internal/protocol/iso20022"
)

// admittedChildren lists, for each element that can decide whether, when or to whom to pay, the children
// that are honored or that only inform the creditor. Any other is refused: intermediaries, settlement
// accounts and reimbursement agents, and also misspellings and the additions of later versions.
var admittedChildren = []struct {
	path  string
	names []string
}{
	{"AppHdr", strings.Fields("CharSet Fr To BizMsgIdr MsgDefIdr BizSvc MktPrctc CreDt BizPrcgDt PssblDplct Prty Rltd")},
	{"GrpHdr", strings.Fields("MsgId CreDtTm XpryDtTm BtchBookg IntrBkSttlmDt SttlmInf PmtTpInf InstgAgt InstdAgt Authstn GrpRtr OrgnlGrpInf")},
	{"GrpHdr/SttlmInf", strings.Fields("SttlmMtd ClrSys")},
	{"GrpHdr/SttlmInf/ClrSys", strings.Fields("Prtry")},
	{"CdtTrfTxInf", strings.Fields(`PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq AccptncDtTm PoolgAdjstmntDt
		InstdAmt XchgRate AgrdRate ChrgBr ChrgsInf MndtRltdInf PrvsInstgAgt PrvsInstgAgtAcct PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2
		PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct InstgAgt InstdAgt UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt
		CdtrAgtAcct Cdtr CdtrAcct UltmtCdtr InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg Tax RltdRmtInf RmtInf SplmtryData`)},
	{"CdtTrfTxInf/PmtId", strings.Fields("InstrId EndToEndId TxId UETR ClrSysRef")},
	{"CdtTrfTxInf/SttlmTmReq", strings.Fields("CLSTm TillTm FrTm RjctTm")},
	{"Assgnmt", strings.Fields("Id Assgnr Assgne CreDtTm Case OrgnlGrpInfAndCxl")},
	{"TxInf", strings.Fields(`RtrId CxlId Case OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR OrgnlClrSysRef OrgnlIntrBkSttlmAmt
		OrgnlIntrBkSttlmDt PmtTpInf RtrdIntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq RtrdInstdAmt XchgRate AgrdRate CompstnAmt ChrgBr ChrgsInf
		ClrSysRef InstgAgt InstdAgt Assgnr Assgne RtrChain RtrRsnInf CxlRsnInf OrgnlTxRef SplmtryData`)},
	{"TxInf/SttlmTmReq", strings.Fields("CLSTm TillTm FrTm RjctTm")},
	// A return uses the accounts of its original, so DbtrAgtAcct and CdtrAgtAcct could not be honored.
	{"TxInf/RtrChain", strings.Fields("UltmtDbtr Dbtr DbtrAcct InitgPty DbtrAgt PrvsInstgAgt1 PrvsInstgAgt2 PrvsInstgAgt3 CdtrAgt Cdtr CdtrAcct UltmtCdtr")},
}

// joinSections returns an element below which paths start with AppHdr, GrpHdr or CdtTrfTxInf.
func joinSections(source *iso20022.Payment) *iso20022.Element {
	root := &iso20022.Element{Children: []*iso20022.Element{source.GroupHeader, source.Transaction}}
	if source.BusinessHeader != nil {
		root.Children = append(root.Children, source.BusinessHeader)
	}
	return root
}

// checkInstructions refuses a payment that asks for anything but one direct settlement on this ledger.
func checkInstructions(source *iso20022.Payment, ledgerName string) error {
	root := joinSections(source)
	for _, code := range [][2]string{
		{"GrpHdr/SttlmInf/SttlmMtd", "CLRG"}, {"GrpHdr/SttlmInf/ClrSys/Prtry", ledgerName},
		{"GrpHdr/PmtTpInf/ClrChanl", "RTGS"}, {source.Transaction.Name + "/PmtTpInf/ClrChanl", "RTGS"},
	} {
		if value := root.GetValue(code[0]); root.FindChild(code[0]) != nil && !strings.EqualFold(value, code[1]) {
			return iso20022.NewError("AG03", "%s is %.40q, expected %q: the money would also move outside this ledger", code[0], value, code[1])
		}
	}
	for _, admitted := range admittedChildren {
		parent := root.FindChild(admitted.path)
		if parent == nil {
			continue
		}
		for _, child := range parent.Children {
			if !slices.Contains(admitted.names, child.Name) {
				return iso20022.NewError("CH17", "%s/%.40s is not admitted: the ledger settles an original message directly between DbtrAgt and CdtrAgt", admitted.path, child.Name)
			}
		}
	}
	messageType := source.Definition[:len(iso20022.TypeTransfer)]
	switch definition := root.GetValue("AppHdr/MsgDefIdr"); {
	case definition != "" && !strings.Contains(definition, messageType):
		return iso20022.NewError("FF01", "AppHdr/MsgDefIdr is %.40q, expected a version of %s", definition, messageType)
	case isCopy(source) && !iso20022.IsProvided(cmp.Or(root.GetValue("CdtTrfTxInf/PmtId/UETR"), root.GetValue("TxInf/RtrId"), root.GetValue("TxInf/CxlId"))):
		return iso20022.NewError("CH21", "AppHdr/PssblDplct is set, but there is no UETR, RtrId or CxlId by which to find the original")
	case isTrue(root, "GrpHdr/GrpRtr") || isTrue(root, "Assgnmt/OrgnlGrpInfAndCxl/GrpCxl"):
		return iso20022.NewError("CH17", "GrpRtr or GrpCxl is true, but the ledger acts on single transfers; list each one in a TxInf")
	}
	return nil
}

// isCopy reports whether the business header says that another message can have carried the payment.
func isCopy(source *iso20022.Payment) bool {
	header := source.BusinessHeader
	return header.FindChild("CpyDplct") != nil || isTrue(header, "PssblDplct")
}

func isTrue(parent *iso20022.Element, path string) bool {
	return !slices.Contains([]string{"", "false", "0"}, parent.GetValue(path))
}

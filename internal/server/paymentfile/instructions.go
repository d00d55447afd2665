package paymentfile

import (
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
	{"GrpHdr", strings.Fields("MsgId CreDtTm XpryDtTm BtchBookg IntrBkSttlmDt SttlmInf PmtTpInf InstgAgt InstdAgt")},
	{"GrpHdr/SttlmInf", strings.Fields("SttlmMtd ClrSys")},
	{"GrpHdr/SttlmInf/ClrSys", strings.Fields("Prtry")},
	{"CdtTrfTxInf", strings.Fields(`PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmIndctn SttlmTmReq AccptncDtTm PoolgAdjstmntDt
		InstdAmt XchgRate AgrdRate ChrgBr ChrgsInf MndtRltdInf PrvsInstgAgt PrvsInstgAgtAcct PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2
		PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct InstgAgt InstdAgt UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt DbtrAgtAcct CdtrAgt
		CdtrAgtAcct Cdtr CdtrAcct UltmtCdtr InstrForCdtrAgt InstrForNxtAgt Purp RgltryRptg Tax RltdRmtInf RmtInf SplmtryData`)},
	{"CdtTrfTxInf/PmtId", strings.Fields("InstrId EndToEndId TxId UETR ClrSysRef")},
	{"CdtTrfTxInf/SttlmTmReq", strings.Fields("CLSTm TillTm FrTm RjctTm")},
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
		{"GrpHdr/PmtTpInf/ClrChanl", "RTGS"}, {"CdtTrfTxInf/PmtTpInf/ClrChanl", "RTGS"},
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
	switch definition := root.GetValue("AppHdr/MsgDefIdr"); {
	case definition != "" && !strings.Contains(definition, "pacs.008"):
		return iso20022.NewError("FF01", "AppHdr/MsgDefIdr is %.40q, expected a version of pacs.008", definition)
	case isCopy(source) && root.GetValue("CdtTrfTxInf/PmtId/UETR") == "":
		return iso20022.NewError("CH21", "AppHdr/PssblDplct is set, but there is no UETR by which to find the original")
	}
	return nil
}

// isCopy reports whether the business header says that another message can have carried the payment.
func isCopy(source *iso20022.Payment) bool {
	header := source.BusinessHeader
	return header.FindChild("CpyDplct") != nil || !slices.Contains([]string{"", "false", "0"}, header.GetValue("PssblDplct"))
}

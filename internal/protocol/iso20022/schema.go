package iso20022

import (
	"encoding/xml"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"
)

// componentDefinitions has the children, in order, of the components that a camt.053.001.08 shares with a pacs.008.
// NAME:TYPE occurs at most once. The suffix ! requires it, * lets it repeat, and *N lets it occur N times. A TYPE is
// a component, a key of textPatterns, or a maximum length. A definition that starts with | is a choice.
var componentDefinitions = map[string]string{
	"Transaction": "PmtId:PaymentID InstdAmt:Amount UltmtDbtr:Party Dbtr:Party DbtrAcct:Account Cdtr:Party CdtrAcct:Account UltmtCdtr:Party Purp:Code RmtInf:Remittance",
	"PaymentID":   "InstrId:35 EndToEndId:35 TxId:35",
	"Code":        "| Cd:4 Prtry:35",
	"IssuedCode":  "CdOrPrtry:Code! Issr:35",

	"Party": "Nm:140 PstlAdr:Address Id:PartyID CtryOfRes:Country CtctDtls:Contact",
	"Address": `AdrTp:AddressType Dept:70 SubDept:70 StrtNm:70 BldgNb:16 BldgNm:35 Flr:70 PstBx:16 Room:70 PstCd:16 TwnNm:35 TwnLctnNm:35 DstrctNm:35
		CtrySubDvsn:35 Ctry:Country AdrLine:70*7`,
	"AddressType":      "| Cd:AddressCode Prtry:OtherAddressType",
	"OtherAddressType": "Id:FourCharacters! Issr:35! SchmeNm:35",
	"PartyID":          "| OrgId:Organization PrvtId:Person",
	"Organization":     "AnyBIC:BIC LEI:LEI Othr:OtherPartyID*",
	"Person":           "DtAndPlcOfBirth:Birth Othr:OtherPartyID*",
	"Birth":            "BirthDt:Date! PrvcOfBirth:35 CityOfBirth:35! CtryOfBirth:Country!",
	"OtherPartyID":     "Id:35! SchmeNm:Code Issr:35",
	"Contact": `NmPrfx:NamePrefix Nm:140 PhneNb:Phone MobNb:Phone FaxNb:Phone EmailAdr:2048 EmailPurp:35 JobTitl:35 Rspnsblty:35 Dept:70
		Othr:OtherContact* PrefrdMtd:ContactMethod`,
	"OtherContact": "ChanlTp:4! Id:128",

	"Account":        "Id:AccountID! Tp:Code Ccy:Currency Nm:70 Prxy:Proxy",
	"AccountID":      "| IBAN:IBAN Othr:OtherAccountID",
	"OtherAccountID": "Id:34! SchmeNm:Code Issr:35",
	"Proxy":          "Tp:Code Id:2048!",

	"Remittance":         "Ustrd:140* Strd:Structured*",
	"Structured":         "RfrdDocInf:Document* RfrdDocAmt:Amounts CdtrRefInf:Reference Invcr:Party Invcee:Party TaxRmt:Tax GrnshmtRmt:Garnishment AddtlRmtInf:140*3",
	"Document":           "Tp:DocumentType Nb:35 RltdDt:Date LineDtls:Line*",
	"DocumentType":       "CdOrPrtry:DocumentTypeChoice! Issr:35",
	"DocumentTypeChoice": "| Cd:DocumentCode Prtry:35",
	"Line":               "Id:LineID*! Desc:2048 Amt:Amounts",
	"LineID":             "Tp:IssuedCode Nb:35 RltdDt:Date",
	"Amounts":            "DuePyblAmt:Amount DscntApldAmt:TypedAmount* CdtNoteAmt:Amount TaxAmt:TypedAmount* AdjstmntAmtAndRsn:Adjustment* RmtdAmt:Amount",
	"TypedAmount":        "Tp:Code Amt:Amount!",
	"Adjustment":         "Amt:Amount! CdtDbtInd:Direction Rsn:4 AddtlInf:140",
	"Reference":          "Tp:ReferenceType Ref:35",
	"ReferenceType":      "CdOrPrtry:ReferenceChoice! Issr:35",
	"ReferenceChoice":    "| Cd:ReferenceCode Prtry:35",
	"Garnishment":        "Tp:IssuedCode! Grnshee:Party GrnshmtAdmstr:Party RefNb:140 Dt:Date RmtdAmt:Amount FmlyMdclInsrncInd:Boolean MplyeeTermntnInd:Boolean",

	"Tax": `Cdtr:TaxCreditor Dbtr:TaxDebtor UltmtDbtr:TaxDebtor AdmstnZone:35 RefNb:140 Mtd:35 TtlTaxblBaseAmt:Amount TtlTaxAmt:Amount Dt:Date
		SeqNb:Number Rcrd:TaxRecord*`,
	"TaxCreditor":      "TaxId:35 RegnId:35 TaxTp:35",
	"TaxDebtor":        "TaxId:35 RegnId:35 TaxTp:35 Authstn:TaxAuthorization",
	"TaxAuthorization": "Titl:35 Nm:140",
	"TaxRecord":        "Tp:35 Ctgy:35 CtgyDtls:35 DbtrSts:35 CertId:35 FrmsCd:35 Prd:TaxPeriod TaxAmt:TaxAmount AddtlInf:140",
	"TaxPeriod":        "Yr:Date Tp:PeriodCode FrToDt:DateRange",
	"DateRange":        "FrDt:Date! ToDt:Date!",
	"TaxAmount":        "Rate:Rate TaxblBaseAmt:Amount TtlAmt:Amount Dtls:TaxDetails*",
	"TaxDetails":       "Prd:TaxPeriod Amt:Amount!",
}

var textPatterns = map[string]string{
	"Country": "[A-Z]{2}", "Currency": "[A-Z]{3}", "FourCharacters": "[a-zA-Z0-9]{4}", "Phone": `\+\d{1,3}-[\d()+-]{1,30}`,
	"BIC": "[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?", "LEI": `[A-Z0-9]{18}\d{2}`, "IBAN": `[A-Z]{2}\d{2}[a-zA-Z0-9]{1,30}`,
	"Date": `\d{4}-\d\d-\d\d(Z|[+-](0\d|1[0-3]):[0-5]\d|[+-]14:00)?`, "Boolean": "true|false|0|1", "Direction": "CRDT|DBIT",
	"Amount": `\+?(\d{1,13}(\.\d{0,5})?|\d{1,16}(\.\d{0,2})?|\d{1,18}|\.\d{1,5})`, "Number": `[+-]?\d{1,18}`, "Rate": `[+-]?(\d(\.\d{0,10})?|\d{1,3}(\.\d{0,8})?)`,
	"AddressCode": "ADDR|PBOX|HOME|BIZZ|MLTO|DLVY", "NamePrefix": "DOCT|MADM|MISS|MIST|MIKS", "ContactMethod": "LETT|MAIL|PHON|FAXX|CELL",
	"DocumentCode":  "MSIN|CNFA|DNFA|CINV|CREN|DEBN|HIRI|SBIN|CMCN|SOAC|DISP|BOLD|VCHR|AROI|TSUT|PUOR",
	"ReferenceCode": "RADM|RPIN|FXDR|DISP|PUOR|SCOR", "PeriodCode": "MM0[1-9]|MM1[0-2]|QTR[1-4]|HLF[12]",
}

// elementRule is what the schema permits for the elements with one name in a component.
type elementRule struct {
	name, typeName       string
	isRequired, isChoice bool
	maxCount, maxLength  int // Zero is unlimited.
	pattern              *regexp.Regexp
	children             []elementRule
}

var (
	childDefinitionPattern = regexp.MustCompile(`^(\w+):(\w+)(\*(\d*))?(!?)$`)
	currencyPattern        = regexp.MustCompile("^" + textPatterns["Currency"] + "$")
	getTransactionRule     = sync.OnceValue(func() elementRule { return parseRule(transactionElement + ":Transaction") })
)

func parseRule(definition string) elementRule {
	parts := childDefinitionPattern.FindStringSubmatch(definition)
	rule := elementRule{name: parts[1], typeName: parts[2], isRequired: parts[5] != "", maxCount: 1}
	if parts[3] != "" {
		rule.maxCount, _ = strconv.Atoi(parts[4])
	}
	rule.maxLength, _ = strconv.Atoi(rule.typeName)
	if pattern, isText := textPatterns[rule.typeName]; isText {
		rule.pattern = regexp.MustCompile("^(" + pattern + ")$")
	}
	children, isChoice := strings.CutPrefix(componentDefinitions[rule.typeName], "|")
	for child := range strings.FieldsSeq(children) {
		rule.isChoice, rule.children = isChoice, append(rule.children, parseRule(child))
	}
	if rule.maxLength == 0 && rule.pattern == nil && rule.children == nil {
		panic(fmt.Sprintf("the type of %s is undefined", definition))
	}
	return rule
}

// copyValidContent returns element without the descendants that r forbids, or nil if nothing valid remains.
func (r *elementRule) copyValidContent(element *Element) *Element {
	if r.children == nil {
		return r.copyValidText(element)
	}
	copied := &Element{Name: r.name}
	for index := range r.children {
		rule, count := &r.children[index], 0
		for _, child := range element.Children {
			if child.Name != rule.name || (count > 0 && count == rule.maxCount) {
				continue
			}
			if valid := rule.copyValidContent(child); valid != nil {
				copied.Children, count = append(copied.Children, valid), count+1
			}
		}
		if count == 0 && rule.isRequired {
			return nil
		} else if count > 0 && r.isChoice {
			break
		}
	}
	if len(copied.Children) == 0 {
		return nil
	}
	return copied
}

func (r *elementRule) copyValidText(element *Element) *Element {
	copied := &Element{Name: r.name, Text: element.Text}
	if r.pattern != nil {
		copied.Text = strings.TrimSpace(element.Text)
	}
	isValid := copied.Text != "" && !strings.ContainsFunc(copied.Text, isForbiddenInXML) &&
		(r.maxLength == 0 || utf8.RuneCountInString(copied.Text) <= r.maxLength) && (r.pattern == nil || r.pattern.MatchString(copied.Text))
	switch {
	case !isValid:
	case r.typeName == "Amount":
		copied.Attributes, isValid = []xml.Attr{newCurrencyAttribute(element.getCurrency())}, currencyPattern.MatchString(element.getCurrency())
	case r.typeName == "Date":
		date, err := time.Parse(time.DateOnly, copied.Text[:len(time.DateOnly)])
		isValid = err == nil && date.Year() > 0
	}
	if !isValid {
		return nil
	}
	return copied
}

func isForbiddenInXML(character rune) bool {
	return (character < ' ' && !slices.Contains([]rune("\t\n\r"), character)) || character == 0xFFFE || character == 0xFFFF
}

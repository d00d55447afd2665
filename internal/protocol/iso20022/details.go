package iso20022

// PaymentDetails is the party data of a payment. The tag iso is a field's path below CdtTrfTxInf, and the fields are
// in the order of the schema. The other tags drive both the validation and the OpenAPI document.
type PaymentDetails struct {
	InstructionID     string           `json:"instruction_id,omitzero" proto:"1" iso:"PmtId/InstrId" maxLength:"35"`
	EndToEndID        string           `json:"end_to_end_id,omitzero" proto:"2" iso:"PmtId/EndToEndId" maxLength:"35" doc:"NOTPROVIDED by default."`
	TransactionID     string           `json:"transaction_id,omitzero" proto:"3" iso:"PmtId/TxId" maxLength:"35"`
	InstructedAmount  *Money           `json:"instructed_amount,omitzero" proto:"4" iso:"InstdAmt" doc:"What the debtor ordered, before charges and conversion."`
	ExchangeRate      string           `json:"exchange_rate,omitzero" proto:"5" iso:"XchgRate" maxLength:"12" pattern:"^[0-9]{1,11}([.][0-9]{1,10})?$"`
	ChargeBearer      string           `json:"charge_bearer,omitzero" proto:"6" iso:"ChrgBr" pattern:"^(DEBT|CRED|SHAR|SLEV)$" doc:"SLEV by default."`
	Charges           []Charge         `json:"charges,omitzero" proto:"7" iso:"ChrgsInf"`
	UltimateDebtor    *Party           `json:"ultimate_debtor,omitzero" proto:"8" iso:"UltmtDbtr"`
	Debtor            Party            `json:"debtor" proto:"9" iso:"Dbtr" doc:"The customer who pays."`
	DebtorAccount     *CustomerAccount `json:"debtor_account,omitzero" proto:"10" iso:"DbtrAcct"`
	Creditor          Party            `json:"creditor" proto:"11" iso:"Cdtr" doc:"The customer who is paid."`
	CreditorAccount   *CustomerAccount `json:"creditor_account,omitzero" proto:"12" iso:"CdtrAcct"`
	UltimateCreditor  *Party           `json:"ultimate_creditor,omitzero" proto:"13" iso:"UltmtCdtr"`
	Purpose           string           `json:"purpose,omitzero" proto:"14" iso:"Purp/Cd" pattern:"^[A-Z0-9]{4}$" example:"SALA"`
	RemittanceLines   []string         `json:"remittance_lines,omitzero" proto:"15" iso:"RmtInf/Ustrd" maxLength:"140"`
	CreditorReference string           `json:"creditor_reference,omitzero" proto:"16" iso:"RmtInf/Strd/CdtrRefInf/Ref" maxLength:"35"`
}

// Money is an amount in any currency. It moves nothing on the ledger.
type Money struct {
	Amount   string `json:"amount" proto:"1" iso:"#" pattern:"^[0-9]{1,13}([.][0-9]{1,5})?$"`
	Currency string `json:"currency" proto:"2" iso:"@Ccy" pattern:"^[A-Z]{3}$"`
}

// Charge is a fee that an agent has taken or is owed.
type Charge struct {
	Amount   string `json:"amount" proto:"1" iso:"Amt/#" pattern:"^[0-9]{1,13}([.][0-9]{1,5})?$"`
	Currency string `json:"currency" proto:"2" iso:"Amt/@Ccy" pattern:"^[A-Z]{3}$"`
	// At least one of AgentBIC and AgentName is required.
	AgentBIC  string `json:"agent_bic,omitzero" proto:"3" iso:"Agt/FinInstnId/BICFI" pattern:"^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$"`
	AgentName string `json:"agent_name,omitzero" proto:"4" iso:"Agt/FinInstnId/Nm" maxLength:"140"`
}

// Party is a customer. It has at most one of Organization and Person.
type Party struct {
	Name               string         `json:"name" proto:"1" iso:"Nm" maxLength:"140"`
	Address            *PostalAddress `json:"address,omitzero" proto:"2" iso:"PstlAdr"`
	Organization       *Organization  `json:"organization,omitzero" proto:"3" iso:"Id/OrgId"`
	Person             *Person        `json:"person,omitzero" proto:"4" iso:"Id/PrvtId"`
	CountryOfResidence string         `json:"country_of_residence,omitzero" proto:"5" iso:"CtryOfRes" pattern:"^[A-Z]{2}$"`
}

// PostalAddress is a structured address, free lines, or both.
type PostalAddress struct {
	Street         string   `json:"street,omitzero" proto:"1" iso:"StrtNm" maxLength:"70"`
	BuildingNumber string   `json:"building_number,omitzero" proto:"2" iso:"BldgNb" maxLength:"16"`
	PostalCode     string   `json:"postal_code,omitzero" proto:"3" iso:"PstCd" maxLength:"16"`
	Town           string   `json:"town,omitzero" proto:"4" iso:"TwnNm" maxLength:"35"`
	Region         string   `json:"region,omitzero" proto:"5" iso:"CtrySubDvsn" maxLength:"35"`
	Country        string   `json:"country,omitzero" proto:"6" iso:"Ctry" pattern:"^[A-Z]{2}$"`
	Lines          []string `json:"lines,omitzero" proto:"7" iso:"AdrLine" maxLength:"70" maxItems:"7"`
}

// Organization identifies a legal entity.
type Organization struct {
	BIC         string            `json:"bic,omitzero" proto:"1" iso:"AnyBIC" pattern:"^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$"`
	LEI         string            `json:"lei,omitzero" proto:"2" iso:"LEI" pattern:"^[A-Z0-9]{18}[0-9]{2}$"`
	Identifiers []PartyIdentifier `json:"identifiers,omitzero" proto:"3" iso:"Othr"`
}

// Person identifies a natural person.
type Person struct {
	Birth       *Birth            `json:"birth,omitzero" proto:"1" iso:"DtAndPlcOfBirth"`
	Identifiers []PartyIdentifier `json:"identifiers,omitzero" proto:"2" iso:"Othr"`
}

// Birth is the date and location of a person's birth.
type Birth struct {
	Date    string `json:"date" proto:"1" iso:"BirthDt" format:"date"`
	City    string `json:"city" proto:"2" iso:"CityOfBirth" maxLength:"35"`
	Country string `json:"country" proto:"3" iso:"CtryOfBirth" pattern:"^[A-Z]{2}$"`
}

// PartyIdentifier is for example a passport number or a tax ID.
type PartyIdentifier struct {
	ID     string `json:"id" proto:"1" iso:"Id" maxLength:"35"`
	Scheme string `json:"scheme,omitzero" proto:"2" iso:"SchmeNm/Cd" pattern:"^[A-Z0-9]{1,4}$" example:"CCPT"`
	Issuer string `json:"issuer,omitzero" proto:"3" iso:"Issr" maxLength:"35"`
}

// CustomerAccount is a customer's account at a member. It has exactly one of IBAN and Number.
type CustomerAccount struct {
	IBAN   string `json:"iban,omitzero" proto:"1" iso:"Id/IBAN" pattern:"^[A-Z]{2}[0-9]{2}[A-Z0-9]{1,30}$"`
	Number string `json:"number,omitzero" proto:"2" iso:"Id/Othr/Id" maxLength:"34"`
}

package ceremony

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
	"github.com/lindqvist-cooperative/ledger/internal/protocol/protocoltest"
	"github.com/lindqvist-cooperative/ledger/internal/server/config"
)

const header = protocol.BalancesHeader + "\n"

func convertBalances(text string) (string, error) {
	balances, err := ReadBalances(strings.NewReader(text), BalanceRules{MemberNames: []string{"a", "b"}, AddsCurrencies: true})
	if err != nil {
		return "", err
	}
	var canonical bytes.Buffer
	err = balances.WriteCanonical(&canonical)
	return canonical.String(), err
}

func TestSavedFormsGiveOneCanonicalFile(t *testing.T) {
	const expected = header + "a,dinar,IQD,1234.500\na,yen,JPY,7\nb,main,USD,0.10\n"
	utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(expected, ",", "\t"))
	for _, text := range []string{
		expected, utf16Text, strings.ReplaceAll(expected, ",", ";"),
		"\uFEFF\"Member\",ACCOUNT, Currency ,Balance\r\n\"b\",main,usd, \"0.1\"\r\n\r\na,yen,JPY,7.00\r\n,,,\r\na,dinar,IQD,1234.5\r\n",
		"balance,note,currency,account,member\n7,\"x, y\",JPY,yen,a\n.1,,USD,main,b\n1234.5,,IQD,dinar,a\n",
	} {
		if actual, err := convertBalances(text); err != nil || actual != expected {
			t.Errorf("%q gives %q, error %v", text, actual, err)
		}
	}
}

func TestBalanceErrorsNameTheRow(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                "row 1: the file is empty",
		"a,x,USD,1\n":                     `row 1: the header needs exactly one column "member"`,
		header:                            "a header but no row",
		header + ",,,\n\n":                "a header but no row",
		header + "\nc,x,USD,1\n":          `row 3: member "c"`,
		header + "a,x y,USD,1\n":          "row 2: account",
		header + "a,x,ZZZ,1\n":            "row 2: currency",
		header + "a,x,USD,-1\n":           "row 2: balance",
		header + "a,x,USD,\n":             "row 2: balance",
		header + "a,x,USD,1.0005\n":       "row 2: balance: too many decimal digits",
		header + "a,x,USD,1.000\n":        "row 2: balance: ambiguous amount",
		header + "a,x,USD,\"1,000\"\n":    "row 2: balance",
		header + "a,x,USD,1,000\n":        "row 2: 5 fields",
		header + "a,\"x,USD,1\n":          "row 2",
		header + "a,x,USD,1\na,x,EUR,1\n": `row 3: account "x" of a is already in row 2`,
		header + "a,x,JPY,1\nb,x,JPY,18446744073709551615": "row 3: the balances in JPY add up",
	} {
		_, err := convertBalances(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestEveryTruncationOfTheBalancesIsDetected(t *testing.T) {
	const complete = header + "a,main,USD,1250.75\nb,main,USD,98000.25\n"
	for size := range len(complete) + 1 {
		text := complete[:size]
		balances, err := ReadBalances(strings.NewReader(text), BalanceRules{MemberNames: []string{"a", "b"}, AddsCurrencies: true})
		if err == nil {
			require.True(t, strings.HasSuffix(text, "\n"), "%q is cut within a row", text)
			err = balances.CheckControlSum("USD:99251")
		}
		require.Equal(t, text == complete, err == nil, "%q gives the error %v", text, err)
	}
}

func FuzzReadBalances(f *testing.F) {
	f.Add(header + "b,main,usd,0.1\r\na,yen,JPY,7\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		if expected, err := convertBalances(text); err == nil {
			if actual, err := convertBalances(expected); err != nil || actual != expected {
				t.Errorf("the canonical file %q converts to %q, error %v", expected, actual, err)
			}
		}
	})
}

func createDescriptors(t *testing.T, regions ...string) (descriptors []*Descriptor) {
	for index, region := range regions {
		descriptor, err := NewDescriptor(t.Context(), protocol.Member{
			Name: fmt.Sprintf("bank-%d", index), Region: region, Address: fmt.Sprintf("127.0.0.1:%d", 7400+index), IsProducer: true, IsSigner: true,
		}, config.GenerateKeys(), nil)
		if err != nil {
			t.Fatal(err)
		}
		descriptors = append(descriptors, descriptor)
	}
	return descriptors
}

func TestDescriptorProvesPossessionOfEveryKey(t *testing.T) {
	descriptors := createDescriptors(t, "europe", "europe")
	descriptors[0].Member.Address = "127.0.0.1:1"
	require.ErrorContains(t, descriptors[0].Verify(), "administration key is missing or invalid")

	keys := config.GenerateKeys()
	claim := &Descriptor{FormatVersion: 1, Member: descriptors[1].Member, Signatures: map[config.Purpose]protocol.Signature{}}
	claim.Member.Keys = keys.GetPublicKeys()
	claim.Member.Keys.Consensus = descriptors[1].Member.Keys.Consensus
	for _, signing := range claim.listSigningKeys() {
		claim.Signatures[signing.purpose] = protocol.NewSigner(keys[signing.purpose]).Sign(claim.buildSignedMessage())
	}
	require.ErrorContains(t, claim.Verify(), "consensus key is missing or invalid")
}

func getTerms() Terms {
	return Terms{
		Name: "test", StartTime: protocoltest.NewFixture(4, 4, 4).Genesis.StartTime, Timing: protocol.GetDefaultTiming(), Parameters: protocol.GetDefaultParameters(),
		Currencies: []protocol.Currency{{Code: protocoltest.USD, Issuers: []protocol.Issuer{{Member: "bank-1"}, {Member: "bank-0"}}}, {Code: protocoltest.EUR}},
	}
}

func TestISOCurrencyKeepsItsExponent(t *testing.T) {
	_, err := ParseCurrency("JPY:2")
	require.ErrorContains(t, err, "differs from the ISO 4217 exponent 0")
	for _, text := range []string{"JPY:0", "XAU:4"} {
		if _, err := ParseCurrency(text); err != nil {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestAssemblyIgnoresOrder(t *testing.T) {
	descriptors, terms := createDescriptors(t, "a", "b", "c", "d"), getTerms()
	expected, _, err := Assemble(terms, descriptors)
	if err != nil {
		t.Fatal(err)
	}
	slices.Reverse(descriptors)
	slices.Reverse(terms.Currencies[0].Issuers)
	slices.Reverse(terms.Currencies)
	terms.StartTime = terms.StartTime.In(time.FixedZone("", 3600))
	if actual, _, err := Assemble(terms, descriptors); err != nil || actual.ComputeHash() != expected.ComputeHash() {
		t.Errorf("the order changed the genesis; error %v", err)
	}
	if warnings := ListWarnings(&expected.Configuration); len(warnings) > 0 {
		t.Errorf("unexpected warnings %q", warnings)
	}
}

func TestAssemblyExplainsWhatIsUnsafe(t *testing.T) {
	descriptors, terms := createDescriptors(t, "a", "a", "b", "c", "d", "e"), getTerms()
	genesis, _, err := Assemble(terms, descriptors)
	if err != nil {
		t.Fatal(err)
	}
	if warnings := ListWarnings(&genesis.Configuration); len(warnings) != 1 || !strings.Contains(warnings[0], "region a holds 2 of 6") {
		t.Errorf("warnings %q, expected one about region a", warnings)
	}
	_, _, err = Assemble(terms, descriptors[:3])
	require.ErrorContains(t, err, "fewer than 4 signers")
	_, _, err = Assemble(terms, append(descriptors, descriptors[0]))
	require.ErrorContains(t, err, "name bank-0 is already used")
	terms.Timing.DuplicateWindowMs = 1000
	_, _, err = Assemble(terms, descriptors)
	require.ErrorContains(t, err, "paid twice")
}

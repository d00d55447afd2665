package iso20022

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// listCostlyMemos returns memos without an EndToEndId whose elements are expensive to build.
func listCostlyMemos(t testing.TB) map[string][]byte {
	buildDocument := func(prefix, item string, itemCount int, suffix string) []byte {
		return []byte(MemoPrefix + `2,` + prefix + strings.Repeat(item, itemCount) + suffix)
	}
	const idPrefix = `"payment":{"PmtId":{"EndToEndId":{"a":[`
	memos := map[string][]byte{
		"children of the ID": buildDocument(idPrefix, `{"é.":""},`, 2900, `""]}}}}`),
		"members of payment": buildDocument(`"payment":{`, `"é":0,`, 4500, `"a":0}}`),
		"invalid names":      buildDocument(`"payment":{`, `"\x":0,`, 4500, `"a":0}}`),
		"numbers":            buildDocument(idPrefix, `0,`, 16_000, `0]}}}}`),
	}
	for name, document := range memos {
		var err error
		memos[name], err = compressMemo(document)
		require.NoError(t, err)
	}
	memos["uncompressed"] = buildDocument(idPrefix, `{"é.":""},`, 170, `""]}}}}`)
	return memos
}

func TestFindEndToEndIDBuildsNoElement(t *testing.T) {
	const maxAllocationCount = 100
	for name, memo := range listCostlyMemos(t) {
		require.Less(t, testing.AllocsPerRun(3, func() { require.Empty(t, FindEndToEndID(memo)) }), float64(maxAllocationCount), name)
	}
}

func TestFindEndToEndIDFollowsTheStructureOfTheMemo(t *testing.T) {
	const identifiers = `"PmtId":{"EndToEndId":"E1"}`
	for members, expected := range map[string]string{
		`"group":{"payment":{"PmtId":{"EndToEndId":"E2"}}},"payment":{` + identifiers + `}`:  "E1",
		`"message":"\"payment\":{\\","payment":{"A":["}",{"PmtId":""}],` + identifiers + `}`: "E1",
		` "p\u0061yment" :` + "\n" + `{ "PmtId" : { "EndToEndId" : "\u00e5\"" } }`:           `å"`,
		`"payment":{"A":""},"supplements":[{` + identifiers + `}]`:                           "",
		`"payment":[{` + identifiers + `}]`:                                                  "",
		`"payment":{"PmtId":{"EndToEndId":["E1","E2"]}}`:                                     "",
		`"payment":{"PmtId":{"EndToEndId":{"A":{"#":"E1"}}}}`:                                "",
		`"payment":{"PmtId":{"EndToEndId":"E1\`:                                              "",
	} {
		require.Equal(t, expected, FindEndToEndID([]byte(MemoPrefix+"2,"+members+"}")), members)
	}
}

func TestFindEndToEndIDEqualsTheDecodedPayment(t *testing.T) {
	for _, memo := range listMemoVariants() {
		actual := FindEndToEndID([]byte(memo))
		if payment, err := DecodeMemo(memo); err == nil {
			require.Equal(t, payment.Transaction.GetText("PmtId/EndToEndId"), actual, memo)
		}
	}
}

func BenchmarkFindEndToEndID(b *testing.B) {
	for name, memo := range listCostlyMemos(b) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				FindEndToEndID(memo)
			}
		})
	}
}

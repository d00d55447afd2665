package governance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

// buildListPayload fills an action with copies of item between prefix and suffix.
func buildListPayload(prefix, item, suffix string) []byte {
	const envelopeSizeBytes = 128
	items := strings.Repeat(item+",", (MaxActionSizeBytes-envelopeSizeBytes)/(len(item)+1))
	return []byte(`{"type":"vote","change":{` + prefix + items + item + suffix + `}}`)
}

func TestListOfIncompleteItemsIsRefusedAtItsFirstItem(t *testing.T) {
	const maxAllocationCount = 100
	for _, field := range []string{"admit", "ADMIT", "roles", "quota_weights", "updates", "currencies"} {
		for _, item := range []string{"{}", "0", "null", `""`, `{"a":0}`} {
			for _, suffix := range []string{`]`, `],"` + field + `":[]`} {
				payload := buildListPayload(`"`+field+`":[`, item, suffix)
				var err error
				allocationCount := testing.AllocsPerRun(1, func() { _, err = DecodeAction(payload, protocol.LatestVersion) })
				require.Error(t, err)
				require.NotContains(t, err.Error(), "for protocol version", "%s: the whole list of %s was encoded", field, item)
				require.Less(t, allocationCount, float64(maxAllocationCount), "%s: %s", field, item)
			}
		}
	}
}

func BenchmarkDecodeActionOfMaximumSize(b *testing.B) {
	for name, payload := range map[string][]byte{
		"empty members":     buildListPayload(`"admit":[`, "{}", "]"),
		"null memo keys":    buildListPayload(`"admit":[{"keys":{"memo":[`, "null", "]}}]"),
		"numeric memo keys": buildListPayload(`"admit":[{"keys":{"memo":[`, "0", "]}}]"),
		"empty issuers":     buildListPayload(`"currencies":[{"issuers":[`, "{}", "]}]"),
		"numeric names":     buildListPayload(`"suspend":[`, "0", "]"),
		"canonical names":   buildListPayload(`"suspend":[`, `""`, "]"),
		"canonical updates": buildListPayload(`"updates":[`, `{"member":""}`, "]"),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = DecodeAction(payload, protocol.LatestVersion)
			}
		})
	}
}

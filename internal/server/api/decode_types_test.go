package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func TestDecodingErrorNamesTheExpectedType(t *testing.T) {
	for body, expected := range map[string]string{
		`{"Scopes": {}}`:                   "expected a JSON array",
		`{"Scopes": [1]}`:                  "expected a string",
		`{"Count": "1"}`:                   "expected an integer in the range of uint32",
		`{"Count": -1}`:                    "expected an integer in the range of uint32",
		`{"IsSet": "true"}`:                "expected true or false",
		`{"Time": "0001-01-01T00:00:00Z"}`: "expected an RFC 3339 time",
		`{"Limit": []}`:                    "expected a JSON object",
	} {
		var destination struct {
			Scopes []client.Scope
			Count  *uint32
			IsSet  bool
			Time   time.Time
			Limit  *client.TokenLimit
		}
		require.ErrorContains(t, decodeObject([]byte(body), &destination), expected, body)
	}
}

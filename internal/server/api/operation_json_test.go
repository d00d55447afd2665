package api

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/client"
)

func newRandomText(random *rand.Rand) string {
	parts := []string{"a", "0123456789abcdef0123456789abcdef", `"`, `\`, "/", "<&>", "\x00", "\b\f\n\r\t", "\x1f", "\x7f", "å", "\u2028", "\uFFFD", "😀"}
	var text strings.Builder
	for range random.IntN(12) {
		text.WriteString(parts[random.IntN(len(parts))])
	}
	return text.String()
}

func setRandomValue(random *rand.Rand, field reflect.Value) {
	switch {
	case field.Type() == reflect.TypeFor[time.Time]():
		field.Set(reflect.ValueOf(time.UnixMilli(random.Int64N(4e10) * 100).UTC()))
	case field.Kind() == reflect.String:
		field.SetString(newRandomText(random))
	case field.Kind() == reflect.Bool:
		field.SetBool(true)
	case field.CanInt():
		field.SetInt(random.Int64())
	case field.CanUint():
		field.SetUint(random.Uint64() >> random.IntN(65))
	case field.Kind() == reflect.Pointer:
		field.Set(reflect.New(field.Type().Elem()))
		setRandomValue(random, field.Elem())
	}
}

func TestOperationEncodersEqualTheLibrary(t *testing.T) {
	random, fields := rand.New(rand.NewPCG(1, 2)), reflect.VisibleFields(reflect.TypeFor[client.Operation]())
	for index := range 3000 {
		var operation client.Operation
		for range random.IntN(6) {
			setRandomValue(random, reflect.ValueOf(&operation).Elem().FieldByIndex(fields[random.IntN(len(fields))].Index))
		}
		expected, actual := &responseStream{Buffer: &bytes.Buffer{}}, &responseStream{Buffer: &bytes.Buffer{}}
		event, result := client.Event{Event: client.EventCredit, Cursor: "1-2-ab", Operation: operation}, client.IndexedResult{Index: index, Transfer: &operation}
		expected.WriteString("id: 1-2-ab\nevent: credit\ndata: ")
		expected.appendJSON(&event)
		expected.WriteString("\n\n")
		expected.appendJSON(&result)
		expected.WriteString("\n")
		actual.appendEvent(&event)
		actual.appendIndexedResult(result)
		require.NoError(t, actual.err)
		require.Equal(t, expected.String(), actual.String())
	}
}

func TestOperationEncoderFailsWhereTheLibraryDoes(t *testing.T) {
	for _, operation := range []client.Operation{{Memo: "\xff"}, {ExpiresAt: time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC)}} {
		_, err := json.Marshal(&operation)
		require.Error(t, err)
		_, err = appendOperationJSON(nil, &operation)
		require.Error(t, err)
	}
}

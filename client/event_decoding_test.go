package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzEventDecodersAgree compares the two decoders between which decodeEvent selects.
func FuzzEventDecodersAgree(f *testing.F) {
	f.Add([]byte(`{"event":"credit","cursor":"7-0-ab","type":"transfer","amount":"1.50","memo":"a\"\u00e5\ud83d\ude00\n","expires_at":"2030-01-31T12:00:00.1Z","position":7}`))
	f.Add([]byte(`{"payment":{"payment":{"PmtId":{"EndToEndId":"1"},"Amt":{"@Ccy":"USD","#":"1"}},"supplements":[{"A":["1","2"]}]},"unknown":[{}]}`))
	f.Add([]byte(`{"counter_leg":{"amount":"2"},"original_position":18446744073709551615,"label":"x","is_memo_unreadable":true}`))
	f.Add([]byte(`{"amount":"1","amount":"2"}`))
	f.Add([]byte("{\"memo\":\"\xff\"}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var expected, actual Event
		expectedErr := decodeEvent(data, &expected, false)
		reused := append([]byte(nil), data...)
		actualErr := decodeEvent(reused, &actual, true)
		clear(reused) // The stream's scanner overwrites its buffer.
		if expectedErr != nil {
			require.Error(t, actualErr)
			return
		}
		require.NoError(t, actualErr)
		require.Equal(t, expected, actual)
	})
}

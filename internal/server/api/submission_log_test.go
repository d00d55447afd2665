package api

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/lindqvist-cooperative/ledger/internal/protocol"
)

func TestSubmissionLogMergesRecordsAndKeepsEachTokensIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		log := newSubmissionLog(slog.New(slog.NewJSONHandler(&output, nil)))
		expected, actual := map[string][]string{}, map[string][]string{}
		submitOperations := func(tokenName string, count int) {
			operations := make([]protocol.Operation, count)
			for index := range operations {
				operations[index].ID = uuid.New()
				expected[tokenName] = append(expected[tokenName], operations[index].ID.String())
			}
			log.addOperations(submissionSource{tokenName, "/v1/transfers"}, operations)
		}
		requireRecords := func(expectedCount int) {
			log.mutex.Lock()
			defer log.mutex.Unlock()
			require.Equal(t, expectedCount, strings.Count(output.String(), "\n"))
			for line := range bytes.Lines(output.Next(output.Len())) {
				var record map[string]string
				require.NoError(t, json.Unmarshal(line, &record))
				actual[record["token"]] = append(actual[record["token"]], strings.Split(record["ids"], ",")...)
			}
			require.Equal(t, expected, actual)
		}
		submitOperations("first", 1)
		requireRecords(1)
		for range 100 {
			submitOperations("first", 1)
			submitOperations("second", maxLoggedIDCount/100+1)
		}
		time.Sleep(submissionLogInterval + time.Millisecond)
		requireRecords(3)
		submitOperations("first", 1)
		log.flushRecords()
		requireRecords(1)
		time.Sleep(submissionLogInterval)
		submitOperations("second", 1)
		requireRecords(1)
	})
}

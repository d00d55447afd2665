package api

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryAuthenticatedRouteWritesAnAccessRecord(t *testing.T) {
	var log bytes.Buffer
	s := newServer(Config{Network: newFixtureNetwork(), Tokens: openTokenStore(t), AccessLogger: slog.New(slog.NewTextHandler(&log, nil))}, nil)
	records := map[string]string{}
	for _, route := range s.listRoutes() {
		if !strings.HasPrefix(route.path, "/v1") {
			continue
		}
		log.Reset()
		request := httptest.NewRequest(route.method, route.path+"?reference=confidential", strings.NewReader("confidential"))
		request.Header.Set("Authorization", "Bearer token")
		_, err := s.authorizeRequest(httptest.NewRecorder(), request, &route)
		require.NoError(t, err)
		_, record, _ := strings.Cut(log.String(), " msg=")
		record, records[route.method+" "+route.path], _ = strings.Cut(record, " reads_memos=")
		require.Equal(t, fmt.Sprintf(`"request received" token=root remote_address=%s method=%s path=%s`, request.RemoteAddr, route.method, route.path), record)
	}
	require.Subset(t, records, map[string]string{"GET /v1/transfers": "true\n", "GET /v1/events": "true\n", "GET /v1/status": "false\n"})
}

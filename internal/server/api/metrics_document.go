package api

import (
	"bytes"
	"net/http"

	"github.com/prometheus/common/expfmt"
)

var metricsContentType = []string{string(expfmt.NewFormat(expfmt.TypeTextPlain))}

// getMetrics shares one document among concurrent requests, so their number needs no limit that a client could exhaust.
func (s *server) getMetrics(writer http.ResponseWriter, _ *http.Request) error {
	document, err, _ := s.metricsGroup.Do("", func() (any, error) { return s.encodeMetrics() })
	if err == nil {
		writeBody(writer, http.StatusOK, metricsContentType, document.([]byte))
	}
	return err
}

func (s *server) encodeMetrics() ([]byte, error) {
	families, err := s.Gatherer.Gather()
	var document bytes.Buffer
	for index := 0; index < len(families) && err == nil; index++ {
		_, err = expfmt.MetricFamilyToText(&document, families[index])
	}
	return document.Bytes(), err
}

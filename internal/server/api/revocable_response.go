package api

import (
	"net/http"
)

// revocableWriter writes nothing once its check has failed.
type revocableWriter struct {
	http.ResponseWriter
	check      func() error
	err        error
	hasWritten bool
}

// Unwrap serves http.ResponseController.
func (w *revocableWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *revocableWriter) canWrite() bool {
	if w.err == nil {
		w.err = w.check()
	}
	w.hasWritten = w.hasWritten || w.err == nil
	return w.err == nil
}

func (w *revocableWriter) WriteHeader(status int) {
	if w.canWrite() {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *revocableWriter) Write(data []byte) (int, error) {
	if !w.canWrite() {
		return 0, w.err
	}
	return w.ResponseWriter.Write(data)
}

// serveRevocableRead ends a wait, a stream or a download when the request's token is revoked or its lease ends. A submission is not
// served so, because an error would pass for its refusal.
func (s *server) serveRevocableRead(writer http.ResponseWriter, request *http.Request, handle handlerFunc) error {
	ctx, release := newRevocableContext(request)
	defer release()
	revocable := &revocableWriter{ResponseWriter: writer, check: func() error { return s.recheckGrant(request) }}
	err := handle(revocable, request.WithContext(ctx))
	if err != nil && revocable.err == nil {
		revocable.err = revocable.check() // A problem can disclose the ledger too.
	}
	switch {
	case revocable.err == nil:
		return err
	case revocable.hasWritten:
		panic(http.ErrAbortHandler)
	}
	clear(writer.Header())
	return revocable.err
}

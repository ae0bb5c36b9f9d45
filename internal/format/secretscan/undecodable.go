package secretscan

import (
	"cmp"
	"errors"
	"fmt"
	"io"
)

// undecodableError describes data that is not encrypted, and that another program may be able to decode.
type undecodableError string

func (e undecodableError) Error() string {
	return string(e) + ", and may hold a private key of this fleet"
}

func (undecodableError) Unwrap() error { return ErrUnsearchable }

// reportUndecodable refuses the file even if secrets are allowed. The search then continues, so that ErrFleetKey takes precedence.
func (a *archiveSearch) reportUndecodable(where location, format string, arguments ...any) {
	err := undecodableError(fmt.Sprintf(format, arguments...))
	a.reportError(where, fmt.Errorf("it %w: %w", ErrSecret, err))
	a.undecodableErr = cmp.Or(a.undecodableErr, where.wrapError(err))
}

// errorRecorder retains the first error of decoder other than io.EOF.
type errorRecorder struct {
	decoder io.Reader
	err     error
}

func (r *errorRecorder) Read(data []byte) (int, error) {
	readBytes, err := r.decoder.Read(data)
	if !errors.Is(err, io.EOF) {
		r.err = cmp.Or(r.err, err)
	}
	return readBytes, err
}

// searchDecoded is searchStream that returns the error of decoder.
func (a *archiveSearch) searchDecoded(where location, decoder io.Reader) error {
	recorder := &errorRecorder{decoder: decoder}
	a.searchStream(where, recorder)
	return recorder.err
}

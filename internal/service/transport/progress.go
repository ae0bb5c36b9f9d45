package transport

import (
	"context"
	"io"
)

type progressKey struct{}

// WithProgress returns a context under which Dialer.Call and Dialer.OpenResponse call onProgress, and any function that
// ctx has already, after each read of a response. A timeout that it restarts admits a large response on a long path.
func WithProgress(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, func() {
		onProgress()
		reportProgress(ctx)
	})
}

func reportProgress(ctx context.Context) {
	if onProgress, isSet := ctx.Value(progressKey{}).(func()); isSet {
		onProgress()
	}
}

type progressReader struct {
	io.ReadCloser

	onProgress func()
}

func observeProgress(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	return progressReader{body, func() { reportProgress(ctx) }}
}

func (r progressReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.ReadCloser.Read(buffer)
	if readBytes > 0 {
		r.onProgress()
	}
	return readBytes, err
}

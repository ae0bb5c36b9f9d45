package remotesource

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"

	"rackswarm/internal/format/chunking"
)

// maxIgnoredRangeOffset bounds the bytes that are discarded if a server ignores Range, as a hub's mirror may for files outside LFS.
const maxIgnoredRangeOffset = 32 << 20

// blob is immutable content at a URL.
type blob struct {
	client *httpClient
	url    *url.URL
	size   int64
	// redirectTarget is where url last led, or nil. It saves a round trip for each range, and a hub limits the rate of requests to url.
	redirectTarget atomic.Pointer[url.URL]
}

// readRange is a rangeReader.
func (b *blob) readRange(ctx context.Context, offset int64, data []byte) error {
	return readWithRetries(ctx, offset, data, func(ctx context.Context, offset int64, size int) (io.ReadCloser, error) {
		if target := b.redirectTarget.Load(); target != nil {
			if body, err := b.requestRange(ctx, target, offset, size); err == nil {
				return body, nil
			}
			b.redirectTarget.CompareAndSwap(target, nil) // Its signature may have expired.
		}
		return b.requestRange(ctx, b.url, offset, size)
	})
}

func (b *blob) requestRange(ctx context.Context, target *url.URL, offset int64, size int) (io.ReadCloser, error) {
	byteRange := formatRange(offset, size)
	response, err := b.client.sendGet(ctx, target, "bytes="+byteRange)
	if err != nil {
		return nil, err
	}
	if response.Request.Response != nil {
		b.redirectTarget.Store(response.Request.URL)
	}
	switch actual, expected := response.Header.Get("Content-Range"), fmt.Sprintf("bytes %s/%d", byteRange, b.size); {
	case actual == expected:
		return response.Body, nil
	case response.StatusCode != http.StatusOK:
		err = fmt.Errorf("%s answered with Content-Range %q, expected %q", response.Request.URL.Host, actual, expected)
	case offset > maxIgnoredRangeOffset:
		err = fmt.Errorf("%s ignores the Range header for a file of %d bytes", response.Request.URL.Host, b.size)
	default:
		return &offsetBody{response.Body, offset}, nil
	}
	response.Body.Close()
	return nil, err
}

// offsetBody discards the first remainingOffset bytes of a response.
type offsetBody struct {
	io.ReadCloser

	remainingOffset int64
}

func (b *offsetBody) Read(data []byte) (int, error) {
	discardedBytes, err := io.CopyN(io.Discard, b.ReadCloser, b.remainingOffset)
	if b.remainingOffset -= discardedBytes; err != nil {
		return 0, err
	}
	return b.ReadCloser.Read(data)
}

// newReader returns the content, at one request for each read.
func (b *blob) newReader(ctx context.Context) *io.SectionReader {
	return io.NewSectionReader(chunking.FullReader(func(data []byte, offset int64) error { return b.readRange(ctx, offset, data) }), 0, b.size)
}

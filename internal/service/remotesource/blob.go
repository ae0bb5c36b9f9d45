package remotesource

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/format/chunking"
)

// maxIgnoredRangeOffset bounds the bytes that are discarded if a server ignores Range, as a hub's mirror may for files outside LFS.
const maxIgnoredRangeOffset = 32 << 20

var (
	errRangeIgnored = errors.New("the server ignores the Range header")

	// contentRange has the groups first byte, last byte and size.
	contentRange = regexp.MustCompile(`^bytes (\d{1,18})-(\d{1,18})/(\d{1,18}|\*)$`)
)

// blob is immutable content at a URL.
type blob struct {
	client *httpClient
	url    *url.URL
	size   int64

	// redirectTarget is where url last led, or nil. It saves a round trip for each range, and a hub limits the rate of requests to url.
	redirectTarget atomic.Pointer[url.URL]
	// expectsRedirect is set if url has last led to a server that accepts Range.
	expectsRedirect atomic.Bool
	resolveMutex    sync.Mutex
	renewalTime     time.Time // of renewTarget; guarded by resolveMutex
	headerTimer     headerTimer
	// needsCopy is set once the bytes before a range have not arrived within bodyTimeout.
	needsCopy atomic.Bool

	copyMutex sync.Mutex
	// readCopy is set once the content is in a temporary file.
	readCopy atomic.Pointer[rangeReader]
}

// readRange is a rangeReader.
func (b *blob) readRange(ctx context.Context, offset int64, data []byte) error {
	if b.readCopy.Load() == nil {
		if err := b.client.readWithRetries(ctx, offset, data, b.requestRange); !errors.Is(err, errRangeIgnored) {
			return err
		}
		if err := b.waitForCopy(ctx); err != nil {
			return err
		}
	}
	return (*b.readCopy.Load())(ctx, offset, data)
}

// requestRange is a rangeRequester. It tries redirectTarget, then a new one, and then url itself.
func (b *blob) requestRange(ctx context.Context, offset int64, size int) (io.ReadCloser, error) {
	target := b.redirectTarget.Load()
	if target != nil {
		if body, err := b.requestFromTarget(ctx, target, offset, size); body != nil || err != nil {
			return body, err
		}
	}
	target, err := b.resolveTarget(ctx)
	if err != nil {
		return nil, err
	}
	if target != nil {
		if body, err := b.requestFromTarget(ctx, target, offset, size); body != nil || err != nil {
			return body, err
		}
	}
	response, err := b.sendGet(ctx, b.url, "bytes="+formatRange(offset, size))
	if err != nil {
		return nil, err
	}
	isReusable := response.Request.Response != nil && response.StatusCode == http.StatusPartialContent
	if b.expectsRedirect.Store(isReusable); isReusable {
		b.redirectTarget.CompareAndSwap(nil, response.Request.URL)
	}
	return b.selectRange(response, offset, size)
}

// requestFromTarget returns neither a body nor an error if it has discarded target, whose signature may have expired.
func (b *blob) requestFromTarget(ctx context.Context, target *url.URL, offset int64, size int) (body io.ReadCloser, err error) {
	response, err := b.sendGet(ctx, target, "bytes="+formatRange(offset, size))
	if err == nil && response.StatusCode != http.StatusPartialContent { // It may be a page about the expiry.
		response.Body.Close()
	} else if err == nil {
		body, err = b.selectRange(response, offset, size)
	}
	temporary := findTemporaryError(err)
	if temporary != nil && temporary.retryDelay == 0 && ctx.Err() == nil && time.Since(b.client.getProgressTime()) >= bodyTimeout {
		err = cmp.Or(b.renewTarget(ctx), err)
	}
	if body != nil || ctx.Err() != nil || temporary != nil {
		return body, err
	}
	b.redirectTarget.CompareAndSwap(target, nil)
	return nil, nil //nolint:nilnil // see above
}

// renewTarget asks url for another redirectTarget during an outage, at most once in bodyTimeout. After a failure, the present one stays.
// It returns only a permanent error, or one with a delay, which httpClient repeats to the other reads without a request.
func (b *blob) renewTarget(ctx context.Context) error {
	b.resolveMutex.Lock()
	defer b.resolveMutex.Unlock()
	if time.Since(b.renewalTime) < bodyTimeout {
		return nil
	}
	err := b.requestTargetLocked(ctx)
	if temporary := findTemporaryError(err); err != nil && (temporary == nil || temporary.retryDelay > 0) {
		return err
	}
	b.renewalTime = time.Now()
	return nil
}

// resolveTarget sets redirectTarget, if that is nil and expectsRedirect is set, and returns it.
func (b *blob) resolveTarget(ctx context.Context) (*url.URL, error) {
	b.resolveMutex.Lock()
	defer b.resolveMutex.Unlock()
	if b.redirectTarget.Load() == nil && b.expectsRedirect.Load() {
		if err := b.requestTargetLocked(ctx); err != nil {
			return nil, err
		}
	}
	return b.redirectTarget.Load(), nil
}

// requestTargetLocked sets redirectTarget to where url leads now. It sends no Range, since a hub then signs a target for only that range.
func (b *blob) requestTargetLocked(ctx context.Context) error {
	response, err := b.sendGet(ctx, b.url, "")
	if err != nil {
		return err
	}
	response.Body.Close()
	var target *url.URL
	if response.Request.Response != nil {
		target = response.Request.URL
	}
	b.expectsRedirect.Store(target != nil)
	b.redirectTarget.Store(target)
	return nil
}

// sendGet is httpClient.sendGet with the limit of headerTimer.
func (b *blob) sendGet(ctx context.Context, target *url.URL, byteRange string) (response *http.Response, err error) {
	err = b.headerTimer.sendRequest(ctx, target.Host, func(ctx context.Context) (err error) {
		response, err = b.client.sendGet(ctx, target, byteRange) //nolint:bodyclose // the caller closes it
		return err
	})
	return response, err
}

// selectRange returns the body of response from offset, or closes it. A server may send only the start of a range.
func (b *blob) selectRange(response *http.Response, offset int64, size int) (_ io.ReadCloser, err error) {
	host, actualRange := response.Request.URL.Host, response.Header.Get("Content-Range")
	switch first, last, totalSize := parseContentRange(actualRange); {
	case first == offset && last >= first && (totalSize == b.size || totalSize < 0):
		return struct {
			io.Reader
			io.Closer
		}{io.LimitReader(response.Body, last-first+1), response.Body}, nil
	case response.StatusCode != http.StatusOK:
		err = fmt.Errorf("%s answered with Content-Range %q, expected \"bytes %s/%d\"", host, actualRange, formatRange(offset, size), b.size)
	case response.ContentLength >= 0 && response.ContentLength != b.size:
		err = fmt.Errorf("%s answered with %d bytes, expected a file of %d", host, response.ContentLength, b.size)
	case offset > maxIgnoredRangeOffset, b.needsCopy.Load():
		err = errRangeIgnored
	default:
		return &offsetBody{response.Body, offset, func() { b.needsCopy.CompareAndSwap(false, response.Request.Context().Err() != nil) }}, nil
	}
	response.Body.Close()
	return nil, err
}

// parseContentRange returns -1 for each value that text lacks.
func parseContentRange(text string) (first, last, totalSize int64) {
	values := []int64{-1, -1, -1, -1}
	for index, group := range contentRange.FindStringSubmatch(text) {
		if value, err := strconv.ParseInt(group, 10, 64); err == nil {
			values[index] = value
		}
	}
	return values[1], values[2], values[3]
}

// offsetBody discards the first remainingOffset bytes of a response.
type offsetBody struct {
	io.ReadCloser

	remainingOffset int64
	// onFailure is called if the response ends within those bytes.
	onFailure func()
}

func (b *offsetBody) Read(data []byte) (int, error) {
	discardedBytes, err := io.CopyN(io.Discard, b.ReadCloser, b.remainingOffset)
	if b.remainingOffset -= discardedBytes; err != nil {
		b.onFailure()
		return 0, err
	}
	return b.ReadCloser.Read(data)
}

// newReader returns the content, at one request for each read.
func (b *blob) newReader(ctx context.Context) *io.SectionReader {
	return io.NewSectionReader(chunking.FullReader(func(data []byte, offset int64) error { return b.readRange(ctx, offset, data) }), 0, b.size)
}

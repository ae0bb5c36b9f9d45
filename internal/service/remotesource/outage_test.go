package remotesource

import (
	"context"
	"crypto"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
)

func TestTimeoutNamesTheLastRetriedError(t *testing.T) {
	for expected, sendRequest := range map[string]func() (io.ReadCloser, error){
		"HTTP 500":       func() (io.ReadCloser, error) { return nil, &temporaryError{cause: errors.New("HTTP 500")} },
		"unexpected EOF": func() (io.ReadCloser, error) { return io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)), nil },
	} {
		for _, size := range []int64{10, 1 << 20} {
			synctest.Test(t, func(t *testing.T) {
				bucket := newSnapshot("hf://mock")
				require.NoError(t, bucket.addFile(chunking.Object{Key: "weights", Size: size}, func(ctx context.Context, offset int64, data []byte) error {
					return new(retrier).readWithRetries(ctx, offset, data, func(context.Context, int64, int) (io.ReadCloser, error) { return sendRequest() })
				}))
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				listing, err := chunking.ListBucket(ctx, bucket, chunking.ListOptions{})
				require.NoError(t, err)
				_, err = hashListing(ctx, listing)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.ErrorIs(t, err, chunking.ErrStalled)
				require.Regexp(t, `"weights".*`+expected, err.Error())
				require.NotContains(t, err.Error(), "has not answered")
			})
		}
	}
}

// newCancellingHandler answers the first request with HTTP 500, and calls cancel during the second.
func newCancellingHandler(cancel func()) http.HandlerFunc {
	var requestCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 1 {
			cancel()
			<-request.Context().Done()
		}
		writer.WriteHeader(http.StatusInternalServerError)
	}
}

func TestCancelledHubListingNamesTheLastRetriedError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	handler := newCancellingHandler(cancel)
	startHub(t, t.TempDir(), func(writer http.ResponseWriter, request *http.Request, _ http.Handler) { handler(writer, request) })
	_, err := OpenBucket(ctx, hubSource, Options{})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "HTTP 500")
}

func TestCancelledS3ReadNamesTheErrorThatTheSDKRetried(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	bucket := openTestBucket(t, newListingHandler("<KeyCount>0</KeyCount>"), newCancellingHandler(cancel))
	err := chunking.TrackRetries(ctx, func(ctx context.Context) error { return bucket.ReadObject(ctx, testObject, 0, make([]byte, 1)) })
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "StatusCode: 500")
}

func TestTimeoutNamesTheFailedRangeWhileLaterOnesWaitForTheDigest(t *testing.T) {
	const size, failingOffset = 32 << 20, 9 << 20
	for range 5 {
		synctest.Test(t, func(t *testing.T) {
			bucket, digest := newSnapshot("hf://mock"), &chunking.ObjectDigest{Algorithm: crypto.SHA256}
			require.NoError(t, bucket.addFile(chunking.Object{Key: "weights", Size: size, Digest: digest}, func(ctx context.Context, offset int64, data []byte) error {
				return new(retrier).callDuringOutage(ctx, func() error {
					if offset <= failingOffset && failingOffset < offset+int64(len(data)) {
						return &temporaryError{cause: errors.New("HTTP 503")}
					}
					clear(data)
					return nil
				})
			}))
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			listing, err := chunking.ListBucket(ctx, bucket, chunking.ListOptions{})
			require.NoError(t, err)
			_, err = hashListing(ctx, listing)
			require.Regexp(t, `"weights".*HTTP 503`, err)
		})
	}
}

package remotesource

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
)

func delayHandler(delay time.Duration, serve http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-time.After(delay):
			serve(writer, request)
		case <-request.Context().Done():
		}
	}
}

func TestSlowListingIsAwaitedUntilTheTimeout(t *testing.T) {
	const delay = time.Second
	bucket := openTestBucket(t, delayHandler(delay, newListingHandler("<Contents><Key>run/a</Key></Contents>")), http.NotFound)
	defer func(original time.Duration) { listTimeout = original }(listTimeout)
	listTimeout = delay * 3 / 4
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, bucket.selectRegion(ctx))
	bucket.extraListTimeout.Store(0)
	objectCount := 0
	require.NoError(t, bucket.ListObjects(ctx, func(chunking.Object) error {
		objectCount++
		return nil
	}))
	require.Equal(t, 1, objectCount)
}

func TestSlowObjectIsAwaitedUntilTheTimeout(t *testing.T) {
	bucket := openTestBucket(t, newListingHandler(""), delayHandler(headerTimeout+time.Second, newObjectHandler(testContent, `"v1"`, "")))
	ctx, cancel := context.WithTimeout(t.Context(), 5*headerTimeout)
	defer cancel()
	actual := make([]byte, len(testContent))
	require.NoError(t, bucket.ReadObject(ctx, testObject, 0, actual))
	require.Equal(t, testContent, actual)
}

func TestTimeoutBeforeAnIgnoredRangeSelectsTheCopy(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	layer := &blob{size: 10}
	response := &http.Response{
		StatusCode: http.StatusOK, ContentLength: layer.size, Body: io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF)),
		Request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil),
	}
	for range 2 { // The first response breaks off, and the second one expires.
		body, err := layer.selectRange(response, 5, 5)
		require.NoError(t, err)
		_, err = io.ReadAll(body)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		cancel()
	}
	_, err := layer.selectRange(response, 5, 5)
	require.ErrorIs(t, err, errRangeIgnored)
}

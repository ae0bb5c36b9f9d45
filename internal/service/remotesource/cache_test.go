package remotesource

import (
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallFileCostsOneRequest(t *testing.T) {
	contents := map[string]string{"empty": "", "config.json": "{}", "adapter": testWeights[:100_000], "largest": testWeights[:maxCachedBlobSize]}
	var hubRequestCount, contentRequestCount atomic.Int64
	startHub(t, writeFiles(t, contents), func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.URL.Path, "/resolve/") {
			hubRequestCount.Add(1)
		} else if request.URL.Path == "/content" {
			contentRequestCount.Add(1)
		}
		next.ServeHTTP(writer, request)
	})
	requireFiles(t, hubSource, Options{}, contents)
	require.EqualValues(t, 3, hubRequestCount.Load(), "one for each file that is not empty")
	require.EqualValues(t, 2, contentRequestCount.Load(), "one redirect for each LFS file")
}

func TestBlobIsCachedWithinTheLimitsAndNotAfterAFailure(t *testing.T) {
	for name, test := range map[string]struct{ size, usedBytes, expectedRequestCount int64 }{
		"fills the cache":   {100, maxCacheSize - 100, 2},
		"exceeds the cache": {100, maxCacheSize - 99, 4},
		"large":             {maxCachedBlobSize + 1, 0, 4},
	} {
		var requestCount atomic.Int64
		origin := &url.URL{Scheme: "http", Host: startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			http.ServeContent(writer, request, "", testTime, strings.NewReader(testWeights[:test.size]))
		}, nil)}
		content, actual := &blob{client: newHTTPClient(origin), url: origin, size: test.size}, make([]byte, 10)
		content.client.smallBlobBytes.Store(test.usedBytes)
		require.ErrorContains(t, content.readRange(t.Context(), 0, actual), "403", name)
		for _, offset := range []int64{50, 0, 90} {
			require.NoError(t, content.readRange(t.Context(), offset, actual), name)
			require.Equal(t, testWeights[offset:offset+10], string(actual), name)
		}
		require.Equal(t, test.expectedRequestCount, requestCount.Load(), name)
	}
}

package remotesource

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"
)

func TestHubThatSignsARangeIsAskedTwiceForAFile(t *testing.T) {
	var resolveCount atomic.Int64
	var signedRange atomic.Pointer[string]
	contents := map[string]string{"weights": strings.Repeat(testWeights, 3)}
	startHub(t, writeFiles(t, contents), func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		switch byteRange := request.Header.Get("Range"); {
		case strings.Contains(request.URL.Path, "/resolve/"):
			resolveCount.Add(1)
			signedRange.Store(&byteRange)
		case request.URL.Path == "/content" && *signedRange.Load() != "" && *signedRange.Load() != byteRange:
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
	requireFiles(t, hubSource, Options{}, contents)
	require.EqualValues(t, 2, resolveCount.Load())
}

func TestOutageOfARedirectTargetCostsOneRequestInEachBodyTimeout(t *testing.T) {
	t.Parallel()
	var resolveCount atomic.Int64
	var targetPath atomic.Value
	targetPath.Store("/failing")
	origin := &url.URL{Scheme: "http", Host: startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/resolve":
			resolveCount.Add(1)
			http.Redirect(writer, request, targetPath.Load().(string), http.StatusFound)
		case "/limited":
			writer.Header().Set("Retry-After", "3600")
			writer.WriteHeader(http.StatusTooManyRequests)
		case "/failing":
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			serveWeights(writer, request)
		}
	}, nil)}
	content := &blob{client: newHTTPClient(origin), url: &url.URL{Scheme: "http", Host: origin.Host, Path: "/resolve"}, size: int64(len(testWeights))}
	content.redirectTarget.Store(&url.URL{Scheme: "http", Host: origin.Host, Path: "/failing"})
	content.expectsRedirect.Store(true)
	startTime := time.Now()
	for range 20 {
		_, err := content.requestRange(t.Context(), 0, 1)
		require.NotNil(t, findTemporaryError(err))
	}
	require.LessOrEqual(t, resolveCount.Load(), 1+int64(time.Since(startTime)/bodyTimeout))

	targetPath.Store("/working")
	content.renewalTime = time.Time{}
	require.NoError(t, content.readRange(t.Context(), 0, make([]byte, 1)))

	limited := &blob{client: newHTTPClient(origin), url: &url.URL{Scheme: "http", Host: origin.Host, Path: "/limited"}}
	limited.redirectTarget.Store(&url.URL{Scheme: "http", Host: origin.Host, Path: "/failing"})
	for range 2 {
		_, err := limited.requestRange(t.Context(), 0, 1)
		require.Positive(t, findTemporaryError(err).retryDelay, "each read obeys the delay of the hub")
	}
}

func TestDelayOfAHubOrATokenEndpointIsObeyed(t *testing.T) {
	var refusalCount atomic.Int64
	newLimiter := func(limitedPath, header, value string) interceptor {
		return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if !strings.Contains(request.URL.Path, limitedPath) {
				next.ServeHTTP(writer, request)
				return
			}
			if writer.Header().Set(header, value); refusalCount.Add(1) > 2 {
				writer.WriteHeader(http.StatusGone) // ends a client that ignores the delay
			} else {
				writer.WriteHeader(http.StatusTooManyRequests)
			}
		}
	}
	startHub(t, writeFiles(t, map[string]string{"weights": testWeights}), newLimiter("/resolve/", "RateLimit", `"resolvers";r=0;t=200`))
	requireFailure(t, hubSource, Options{}, "retry after 3m20s")
	requireFailure(t, startRegistry(t, mockRegistry{}, "", newLimiter("/token", "Retry-After", "200")), Options{}, "retry after 3m20s")
}

func TestLargeLayerOfARegistryWithoutRangesIsCopiedOnce(t *testing.T) {
	var copyCount atomic.Int64
	registry, weights := mockRegistry{}, strings.Repeat(testWeights, 5)
	registry.addManifest("layers", registry.addBlob("", weights, map[string]string{ocispec.AnnotationTitle: "weights"}))
	requireFiles(t, startRegistry(t, registry, "", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.URL.Path, "/blobs/") && request.Header.Get("Range") == "" && copyCount.Add(1) == 1 {
			writer = truncatingWriter{writer}
		}
		ignoreRange(writer, request, next)
	})+":v1", Options{}, map[string]string{"weights": weights})
	require.EqualValues(t, 2, copyCount.Load())
}

func TestDownloadFromAnUnusualServer(t *testing.T) {
	t.Parallel()
	var signatureCount, useCount atomic.Int64
	for name, serve := range map[string]http.HandlerFunc{
		"short ranges": func(writer http.ResponseWriter, request *http.Request) {
			var first, last int64
			_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last) // Each request has one.
			request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", first, min(last, first+1<<20)))
			serveWeights(writer, request)
		},
		"unknown size": func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Range") == "" {
				serveWeights(writer, request)
				return
			}
			writer.Header().Set("Content-Range", "bytes 0-0/*")
			writer.WriteHeader(http.StatusPartialContent)
		},
		"absolute redirect with a password": func(writer http.ResponseWriter, request *http.Request) {
			switch _, password, _ := request.BasicAuth(); {
			case password != "secret":
				writer.WriteHeader(http.StatusUnauthorized)
			case request.URL.Path != "/moved":
				http.Redirect(writer, request, "http://"+request.Host+"/moved", http.StatusFound)
			default:
				serveWeights(writer, request)
			}
		},
		"target that expires into a page": func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.Path != "/target":
				http.Redirect(writer, request, fmt.Sprint("/target?", signatureCount.Add(1)), http.StatusFound)
			case request.URL.RawQuery == "2" && useCount.Add(1) > 1:
				fmt.Fprint(writer, "<html>expired</html>")
			default:
				serveWeights(writer, request)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireFiles(t, formatSecretURL(startServer(t, serve, nil)), weightsOptions, map[string]string{"the weights": testWeights})
		})
	}
}

func TestCredentialsFollowOnlyTheSameOrigin(t *testing.T) {
	origin := &url.URL{Scheme: "http", Host: "hub.test"}
	for target, expected := range map[string]bool{
		"http://HUB.test:80/a": true, "https://hub.test/a": true, "https://hub.test:8443/a": false, "http://hub.test:443/a": false, "http://cdn.hub.test/a": false,
	} {
		parsed, err := url.Parse(target)
		require.NoError(t, err)
		require.Equal(t, expected, isSameOrigin(parsed, origin), target)
	}
	require.False(t, isSameOrigin(origin, &url.URL{Scheme: "https", Host: "hub.test"}))
}

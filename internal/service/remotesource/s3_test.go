package remotesource

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
)

var (
	testContent = bytes.Repeat([]byte("0123456789"), 1000)
	testObject  = chunking.Object{Key: "model", Size: int64(len(testContent)), Version: `"v1"`}
	testTime    = time.Date(2027, 1, 2, 3, 4, 5, 0, time.UTC)
)

// openTestBucket returns the bucket s3://models/run of a store on loopback.
func openTestBucket(t *testing.T, serveListing, serveObject http.HandlerFunc) *s3Bucket {
	t.Helper()
	return openBucketAtServer(t, httptest.NewServer, serveListing, serveObject)
}

func openBucketAtServer(t *testing.T, startServer func(http.Handler) *httptest.Server, serveListing, serveObject http.HandlerFunc) *s3Bucket {
	t.Helper()
	mux := http.NewServeMux()
	mux.Handle("GET /models", serveListing)
	mux.Handle("GET /models/run/model", serveObject)
	mux.HandleFunc("GET /models/{keyAbovePrefix}", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) })
	server := startServer(mux)
	t.Cleanup(server.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": server.URL, "AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret",
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	if server.TLS != nil {
		bundlePath := filepath.Join(t.TempDir(), "bundle.pem")
		require.NoError(t, os.WriteFile(bundlePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
		t.Setenv("AWS_CA_BUNDLE", bundlePath)
	}
	bucket, err := openS3Bucket(t.Context(), "s3://models/run")
	require.NoError(t, err)
	return bucket
}

func newListingHandler(elements string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", elements)
	}
}

// newObjectHandler serves content with entityTag, and disregards ignoredHeader.
func newObjectHandler(content []byte, entityTag, ignoredHeader string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del(ignoredHeader)
		writer.Header().Set("ETag", entityTag)
		http.ServeContent(writer, request, "", testTime, bytes.NewReader(content))
	}
}

// truncatingWriter breaks the connection after part of a response.
type truncatingWriter struct{ http.ResponseWriter }

func (w truncatingWriter) Write(data []byte) (int, error) {
	_, _ = w.ResponseWriter.Write(data[:min(len(data), 700)])
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestReadObjectReturnsOnlyTheListedVersion(t *testing.T) {
	var requestCount atomic.Int32
	serveIntact := newObjectHandler(testContent, `"v1"`, "")
	for name, test := range map[string]struct {
		serveObject   http.HandlerFunc
		expectedError string
	}{
		"intact":                      {serveObject: serveIntact},
		"replaced":                    {newObjectHandler(testContent, `"v2"`, ""), chunking.ErrSourceChanged.Error()},
		"replaced, If-Match ignored":  {newObjectHandler(testContent, `"v2"`, "If-Match"), chunking.ErrSourceChanged.Error()},
		"shortened under the old tag": {newObjectHandler(testContent[:9000], `"v1"`, ""), chunking.ErrSourceChanged.Error()},
		"Range ignored":               {newObjectHandler(testContent, `"v1"`, "Range"), `for bytes 3-5002 with "bytes 0-9999/10000"`},
		"deleted":                     {http.NotFound, fs.ErrNotExist.Error()},
		"every response breaks off": {serveObject: func(writer http.ResponseWriter, request *http.Request) {
			serveIntact(truncatingWriter{writer}, request)
		}},
		"throttled once": {serveObject: func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			} else {
				serveIntact(writer, request)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			actual := make([]byte, 5000)
			err := openTestBucket(t, newListingHandler(""), test.serveObject).ReadObject(t.Context(), testObject, 3, actual)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, testContent[3:5003], actual)
		})
	}
}

func listObjects(t *testing.T, bucket *s3Bucket) (objects []chunking.Object, err error) {
	t.Helper()
	err = bucket.ListObjects(t.Context(), func(object chunking.Object) error {
		objects = append(objects, object)
		return nil
	})
	return objects, err
}

func TestModificationTimePinsAnObjectWithoutEntityTag(t *testing.T) {
	for listedTime, expectedErr := range map[string]error{"2027-01-02T03:04:05.678Z": nil, "2027-01-02T03:04:04Z": chunking.ErrSourceChanged} {
		listing := newListingHandler("<Contents><Key>run/model</Key><Size>10000</Size><LastModified>" + listedTime + "</LastModified></Contents>")
		bucket := openTestBucket(t, listing, newObjectHandler(testContent, "", ""))
		objects, err := listObjects(t, bucket)
		require.NoError(t, err)
		require.ErrorIs(t, bucket.ReadObject(t.Context(), objects[0], 0, make([]byte, 1)), expectedErr)
	}
}

func TestIncompleteListingIsRefused(t *testing.T) {
	for expectedError, elements := range map[string]string{
		"without a continuation token": "<IsTruncated>true</IsTruncated><Contents><Key>run/a</Key></Contents>",
		`listed key "other/a"`:         "<Contents><Key>other/a</Key></Contents>",
	} {
		_, err := listObjects(t, openTestBucket(t, newListingHandler(elements), http.NotFound))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestClientMovesToTheRegionOfTheBucket(t *testing.T) {
	objects, err := listObjects(t, openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/") {
			writer.Header().Set("X-Amz-Bucket-Region", "eu-west-1")
			http.Error(writer, "<Error><Code>PermanentRedirect</Code></Error>", http.StatusMovedPermanently)
			return
		}
		newListingHandler("<EncodingType>url</EncodingType><Contents><Key>run/a+b%2Bc</Key><ETag>v1</ETag></Contents>")(writer, request)
	}, http.NotFound))
	require.NoError(t, err)
	require.Equal(t, []chunking.Object{{Key: "a b+c", Version: `"v1"`}}, objects)
}

func TestInvalidPageDoesNotEndTheListing(t *testing.T) {
	const firstPage = "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>a</NextContinuationToken><Contents><Key>run/a</Key></Contents></ListBucketResult>"
	for secondPage, expectedError := range map[string]string{"": "no listing", "<html>Busy</html>": "no listing", firstPage: "repeated the continuation token"} {
		var requestCount atomic.Int32
		_, err := listObjects(t, openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case requestCount.Add(1) > 20:
				http.NotFound(writer, request)
			case request.URL.Query().Has("continuation-token"):
				fmt.Fprint(writer, secondPage)
			default:
				fmt.Fprint(writer, firstPage)
			}
		}, http.NotFound))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestStalledOrBrokenListingIsRequestedAgain(t *testing.T) {
	defer func(original time.Duration) { listTimeout = original }(listTimeout)
	listTimeout = 2 * time.Second
	var hasStalled, hasBroken atomic.Bool
	objects, err := listObjects(t, openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case !hasStalled.Swap(true):
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		case !request.URL.Query().Has("max-keys") && !hasBroken.Swap(true):
			writer = truncatingWriter{writer}
		}
		newListingHandler(strings.Repeat(" ", 1000)+"<Contents><Key>run/a</Key></Contents>")(writer, request)
	}, http.NotFound))
	require.NoError(t, err)
	require.Len(t, objects, 1)
	require.True(t, hasBroken.Load())
}

func TestRequestsOutlastAnOutageOfTheStore(t *testing.T) {
	var remainingFailureCount atomic.Int32
	addOutage := func(serve http.HandlerFunc) http.HandlerFunc {
		return func(writer http.ResponseWriter, request *http.Request) {
			switch remainingCount := remainingFailureCount.Add(-1); {
			case remainingCount < 0:
				serve(writer, request)
			case remainingCount%2 == 0:
				http.Error(writer, "", http.StatusBadGateway)
			default:
				panic(http.ErrAbortHandler)
			}
		}
	}
	bucket := openTestBucket(t, addOutage(newListingHandler("<Contents><Key>run/a</Key></Contents>")), addOutage(newObjectHandler(testContent, `"v1"`, "")))
	remainingFailureCount.Store(2*maxAttemptCount + 1)
	require.NoError(t, bucket.ReadObject(t.Context(), testObject, 0, make([]byte, 1)))
	remainingFailureCount.Store(2*maxAttemptCount + 1)
	objects, err := listObjects(t, bucket)
	require.NoError(t, err)
	require.Len(t, objects, 1)
}

func TestReadOutlastsResponsesWithoutABody(t *testing.T) {
	var requestCount atomic.Int32
	bucket := openTestBucket(t, newListingHandler(""), func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= maxAttemptCount+1 {
			writer = headerOnlyWriter{writer}
		}
		newObjectHandler(testContent, `"v1"`, "")(writer, request)
	})
	require.NoError(t, bucket.ReadObject(t.Context(), testObject, 0, make([]byte, 1)))
}

func TestListingOutlastsResponsesThatBreakOff(t *testing.T) {
	var requestCount atomic.Int32
	objects, err := listObjects(t, openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		switch index := requestCount.Add(1) - 1; {
		case index == 0: // openS3Bucket
		case index <= maxListAttemptCount:
			writer = truncatingWriter{writer}
		case index <= 2*maxListAttemptCount:
			writer = headerOnlyWriter{writer}
		case index <= 3*maxListAttemptCount:
			fmt.Fprint(writer, "<ListBucketResult><Contents>")
			return
		}
		newListingHandler(strings.Repeat(" ", 1000)+"<Contents><Key>run/a</Key></Contents>")(writer, request)
	}, http.NotFound))
	require.NoError(t, err)
	require.Len(t, objects, 1)
}

type headerOnlyWriter struct{ http.ResponseWriter }

func (w headerOnlyWriter) Write([]byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestS3URLWithCredentialsIsRefusedUnprinted(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "http://"+startServer(t, http.NotFound, nil))
	t.Setenv("AWS_ACCESS_KEY_ID", "dummy")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "dummy")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for _, source := range []string{"s3://key:secret@models/v1", "s3://key:a/secret@models/v1", "s3://secret@models", "s3://models/v1?key=secret", "s3://models?secret"} {
		requireFailure(t, source, Options{}, "expected s3://BUCKET/PREFIX")
	}
	requireFailure(t, "s3://models/a@b/lr=1?", Options{}, "404")
}

func TestFirstRequestAndRareStatusesOutlastAnOutage(t *testing.T) {
	addOutage := func(serve http.HandlerFunc) http.HandlerFunc {
		var requestCount atomic.Int32
		return func(writer http.ResponseWriter, request *http.Request) {
			if statusCodes, index := []int{522, http.StatusRequestTimeout}, int(requestCount.Add(1)-1); index < len(statusCodes) {
				writer.WriteHeader(statusCodes[index])
			} else {
				serve(writer, request)
			}
		}
	}
	bucket := openTestBucket(t, addOutage(newListingHandler("<KeyCount>0</KeyCount>")), addOutage(newObjectHandler(testContent, `"v1"`, "")))
	require.NoError(t, bucket.ReadObject(t.Context(), testObject, 0, make([]byte, 1)))
}

func TestRequestsShareNoHTTP2Connection(t *testing.T) {
	startServer := func(handler http.Handler) *httptest.Server {
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		server.StartTLS()
		return server
	}
	var protocol atomic.Value
	openBucketAtServer(t, startServer, func(writer http.ResponseWriter, request *http.Request) {
		protocol.Store(request.Proto)
		newListingHandler("")(writer, request)
	}, http.NotFound)
	require.Equal(t, "HTTP/1.1", protocol.Load(), "a retry would return to a stalled connection")
}

package remotesource

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/chunking/layout/layouttest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/remotesource/hubtest"
)

const hubSource = "hf://" + hubtest.Repository

// testWeights spans three blocks.
var testWeights = func() string {
	content := make([]byte, 9<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return string(content)
}()

// writeFiles makes the files named *.sh executable.
func writeFiles(t *testing.T, contents map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range contents {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), os.FileMode(selectMode(name))))
	}
	return directory
}

func selectMode(name string) int64 {
	if strings.HasSuffix(name, ".sh") {
		return 0o755
	}
	return 0o644
}

func hashListing(ctx context.Context, listing *chunking.Listing) (*manifest.Manifest, error) {
	source, err := listing.OpenSource(ctx, chunking.CutOptions{}, nil)
	if err != nil {
		return nil, err
	}
	reader := source.NewReader()
	if err := reader.HashAll(ctx); err != nil {
		return nil, err
	}
	if err := reader.CheckUnchanged(ctx); err != nil {
		return nil, err
	}
	return reader.BuildManifest()
}

// hashSource reads source as a publication does.
func hashSource(ctx context.Context, source string, options Options) (_ *manifest.Manifest, location string, _ error) {
	bucket, err := OpenBucket(ctx, source, options)
	if err != nil {
		return nil, "", err
	}
	listing, err := chunking.ListBucket(ctx, bucket, chunking.ListOptions{})
	if err != nil {
		return nil, "", err
	}
	release, err := hashListing(ctx, listing)
	return release, listing.Location, err
}

// requireFiles requires that source has the manifest of a directory with contents.
func requireFiles(t *testing.T, source string, options Options, contents map[string]string) (location string) {
	t.Helper()
	listing, err := chunking.ListDirectory(t.Context(), writeFiles(t, contents), chunking.ListOptions{})
	require.NoError(t, err)
	expected, err := hashListing(t.Context(), listing)
	require.NoError(t, err)
	actual, location, err := hashSource(t.Context(), source, options)
	require.NoError(t, err, source)
	require.Equal(t, expected, actual, source)
	return location
}

// requireFailure also requires that the error has no credential, each of which contains "secret".
func requireFailure(t *testing.T, source string, options Options, expectedText string) {
	t.Helper()
	_, _, err := hashSource(t.Context(), source, options)
	require.ErrorContains(t, err, expectedText, source)
	require.NotContains(t, err.Error(), "secret")
}

// interceptor answers a request in place of next, or passes it on.
type interceptor func(writer http.ResponseWriter, request *http.Request, next http.Handler)

func (i interceptor) wrapHandler(next http.Handler) http.Handler {
	if i == nil {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { i(writer, request, next) })
}

// newFaultInjector fails the first request for each URL and range, in one of four ways.
func newFaultInjector() interceptor {
	var seenRequests sync.Map
	var faultCount atomic.Int64
	return func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		_, rangeEnd, _ := strings.Cut(request.Header.Get("Range"), "-") // A resumed range has the same end.
		if _, isRepeated := seenRequests.LoadOrStore(request.RequestURI+rangeEnd, true); isRepeated {
			next.ServeHTTP(writer, request)
			return
		}
		switch faultCount.Add(1) % 4 {
		case 0:
			panic(http.ErrAbortHandler)
		case 1:
			next.ServeHTTP(truncatingWriter{writer}, request)
		case 2:
			writer.WriteHeader(http.StatusServiceUnavailable)
		default:
			writer.WriteHeader(http.StatusTooManyRequests)
		}
	}
}

func startHub(t *testing.T, directory string, intercept interceptor) *hubtest.Hub {
	t.Helper()
	hub := hubtest.StartHub(t, directory, intercept.wrapHandler)
	t.Setenv("HF_ENDPOINT", hub.Endpoint)
	t.Setenv("HF_TOKEN", hubtest.Token+"\r\n")
	return hub
}

func TestHubRevisionIsPinnedAndEqualsItsDownload(t *testing.T) {
	contents := map[string]string{"weights": testWeights, "empty": "", "q4/é a+b %20#?.json": "{}", "q4/weights": "q4", "q40/weights": "q40"}
	startHub(t, writeFiles(t, contents), func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		assert.Regexp(t, "/revision/|/content$|"+hubtest.Commit, request.URL.Path)
		next.ServeHTTP(writer, request)
	})
	for _, revision := range []string{"", "@main/", "@refs/pr/1", "@refs%2Fpr%2F1", "@" + hubtest.Commit} {
		require.Equal(t, hubSource+"@"+hubtest.Commit, requireFiles(t, hubSource+revision, Options{}, contents))
	}
	requireFiles(t, hubSource+"@main/q4", Options{}, map[string]string{"é a+b %20#?.json": "{}", "weights": "q4"})
	require.Equal(t, hubSource+"@"+hubtest.Commit+"/q40/weights", requireFiles(t, hubSource+"/q40/weights", Options{}, map[string]string{"weights": "q40"}))
}

func TestHubFileThatDiffersFromItsDigestIsRefused(t *testing.T) {
	for _, test := range []struct{ listed, served, expectedText string }{
		{testWeights, testWeights[:5<<20] + "flip" + testWeights[5<<20+4:], `"model": the content does not match its digest: its SHA-256`},
		{"{}", "[]", `"model": the content does not match its digest: its SHA-1`},
		{testWeights, testWeights + "x", "Content-Range"},
	} {
		directory := writeFiles(t, map[string]string{"model": test.listed})
		startHub(t, directory, nil)
		require.NoError(t, os.WriteFile(directory+"/model", []byte(test.served), 0o644))
		requireFailure(t, hubSource, Options{}, test.expectedText)
	}
}

func TestInvalidHubSourceIsRefused(t *testing.T) {
	startHub(t, writeFiles(t, map[string]string{"model": "x"}), nil)
	for source, expectedText := range map[string]string{
		"hf://speech": "expected hf://ORG/MODEL", "hf://user:secret@acme/speech": "expected hf://", hubSource + "?token=secret": "expected hf://", "gs://a/b?secret": `scheme "gs"`,
		"hf://acme/absent": "404 Not Found (RepoNotFound)", hubSource + "@absent": "RevisionNotFound", hubSource + "/absent": `no file at path "/absent"`,
	} {
		requireFailure(t, source, Options{}, expectedText)
	}
	for token, expectedText := range map[string]string{"": "set HF_TOKEN", "wrong-secret": "HF_TOKEN grants access", "two\nsecret lines": "invalid header field value"} {
		t.Setenv("HF_TOKEN", token)
		requireFailure(t, hubSource, Options{}, expectedText)
	}
}

func TestInvalidHubListingIsRefused(t *testing.T) {
	const file = `{"type": "file", "path": %q, "size": %d, "oid": "` + hubtest.Commit + `"}`
	for page, expectedText := range map[string]string{
		"<html>": "decode the response", fmt.Sprintf("["+file+"]", "../a", 1): `".."`, fmt.Sprintf("["+file+"]", "a", -1): "expected a path and a size",
		fmt.Sprintf("["+file+"]", "a", 0): "does not match its digest", fmt.Sprintf("["+file+","+file+"]", "a", 1, "a", 1): "listed twice",
		`[{"type": "file", "path": "a", "lfs": {"oid": "****"}}]`: "is no SHA-256 digest", "[]": "repeated a page",
	} {
		startHub(t, t.TempDir(), func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if page == "[]" {
				writer.Header().Set("Link", `</tree?cursor=1>; rel="next"`)
			}
			if strings.Contains(request.URL.Path, "/tree/") {
				fmt.Fprint(writer, page)
			} else {
				next.ServeHTTP(writer, request)
			}
		})
		requireFailure(t, hubSource, Options{}, expectedText)
	}
}

func TestHubRequestsOutlastTemporaryFaults(t *testing.T) {
	contents := map[string]string{"weights": testWeights, "config.json": "{}"}
	startHub(t, writeFiles(t, contents), newFaultInjector())
	requireFiles(t, hubSource, Options{}, contents)
}

func TestRedirectIsReusedUntilItExpires(t *testing.T) {
	var resolveCount atomic.Int64
	hub := startHub(t, writeFiles(t, map[string]string{"weights": testWeights}), func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if strings.Contains(request.URL.Path, "/resolve/") {
			resolveCount.Add(1)
		}
		next.ServeHTTP(writer, request)
	})
	bucket, err := OpenBucket(t.Context(), hubSource, Options{})
	require.NoError(t, err)
	for range 2 {
		for offset := range int64(3) {
			require.NoError(t, bucket.ReadObject(t.Context(), chunking.Object{Key: "weights"}, offset, make([]byte, 1)))
		}
		require.Equal(t, hub.SignatureVersion.Add(1), resolveCount.Load())
	}
}

func TestHubMayIgnoreRangesOfSmallFiles(t *testing.T) {
	contents := map[string]string{"tokenizer": testWeights}
	startHub(t, writeFiles(t, contents), ignoreRange)
	requireFiles(t, hubSource, Options{}, contents)
}

func ignoreRange(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	request.Header.Del("Range")
	next.ServeHTTP(writer, request)
}

func TestBaseRefusesASelectedPathThatLosesItsDirectory(t *testing.T) {
	hub := startHub(t, writeFiles(t, map[string]string{"config": "top", "q4/config": "q4", "q4/pooling/config": "nested", "q8/config": "q8"}), func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == "/files/pooling/config" {
			fmt.Fprint(writer, "nested")
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	base, _, err := hashSource(t.Context(), hubSource+"@main/q4", Options{})
	require.NoError(t, err)
	checkSource := func(source string) error {
		bucket, err := OpenBucket(t.Context(), source, Options{SHA256: strings.Repeat("0", 64)})
		require.NoError(t, err)
		listing, err := chunking.ListBucket(t.Context(), bucket, chunking.ListOptions{})
		require.NoError(t, err)
		return (&chunking.Base{Manifest: base}).CheckStrippedDirectory(listing)
	}
	for _, source := range []string{hubSource + "@main/q4/pooling/config", hubSource + "@main/q4/pooling/", hub.Endpoint + "/files/pooling/config"} {
		require.ErrorContains(t, checkSource(source), `has that file at "pooling/config"`, source)
	}
	for _, selectedPath := range []string{"", "config", "q4", "q4/config", "q8/config"} {
		require.NoError(t, checkSource(hubSource+"@main/"+selectedPath), selectedPath)
	}
}

func TestFileVersionsOfAHubDependOnTheContent(t *testing.T) {
	hashVersions := func(content string) uint64 {
		startHub(t, writeFiles(t, map[string]string{"config": content}), nil)
		bucket, err := OpenBucket(t.Context(), hubSource, Options{})
		require.NoError(t, err)
		listing, err := chunking.ListBucket(t.Context(), bucket, chunking.ListOptions{})
		require.NoError(t, err)
		source, err := listing.OpenSource(t.Context(), chunking.CutOptions{}, nil)
		require.NoError(t, err)
		return source.HashFileVersions()
	}
	expected := hashVersions("old")
	require.Equal(t, expected, hashVersions("old"))
	require.NotEqual(t, expected, hashVersions("new"))
}

func TestStaleShardIndexIsAcceptedOnlyInAnImmutableRevision(t *testing.T) {
	shard := string(layouttest.EncodeSafetensors("", []layouttest.Tensor{{Name: "weight", Data: []byte("data")}}))
	contents := map[string]string{
		"model.safetensors.index.json":     `{"weight_map": {"a": "model-00001-of-00005.safetensors", "b": "model-00005-of-00005.safetensors"}}`,
		"model-00001-of-00002.safetensors": shard,
	}
	startHub(t, writeFiles(t, contents), nil)
	requireFailure(t, hubSource, Options{}, `"model-00002-of-00002.safetensors" is missing`)

	contents["model-00002-of-00002.safetensors"] = shard
	startHub(t, writeFiles(t, contents), nil)
	_, _, err := hashSource(t.Context(), hubSource, Options{})
	require.NoError(t, err)

	listing, err := chunking.ListDirectory(t.Context(), writeFiles(t, contents), chunking.ListOptions{})
	require.NoError(t, err)
	_, err = hashListing(t.Context(), listing)
	require.ErrorContains(t, err, "if it is stale, leave it out with --exclude")
}

func TestHubDirectoryWithinAnUncommittedOrbaxCheckpointIsRefused(t *testing.T) {
	const uncommitted = `{"commit_timestamp_nsecs": null}`
	startHub(t, writeFiles(t, map[string]string{
		"1/_CHECKPOINT_METADATA": uncommitted, "1/params/d/chunk": "1",
		"10/_CHECKPOINT_METADATA": uncommitted, "10/commit_success.txt": "done", "10/params/d/chunk": "10",
	}), nil)
	requireFailure(t, hubSource+"/1/params/d", Options{}, "Orbax has not finished")
	requireFiles(t, hubSource+"/10/params/d", Options{}, map[string]string{"chunk": "10"})
}

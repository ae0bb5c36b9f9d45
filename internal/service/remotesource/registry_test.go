package remotesource

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/zstd"
	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"
	"oras.land/oras-go/v2/content"
)

const weightMediaType = "application/vnd.cncf.model.weight.v1."

// mockRegistry has manifests and blobs by tag or digest.
type mockRegistry map[string]string

func (m mockRegistry) addBlob(mediaType, data string, annotations map[string]string) ocispec.Descriptor {
	descriptor := content.NewDescriptorFromBytes(mediaType, []byte(data))
	m[descriptor.Digest.String()], descriptor.Annotations = data, annotations
	return descriptor
}

// addManifest tags as v1 a manifest whose field has descriptors.
func (m mockRegistry) addManifest(field string, descriptors ...ocispec.Descriptor) ocispec.Descriptor {
	encoded, _ := json.Marshal(map[string]any{"schemaVersion": 2, field: descriptors}) // It cannot fail.
	m["v1"] = string(encoded)
	return m.addBlob(ocispec.MediaTypeImageManifest, m["v1"], nil)
}

// ServeHTTP requires a bearer token, which it issues for a password.
func (m mockRegistry) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	data, exists := m[path.Base(request.URL.Path)]
	switch _, password, _ := request.BasicAuth(); {
	case request.URL.Path == "/token" && password == "secret":
		fmt.Fprint(writer, `{"token": "bearer-secret"}`)
	case request.Header.Get("Authorization") != "Bearer bearer-secret":
		writer.Header().Set("WWW-Authenticate", `Bearer realm="http://`+request.Host+`/token",scope="repository:speech:pull"`)
		http.Error(writer, fmt.Sprintf(`{"errors": [{"code": "DENIED", "message": %q}]}`, password), http.StatusUnauthorized)
	case !exists:
		http.NotFound(writer, request)
	default:
		writer.Header().Set("Content-Type", ocispec.MediaTypeImageManifest)
		http.ServeContent(writer, request, "", testTime, strings.NewReader(data))
	}
}

// startRegistry returns the URL of its repository.
func startRegistry(t *testing.T, registry mockRegistry, login string, intercept interceptor) string {
	t.Helper()
	address := startServer(t, registry.ServeHTTP, intercept)
	t.Setenv("DOCKER_CONFIG", writeFiles(t, map[string]string{
		"config.json": fmt.Sprintf(`{"auths": {%q: {"auth": %q}}}`, address, base64.StdEncoding.EncodeToString([]byte(cmp.Or(login, "ci:secret")))),
	}))
	return "oci://" + address + "/speech"
}

// encodeTar takes pairs of a name and a content, which is "->TARGET" for a symbolic link.
func encodeTar(tb testing.TB, members ...string) string {
	tb.Helper()
	var archive strings.Builder
	writer := tar.NewWriter(&archive)
	for ; len(members) > 0; members = members[2:] {
		if target, isLink := strings.CutPrefix(members[1], "->"); isLink {
			require.NoError(tb, writer.WriteHeader(&tar.Header{Name: members[0], Typeflag: tar.TypeSymlink, Linkname: target}))
			continue
		}
		require.NoError(tb, writer.WriteHeader(&tar.Header{Name: members[0], Size: int64(len(members[1])), Mode: selectMode(members[0])}))
		_, _ = io.WriteString(writer, members[1]) // Close reports an error.
	}
	require.NoError(tb, writer.Close())
	return archive.String()
}

func compressLayer(encoding, archive string) string {
	var compressed strings.Builder
	var writer io.WriteCloser = gzip.NewWriter(&compressed)
	if encoding == "tar+zstd" {
		writer, _ = zstd.NewWriter(&compressed) // Only an option can be invalid.
	}
	_, _ = io.WriteString(writer, archive) // A Builder cannot fail.
	writer.Close()
	return compressed.String()
}

func TestModelPackArtifactEqualsItsFiles(t *testing.T) {
	registry := mockRegistry{}
	manifest := registry.addManifest("layers",
		registry.addBlob(weightMediaType+"raw", "echo", map[string]string{"org.cncf.model.filepath": "run.sh", "org.cncf.model.file.metadata+json": `{"mode": 493}`}),
		registry.addBlob(weightMediaType+"tar", encodeTar(t, "./é/weights", testWeights), nil),
		registry.addBlob("application/vnd.cnai.model.code.v1.tar", encodeTar(t, "code/a.sh", "a", "code/link", "->b", "code/b", "b"), nil),
		registry.addBlob(weightMediaType+"tar+gzip", compressLayer("tar+gzip", encodeTar(t, "gzip", "g", "empty", "")), nil),
		registry.addBlob(weightMediaType+"tar+zstd", compressLayer("tar+zstd", encodeTar(t, "zstd", testWeights[1:])), nil),
	)
	registry.addManifest("manifests", manifest)
	expected := map[string]string{"run.sh": "echo", "é/weights": testWeights, "code/a.sh": "a", "code/link": "b", "code/b": "b", "gzip": "g", "empty": "", "zstd": testWeights[1:]}
	source := startRegistry(t, registry, "", nil)
	for _, reference := range []string{":v1", "@" + manifest.Digest.String()} {
		require.Equal(t, source+"@"+manifest.Digest.String(), requireFiles(t, source+reference, Options{}, expected))
	}
}

func TestTarLayerWithOneFileIsReadOnce(t *testing.T) {
	var requestedBytes atomic.Int64
	registry := mockRegistry{}
	registry.addManifest("layers", registry.addBlob(weightMediaType+"tar", encodeTar(t, "weights", testWeights), nil))
	requireFiles(t, startRegistry(t, registry, "", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		var start, end int64
		_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &start, &end) // Only blobs have ranges.
		requestedBytes.Add(end - start)
		next.ServeHTTP(writer, request)
	})+":v1", Options{}, map[string]string{"weights": testWeights})
	require.InEpsilon(t, len(testWeights), requestedBytes.Load(), 0.05)
}

func TestRegistryRequestsOutlastTemporaryFaults(t *testing.T) {
	registry := mockRegistry{}
	registry.addManifest("layers", registry.addBlob("", testWeights, map[string]string{ocispec.AnnotationTitle: "weights"}))
	requireFiles(t, startRegistry(t, registry, "", newFaultInjector())+":v1", Options{UsesPlainHTTP: true}, map[string]string{"weights": testWeights})
}

func TestLayerThatDiffersFromItsDigestIsRefused(t *testing.T) {
	for _, test := range []struct{ encoding, data string }{
		{"raw", "good"}, {"tar", encodeTar(t, "a", "good")}, {"tar", encodeTar(t, "a", "x", "b", "good")},
		{"tar+gzip", compressLayer("tar+gzip", encodeTar(t, "a", "x")+"padding") + "good"},
	} {
		registry := mockRegistry{}
		layer := registry.addBlob(weightMediaType+test.encoding, test.data, map[string]string{ocispec.AnnotationTitle: "a"})
		registry.addManifest("layers", layer)
		registry[layer.Digest.String()] = strings.Replace(test.data, "good", "evil", 1)
		requireFailure(t, startRegistry(t, registry, "", nil)+":v1", Options{}, "does not match its digest")
	}
}

func TestInvalidLayerIsRefused(t *testing.T) {
	for expectedText, layer := range map[string]struct{ mediaType, data string }{
		"expected an ORAS or ModelPack artifact": {ocispec.MediaTypeImageLayerGzip, "x"},
		`".."`:                                   {weightMediaType + "tar", encodeTar(t, "../a", "x")},
		"listed twice":                           {weightMediaType + "tar", encodeTar(t, "a", "x", "a", "y")},
		`links to "/a"`:                          {weightMediaType + "tar", encodeTar(t, "a", "x", "b", "->/a")},
		`links to "b"`:                           {weightMediaType + "tar", encodeTar(t, "b", "->b")},
		"unpack tar: unexpected EOF":             {weightMediaType + "tar", encodeTar(t, "a", "truncated")[:515]},
		"decode tar+gzip":                        {weightMediaType + "tar+gzip", "no compressed data"},
	} {
		registry := mockRegistry{}
		registry.addManifest("layers", registry.addBlob(layer.mediaType, layer.data, nil))
		requireFailure(t, startRegistry(t, registry, "", nil)+":v1", Options{}, expectedText)
	}
	require.ErrorContains(t, addMembers(newSnapshot(""), strings.NewReader(encodeTar(t, "a", testWeights)), 1<<20, nil), "expands to more than")
}

func TestLayerWithAnUnknownEncodingIsRefused(t *testing.T) {
	const filePathAnnotation = "org.cncf.model.filepath"
	for _, test := range []struct {
		mediaType, annotation, name string
		isAccepted                  bool
	}{
		{"application/vnd.kitops.modelkit.model.v1.tar", filePathAnnotation, "weights", false},
		{"application/vnd.kitops.modelkit.model.v1.raw+gzip", ocispec.AnnotationTitle, "weights", false},
		{weightMediaType + "raw+zstd", filePathAnnotation, "weights", false},
		{"application/vnd.acme.weights", filePathAnnotation, "weights", false},
		{"application/vnd.acme.weights.v1.tar", ocispec.AnnotationTitle, "weights", false},
		{"application/vnd.acme.weights.v1.tar", ocispec.AnnotationTitle, "code.tar", true},
		{"application/vnd.acme.weights", ocispec.AnnotationTitle, "weights", true},
		{ocispec.MediaTypeImageLayer, ocispec.AnnotationTitle, "weights", true},
	} {
		registry, archive := mockRegistry{}, encodeTar(t, "weights", "x")
		registry.addManifest("layers", registry.addBlob(test.mediaType, archive, map[string]string{test.annotation: test.name}))
		if source := startRegistry(t, registry, "", nil) + ":v1"; test.isAccepted {
			requireFiles(t, source, Options{}, map[string]string{test.name: archive})
		} else {
			requireFailure(t, source, Options{}, test.mediaType)
		}
	}
}

func TestConfigBlobWithATitleIsAFile(t *testing.T) {
	registry := mockRegistry{}
	encoded, err := json.Marshal(ocispec.Manifest{
		Config: registry.addBlob("application/vnd.acme.config.v1+json", "{}", map[string]string{ocispec.AnnotationTitle: "config.json"}),
		Layers: []ocispec.Descriptor{registry.addBlob(ocispec.MediaTypeImageLayer, "x", map[string]string{ocispec.AnnotationTitle: "weights"})},
	})
	require.NoError(t, err)
	registry["v1"] = string(encoded)
	requireFiles(t, startRegistry(t, registry, "", nil)+":v1", Options{}, map[string]string{"config.json": "{}", "weights": "x"})
}

func TestInvalidArtifactOrLoginIsRefused(t *testing.T) {
	registry := mockRegistry{}
	empty, replaced := registry.addManifest("layers"), registry.addManifest("other")
	index := registry.addManifest("manifests", empty, replaced)
	registry[replaced.Digest.String()] = "{}"
	source := startRegistry(t, registry, "", nil)
	for reference, expectedText := range map[string]string{
		"@" + empty.Digest.String(): "has no files", "@" + index.Digest.String(): "index of 2 manifests", "@" + replaced.Digest.String(): "digest", ":absent": "404 Not Found",
	} {
		requireFailure(t, source+reference, Options{}, expectedText)
	}
	requireFailure(t, strings.Replace(source, "//", "//ci:secret@", 1), Options{}, "expected oci://")
	requireFailure(t, startRegistry(t, registry, "ci:wrong-secret", nil), Options{}, "oras login")
	requireFailure(t, startRegistry(t, registry, "secret", nil), Options{}, "Docker configuration")
}

func FuzzTarMembers(f *testing.F) {
	f.Add([]byte(encodeTar(f, "a", "x", "é/b", "->../a")))
	f.Fuzz(func(t *testing.T, archive []byte) {
		files := newSnapshot("")
		err := addMembers(files, bytes.NewReader(archive), 1<<20, func(_ context.Context, offset int64, data []byte) error {
			copy(data, archive[offset:])
			return nil
		})
		for _, file := range files.files {
			if err == nil && file.Digest != nil {
				data, hasher := make([]byte, file.Size), file.Digest.NewHasher()
				require.NoError(t, file.readRange(t.Context(), 0, data))
				hasher.Write(data)
				require.NoError(t, file.Digest.VerifyHasher(hasher), "each member is at its offset")
			}
		}
	})
}

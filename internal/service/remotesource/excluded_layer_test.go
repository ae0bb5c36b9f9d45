package remotesource

import (
	"testing"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
)

func TestArtifactWhoseOnlyFileIsExcludedIsADirectory(t *testing.T) {
	registry := mockRegistry{}
	registry.addManifest("layers", registry.addBlob("", "text", map[string]string{ocispec.AnnotationTitle: "README.md"}))
	bucket, err := OpenBucket(t.Context(), startRegistry(t, registry, "", nil)+":v1", Options{})
	require.NoError(t, err)
	_, err = chunking.ListBucket(t.Context(), bucket, chunking.ListOptions{Excludes: []string{"*.md"}})
	require.NoError(t, err)
}

func TestURLOfAnExcludedFileIsRefused(t *testing.T) {
	bucket, err := OpenBucket(t.Context(), formatSecretURL(startServer(t, serveWeights, nil)), weightsOptions)
	require.NoError(t, err)
	_, err = chunking.ListBucket(t.Context(), bucket, chunking.ListOptions{Excludes: []string{"*"}})
	require.ErrorContains(t, err, "is a single file, and is excluded")
}

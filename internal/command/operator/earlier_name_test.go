package operator

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

func TestNameFromVersion3AcceptsItsFilesWithOtherCuts(t *testing.T) {
	var model fleetModel
	directory, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	writeFile := func(name string, size int) {
		content := make([]byte, size)
		_, _ = random.Read(content)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	cutSource := func(name string, pieceSize int, retained *manifest.Manifest) (*manifest.Manifest, record.Release) {
		p := (&Operator{channel: record.DefaultChannel, progress: newProgressPrinter(io.Discard)}).newPublisher(PublishRequest{Name: name, PieceSize: pieceSize})
		p.start, p.inventory = model.state, &upload.Inventory{Manifests: map[manifest.Digest]*manifest.Manifest{{}: retained}}
		p.getSnapshot = func() (*fleetstatus.Snapshot, error) { return &fleetstatus.Snapshot{}, nil }
		listing, err := chunking.ListDirectory(t.Context(), directory, chunking.ListOptions{})
		require.NoError(t, err)
		require.NoError(t, p.openSource(t.Context(), listing, []manifest.Digest{{}}, nil))
		require.NoError(t, p.transfer.Reader.HashAll(t.Context()))
		built, err := p.transfer.Reader.BuildManifest()
		require.NoError(t, err)
		// It has no fingerprint, as a release of version 3 is read.
		return built, record.Release{Name: name, ManifestDigest: manifest.ComputeDigest(built.Marshal()), PieceSize: p.source.PieceSize}
	}
	for index := range 20 {
		writeFile(fmt.Sprint("part", index), 40_000+index)
	}
	first, _ := cutSource("v1", 16<<10, nil)
	writeFile("added", 300_000)
	_, mixed := cutSource("v2", 0, first)
	model.state.Names = model.state.Names.Bind(record.DefaultChannel, mixed)

	stageSource := func() error {
		repetition := model.startPublication("v2", true)
		_, repetition.release = cutSource("v2", 0, nil)
		return model.applyChange(repetition.commitRelease)
	}
	bound := model.state
	require.NoError(t, stageSource())

	// A fingerprint does not suffice for the staged release, whose manifest the servers await.
	mixed.Fingerprint = 1
	model.state.Names = record.NameTable{}.Bind(record.DefaultChannel, mixed)
	require.NoError(t, stageSource())

	// Version 3 left the first digest in the name table when it staged a name again with other cuts.
	mixed.Fingerprint = 0
	model.state = record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Recent: []record.Release{mixed}}}}
	model.state.Names = model.state.Names.Bind(record.DefaultChannel, record.Release{Name: "v2", ManifestDigest: manifest.Digest{1}, PieceSize: mixed.PieceSize})
	require.NoError(t, stageSource())

	model.state = bound
	writeFile("added", 300_000)
	require.ErrorContains(t, stageSource(), "different content")
}

package chunking

import (
	"context"
	"slices"

	"rackswarm/internal/format/manifest"
)

// Options configures ScanDirectory.
type Options struct {
	ListOptions
	CutOptions

	Base *Base
	// OnProgress is called once the source is hashed.
	OnProgress func(hashedBytes, totalBytes int64)
}

// scannedSource is a Source with its manifest.
type scannedSource struct {
	*Source

	Manifest *manifest.Manifest
	Listing  *Listing
	hashes   []manifest.Digest // by extent
}

// ScanDirectory lists, cuts and hashes directory.
func ScanDirectory(ctx context.Context, directory string, options Options) (*scannedSource, error) {
	listing, err := ListDirectory(ctx, directory, options.ListOptions)
	if err != nil {
		return nil, err
	}
	source, err := listing.OpenSource(ctx, options.CutOptions, options.Base)
	if err != nil {
		return nil, err
	}
	reader := source.NewReader()
	if err := reader.HashAll(ctx); err != nil {
		return nil, err
	}
	if options.OnProgress != nil {
		options.OnProgress(reader.GetReadBytes(), source.ListedBytes)
	}
	built, err := reader.BuildManifest()
	if err != nil {
		return nil, err
	}
	return &scannedSource{Source: source, Manifest: built, Listing: listing, hashes: reader.hashes}, source.CheckUnchanged(ctx)
}

// ReadPiece takes an index of Manifest.Pieces.
func (s *scannedSource) ReadPiece(index int, buffer []byte) ([]byte, error) {
	return s.Source.ReadPiece(slices.Index(s.hashes, s.Manifest.Pieces[index].Hash), buffer)
}

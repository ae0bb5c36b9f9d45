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
	*Reader

	Manifest *manifest.Manifest
	Listing  *Listing
}

// ScanDirectory lists, cuts and hashes directory.
func ScanDirectory(ctx context.Context, directory string, options Options) (*scannedSource, error) {
	listing, err := ListDirectory(ctx, directory, options.ListOptions)
	if err != nil {
		return nil, err
	}
	return scanListing(ctx, listing, options)
}

func scanListing(ctx context.Context, listing *Listing, options Options) (*scannedSource, error) {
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
	return &scannedSource{Source: source, Manifest: built, Listing: listing, Reader: reader}, reader.CheckUnchanged(ctx)
}

// ReadPiece takes an index of Manifest.Pieces.
func (s *scannedSource) ReadPiece(index int, buffer []byte) ([]byte, error) {
	data := slices.Grow(buffer[:0], s.Manifest.Pieces[index].Size)[:s.Manifest.Pieces[index].Size]
	return data, s.ReadSample(context.Background(), slices.Index(s.hashes, s.Manifest.Pieces[index].Hash), 0, data)
}

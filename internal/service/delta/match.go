package delta

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta/deltapb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/parallel"
)

const matchPath = "/v1/delta/match"

// Limits of a MatchRequest.
const (
	MaxSampleCount = 128
	MaxSampleSize  = 32 << 10

	maxMatchRequestSize  = deltamap.MaxEncodedTablesSize + 2*MaxSampleCount*MaxSampleSize
	maxMatchResponseSize = 4 << 10
	// sampleWorkerCount is the number of samples whose base is read at a time.
	sampleWorkerCount = 8
)

// Sample is a range of a new release.
type Sample struct {
	deltacoder.Extent

	Data []byte
}

// MatchRequest asks an origin how a new release relates to one that it holds.
type MatchRequest struct {
	BaseDigest manifest.Digest
	// Tables is in the order of the new manifest's files.
	Tables  []layout.Table
	Samples []Sample
	// IsMapStored lets the origin supply the map once a record names it.
	IsMapStored bool
}

// Match answers a MatchRequest.
type Match struct {
	Delta record.Delta
	// DeltaSizes has the size of each sample as a delta, or 0 if that is not its smallest form.
	DeltaSizes []int
}

// RequestMatch calls the origin at address, with operator credentials.
func RequestMatch(ctx context.Context, dialer *transport.Dialer, address string, request MatchRequest) (Match, error) {
	message := &deltapb.MatchRequest{BaseDigest: request.BaseDigest[:], Tables: deltamap.MarshalTables(request.Tables), IsMapStored: request.IsMapStored}
	for _, sample := range request.Samples {
		message.Samples = append(message.Samples, &deltapb.Sample{FileIndex: uint32(sample.FileIndex), Offset: uint64(sample.Offset), Data: sample.Data})
	}
	var response deltapb.MatchResponse
	if err := dialer.Call(ctx, address, matchPath, message, &response, maxMatchResponseSize); err != nil {
		return Match{}, err
	}
	if len(response.GetMapDigest()) != len(manifest.Digest{}) || response.GetMapSize() > deltamap.MaxEncodedSize || len(response.GetDeltaSizes()) != len(request.Samples) {
		return Match{}, fmt.Errorf("origin at %s sent a malformed match", address)
	}
	var match Match
	if response.GetMapSize() > 0 {
		match.Delta = record.Delta{BaseDigest: request.BaseDigest, MapDigest: manifest.Digest(response.GetMapDigest()), MapSize: int64(response.GetMapSize())}
	}
	for _, size := range response.GetDeltaSizes() {
		match.DeltaSizes = append(match.DeltaSizes, int(size))
	}
	return match, nil
}

// FileOpener returns a reader of a file of a local release.
type FileOpener func(digest manifest.Digest, fileIndex int) (io.ReaderAt, error)

// matcher answers RequestMatch.
type matcher struct {
	*Service

	openFile FileOpener
}

// RegisterMatching makes routes answer RequestMatch.
func (s *Service) RegisterMatching(routes *http.ServeMux, openFile FileOpener) {
	routes.Handle("POST "+matchPath, transport.RequireOperator(transport.NewHandler(maxMatchRequestSize, matcher{s, openFile}.matchRelease)))
}

func (m matcher) readTables(ctx context.Context, digest manifest.Digest, release *manifest.Manifest) ([]layout.Table, error) {
	files := make([]layout.File, len(release.Files))
	for index, file := range release.Files {
		reader, err := m.openFile(digest, index)
		if err != nil {
			return nil, err
		}
		files[index] = layout.File{Path: file.Path, Size: file.Size, Reader: reader}
	}
	return layout.ReadTables(ctx, files)
}

func (m matcher) matchRelease(ctx context.Context, request *deltapb.MatchRequest) (*deltapb.MatchResponse, error) {
	tables, err := validateMatchRequest(request)
	if err != nil {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	baseDigest := manifest.Digest(request.GetBaseDigest())
	base, err := m.config.OpenBase(baseDigest)
	if err != nil {
		return nil, transport.NewStatusError(http.StatusNotFound, "%v", err)
	}
	baseTables, err := m.readTables(ctx, baseDigest, base.Manifest)
	if err != nil {
		return nil, err
	}
	deltaMap := deltamap.Build(baseTables, tables)
	encoded := deltaMap.Marshal()
	digest := manifest.ComputeDigest(encoded)
	response := &deltapb.MatchResponse{MapDigest: digest[:], MapSize: uint64(len(encoded)), DeltaSizes: make([]uint32, len(request.GetSamples()))}
	ranges := deltacoder.NewRangeCoder(deltaMap, base)
	err = parallel.RunJobs(ctx, sampleWorkerCount, len(request.GetSamples()), func(_, index int) error {
		sample := request.GetSamples()[index]
		start := deltacoder.Extent{FileIndex: int(sample.GetFileIndex()), Offset: int64(sample.GetOffset())}
		// A damaged part of the base makes this sample plain, as it does a piece.
		if delta, _, err := ranges.EncodeRange(start, nil, sample.GetData()); err == nil && deltacodec.IsDelta(delta) {
			response.DeltaSizes[index] = uint32(len(delta))
		}
		return nil
	})
	if err == nil && request.GetIsMapStored() {
		err = m.store.saveMap(encoded)
		m.wake.Notify()
	}
	return response, err
}

func validateMatchRequest(request *deltapb.MatchRequest) ([]layout.Table, error) {
	if len(request.GetBaseDigest()) != len(manifest.Digest{}) || len(request.GetSamples()) > MaxSampleCount {
		return nil, fmt.Errorf("base digest of %d bytes is malformed, or %d samples exceed the limit of %d", len(request.GetBaseDigest()), len(request.GetSamples()), MaxSampleCount)
	}
	tables, err := deltamap.ParseTables(request.GetTables())
	if err != nil {
		return nil, err
	}
	for index, sample := range request.GetSamples() {
		if int(sample.GetFileIndex()) >= len(tables) || sample.GetOffset() > uint64(tables[sample.GetFileIndex()].Size) || len(sample.GetData()) > MaxSampleSize {
			return nil, fmt.Errorf("sample %d is outside the release, or above %d bytes", index, MaxSampleSize)
		}
	}
	return tables, nil
}

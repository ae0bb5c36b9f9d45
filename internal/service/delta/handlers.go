package delta

import (
	"context"
	"errors"
	"net/http"
	"runtime"
	"slices"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta/deltapb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/parallel"
)

const (
	indexPath   = "/v2/delta/index"
	readPath    = "/v2/delta/read"
	measurePath = "/v2/delta/measure"
	storePath   = "/v2/delta/store"
)

// Limits of the requests.
const (
	// MaxCandidateCount is the number of bases that one publication compares.
	MaxCandidateCount = 8
	maxSampleCount    = 256
	// maxSentSampleBytes bounds the samples of one request that the origin does not hold.
	maxSentSampleBytes = 64 << 20

	maxSmallMessageSize   = 64 << 10
	maxMeasureRequestSize = MaxCandidateCount*deltamap.MaxEncodedSize + 2*maxSentSampleBytes
	maxStoreRequestSize   = record.MaxDeltaBaseCount*deltamap.MaxEncodedSize + maxSmallMessageSize

	// maxEncodeWorkerCount bounds the samples that an origin encodes at a time.
	maxEncodeWorkerCount = 16
)

// PlanningPaths are the paths that RegisterPlanning serves.
var PlanningPaths = []string{indexPath, readPath, measurePath, storePath}

// RegisterPlanning makes routes answer the requests of a Planner.
func (s *Service) RegisterPlanning(routes *http.ServeMux) {
	for path, handler := range map[string]http.Handler{
		indexPath:   transport.NewHandler(maxSmallMessageSize, s.serveIndex),
		readPath:    transport.NewHandler(maxSmallMessageSize, s.serveRange),
		measurePath: transport.NewHandler(maxMeasureRequestSize, s.measureSamples),
		storePath:   transport.NewHandler(maxStoreRequestSize, s.storeMaps),
	} {
		routes.Handle("POST "+path, transport.RequireOperator(handler))
	}
}

func (s *Service) openRequestedRelease(digest []byte) (deltacoder.Base, error) {
	if len(digest) != len(manifest.Digest{}) {
		return deltacoder.Base{}, transport.NewStatusError(http.StatusBadRequest, "manifest digest has %d bytes, expected %d", len(digest), len(manifest.Digest{}))
	}
	release, err := s.config.OpenBase(manifest.Digest(digest))
	if err != nil {
		return release, transport.NewStatusError(http.StatusNotFound, "%v", err)
	}
	return release, nil
}

func (s *Service) serveIndex(ctx context.Context, request *deltapb.IndexRequest) (*deltapb.DataResponse, error) {
	if _, err := s.openRequestedRelease(request.GetManifestDigest()); err != nil {
		return nil, err
	}
	encoded, err := s.indexer.getIndex(ctx, manifest.Digest(request.GetManifestDigest()))
	return &deltapb.DataResponse{Data: encoded}, err
}

func (s *Service) serveRange(_ context.Context, request *deltapb.StoredRange) (*deltapb.DataResponse, error) {
	data, err := s.readStoredRange(request, nil)
	return &deltapb.DataResponse{Data: data}, err
}

// readStoredRange returns the bytes in buffer if its capacity suffices.
func (s *Service) readStoredRange(stored *deltapb.StoredRange, buffer []byte) ([]byte, error) {
	release, err := s.openRequestedRelease(stored.GetManifestDigest())
	if err != nil {
		return nil, err
	}
	files, fileIndex, offset, size := release.Manifest.Files, int(stored.GetFileIndex()), int64(stored.GetOffset()), int(stored.GetSize())
	if fileIndex >= len(files) || size > manifest.MaxPieceSize || offset < 0 || offset > files[fileIndex].Size-int64(size) {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%d bytes at offset %d are outside file %d, or above the size of a piece", size, offset, fileIndex)
	}
	data := slices.Grow(buffer[:0], size)[:size]
	return data, release.ReadRange(fileIndex, offset, data)
}

func (s *Service) openRangeCoder(requested *deltapb.Base) (*deltacoder.RangeCoder, error) {
	base, err := s.openRequestedRelease(requested.GetManifestDigest())
	if err != nil {
		return nil, err
	}
	deltaMap, err := deltamap.Parse(requested.GetMap())
	if err == nil {
		err = deltaMap.Validate(base.Manifest, nil)
	}
	if err != nil {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	return deltacoder.NewRangeCoder(deltaMap, base), nil
}

func (s *Service) measureSamples(ctx context.Context, request *deltapb.MeasureRequest) (*deltapb.MeasureResponse, error) {
	bases, samples := request.GetBases(), request.GetSamples()
	isOversized := func(sample *deltapb.Sample) bool { return len(sample.GetData()) > manifest.MaxPieceSize }
	if len(bases) > MaxCandidateCount || len(samples) > maxSampleCount || slices.ContainsFunc(samples, isOversized) {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%d bases and %d samples exceed the limits of %d, %d and %d bytes per sample",
			len(bases), len(samples), MaxCandidateCount, maxSampleCount, manifest.MaxPieceSize)
	}
	coders := make([]*deltacoder.RangeCoder, max(len(bases), 1))
	for index, base := range bases {
		var err error
		if coders[index], err = s.openRangeCoder(base); err != nil {
			return nil, err
		}
	}
	response := &deltapb.MeasureResponse{Encodings: make([]*deltapb.Encoding, len(coders)*len(samples))}
	buffers := make([]struct{ data, encoded []byte }, min(2*runtime.GOMAXPROCS(0), maxEncodeWorkerCount))
	err := parallel.RunJobs(ctx, len(buffers), len(response.Encodings), func(workerIndex, index int) (err error) {
		sample, buffer := samples[index%len(samples)], &buffers[workerIndex]
		data := sample.GetData()
		if sample.GetStored() != nil {
			if buffer.data, err = s.readStoredRange(sample.GetStored(), buffer.data); err != nil {
				return err
			}
			data = buffer.data
		}
		buffer.encoded = slices.Grow(buffer.encoded, len(data))
		response.Encodings[index] = encodeSample(coders[index/len(samples)], sample, data, buffer.encoded)
		return nil
	})
	return response, err
}

// encodeSample uses the plain form if coder is nil or its base is damaged, as the exchange does for a piece.
func encodeSample(coder *deltacoder.RangeCoder, sample *deltapb.Sample, data, buffer []byte) *deltapb.Encoding {
	start := deltacoder.Extent{FileIndex: int(sample.GetFileIndex()), Offset: int64(sample.GetOffset())}
	var encoded []byte
	var isSmaller bool
	var err error
	if coder != nil {
		encoded, isSmaller, err = coder.EncodeRange(start, effort.Smallest, buffer, data)
	}
	if coder == nil || err != nil {
		encoded, isSmaller = codec.Encode(buffer, data)
	}
	if !isSmaller {
		return &deltapb.Encoding{Size: uint32(len(data))}
	}
	isDelta := deltacodec.IsDelta(encoded)
	return &deltapb.Encoding{
		Size: uint32(len(encoded)), IsDelta: isDelta,
		IsReused: isDelta && coder.IsReused(start, int64(sample.GetPieceOffset()), data[:min(len(data), shortSampleSize)]),
	}
}

func (s *Service) storeMaps(_ context.Context, request *deltapb.StoreRequest) (*deltapb.StoreResponse, error) {
	if count := len(request.GetMaps()); count > record.MaxDeltaBaseCount {
		return nil, transport.NewStatusError(http.StatusBadRequest, "%d maps exceed the limit of %d", count, record.MaxDeltaBaseCount)
	}
	defer s.wake.Notify()
	var err error
	for _, encoded := range request.GetMaps() {
		err = errors.Join(err, s.mapStore.saveFile(manifest.ComputeDigest(encoded), encoded))
	}
	return new(deltapb.StoreResponse), err
}

package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload/uploadpb"
)

func (s *session) sendRelease(request *uploadpb.FindRelease) error {
	for _, release := range s.server.config.Backend.ListRetainedReleases(request.GetChannel()) {
		if release.Name == request.GetName() {
			return s.sendResponse(&uploadpb.Response{NamedRelease: record.EncodeRelease(&release)})
		}
	}
	return s.sendResponse(&uploadpb.Response{})
}

func (s *session) sendManifests(request *uploadpb.GetManifests) error {
	backend := s.server.config.Backend
	space := backend.GetSpace()
	if request.GetMeasuresSpace() {
		space = backend.MeasureSpace(request.GetAllowsEviction(), s.conn.GetPeer().Channel)
	}
	response := &uploadpb.Response{AvailableBytes: space.AvailableBytes, NamedRelease: s.server.namedReleases[request.GetReleaseName()]}
	// Encoding the manifests as part of response would copy them twice.
	manifestsField := response.ProtoReflect().Descriptor().Fields().ByName("manifests").Number()
	var buffers [][]byte
	totalSize, headersSize := 0, 0
	for _, encodedDigest := range request.GetDigests() {
		digest, err := decodeDigest(encodedDigest)
		if err != nil {
			return err
		}
		encoded := backend.LoadManifest(digest)
		if totalSize += len(encoded); totalSize > maxManifestsSize {
			return fmt.Errorf("the requested manifests exceed the limit of %d bytes", maxManifestsSize)
		}
		header := protowire.AppendVarint(protowire.AppendTag(nil, manifestsField, protowire.BytesType), uint64(len(encoded)))
		buffers, headersSize = append(buffers, header, encoded), headersSize+len(header)
	}
	size := protowire.AppendVarint(nil, uint64(proto.Size(response)+headersSize+totalSize))
	start, err := proto.MarshalOptions{}.MarshalAppend(size, response)
	if err != nil {
		return err
	}
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	return s.conn.WriteBuffers(append([][]byte{start}, buffers...)...)
}

func (s *session) openFile(encodedDigest []byte, fileIndex uint32) (io.ReaderAt, error) {
	digest, err := decodeDigest(encodedDigest)
	if err != nil {
		return nil, err
	}
	return s.server.config.Backend.OpenFile(digest, int(fileIndex))
}

func (s *session) sendChecksum(ctx context.Context, request *uploadpb.ChecksumFile) error {
	file, err := s.openFile(request.GetManifestDigest(), request.GetFileIndex())
	algorithm := manifest.FingerprintAlgorithm(request.GetFingerprintAlgorithm())
	if err := errors.Join(err, algorithm.Validate()); err != nil {
		return err
	}
	cancellable := readerAtFunc(func(buffer []byte, offset int64) (int, error) {
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
		return file.ReadAt(buffer, offset)
	})
	contentHash, err := chunking.HashContent(io.NewSectionReader(cancellable, 0, math.MaxInt64), algorithm)
	if err != nil {
		return err
	}
	return s.sendResponse(&uploadpb.Response{ContentHash: &contentHash.Sum, ContentDigest: contentHash.Digest[:]})
}

func (s *session) sendFileRange(request *uploadpb.ReadFile) error {
	if request.GetSize() > maxBatchSize {
		return fmt.Errorf("range of %d bytes exceeds the limit of %d", request.GetSize(), maxBatchSize)
	}
	file, err := s.openFile(request.GetManifestDigest(), request.GetFileIndex())
	if err != nil {
		return err
	}
	data := make([]byte, request.GetSize())
	readCount, err := file.ReadAt(data, int64(request.GetOffset()))
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read file %d of release %.6x: %w", request.GetFileIndex(), request.GetManifestDigest(), err)
	}
	return s.sendResponse(&uploadpb.Response{Data: data[:readCount]})
}

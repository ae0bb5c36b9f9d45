package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
)

// ServerConfig holds the dependencies of a Server.
type ServerConfig struct {
	Credentials    *credentials.Credentials
	Ledger         *record.Ledger
	Backend        Backend
	StateDirectory string // exists, and receives the index of release names
	Logger         *slog.Logger
}

// Server is the origin's side of the protocol.
type Server struct {
	config          ServerConfig
	names           *nameIndex
	connectionSlots *semaphore.Weighted
	commitMutex     sync.Mutex

	uploadsMutex sync.Mutex
	uploads      map[uint64]*sharedUpload
	lastUploadID uint64
}

// sharedUpload is an Upload that several connections write to.
type sharedUpload struct {
	Upload

	id              uint64
	digest          manifest.Digest
	manifest        *manifest.Manifest
	isDurable       atomic.Bool
	connectionCount int // guarded by Server.uploadsMutex
}

// NewServer loads the index of release names and returns a Server.
func NewServer(config ServerConfig) (*Server, error) {
	names := newNameIndex(config.StateDirectory, config.Ledger)
	if err := names.loadFile(); errors.Is(err, errDamagedNameIndex) {
		config.Logger.Warn("rebuilding the index of release names from the ledger", "path", names.path, "error", err)
	} else if err != nil {
		return nil, fmt.Errorf("load %s: %w", names.path, err)
	}
	return &Server{
		config:          config,
		names:           names,
		connectionSlots: semaphore.NewWeighted(maxConnectionCount),
		uploads:         map[uint64]*sharedUpload{},
	}, nil
}

// Register adds the protocol to listener.
func (s *Server) Register(listener *transport.Server) {
	listener.HandleStream(protocolName, s.serveConnection)
}

// Run saves the release names of every new record, and returns nil when ctx ends.
func (s *Server) Run(ctx context.Context) error {
	for {
		changed := s.config.Ledger.WatchChanges()
		if err := s.names.saveFile(); err != nil {
			s.config.Logger.Warn("cannot save the index of release names", "error", err)
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Server) openUpload(ctx context.Context, encodedManifest []byte) (*sharedUpload, error) {
	parsed, err := manifest.Parse(encodedManifest)
	if err != nil {
		return nil, err
	}
	opened, err := s.config.Backend.OpenUpload(ctx, encodedManifest, parsed)
	if err != nil {
		return nil, err
	}
	shared := &sharedUpload{Upload: opened, digest: manifest.ComputeDigest(encodedManifest), manifest: parsed, connectionCount: 1}
	s.uploadsMutex.Lock()
	defer s.uploadsMutex.Unlock()
	s.lastUploadID++
	shared.id = s.lastUploadID
	s.uploads[shared.id] = shared
	return shared, nil
}

func (s *Server) joinUpload(id uint64) (*sharedUpload, error) {
	s.uploadsMutex.Lock()
	defer s.uploadsMutex.Unlock()
	shared, isOpen := s.uploads[id]
	if !isOpen {
		return nil, transientError{fmt.Errorf("upload %d is not open", id)}
	}
	shared.connectionCount++
	return shared, nil
}

// leaveUpload closes shared when its last connection leaves.
func (s *Server) leaveUpload(shared *sharedUpload) {
	s.uploadsMutex.Lock()
	shared.connectionCount--
	isUnused := shared.connectionCount == 0
	if isUnused {
		delete(s.uploads, shared.id)
	}
	s.uploadsMutex.Unlock()
	if isUnused {
		shared.Close()
	}
}

// commitRecord accepts envelope if parentEnvelope is the newest record.
// upload is that of the caller's connection, or nil.
func (s *Server) commitRecord(parentEnvelope, envelope []byte, upload *sharedUpload) (isCommitted bool, err error) {
	candidate, err := record.Verify(s.config.Credentials, envelope)
	if err != nil {
		return false, err
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	// The parent is ahead of the origin if it was issued while the origin was unreachable.
	if len(parentEnvelope) > 0 {
		if _, err := s.config.Ledger.Accept(parentEnvelope); err != nil {
			return false, fmt.Errorf("accept parent record: %w", err)
		}
	}
	if !bytes.Equal(s.getNewestEnvelope(), parentEnvelope) {
		return false, nil
	}
	if err := s.checkNewReleases(candidate.State, upload); err != nil {
		return false, err
	}
	if _, err := s.config.Ledger.Accept(envelope); err != nil {
		return false, err
	}
	// A record from a tracker or a peer may have overtaken the candidate meanwhile.
	return bytes.Equal(s.getNewestEnvelope(), envelope), nil
}

// checkNewReleases checks the releases that the record of state introduces.
func (s *Server) checkNewReleases(state record.State, upload *sharedUpload) error {
	isPublication := state.Action == record.ActionPublish || state.Action == record.ActionStage
	for _, release := range []*record.Release{state.GetChannel(record.DefaultChannel).Active, state.GetChannel(record.DefaultChannel).Staged, state.GetChannel(record.DefaultChannel).Uploading} {
		if release == nil || release.Position != state.Position {
			continue
		}
		if err := CheckNameReuse(s.names.findRelease(release.Name), release.ManifestDigest); err != nil {
			return err
		}
		if isPublication && (upload == nil || upload.digest != release.ManifestDigest || !upload.isDurable.Load()) {
			return fmt.Errorf("release %q is not durable at the origin", release.Name)
		}
	}
	return nil
}

// CheckNameReuse returns an error if existing, which may be nil, has a manifest other than digest.
func CheckNameReuse(existing *record.Release, digest manifest.Digest) error {
	if existing == nil || existing.ManifestDigest == digest {
		return nil
	}
	return fmt.Errorf("release name %q already exists with different content (manifest %.12s, not %.12s); choose another --name",
		existing.Name, existing.ManifestDigest, digest)
}

func (s *Server) getNewestEnvelope() []byte {
	if newest := s.config.Ledger.GetNewest(); newest != nil {
		return newest.Envelope
	}
	return nil
}

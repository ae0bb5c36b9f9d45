package upload

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
)

// ServerConfig holds the dependencies of a Server.
type ServerConfig struct {
	Ledger         *record.Ledger
	Backend        Backend
	StateDirectory string // may hold an index of release names
	Logger         *slog.Logger
}

// Server is the origin's side of the protocol.
type Server struct {
	config          ServerConfig
	namedReleases   map[string]*recordpb.Release
	connectionSlots *semaphore.Weighted

	acceptor piecelink.Acceptor

	uploadsMutex sync.Mutex
	uploads      map[uint64]*sharedUpload
	lastUploadID uint64
}

// sharedUpload is an Upload that its control connection shares with its link.
type sharedUpload struct {
	Upload

	id              uint64
	draft           *manifest.Draft
	connectionCount int // guarded by Server.uploadsMutex
	deltaBase       atomic.Pointer[DeltaBase]
	// control ends with the control connection, whose certificate has serial.
	control context.Context
	serial  string
	// reportFailure sends an error on the control connection, which the client then closes.
	reportFailure func(error)
	// earlyWriteTimes has the start of each running WritePiece that began before the last hash, by piece index.
	earlyWriteTimes sync.Map
}

// NewServer returns a Server that handles no connection until Register.
func NewServer(config ServerConfig) *Server {
	namedReleases, err := loadNameIndex(config.StateDirectory)
	if err != nil {
		config.Logger.Warn("the index of old release names is ignored", "error", err)
	}
	return &Server{
		config:          config,
		namedReleases:   namedReleases,
		connectionSlots: semaphore.NewWeighted(maxConnectionCount),
		uploads:         map[uint64]*sharedUpload{},
	}
}

// Register adds the protocol to listener.
func (s *Server) Register(listener *transport.Server) {
	listener.HandleStream(protocolName, s.serveConnection)
	listener.HandleStream(pieceProtocolName, s.servePieces)
	listener.AllowPublishers(protocolName, pieceProtocolName)
}

func (s *Server) openUpload(ctx context.Context, owner *session, request OpenRequest) (_ *sharedUpload, err error) {
	if request.Draft, err = manifest.ParseDraft(request.EncodedDraft); err != nil {
		return nil, err
	}
	opened, err := s.config.Backend.OpenUpload(request)
	if err != nil {
		return nil, err
	}
	shared := &sharedUpload{Upload: opened, draft: request.Draft, control: ctx, serial: owner.conn.GetPeer().Serial, reportFailure: owner.reportFailure, connectionCount: 1}
	s.uploadsMutex.Lock()
	defer s.uploadsMutex.Unlock()
	s.lastUploadID++
	shared.id = s.lastUploadID
	s.uploads[shared.id] = shared
	return shared, nil
}

// joinUpload returns nil unless the holder of the certificate with serial has that upload open.
func (s *Server) joinUpload(id uint64, serial string) *sharedUpload {
	s.uploadsMutex.Lock()
	defer s.uploadsMutex.Unlock()
	shared := s.uploads[id]
	if shared == nil || shared.serial != serial {
		return nil
	}
	shared.connectionCount++
	return shared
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

// addSegments adds the draft's next segments, and returns their pieces that the origin lacks.
func (u *sharedUpload) addSegments(segments [][]byte) (missing []int, err error) {
	start := len(u.draft.GetKnownPieces())
	for _, segment := range segments {
		if err := u.draft.AddSegment(u.draft.GetKnownSegmentCount(), segment); err != nil {
			return nil, err
		}
	}
	return u.LearnHashes(start)
}

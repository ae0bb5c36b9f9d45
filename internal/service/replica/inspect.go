package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica/replicapb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// This file lets a command inspect one copy of a release, where a node's report does not suffice.

const (
	rereadPath       = "/v1/reread"
	storedPiecesPath = "/v1/stored-pieces"

	maxStoredPiecesResponseSize = pieceset.MaxPieceCount + maxHoldingsRequestSize

	// RereadProbeTimeout is how long a node may answer no probe during the reread for a rollback.
	RereadProbeTimeout  = 5 * time.Second
	rereadProbeInterval = time.Second
)

// Reread selects the release that a node is to read.
type Reread struct {
	ManifestDigest manifest.Digest
	// PrecedesRollback ends the request once the node has answered no probe for RereadProbeTimeout,
	// and lets a server omit the data that its switch to the release would not read either.
	PrecedesRollback bool
}

// RequestReread returns once the node at address has read its copy of a release. It then repairs a damaged one
// that a channel names. Unless forwardedNodeName is empty, the origin or tracker at address asks that node instead.
func RequestReread(ctx context.Context, dialer *transport.Dialer, address, forwardedNodeName string, reread Reread) (isIntact bool, err error) {
	request := &replicapb.RereadRequest{ManifestDigest: reread.ManifestDigest[:], ForwardedNodeName: forwardedNodeName, PrecedesRollback: reread.PrecedesRollback}
	response := &replicapb.RereadResponse{}
	sendRequest := func(ctx context.Context) error {
		return dialer.Call(ctx, address, rereadPath, request, response, maxHoldingsRequestSize)
	}
	if !reread.PrecedesRollback {
		err = sendRequest(ctx)
	} else {
		err = callWithProbes(ctx, sendRequest, func(ctx context.Context) error { return probeNode(ctx, dialer, address) })
	}
	return response.GetIsIntact(), err
}

// probeNode asks for the zero digest, which no release has, so the response is empty.
func probeNode(ctx context.Context, dialer *transport.Dialer, address string) error {
	return dialer.Call(ctx, address, holdingsPath, &replicapb.HoldingsRequest{ManifestDigest: make([]byte, len(manifest.Digest{}))}, &replicapb.HoldingsResponse{}, maxHoldingsRequestSize)
}

// callWithProbes cancels sendRequest once sendProbe has not succeeded for RereadProbeTimeout.
func callWithProbes(ctx context.Context, sendRequest, sendProbe func(context.Context) error) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(RereadProbeTimeout, func() { cancel(fmt.Errorf("the node has answered no probe for %s", RereadProbeTimeout)) })
	defer timer.Stop()
	probes.Go(func() {
		for wakeup.Sleep(ctx, rereadProbeInterval) {
			if sendProbe(ctx) == nil {
				timer.Reset(RereadProbeTimeout)
			}
		}
	})
	return sendRequest(ctx)
}

// rereadFunc has the node called nodeName, or this one if that is empty, read its copy of a release.
type rereadFunc = func(ctx context.Context, nodeName string, reread Reread) (isIntact bool, err error)

func newRereadHandler(handleReread rereadFunc) http.Handler {
	return transport.NewHandler(maxHoldingsRequestSize, func(ctx context.Context, request *replicapb.RereadRequest) (*replicapb.RereadResponse, error) {
		digest := request.GetManifestDigest()
		if len(digest) != len(manifest.Digest{}) {
			return nil, fmt.Errorf("manifest_digest has %d bytes, expected %d", len(digest), len(manifest.Digest{}))
		}
		isIntact, err := handleReread(ctx, request.GetForwardedNodeName(), Reread{manifest.Digest(digest), request.GetPrecedesRollback()})
		return &replicapb.RereadResponse{IsIntact: isIntact}, err
	})
}

// RegisterForwarder answers RequestReread and its probes for a process that stores no release. It returns the paths that it serves.
func RegisterForwarder(routes *http.ServeMux, forwardReread rereadFunc) (paths []string) {
	routes.Handle("POST "+rereadPath, newRereadHandler(forwardReread))
	routes.Handle("POST "+holdingsPath, transport.NewHandler(maxHoldingsRequestSize, func(context.Context, *replicapb.HoldingsRequest) (*replicapb.HoldingsResponse, error) {
		return &replicapb.HoldingsResponse{}, nil
	}))
	return []string{rereadPath, holdingsPath}
}

// RereadCopy implements trackerclient.RereadFunc.
func (s *Set) RereadCopy(ctx context.Context, manifestDigest manifest.Digest, precedesDeletion bool) (isIntact bool, err error) {
	if precedesDeletion {
		return s.rereads.waitForReread(ctx, manifestDigest)
	}
	return s.handleReread(ctx, "", Reread{ManifestDigest: manifestDigest, PrecedesRollback: true})
}

func (s *Set) handleReread(ctx context.Context, nodeName string, reread Reread) (isIntact bool, err error) {
	switch {
	case s.plan.Load() == nil:
		return false, ErrStarting
	case nodeName == "":
		return s.config.VerifyStored(ctx, reread), nil
	case s.config.ForwardReread == nil:
		return false, errors.New("a server forwards no reread")
	}
	return s.config.ForwardReread(ctx, nodeName, reread)
}

// FetchStoredPieces returns, by piece index, what the node at address has of the release with manifestDigest.
// The result is empty unless the node retains that release in channel, under a record from minPosition on.
func FetchStoredPieces(ctx context.Context, dialer *transport.Dialer, address, channel string, manifestDigest manifest.Digest, minPosition record.Position) ([]bool, error) {
	var response replicapb.StoredPiecesResponse
	request := &replicapb.StoredPiecesRequest{Channel: channel, ManifestDigest: manifestDigest[:]}
	err := dialer.Call(ctx, address, storedPiecesPath, request, &response, maxStoredPiecesResponseSize)
	if err != nil || record.DecodePosition(response.GetRecordPosition()).Compare(minPosition) < 0 {
		return nil, err
	}
	return response.GetIsStored(), nil
}

func (s *Set) handleStoredPiecesRequest(_ context.Context, request *replicapb.StoredPiecesRequest) (*replicapb.StoredPiecesResponse, error) {
	if plan := s.plan.Load(); plan != nil {
		for index := range plan.list {
			entry := &plan.list[index]
			if entry.channel == request.GetChannel() && slices.Equal(entry.ManifestDigest[:], request.GetManifestDigest()) && !plan.isUnretained[entry.ManifestDigest] {
				return &replicapb.StoredPiecesResponse{RecordPosition: record.EncodePosition(plan.State.Position), IsStored: s.config.ListStoredPieces(entry.ManifestDigest)}, nil
			}
		}
	}
	return &replicapb.StoredPiecesResponse{}, nil
}

package replica

import (
	"context"
	"errors"
	"fmt"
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
	// PinRequesterID, unless it is zero, adds the effect of RequestPin during and after the read.
	PinRequesterID uint64
}

// RequestReread returns once the node at address has read its copy of a release. It then repairs a damaged one
// that a channel names. Unless forwardedNodeName is empty, the origin at address asks that node instead.
// With a PinRequesterID, it fails once the node at address has answered no probe for RereadProbeTimeout.
func RequestReread(ctx context.Context, dialer *transport.Dialer, address, forwardedNodeName string, reread Reread) (isIntact bool, err error) {
	request := &replicapb.RereadRequest{ManifestDigest: reread.ManifestDigest[:], ForwardedNodeName: forwardedNodeName, LeaseRequesterId: reread.PinRequesterID}
	response := &replicapb.RereadResponse{}
	sendRequest := func(ctx context.Context) error {
		return dialer.Call(ctx, address, rereadPath, request, response, maxHoldingsRequestSize)
	}
	if reread.PinRequesterID == 0 {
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

func (s *Set) handleRereadRequest(ctx context.Context, request *replicapb.RereadRequest) (_ *replicapb.RereadResponse, err error) {
	var response replicapb.RereadResponse
	switch digest, nodeName := request.GetManifestDigest(), request.GetForwardedNodeName(); {
	case len(digest) != len(manifest.Digest{}):
		err = fmt.Errorf("manifest_digest has %d bytes, expected %d", len(digest), len(manifest.Digest{}))
	case s.plan.Load() == nil:
		err = ErrStarting
	case nodeName == "":
		response.IsIntact = s.rereadCopy(ctx, Reread{manifest.Digest(digest), request.GetLeaseRequesterId()})
	case s.config.ForwardReread == nil:
		err = errors.New("only an origin forwards a reread")
	default:
		response.IsIntact, err = s.config.ForwardReread(ctx, nodeName, Reread{manifest.Digest(digest), request.GetLeaseRequesterId()})
	}
	return &response, err
}

func (s *Set) rereadCopy(ctx context.Context, reread Reread) (isIntact bool) {
	if reread.PinRequesterID == 0 {
		return s.config.VerifyStored(ctx, reread.ManifestDigest)
	}
	pin := newLeaseRequest(reread.PinRequesterID, true, reread.ManifestDigest)
	s.applyLease(ctx, pin) // It is not granted for a copy that the node keeps for another reason, such as a delta base.
	// The lease starts again after the read, which may take minutes.
	if isIntact = s.config.VerifyStored(ctx, reread.ManifestDigest); isIntact {
		s.applyLease(ctx, pin)
	}
	return isIntact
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

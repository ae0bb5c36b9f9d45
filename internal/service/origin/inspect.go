package origin

import (
	"context"
	"fmt"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica"
)

// verifyStored implements replica.Config.VerifyStored.
func (e *pieceEngine) verifyStored(ctx context.Context, reread replica.Reread) bool {
	view := e.FindRelease(reread.ManifestDigest)
	return view != nil && view.RehashPieces(ctx, listRange(0, view.GetPieceCount()), time.Now()) == nil && view.GetProgress().IsDurable()
}

// listStoredPieces implements replica.Config.ListStoredPieces.
func (e *pieceEngine) listStoredPieces(manifestDigest manifest.Digest) []bool {
	view := e.FindRelease(manifestDigest)
	if view == nil {
		return nil
	}
	isStored := make([]bool, view.GetPieceCount())
	for index := range view.GetHeldPieces().EachSet() {
		isStored[index] = true
	}
	return isStored
}

// forwardReread implements replica.Config.ForwardReread.
func (c Config) forwardReread(ctx context.Context, nodeName string, reread replica.Reread) (isIntact bool, err error) {
	for _, peer := range c.ListPeers() {
		if peer.Name == nodeName {
			return replica.RequestReread(ctx, c.Dialer, peer.Address, "", reread)
		}
	}
	return false, fmt.Errorf("unknown node %q", nodeName)
}

// RereadCopy implements trackerclient.RereadFunc.
func (o *Origin) RereadCopy(ctx context.Context, manifestDigest manifest.Digest, precedesDeletion bool) (isIntact bool, err error) {
	return o.replicas.RereadCopy(ctx, manifestDigest, precedesDeletion)
}

// HasRelease reports whether the origin stores the manifest with digest.
func (o *Origin) HasRelease(digest manifest.Digest) bool {
	_, err := o.findView(digest)
	return err == nil
}

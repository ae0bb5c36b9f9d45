package agent

import (
	"context"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/origin"
)

// originRole accepts uploads, and holds the releases of every channel.
type originRole struct{ origin *origin.Origin }

func newOriginRole(n *node) originRole {
	created := origin.New(origin.Config{
		DataDirectory: n.config.DataDirectory, Store: n.store, Ledger: n.ledger, Exchange: n.exchange, Deltas: n.deltas, CaughtUp: n.gossip.caughtUp,
		OnChange: n.session.NotifyStatusChanged, Logger: n.config.Logger,
		RetainedReleaseCount: n.config.RetainedReleaseCount, ScrubBytesPerSecond: n.config.ScrubBytesPerSecond,
	})
	created.Register(n.server)
	n.deltas.RegisterMatching(n.routes, created.OpenFile)
	return originRole{created}
}

func (o originRole) run(ctx context.Context) error { return o.origin.Run(ctx) }

func (o originRole) fillReport(report *fleetstatus.Report) { o.origin.FillReport(report) }

func (o originRole) countDamagedPieces() int64 { return o.origin.GetDamagedPieceCount() }

func (o originRole) openBase(digest manifest.Digest) (deltacoder.Base, error) {
	return o.origin.OpenDeltaBase(digest)
}

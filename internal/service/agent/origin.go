package agent

import (
	"context"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/origin"
)

// originRole accepts uploads, and holds the releases of every channel.
type originRole struct{ origin *origin.Origin }

func newOriginRole(n *node) originRole {
	created := origin.New(origin.Config{
		Config: n.buildReplicaConfig(), DataDirectory: n.config.DataDirectory, Store: n.store, CheckDiskHang: n.disk.CheckHang,
		StoreOptions:        piecestore.Options{Logger: n.config.Logger, ReserveBytes: n.config.ReserveBytes, OnDeletion: n.config.logDeletion},
		ScrubBytesPerSecond: n.config.ScrubBytesPerSecond,
	})
	created.Register(n.server)
	n.deltas.RegisterPlanning(n.routes)
	return originRole{created}
}

func (o originRole) run(ctx context.Context) error { return o.origin.Run(ctx) }

func (o originRole) fillReport(report *fleetstatus.Report) { o.origin.FillReport(report) }

func (o originRole) countDamagedPieces() int64 { return o.origin.GetDamagedPieceCount() }

func (o originRole) openBase(digest manifest.Digest) (deltacoder.Base, error) {
	return o.origin.OpenDeltaBase(digest)
}

package agent

import (
	"context"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/origin"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/trackerclient"
)

// originRole accepts uploads, and holds the releases of every channel.
type originRole struct{ origin *origin.Origin }

func newOriginRole(n *node) originRole {
	created := origin.New(origin.Config{
		Config: n.buildReplicaConfig(), DataDirectory: n.config.DataDirectory, Store: n.store, CheckDiskHang: n.disk.CheckHang,
		StoreOptions:        piecestore.Options{Logger: n.config.Logger, ReserveBytes: n.config.ReserveBytes, MinReservePercent: n.config.MinReservePercent, OnDeletion: n.config.logOriginDeletion},
		ScrubBytesPerSecond: n.config.ScrubBytesPerSecond,
		ListHolders: func(ctx context.Context, channel string, manifestDigest manifest.Digest) ([]string, error) {
			return trackerclient.NewClient(n.session.ListTrackerAddresses(), n.dialer).ListHolders(ctx, channel, manifestDigest)
		},
		HasDownloader: func(ctx context.Context, channel string, manifestDigest manifest.Digest) (bool, error) {
			return trackerclient.NewClient(n.session.ListTrackerAddresses(), n.dialer).HasDownloader(ctx, channel, manifestDigest)
		},
	})
	created.Register(n.server, n.routes)
	n.session.SetRereadFunc(created.RereadCopy)
	n.deltas.RegisterPlanning(n.routes)
	n.server.AllowPublishers(replica.HoldingsPaths...)
	n.server.AllowPublishers(delta.PlanningPaths...)
	return originRole{created}
}

// logOriginDeletion tells a release from pieces that belong to none, such as those of a refused upload.
func (c Config) logOriginDeletion(deletion retention.Deletion) {
	if deletion.ID == (manifest.Digest{}) {
		c.Logger.Info("cached pieces deleted", "freed_bytes", deletion.FreedBytes, "reason", deletion.Reason)
		return
	}
	c.logDeletion(deletion)
}

func (o originRole) run(ctx context.Context) error { return o.origin.Run(ctx) }

func (o originRole) fillReport(report *fleetstatus.Report) { o.origin.FillReport(report) }

func (o originRole) countDamagedPieces() int64 { return o.origin.GetDamagedPieceCount() }

func (o originRole) openBase(digest manifest.Digest) (deltacoder.Base, error) {
	return o.origin.OpenDeltaBase(digest)
}

func (o originRole) hasRelease(digest manifest.Digest) bool { return o.origin.HasRelease(digest) }

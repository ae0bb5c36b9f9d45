package operator

import (
	"context"
	"fmt"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// changeRollout is changeChannel for an edit that may activate the staged release on more
// servers. It refuses that with ErrActivationFailed while a canary's activation has failed.
func (o *Operator) changeRollout(ctx context.Context, edit func(*channelEdit) error) (*record.Record, error) {
	getSnapshot := sync.OnceValues(func() (*fleetstatus.Snapshot, error) { return o.trackers.GetSnapshot(ctx) })
	return o.changeChannel(ctx, func(channel *channelEdit) error {
		previous, staged, canaryCount := channel.next.Clone(), channel.Staged, len(channel.Canaries)
		if err := edit(channel); err != nil || staged == nil || canaryCount == 0 {
			return err
		}
		isPromoted := channel.Active != nil && channel.Active.Position == staged.Position
		if !isPromoted && len(channel.Canaries) <= canaryCount {
			return nil
		}
		snapshot, err := getSnapshot()
		if err != nil {
			return fmt.Errorf("%w: cannot check the canaries of release %q: %w", ErrUnchanged, staged.Name, err)
		}
		// The trackers' snapshot may precede the record that this command changes.
		snapshot.State = previous
		canaries := snapshot.DescribeChannel(o.channel).Target
		names := fleetstatus.ListNames(canaries.ListServers(func(server *fleetstatus.Node) bool { return server.HasFailed }))
		if len(names) == 0 {
			return nil
		}
		return fmt.Errorf("cannot activate release %q on more servers: %w on %s, where the hook failed or the server went silent; "+
			"run rollback, publish a newer release, repair them and run retry-hook, or run cordon or clear-halt",
			staged.Name, ErrActivationFailed, fleetstatus.EscapeText(fleetstatus.JoinNames(names, errorNameCount)))
	})
}

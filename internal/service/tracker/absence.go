package tracker

import (
	"log/slog"
	"time"

	"rackswarm/internal/core/fleetstatus"
)

// absenceLog logs the nodes that leave and return.
type absenceLog struct {
	logger *slog.Logger
	since  map[string]time.Time // the time of the last report of each node that has left
}

func (l *absenceLog) update(snapshot *fleetstatus.Snapshot, now time.Time) {
	for index := range snapshot.Nodes {
		node := &snapshot.Nodes[index]
		leftAt, hasLeft := l.since[node.Name]
		// While the tracker starts or resumes, a node may be about to reconnect.
		switch {
		case !node.IsReachable && !hasLeft && (node.SilentTime < snapshot.Uptime || snapshot.IsAbsent(node)):
			l.since[node.Name] = now.Add(-node.SilentTime)
			l.logger.Warn("node unreachable", "node_name", node.Name, "location", node.String(), "reason", node.UnreachableReason)
		case node.IsReachable && hasLeft:
			delete(l.since, node.Name)
			l.logger.Info("node returned", "node_name", node.Name, "location", node.String(), "absence", now.Sub(leftAt).Round(time.Second))
		}
	}
	for _, name := range snapshot.RemovedNames {
		delete(l.since, name)
	}
}

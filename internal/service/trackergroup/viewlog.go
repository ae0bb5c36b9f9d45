package trackergroup

import (
	"log/slog"
	"slices"
	"time"

	"rackswarm/internal/core/consensus"
)

// outageLogDelay keeps elections and restarts out of the log.
const outageLogDelay = 8 * time.Second

// viewLogger logs each change of leader, and each lasting outage once.
type viewLogger struct {
	logger         *slog.Logger
	leaderAddress  string
	outageStart    time.Time
	isOutageLogged bool
}

func (l *viewLogger) logView(view *View, now time.Time) {
	if view.RecordError == nil || len(view.Members) == 0 {
		l.outageStart, l.isOutageLogged = time.Time{}, false
		for _, member := range slices.Concat(view.Members, view.NodeVoters) {
			if member.Role == consensus.RoleLeader && member.Address != l.leaderAddress {
				l.leaderAddress = member.Address
				l.logger.Info("tracker group has a leader", "leader_address", member.Address, "member_count", len(view.Members)+len(view.NodeVoters))
				return
			}
		}
		return
	}
	if l.outageStart.IsZero() {
		l.outageStart, l.leaderAddress = now, ""
	}
	if !l.isOutageLogged && now.Sub(l.outageStart) > outageLogDelay {
		l.isOutageLogged = true
		l.logger.Warn("tracker accepts no commands", "reason", view.RecordError)
	}
}

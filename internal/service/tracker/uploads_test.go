package tracker

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/topology"
)

func TestReturningNodeIsAskedForItsHistoryInAFleetOfAnySize(t *testing.T) {
	start := time.Now()
	var sessions []*session
	for index := range 480 {
		sessions = append(sessions, &session{member: topology.Member{Name: fmt.Sprint(index)}, openedAt: start})
	}
	asked := historySources{names: map[string]bool{}, requestedAt: start}
	for source := asked.selectSource(sessions); source != nil; source = asked.selectSource(sessions) {
		asked.names[source.member.Name] = true
	}
	require.Len(t, asked.names, maxHistorySourceCount)

	sessions[300].openedAt = start.Add(time.Hour)
	require.Same(t, sessions[300], asked.selectSource(sessions))
}

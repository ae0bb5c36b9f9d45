package order

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"
)

// runAtEachDistance passes to run a fleet of three trackers on one host, and one whose three sites are 80 ms apart.
func runAtEachDistance(b *testing.B, run func(*testing.B, *fleet)) {
	b.Helper()
	distant := threeSites
	distant.roundTrip = 80 * time.Millisecond
	b.Run("local", func(b *testing.B) { run(b, startFleet(b, threeTrackers)) })
	b.Run("distant", func(b *testing.B) { run(b, startFleet(b, distant)) })
}

// timeCommand includes the start of the process and its connections.
func (f *fleet) timeCommand(site int, args ...string) time.Duration {
	startedAt := time.Now()
	f.runCommand(site, args...).RequireSuccess(f.tb)
	return time.Since(startedAt)
}

func reportDurations(b *testing.B, name string, durations []time.Duration) {
	b.Helper()
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds(), name+"-median-s")
	b.ReportMetric(durations[len(durations)-1].Seconds(), name+"-max-s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkCommit times commands beside the leader and beside a follower. Run it with -benchtime 20x.
func BenchmarkCommit(b *testing.B) { runAtEachDistance(b, timeCommits) }

func timeCommits(b *testing.B, f *fleet) {
	b.Helper()
	f.publish(0, "v2", "--wait").RequireSuccess(b)
	leader, durations := f.waitForMembers(f.trackers...), map[string][]time.Duration{}
	for index := 0; b.Loop(); index++ {
		for offset, name := range []string{"leader", "follower"} {
			site := (leader.site + offset) % len(f.trackers)
			durations["limit-"+name] = append(durations["limit-"+name], f.timeCommand(site, "limit", "--site-link", fmt.Sprint(1000+2*index+offset, "Mbit")))
			durations["rollback-"+name] = append(durations["rollback-"+name], f.timeCommand(site, "rollback", fmt.Sprint("v", 1+offset)))
		}
	}
	for name, measured := range durations {
		reportDurations(b, name, measured)
	}
}

// BenchmarkFailover times a command that starts when the leader is killed, or falls silent. Run it with -benchtime 10x.
func BenchmarkFailover(b *testing.B) { runAtEachDistance(b, timeFailovers) }

func timeFailovers(b *testing.B, f *fleet) {
	b.Helper()
	durations := map[string][]time.Duration{}
	for index := 0; b.Loop(); index++ {
		for offset, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
			leader := f.waitForMembers(f.trackers...)
			leader.SendSignal(signal)
			name := []string{"killed", "silent"}[offset]
			durations[name] = append(durations[name], f.timeCommand((leader.site+1)%len(f.trackers), "limit", "--site-link", fmt.Sprint(1000+2*index+offset, "Mbit")))
			leader.Kill()
			startNodes(leader)
		}
	}
	for name, measured := range durations {
		reportDurations(b, name, measured)
	}
}

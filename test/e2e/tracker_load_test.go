package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

const (
	loadSessionCount = 1000
	loadRackSize     = 40
	loadPhaseTime    = 15 * time.Second
	loadReleaseSize  = 60_000_000_000
)

// trackerLoad is a real tracker process with real sessions whose downloads are simulated.
type trackerLoad struct {
	b         *testing.B
	fleet     *Fleet
	tracker   *Node
	client    *trackerclient.Client
	ledgers   []*record.Ledger
	sessions  []*trackerclient.Session
	startedAt atomic.Pointer[time.Time] // of the simulated download
}

// BenchmarkTrackerLoad measures the tracker's process. Run it with -benchtime 1x.
func BenchmarkTrackerLoad(b *testing.B) {
	load := &trackerLoad{b: b, fleet: NewFleet(b)}
	load.tracker = load.fleet.StartTracker()
	operator, err := credentials.Load(load.fleet.OperatorCredentials)
	require.NoError(b, err)
	load.client = trackerclient.NewClient([]string{load.tracker.Address}, transport.NewDialer(operator, transport.Options{}))
	for index := range loadSessionCount {
		load.startSession(index)
	}
	load.waitUntilReachable()
	time.Sleep(5 * time.Second) // the report interval takes effect

	usage := load.measure(func() { time.Sleep(loadPhaseTime) })
	b.ReportMetric(usage.cpuSeconds/usage.seconds, "idle-cores")

	signed, err := record.Sign(operator, record.State{
		Position: record.Position{Sequence: 1}, Channels: map[string]record.Channel{record.DefaultChannel: {Active: &record.Release{Name: "v1", ManifestSize: 1, SizeBytes: loadReleaseSize}}},
	})
	require.NoError(b, err)
	usage = load.measure(func() {
		b.ReportMetric(load.broadcastRecord(signed).Seconds(), "record-s")
		end := time.Now().Add(loadPhaseTime)
		require.NoError(b, load.client.WatchStatus(b.Context(), func(*fleetstatus.Fleet) (bool, error) { return time.Now().After(end), nil }))
	})
	b.ReportMetric(usage.cpuSeconds/usage.seconds, "rollout-cores")
	b.ReportMetric(usage.readBytes/usage.seconds/loadSessionCount, "rollout-TLS-B/s/node")
	b.ReportMetric(usage.residentBytes/(1<<20), "resident-MiB")

	for _, command := range []string{"status", "releases", "limit", "pause", "resume"} {
		start := time.Now()
		load.fleet.MustRun(command)
		b.ReportMetric(time.Since(start).Seconds(), command+"-s")
	}

	load.tracker.Kill()
	load.tracker.EraseDataDirectory()
	load.tracker.Start()
	usage = load.measure(load.waitUntilReachable)
	b.ReportMetric(usage.seconds, "return-s")
	b.ReportMetric(usage.cpuSeconds, "return-cpu-s")
	b.ReportMetric(usage.readBytes/loadSessionCount, "return-in-B/node")
	b.ReportMetric(usage.writtenBytes/loadSessionCount, "return-out-B/node")
	b.ReportMetric(0, "ns/op")
}

func getLoadLocation(rackIndex int) topology.Location {
	rackIndex %= loadSessionCount / loadRackSize
	return topology.Location{Site: fmt.Sprint("site", rackIndex/5), Rack: fmt.Sprint("r", rackIndex%5)}
}

func (l *trackerLoad) startSession(index int) {
	node, err := credentials.Load(l.fleet.NodeCredentials)
	require.NoError(l.b, err)
	directory := filepath.Join(l.fleet.directory, strconv.Itoa(index))
	ledger, err := record.OpenLedger(directory, node)
	require.NoError(l.b, err)
	rackIndex := index / loadRackSize
	location := getLoadLocation(rackIndex)
	session, err := trackerclient.NewSession(trackerclient.Config{
		Addresses: []string{l.tracker.Address}, Dialer: transport.NewDialer(node, transport.Options{}), Ledger: ledger, StateDirectory: directory,
		Self:      topology.Member{Location: location, Name: fmt.Sprintf("%s-%s-%03d", location.Site, location.Rack, index), Address: ":7071"},
		GetStatus: func() fleetstatus.Report { return l.simulateReport(rackIndex) },
		OnFleet:   func(*topology.Fleet) {}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(l.b, err)
	l.ledgers, l.sessions = append(l.ledgers, ledger), append(l.sessions, session)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = session.Run(ctx) })
	l.b.Cleanup(func() {
		cancel()
		running.Wait()
	})
}

// simulateReport describes a download at 1 Gbit/s, with imports from three other racks.
func (l *trackerLoad) simulateReport(rackIndex int) fleetstatus.Report {
	startedAt := l.startedAt.Load()
	if startedAt == nil {
		return fleetstatus.Report{State: fleetstatus.StateIdle}
	}
	byteCount := int64(time.Since(*startedAt).Seconds() * 125e6)
	received := map[topology.Location]int64{}
	for _, distance := range []int{1, 2, 5} {
		received[getLoadLocation(rackIndex+distance)] = byteCount / loadRackSize / 3
	}
	return fleetstatus.Report{
		State: fleetstatus.StateDownloading, TargetRelease: "v1", VerifiedBytes: byteCount, DownloadedBytes: byteCount, ReceivedBytes: received,
	}
}

// broadcastRecord returns the time until every node has verified and synced signed.
func (l *trackerLoad) broadcastRecord(signed *record.Record) time.Duration {
	var accepted []<-chan struct{}
	for _, ledger := range l.ledgers {
		accepted = append(accepted, ledger.WatchChanges())
	}
	start := time.Now()
	require.NoError(l.b, l.client.SubmitRecord(l.b.Context(), signed.Envelope))
	for _, changed := range accepted {
		<-changed
	}
	elapsed := time.Since(start)
	l.startedAt.Store(&start)
	for _, session := range l.sessions {
		session.NotifyStatusChanged()
	}
	return elapsed
}

func (l *trackerLoad) waitUntilReachable() {
	require.NoError(l.b, l.client.WatchStatus(l.b.Context(), func(fleet *fleetstatus.Fleet) (bool, error) {
		return len(fleet.Servers)-fleetstatus.Summarize(fleet).StateCounts[fleetstatus.StateUnreachable] == loadSessionCount, nil
	}))
}

// processUsage counts the bytes of read and write calls: TLS records and files, without TCP/IP headers.
type processUsage struct {
	seconds, cpuSeconds, readBytes, writtenBytes, residentBytes float64
}

// measure returns what the tracker's process used while phase ran.
func (l *trackerLoad) measure(phase func()) processUsage {
	process, err := procfs.NewProc(l.tracker.command.Process.Pid)
	require.NoError(l.b, err)
	readCounters := func() (procfs.ProcStat, procfs.ProcIO) {
		stat, err := process.Stat()
		require.NoError(l.b, err)
		counters, err := process.IO()
		require.NoError(l.b, err)
		return stat, counters
	}
	start := time.Now()
	statBefore, countersBefore := readCounters()
	phase()
	stat, counters := readCounters()
	return processUsage{
		seconds: time.Since(start).Seconds(), cpuSeconds: stat.CPUTime() - statBefore.CPUTime(), residentBytes: float64(stat.ResidentMemory()),
		readBytes: float64(counters.RChar - countersBefore.RChar), writtenBytes: float64(counters.WChar - countersBefore.WChar),
	}
}

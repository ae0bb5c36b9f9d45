package trackerload

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	ephemeralExpiry = 5 * time.Minute
	// sourceRackCount is the number of other racks from which an agent reports traffic.
	sourceRackCount = 3
)

// agent has the real tracker session, ledger and activation state machine. Its downloads and hooks are timers.
type agent struct {
	config  *WorkerConfig
	self    topology.Member
	sources []topology.Location
	ledger  *record.Ledger
	session *trackerclient.Session
	wake    wakeup.Signal
	// isFrozen blocks the session at its next report, so that its connections stay open and silent.
	isFrozen atomic.Bool

	mutex       sync.Mutex
	machine     agentstate.Machine
	inputs      agentstate.Inputs
	stateTimer  fleetstatus.StateTimer
	release     *record.Release // the active one
	downloading interval
	hookEndsAt  time.Time // zero unless a hook runs
}

type interval struct{ start, end time.Time }

func newAgent(ctx context.Context, config *WorkerConfig, index int, pool *entryPool) (*agent, error) {
	a := &agent{config: config, self: config.describeNode(index), wake: wakeup.NewSignal()}
	for distance := range sourceRackCount {
		a.sources = append(a.sources, config.describeNode((index+(distance+1)*maxRackSize)%config.ServerCount).Location)
	}
	a.machine = agentstate.Start(agentstate.Config{
		Self: a.self, Channel: record.DefaultChannel, HasActivationHook: true, MaxReloadPercent: 25, MaxFailureCount: 2, RetainedCount: 2,
	}, agentstate.State{}, manifest.Digest{})
	trusted, err := credentials.Load(filepath.Join(config.Directory, credentialsDirectoryName, credentials.NodeDirectory))
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(config.Directory, "nodes", a.self.Name)
	if a.ledger, err = record.OpenLedger(directory, trusted); err != nil {
		return nil, err
	}
	sessionConfig := trackerclient.Config{
		Addresses: config.TrackerAddresses, Dialer: transport.NewDialer(trusted, transport.Options{}), Self: a.self, Ledger: a.ledger, StateDirectory: directory,
		OnFleet: func(*topology.Fleet) {}, OnAssignments: a.wake.Notify, ExternalTable: &pooledTable{pool: pool}, Logger: slog.New(slog.DiscardHandler),
		GetStatus: func() fleetstatus.Report {
			if a.isFrozen.Load() {
				<-ctx.Done()
			}
			return a.buildReport(time.Now())
		},
	}
	if config.isJoining(index) {
		sessionConfig.ExpireAfter = ephemeralExpiry
	}
	if a.session, err = trackerclient.NewSession(sessionConfig); err != nil {
		return nil, fmt.Errorf("create the session of %q: %w", a.self.Name, err)
	}
	return a, nil
}

func (a *agent) runUntilCancelled(ctx context.Context) {
	var session sync.WaitGroup
	defer session.Wait()
	session.Go(func() { _ = a.session.Run(ctx) }) // it returns only nil
	confirmed := a.session.WatchRecordConfirmed()
	for ctx.Err() == nil {
		recordChanged := a.ledger.WatchChanges()
		var timeout <-chan time.Time
		if deadline := a.advanceState(time.Now()); !deadline.IsZero() {
			timeout = time.After(time.Until(deadline))
		}
		a.session.NotifyStatusChanged()
		select {
		case <-confirmed:
			confirmed = nil
		case <-recordChanged:
		case <-a.wake:
		case <-timeout:
		case <-ctx.Done():
		}
	}
}

// advanceState returns the time at which a download or a hook ends, or zero.
func (a *agent) advanceState(now time.Time) (deadline time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.inputs.Fleet, a.inputs.IsCaughtUp = a.ledger.GetNewest().GetState(), wakeup.IsClosed(a.session.WatchRecordConfirmed())
	a.inputs.Assignment, a.inputs.HasController = a.session.GetAssignment(record.DefaultChannel)
	if active := a.inputs.Fleet.GetChannel(record.DefaultChannel).Active; active != nil && (a.release == nil || a.release.Name != active.Name) {
		a.release = active
		a.downloading = interval{start: now, end: now.Add(a.drawDuration(a.config.DownloadTime))}
	}
	if now.Before(a.downloading.end) {
		deadline = a.downloading.end
	} else if a.release != nil && !slices.Contains(a.inputs.VerifiedIDs, a.release.GetID()) {
		a.inputs.VerifiedIDs = append(a.inputs.VerifiedIDs, a.release.GetID())
	}
	for !a.self.IsOrigin {
		if now.Before(a.hookEndsAt) {
			return a.hookEndsAt
		}
		if !a.hookEndsAt.IsZero() {
			a.hookEndsAt = time.Time{}
			a.machine.FinishAction(agentstate.Result{Duration: a.config.HookTime})
		}
		switch a.machine.Decide(a.inputs).Kind {
		case agentstate.ActionNone:
			return deadline
		case agentstate.ActionLoad:
			a.hookEndsAt = now.Add(a.drawDuration(a.config.HookTime))
		default:
			a.machine.FinishAction(agentstate.Result{})
		}
	}
	return deadline
}

// drawDuration returns a time within 20% of mean, or 0 for the origin and for the first release.
func (a *agent) drawDuration(mean time.Duration) time.Duration {
	if a.self.IsOrigin || a.release.Name == firstReleaseName {
		return 0
	}
	return time.Duration(float64(mean) * (0.8 + 0.4*rand.Float64()))
}

func (a *agent) buildReport(now time.Time) fleetstatus.Report {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	report := fleetstatus.Report{
		IsReady: wakeup.IsClosed(a.session.WatchCaughtUp()), RecordPosition: a.inputs.Fleet.Position, HeldDigests: a.inputs.VerifiedIDs,
		Channels: []fleetstatus.ChannelReport{{Name: record.DefaultChannel}}, FreeBytes: 10 * releaseSizeBytes,
	}
	if !a.self.IsOrigin {
		report.Channels[0] = a.machine.Evaluate(a.inputs).GetReport()
	}
	if a.release != nil {
		replica := fleetstatus.ReleaseReport{ManifestDigest: a.release.ManifestDigest, State: fleetstatus.StateStaged, VerifiedBytes: a.release.SizeBytes}
		if now.Before(a.downloading.end) {
			fraction := max(0, now.Sub(a.downloading.start).Seconds()/a.downloading.end.Sub(a.downloading.start).Seconds())
			replica.State, replica.VerifiedBytes = fleetstatus.StateDownloading, int64(fraction*float64(a.release.SizeBytes))
		}
		report.Channels[0].Releases, report.DownloadedBytes = []fleetstatus.ReleaseReport{replica}, replica.VerifiedBytes
		report.Traffic = a.describeTraffic(replica.VerifiedBytes)
	}
	a.stateTimer.SetTimes(&report, now)
	return report
}

func (a *agent) describeTraffic(receivedBytes int64) map[fleetstatus.TrafficKey]fleetstatus.TrafficCount {
	traffic, importedBytes := map[fleetstatus.TrafficKey]fleetstatus.TrafficCount{}, receivedBytes/meanRackSize/sourceRackCount
	addTraffic := func(source topology.Location, byteCount int64) {
		traffic[fleetstatus.TrafficKey{ContentID: a.release.GetID().GetContentID(), Source: source}] = fleetstatus.TrafficCount{WireBytes: byteCount, DecodedBytes: byteCount}
	}
	if a.self.IsOrigin {
		return traffic
	}
	for _, source := range a.sources {
		addTraffic(source, importedBytes)
	}
	addTraffic(a.self.Location, receivedBytes-sourceRackCount*importedBytes)
	return traffic
}

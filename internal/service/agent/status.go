package agent

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/monitoring"
	"rackswarm/internal/support/machine"
)

const (
	reasonCatchingUp = "catching up: the tracker group has not confirmed the newest record"
	warningDrained   = "the server stays drained until an activation hook succeeds, since no channel has both a hook and a release that has not failed; " +
		"to end that by hand, cordon it, return it to service, and uncordon it"
)

// getReport returns the node's status. It never waits for the disk or the reconciler.
func (n *node) getReport() fleetstatus.Report {
	statistics := n.exchange.GetStatistics()
	report := fleetstatus.Report{
		IsReady:         n.gossip.isCaughtUp(),
		IsScheduler:     statistics.IsScheduler,
		MachineID:       machine.GetID(),
		DownloadedBytes: statistics.DownloadedBytes,
		Traffic:         make(map[fleetstatus.TrafficKey]fleetstatus.TrafficCount, len(statistics.Received)),
	}
	for key, received := range statistics.Received {
		count := fleetstatus.TrafficCount{WireBytes: received.WireBytes, DecodedBytes: received.DecodedBytes}
		report.Traffic[fleetstatus.TrafficKey{ContentID: uint64(key.Content), Source: key.Source}] = count
	}
	for _, link := range n.exchange.ListYieldingLinks() {
		report.YieldingLinks = append(report.YieldingLinks, fleetstatus.NewIngressLinkID(link.FromSite, link.Site, link.Rack))
	}
	n.role.fillReport(&report)
	n.stateTimer.SetTimes(&report, time.Now())
	if err := n.ledger.GetStoreError(); err != nil {
		report.Reason = err.Error()
	}
	if err := n.disk.GetWriteError(); err != nil && n.config.Self.IsOrigin {
		report.IsReady, report.Reason = false, err.Error() // It can store neither an upload nor a record.
	} else if !n.config.Self.IsOrigin && n.hasUnusableDisk() {
		report.HeldDigests = nil // The server could not store the record of a rollback, and so would not offer its manifest.
	}
	report.Warnings = append(report.Warnings, monitoring.ListLogWarnings(n.config.Logger)...)
	if err := n.disk.CheckHang(); err != nil {
		report.Reason, report.Warnings = err.Error(), append(report.Warnings, fleetstatus.Warning{Kind: fleetstatus.WarningDiskHung, Text: err.Error()})
	}
	if !report.IsReady {
		report.Reason = cmp.Or(report.Reason, reasonCatchingUp)
	}
	if problem, isUnreachable := n.advertiser.GetProblem(); problem != "" && (isUnreachable || !n.dialBack.HasAnswered()) {
		report.Reason = cmp.Or(report.Reason, problem)
		// An agent still gets releases, but no command can upload to such an origin.
		report.IsReady = report.IsReady && (!n.config.Self.IsOrigin || !isUnreachable)
	}
	return report
}

func (n *node) hasUnusableDisk() bool {
	return n.disk.GetWriteError() != nil || n.disk.CheckHang() != nil
}

func (r *reconciler) fillReport(report *fleetstatus.Report) {
	current, inventory := r.plan.Load(), r.store.GetInventory()
	report.RecordPosition, report.Times = current.state.Position, r.sampler.getTimes()
	report.HeldDigests, report.FreeBytes = current.replicas.OmitUnretained(inventory.CompleteReleases), inventory.AvailableBytes+inventory.ReclaimableBytes
	report.CanClone, report.SharingThreshold = r.store.CanClone(), r.store.GetSharingThreshold()
	report.ChannelPatterns, report.Channels = r.subscriptions.patterns, slices.Grow(report.Channels, len(current.channels))
	if err := current.subscriptionError; err != nil {
		report.Reason = err.Error()
	}
	var hasOrphanedDrain, hasDrainAdopter, hasRelease bool
	for _, channel := range current.channels {
		needs, activator := channel.needs, channel.switcher.activator
		if report.IsReady {
			// Unlike the reason of a channel, that of the node is shown beside a download's.
			report.Reason = cmp.Or(report.Reason, current.replicas.ExplainRepair(needs))
		}
		machine := activator.GetMachine()
		described := machine.Evaluate(channel.getInputs()).GetReport()
		hasOrphanedDrain, hasDrainAdopter = hasOrphanedDrain || machine.HasOrphanedDrain(), hasDrainAdopter || machine.CanAdoptDrain()
		hasRelease = hasRelease || described.ActiveRelease != ""
		if err := activator.GetSwitchError(); err != nil {
			described.Reason = fleetstatus.SwitchFailurePrefix + err.Error()
		}
		described.Releases, described.HookOutput = current.replicas.DescribeChannel(needs).Releases, activator.GetHookOutput()
		described.OperatorReason = activator.InsertFailureOutput(described.Reason)
		described.IsSubscribedByPattern = !slices.Contains(r.subscriptions.names, needs.Name)
		report.Channels = append(report.Channels, described)
	}
	if hasOrphanedDrain && !hasDrainAdopter && hasRelease {
		report.Warnings = append(report.Warnings, fleetstatus.Warning{Kind: fleetstatus.WarningDrained, Text: warningDrained})
	}
}

func (r *reconciler) countDamagedPieces() int64 { return r.plan.Load().replicas.CountDamagedPieces() }

package rolloutreport

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/locality"
	"rackswarm/internal/core/timeuse"
)

// Cause is what a rollout was waiting for.
type Cause string

// The causes, in the order in which findBottleneck tests them.
const (
	causeUnknown      Cause = ""
	CausePause        Cause = "pause"
	CauseStall        Cause = "stall"
	CauseFailure      Cause = "failure"
	CausePublication  Cause = "publication"
	CauseActivation   Cause = "activation"
	CauseBake         Cause = "bake"
	CauseCap          Cause = "cap"
	CauseCPU          Cause = "cpu"
	CauseOtherTraffic Cause = "other_traffic"
	CauseLoss         Cause = "packet_loss"
	CauseSlowRack     Cause = "slow_rack"
	CauseSlowServers  Cause = "slow_servers"
	CauseLocalCopy    Cause = "local_copy"
	CauseNetwork      Cause = "network"
)

const (
	// cappedShare is the share of its cap from which a link counts as capped. It stays so down to
	// stillCappedShare, because under a low cap a rate is measured over few pieces.
	cappedShare      = 0.8
	stillCappedShare = 0.3
	// minUploadLead is the share of the release by which an origin must lead the
	// servers for the upload not to be what they wait for.
	minUploadLead = 0.05
	// minRackLag exceeds the age of a report, with the delay until a piece is durable.
	minRackLag = 2 * time.Second
)

// findBottleneck returns what the unfinished rollout of view is waiting for at
// this moment. No link's capacity is known, so the network is the cause that
// remains when no other applies.
func (p *progress) findBottleneck(current *step, view *fleetstatus.Rollout, counts map[fleetstatus.Phase]int) (Cause, string) {
	snapshot := current.snapshot
	p.IsCatchingUp = false
	if current.isResuming && view.StateCounts[fleetstatus.StateUnreachable] > 0 {
		return causeUnknown, ""
	}
	// A server that retains the release of a rollback has no progress on it until it has processed the record.
	receivers := view.ListServers(func(server *fleetstatus.Node) bool {
		return server.Phase == fleetstatus.PhaseDownloading && server.GetFraction() < 1 && !server.Source.Report.HoldsRelease(server.Source.ResolveVariant(view.Release).ManifestDigest)
	})
	downloadingCount, reachedCap := counts[fleetstatus.PhaseDownloading], findReachedCap(snapshot, receivers, p.CauseDetail)
	switch condition := view.Condition; condition.Kind {
	case fleetstatus.ConditionPaused:
		return CausePause, "paused" + snapshot.DescribeLimits().PauseChange.Describe()
	case fleetstatus.ConditionStalled:
		return CauseStall, condition.Detail
	case fleetstatus.ConditionFailed, fleetstatus.ConditionHalted:
		if downloadingCount == 0 {
			return CauseFailure, condition.Detail
		}
	default:
	}
	lacksBytes, catchUp, activity := len(receivers) > 0, p.describeCatchUp(receivers), *cmp.Or(p.downloadActivity, new(timeuse.Idle))
	isTail := downloadingCount < counts[fleetstatus.PhaseHeld]+counts[fleetstatus.PhaseActivating]+counts[fleetstatus.PhaseActive]
	switch isUploading := view.Role == fleetstatus.RoleUpload; {
	case !lacksBytes && isUploading:
		return CausePublication, "the servers were waiting for the commit"
	case downloadingCount == 0 && view.Plan != nil && view.Plan.IsBaking:
		return CauseBake, "each step of the plan had to be healthy for " + view.Plan.GetBakeDuration().String()
	case downloadingCount+counts[fleetstatus.PhaseActivating] == 0 && counts[fleetstatus.PhaseUnavailable] > 0:
		return CauseStall, describeAbsence(view)
	case downloadingCount == 0:
		return CauseActivation, "switching, hooks, and waiting for a turn to reload"
	case !lacksBytes:
		return CauseLocalCopy, "the servers were verifying the files on their own disks"
	case !slices.ContainsFunc(receivers, func(server *fleetstatus.Node) bool { return server.Source.IsReachable }):
		return CauseStall, "the unfinished servers had stopped reporting"
	case catchUp != "":
		p.IsCatchingUp = true
		return CauseStall, catchUp
	case reachedCap != "":
		return CauseCap, reachedCap
	case !isTail && activity == timeuse.WaitingForCore: // A host that runs late also measures delay, so this precedes other traffic.
		return CauseCPU, "the servers were waiting for a core"
	case isPacedByYielding(view, receivers):
		return CauseOtherTraffic, view.DescribeYielding()
	case isUploading && computeOriginFraction(view)-view.GetFraction() < minUploadLead:
		return CausePublication, "the servers kept up with the upload from the publisher"
	case p.isLossLimited:
		return CauseLoss, "senders retransmitted on paths without a queue"
	case view.SlowestRack != nil && (isTail || isFarBehind(view.SlowestRack, view)):
		return CauseSlowRack, fmt.Sprintf("rack %s was behind the others", view.SlowestRack.Location)
	case isTail:
		return CauseSlowServers, "most servers had finished their download"
	case activity == timeuse.Disk:
		return CauseLocalCopy, "the servers were writing, copying or rereading files"
	case activity == timeuse.Computing:
		return CauseCPU, "the servers were using their cores"
	default:
		return CauseNetwork, "the racks advanced together, and their servers were receiving pieces or waiting for them"
	}
}

// isPacedByYielding reports whether at least half of the receivers that set the pace, which are those of
// the slowest rack if there is one, are behind a link that yields to other traffic.
func isPacedByYielding(view *fleetstatus.Rollout, receivers []*fleetstatus.Node) bool {
	yieldingLinks := slices.DeleteFunc(slices.Clone(view.Links), func(link fleetstatus.Link) bool { return !link.IsYielding })
	if view.SlowestRack != nil {
		receivers = view.SlowestRack.Servers
	}
	yieldingCount := 0
	for _, server := range receivers {
		if slices.ContainsFunc(yieldingLinks, func(link fleetstatus.Link) bool { return canSupply(link.LinkID, server) }) {
			yieldingCount++
		}
	}
	return 2*yieldingCount >= len(receivers)
}

// isFarBehind reports whether rack needs more than minRackLag to reach the progress of the fleet.
func isFarBehind(rack *fleetstatus.Group, view *fleetstatus.Rollout) bool {
	lagBytes := (view.GetFraction() - rack.GetFraction()) * float64(rack.TotalBytes) / float64(len(rack.Servers))
	return lagBytes > minRackLag.Seconds()*float64(rack.BytesPerSecond)
}

// describeAbsence counts the unfinished servers of view that are absent, and names their racks. It returns "" if there is none.
func describeAbsence(view *fleetstatus.Rollout) string {
	var rackNames []string
	for _, rack := range view.ListRacks() {
		if rack.PhaseCounts[fleetstatus.PhaseUnavailable] > 0 {
			rackNames = append(rackNames, rack.String())
		}
	}
	if len(rackNames) == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %s: unreachable, in %s", view.PhaseCounts[fleetstatus.PhaseUnavailable],
		fleetstatus.FormatCount(len(view.Servers), "server"), fleetstatus.JoinNames(rackNames, maxSlowestCount))
}

// findReachedCap describes a cap to which a link that can supply one of receivers is close, or returns "". It prefers previousDetail.
func findReachedCap(snapshot *fleetstatus.Snapshot, receivers []*fleetstatus.Node, previousDetail string) (description string) {
	limits, highestShare := snapshot.DescribeLimits(), cappedShare
	for _, link := range snapshot.Links {
		kind := fleetstatus.LinkKind(link.GetKind())
		share := computeRatio(8*float64(link.GetBytesPerSecond()), float64(limits.GetCap(kind)))
		if share < stillCappedShare || !slices.ContainsFunc(receivers, func(server *fleetstatus.Node) bool {
			return server.Source.IsReachable && canSupply(fleetstatus.DecodeLinkID(link), server)
		}) {
			continue
		}
		if detail := "links ran at their cap: " + limits.DescribeCap(kind); detail == previousDetail {
			return detail
		} else if share >= highestShare {
			description, highestShare = detail, share
		}
	}
	return description
}

// canSupply reports whether the pieces that server imports can be counted on link.
func canSupply(link fleetstatus.LinkID, server *fleetstatus.Node) bool {
	switch uplink := locality.GetUplink(server.Source.Member); link.Kind {
	case fleetstatus.LinkRackIngress:
		return link.To == uplink.String()
	case fleetstatus.LinkSite:
		return link.To == uplink.Site
	default:
		return link.From != uplink.String()
	}
}

func computeOriginFraction(view *fleetstatus.Rollout) (fraction float64) {
	for _, origin := range view.Origins {
		fraction = max(fraction, origin.GetFraction())
	}
	return fraction
}

package rolloutreport

import (
	"fmt"

	"rackswarm/internal/core/fleetstatus"
)

// Cause is what a rollout was waiting for.
type Cause string

// The causes, in the order in which findBottleneck tests them.
const (
	CausePause       Cause = "pause"
	CauseStall       Cause = "stall"
	CauseFailure     Cause = "failure"
	CausePublication Cause = "publication"
	CauseActivation  Cause = "activation"
	CauseCap         Cause = "cap"
	CauseSlowRack    Cause = "slow_rack"
	CauseSlowServers Cause = "slow_servers"
	CauseLocalCopy   Cause = "local_copy"
	CauseNetwork     Cause = "network"
)

const (
	// cappedShare is the share of its cap from which a link counts as capped.
	cappedShare = 0.8
	// minUploadLead is the share of the release by which an origin must lead the
	// servers for the upload not to be what they wait for.
	minUploadLead = 0.05
)

// findBottleneck returns what the unfinished rollout of view is waiting for at
// this moment. No link's capacity is known, so the network is the cause that
// remains when no other applies.
func findBottleneck(snapshot *fleetstatus.Snapshot, view *fleetstatus.Rollout, counts serverCounts, traffic fleetstatus.ReleaseTraffic) (Cause, string) {
	switch condition := view.Condition; condition.Kind {
	case fleetstatus.ConditionPaused:
		return CausePause, "paused" + view.Fleet.Limits.PauseChange.Describe()
	case fleetstatus.ConditionStalled:
		return CauseStall, condition.Detail
	case fleetstatus.ConditionFailed, fleetstatus.ConditionHalted:
		if counts.downloading == 0 {
			return CauseFailure, condition.Detail
		}
	default:
	}
	isUploading, cappedLink := view.Release.Name == view.UploadingRelease, findCappedLink(snapshot)
	switch summary := view.Summary; {
	case counts.downloading == 0 && isUploading:
		return CausePublication, "the servers were waiting for the commit"
	case counts.downloading == 0:
		return CauseActivation, "switching, hooks, and waiting for a turn to reload"
	case cappedLink != "":
		return CauseCap, fmt.Sprintf("%s ran at its cap (%s)", cappedLink, view.Fleet.Limits.DescribeCaps())
	case isUploading && computeOriginFraction(view)-summary.GetFraction() < minUploadLead:
		return CausePublication, "the servers kept up with the upload from the publisher"
	case summary.SlowestRack != nil:
		return CauseSlowRack, fmt.Sprintf("rack %s was behind the others", summary.SlowestRack.Location)
	case counts.downloading < counts.holding:
		return CauseSlowServers, "most servers had finished their download"
	case summary.VerifiedBytes > 2*traffic.Servers.DecodedBytes:
		return CauseLocalCopy, "the servers were copying and verifying reused pieces on their own disks"
	default:
		return CauseNetwork, "the racks advanced together, at the rate of their uplinks or of the origin's link"
	}
}

// findCappedLink returns the link that is closest to its cap, or "" if none is close.
func findCappedLink(snapshot *fleetstatus.Snapshot) (name string) {
	limits := snapshot.State.Limits
	capBitsPerSecond := map[fleetstatus.LinkKind]int64{
		fleetstatus.LinkRackIngress: limits.RackIngressBitsPerSecond,
		fleetstatus.LinkRackEgress:  limits.RackEgressBitsPerSecond,
		fleetstatus.LinkSite:        limits.SiteLinkBitsPerSecond,
	}
	highestShare := cappedShare
	for _, link := range snapshot.Links {
		if share := computeRatio(8*float64(link.BytesPerSecond), float64(capBitsPerSecond[link.Kind])); share >= highestShare {
			name, highestShare = link.String(), share
		}
	}
	return name
}

func computeOriginFraction(view *fleetstatus.Rollout) (fraction float64) {
	for index := range view.Fleet.Origins {
		fraction = max(fraction, view.Fleet.Origins[index].GetFraction())
	}
	return fraction
}

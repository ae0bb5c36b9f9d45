package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica/replicapb"
)

// A node deletes a release that its record lists only after it has seen a copy on an origin. It needs no promise
// from it: an origin deletes a listed release only beyond its own --retain-releases, and only if one with a higher number has it.
// The origin with the highest number among the holders therefore keeps its copy, in whatever order the nodes act.

// silenceDuration is how long CheckDeletion fails at once after no origin has answered.
const silenceDuration = 2 * time.Second

// retainedIndex finds the releases that a record lists. It is immutable, and the zero value lists none.
type retainedIndex struct {
	isListed map[channelContent]bool
	// lacksList has the channels for which record.Channel.LacksRetainedList holds.
	lacksList map[string]bool
}

type channelContent struct {
	channel        string
	manifestDigest manifest.Digest
}

func newRetainedIndex(state record.State) retainedIndex {
	x := retainedIndex{isListed: map[channelContent]bool{}, lacksList: map[string]bool{}}
	for name, channel := range state.Channels {
		x.lacksList[name] = channel.LacksRetainedList()
		for index := range channel.Retained {
			for _, content := range record.ListContents(&channel.Retained[index]) {
				x.isListed[channelContent{name, content.ManifestDigest}] = true
			}
		}
	}
	return x
}

func (x retainedIndex) includes(entry *listEntry) bool {
	return !entry.isUpload && (x.lacksList[entry.channel] || x.isListed[channelContent{entry.channel, entry.ManifestDigest}])
}

// copyEvidence is what the origins have answered about one release. A higher value overrides a lower one.
type copyEvidence uint8

const (
	evidenceSilence copyEvidence = iota
	evidenceAbsent
	evidenceRereading
	evidenceIntact
)

// CheckDeletion implements retention.DeletionCheck.
func (s *Set) CheckDeletion(ctx context.Context, manifestDigest manifest.Digest) error {
	evidence := evidenceSilence
	if silenceTime := s.originSilenceTime.Load(); silenceTime == nil || time.Since(*silenceTime) >= silenceDuration {
		if evidence = s.findOriginCopy(ctx, manifestDigest); evidence == evidenceSilence {
			s.originSilenceTime.Store(new(time.Now()))
		}
	}
	if evidence == evidenceIntact {
		return nil
	}
	name, flags := manifestDigest.String(), ""
	if entries := s.list.Load().byManifestDigest[manifestDigest]; len(entries) > 0 {
		if name = entries[0].Name; entries[0].channel != record.DefaultChannel {
			flags = " --channel " + entries[0].channel
		}
	}
	if evidence == evidenceRereading {
		return fmt.Errorf("rollback release %q is kept while %w", name, retention.ErrCheckPending)
	}
	return fmt.Errorf("no origin confirms a copy of rollback release %q, which this node keeps until one does; "+
		"start an origin with room for it, or run `rackswarm releases delete %s%s`", name, name, flags)
}

// findOriginCopy asks the origins. A server has the trackers ask those that do not answer.
func (s *Set) findOriginCopy(ctx context.Context, manifestDigest manifest.Digest) (evidence copyEvidence) {
	var mutex sync.Mutex
	var answeredNames []string
	surveyCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.config.CallPeers(surveyCtx, true, func(ctx context.Context, origin topology.Member) {
		request, response := &replicapb.HoldingsRequest{ManifestDigest: manifestDigest[:], OmitsManifest: true, NeedsReread: true}, &replicapb.HoldingsResponse{}
		if s.config.Dialer.Call(ctx, origin.Address, holdingsPath, request, response, maxHoldingsResponseSize) != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if answeredNames, evidence = append(answeredNames, origin.Name), max(evidence, s.config.evaluateAnswer(response)); evidence == evidenceIntact {
			cancel()
		}
	})
	if evidence >= evidenceRereading || s.config.IsOrigin {
		return evidence
	}
	ctx, cancel = context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	intactNames, rereadingNames, _ := s.config.ListOriginHolders(ctx, manifestDigest) // Without an answer, the copy stays.
	switch {
	case len(record.SubtractNames(intactNames, answeredNames)) > 0:
		return evidenceIntact
	case len(record.SubtractNames(rereadingNames, answeredNames)) > 0:
		return evidenceRereading
	default:
		return evidence
	}
}

// evaluateAnswer disregards a copy that its origin might delete before this node deletes its own.
func (c *Config) evaluateAnswer(response *replicapb.HoldingsResponse) copyEvidence {
	count := int(response.GetRetainedCount())
	keepsMore := count == 0 || count > c.RetainedReleaseCount
	for _, holding := range response.GetHoldings() {
		switch outlastsOwnCopy := !c.IsOrigin || keepsMore && holding.GetIsLasting(); {
		case !outlastsOwnCopy || holding.GetIsAtRisk():
		case holding.GetIsComplete():
			return evidenceIntact
		case holding.GetIsUnchecked():
			return evidenceRereading
		}
	}
	return evidenceAbsent
}

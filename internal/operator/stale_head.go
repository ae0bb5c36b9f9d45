package operator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"rackswarm/internal/record"
	"rackswarm/internal/trackerclient"
)

const (
	// minSequenceGap is the number of unseen records that outrankUnseenRecords passes whatever the clock reads.
	minSequenceGap = 100
	// maxNonceStep keeps concurrent records distinct, and leaves room for billions of steps.
	maxNonceStep = 1 << 32
)

// positionAdjustment turns next, the regular successor of previous, into the position of a record.
type positionAdjustment func(previous, next record.Position) record.Position

// staleHeadRule governs a record whose parent may not be the fleet's newest, because no origin
// answers or the trackers lack a quorum. A record restates the whole state of its
// parent, so it undoes every unseen record that it outranks.
type staleHeadRule struct {
	// needsQuorum refuses the command if there is neither an origin nor a quorum.
	needsQuorum bool
	// needsQuorumForNewKey applies after a failed rotate-key, when any position outranks the fleet's.
	needsQuorumForNewKey bool
	// replacesReleases is set if the command is right whatever releases an unseen record names.
	replacesReleases bool
	// warning tells the operator what an unseen record does to the command.
	warning        string
	adjustPosition positionAdjustment
}

var (
	// releaseRule is for a rollback and for the first record of a publication.
	releaseRule = staleHeadRule{replacesReleases: true, adjustPosition: outrankUnseenRecords}
	// limitRule needs no quorum: an unseen publication undoes the limits, and not the reverse.
	limitRule = staleHeadRule{
		needsQuorumForNewKey: true, adjustPosition: yieldToUnseenRecords,
		warning: "a record that the trackers have not seen would undo this command; check with \"rackswarm limit\" when an origin is back",
	}
	// defaultRule is for activations and revocations, which nodes cannot undo.
	defaultRule = staleHeadRule{
		needsQuorum: true, adjustPosition: outrankUnseenRecords,
		warning: "this command undoes any publication that the trackers have not seen; check with \"rackswarm status\" when an origin is back",
	}
)

// checkHead returns an error if the rule forbids a successor of the trackers' newest record.
func (r staleHeadRule) checkHead(head *trackerclient.Head, keyGeneration uint64) error {
	isKeyNew := head.Newest != nil && keyGeneration > head.Newest.State.Position.Generation
	if err := head.CheckQuorum(); err != nil && (r.needsQuorum || r.needsQuorumForNewKey && isKeyNew) {
		return fmt.Errorf("no origin answers, and %w; start an origin, add a --tracker, or remove retired servers with remove-node", err)
	}
	return nil
}

// selectOriginAdjustment allows for an origin with an old disk, unless the trackers have a quorum.
func (r staleHeadRule) selectOriginAdjustment(hasQuorum bool) positionAdjustment {
	switch {
	case !hasQuorum && !r.needsQuorum:
		return r.adjustPosition
	case r.replacesReleases:
		return followClock
	default:
		return keepPosition
	}
}

func keepPosition(_, next record.Position) record.Position { return next }

// followClock raises the sequence number to the Unix time in milliseconds, which exceeds
// the records of any history. Of two such records on both sides of a partition, the
// later one is higher. A wrong clock only loses that order.
func followClock(_, next record.Position) record.Position {
	next.Sequence = max(next.Sequence, uint64(max(time.Now().UnixMilli(), 0)))
	return next
}

func outrankUnseenRecords(previous, next record.Position) record.Position {
	next.Sequence = max(next.Sequence, next.Sequence+minSequenceGap) // never wraps around
	return followClock(previous, next)
}

// yieldToUnseenRecords raises only the nonce, so that every regular successor of previous is higher.
func yieldToUnseenRecords(previous, next record.Position) record.Position {
	if next.Generation != previous.Generation {
		previous = record.Position{Generation: next.Generation, Sequence: next.Sequence}
	}
	raised := previous
	if raised.Nonce += 1 + rand.Uint64N(maxNonceStep); raised.Nonce < previous.Nonce {
		return next
	}
	return raised
}

package operator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

const (
	// minSequenceGap is the number of unseen records that outrankRecordsBefore passes whatever the clock reads.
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
	// adjustWithQuorum applies if an origin answers and the trackers have a quorum.
	adjustWithQuorum positionAdjustment
	// warning tells the operator what an unseen record does to the command.
	warning        string
	adjustPosition positionAdjustment
}

var (
	// limitRule needs no quorum: an unseen publication undoes the limits, and not the reverse.
	limitRule = staleHeadRule{
		needsQuorumForNewKey: true, adjustWithQuorum: keepPosition, adjustPosition: yieldToUnseenRecords,
		warning: "a record that the trackers have not seen would undo this command; check with \"rackswarm limit\" when an origin is back",
	}
	// defaultRule is for activations and revocations, which nodes cannot undo.
	defaultRule = staleHeadRule{
		needsQuorum: true, adjustWithQuorum: keepPosition,
		adjustPosition: func(previous, next record.Position) record.Position {
			return outrankRecordsBefore(time.Now())(previous, next)
		},
		warning: "this command undoes any publication that the trackers have not seen; check with \"rackswarm status\" when an origin is back",
	}
)

// newReleaseRule returns the rule of a record that replaces the active release, for
// a command that started at startTime. Across a partition, the later start wins.
func newReleaseRule(startTime time.Time) staleHeadRule {
	return staleHeadRule{adjustWithQuorum: followClock(startTime), adjustPosition: outrankRecordsBefore(startTime)}
}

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
	if hasQuorum || r.needsQuorum {
		return r.adjustWithQuorum
	}
	return r.adjustPosition
}

func keepPosition(_, next record.Position) record.Position { return next }

// followClock raises the sequence number to instant in Unix milliseconds, which
// exceeds the records of any history. A wrong clock only loses the order across a partition.
func followClock(instant time.Time) positionAdjustment {
	return func(_, next record.Position) record.Position {
		next.Sequence = max(next.Sequence, uint64(max(instant.UnixMilli(), 0)))
		return next
	}
}

func outrankRecordsBefore(instant time.Time) positionAdjustment {
	return func(previous, next record.Position) record.Position {
		next.Sequence = max(next.Sequence, next.Sequence+minSequenceGap) // never wraps around
		return followClock(instant)(previous, next)
	}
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

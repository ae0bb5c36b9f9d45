package operator

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"rackswarm/internal/record"
	"rackswarm/internal/trackerclient"
)

const (
	// bypassSequenceGap exceeds the number of records that an origin can commit unseen.
	bypassSequenceGap = 100
	// maxNonceStep keeps concurrent records distinct, and leaves room for billions of steps.
	maxNonceStep = 1 << 32
)

// bypassRule governs a record that no origin serializes. Such a record restates
// the whole state of its parent, so it undoes every unseen record that it outranks.
type bypassRule struct {
	needsQuorum bool
	// needsQuorumForNewKey applies after a failed rotate-key, when any position outranks the fleet's.
	needsQuorumForNewKey bool
	// needsParent refuses trackers without a record, which may have lost their disks.
	needsParent bool
	// warning tells the operator what an unseen record does to the command.
	warning string
	// adjustPosition turns next, the regular successor of previous, into the record's position.
	adjustPosition func(previous, next record.Position) record.Position
}

var (
	// rollbackRule needs no quorum: a rollback replaces every release that an unseen record names.
	rollbackRule = bypassRule{adjustPosition: outrankUnseenRecords}
	// limitRule needs no quorum either: an unseen publication undoes the limits, and not the reverse.
	limitRule = bypassRule{
		needsQuorumForNewKey: true, adjustPosition: yieldToUnseenRecords,
		warning: "a record that the trackers have not seen would undo this command; check with \"rackswarm limit\" when an origin is back",
	}
	// defaultRule is for activations and revocations, which nodes cannot undo.
	defaultRule = bypassRule{
		needsQuorum: true, needsParent: true, adjustPosition: outrankUnseenRecords,
		warning: "this command undoes any publication that the trackers have not seen; check with \"rackswarm status\" when an origin is back",
	}
)

// checkHead returns an error if the rule forbids a successor of the trackers' newest record.
func (r bypassRule) checkHead(head *trackerclient.Head, keyGeneration uint64) error {
	isKeyNew := head.Newest != nil && keyGeneration > head.Newest.State.Position.Generation
	if err := head.CheckQuorum(); err != nil && (r.needsQuorum || r.needsQuorumForNewKey && isKeyNew) {
		return fmt.Errorf("no origin answers, and %w; start an origin, add a --tracker, or remove retired servers with remove-node", err)
	}
	if head.Newest == nil && r.needsParent {
		return errors.New("no origin answers, and the trackers hold no record; start an origin")
	}
	return nil
}

func keepPosition(_, next record.Position) record.Position { return next }

func outrankUnseenRecords(_, next record.Position) record.Position {
	next.Sequence = max(next.Sequence, next.Sequence+bypassSequenceGap) // never wraps around
	return next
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

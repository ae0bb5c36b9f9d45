package record

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/record/recordpb"
)

// MaxMoveCount limits Channel.Moves.
const MaxMoveCount = 128

// Move ranks an activation of the selected history among the releases that recoveries have moved.
type Move struct {
	// From is the position of the activation.
	From Position
	// To is the present position of that release. If that was not moved, To directly follows the moved release that preceded it.
	To Position
}

// TranslatePosition returns the rank of an activation at position among the releases of c. That of a discarded history keeps its position.
func (c Channel) TranslatePosition(position Position) Position {
	if index := slices.IndexFunc(c.Moves, func(move Move) bool { return move.From == position }); index >= 0 {
		return c.Moves[index].To
	}
	return position
}

// IsRankUnconditional reports whether Moves lists position twice. Then no discarded history has activated that staged release,
// so every server that has activated it was a canary of the selected history. Unlike a new field, the repetition survives
// the publishers of earlier versions, which must not change other channels.
func (c Channel) IsRankUnconditional(position Position) bool {
	index := slices.IndexFunc(c.Moves, func(move Move) bool { return move.From == position })
	return index >= 0 && slices.Contains(c.Moves[index+1:], c.Moves[index])
}

// IsMoved reports whether a recovery has given r its position, and no command has selected r in that record or since.
func (r *Release) IsMoved() bool {
	return r.ContinuedPosition != Position{} && r.SelectedPosition.Compare(r.Position) < 0
}

func encodeMoves(moves []Move) (messages []*recordpb.Move) {
	for _, move := range moves {
		messages = append(messages, &recordpb.Move{From: EncodePosition(move.From), To: EncodePosition(move.To)})
	}
	return messages
}

func decodeMoves(messages []*recordpb.Move) (moves []Move) {
	for _, message := range messages {
		moves = append(moves, Move{From: DecodePosition(message.GetFrom()), To: DecodePosition(message.GetTo())})
	}
	return moves
}

func validateMoves(moves []Move, recordPosition Position) error {
	if len(moves) > MaxMoveCount {
		return fmt.Errorf("%d moves exceed the limit of %d", len(moves), MaxMoveCount)
	}
	for _, move := range moves {
		// Otherwise a stolen key could rank a server above every later release.
		if move.To.Compare(recordPosition.GetPlanRollbackPosition()) > 0 || move.To.Compare(move.From) <= 0 {
			return fmt.Errorf("move from position %s to %s does not ascend, or ends above its record's position %s", move.From, move.To, recordPosition)
		}
	}
	return nil
}

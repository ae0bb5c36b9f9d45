package record

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rackswarm/internal/support/durable"
)

// omitAbandoned returns history without the provisional records at its end that a lower record includes.
func omitAbandoned(history []*Entry) []*Entry {
	for last := len(history) - 1; history[last].IsProvisional; last-- {
		highest := history[last].Load()
		ancestors := highest.getParentSegment().DigestPrefixes
		includesHighest := func(lower *Entry) bool {
			return !slices.Contains(ancestors, lower.Digest.getPrefix()) && lower.Load().Includes(highest)
		}
		if !slices.ContainsFunc(history[:last], includesHighest) {
			break
		}
		history = history[:last]
	}
	return history
}

// minFullMessageSize is the size of envelopes beyond which a message may have omitted older ones.
const minFullMessageSize = 2 << 20

// Gap is a range of positions, without its bounds, in which a history lacks a command.
type Gap struct{ After, Before Position }

// ListGaps returns the gaps in the newest record's history, highest first. It disregards the commands that a full history has dropped.
func (l *Ledger) ListGaps() []Gap {
	history := l.snapshot.Load().history
	if len(history) == 0 {
		return nil
	}
	return listGaps(history, l.maxSize-2*history[len(history)-1].EnvelopeSize)
}

// FindGap returns the upper bound of the first of ListGaps.
func (l *Ledger) FindGap() (position Position, hasGap bool) { return getFirstBound(l.ListGaps()) }

// FindGap is Ledger.FindGap for the records of a message, in ascending order. That may omit the oldest.
func FindGap(records []*Record) (position Position, hasGap bool) {
	var history []*Entry
	for _, listed := range records {
		history = append(history, newEntry(listed, nil))
	}
	return getFirstBound(listGaps(history, minFullMessageSize))
}

func getFirstBound(gaps []Gap) (position Position, hasGap bool) {
	if len(gaps) == 0 {
		return Position{}, false
	}
	return gaps[0].Before, true
}

// listGaps takes a history of over fullSize bytes as full.
func listGaps(history []*Entry, fullSize int) (gaps []Gap) {
	stored, size := make(map[uint32]bool, len(history)), 0
	for _, entry := range history {
		stored[entry.Digest.getPrefix()], size = true, size+len(entry.encoded)
	}
	isStored, isMissing := func(prefix uint32) bool { return stored[prefix] }, func(prefix uint32) bool { return !stored[prefix] }
	isFull := len(history) >= MaxHistoryCount || size > fullSize
	for index, entry := range slices.Backward(history) {
		// The parent may be a pruned renewal, and a recovery may have several.
		hasGap := len(entry.predecessors) > 0 && !slices.ContainsFunc(entry.predecessors, isStored) || !isFull && slices.ContainsFunc(entry.recoveredHeads, isMissing)
		if hasGap && (!isFull || slices.ContainsFunc(history[:index], func(older *Entry) bool { return !older.IsProvisional })) {
			gap := Gap{Before: entry.Position}
			for _, older := range history[:index] {
				if older.groupID == entry.groupID { // The records of one group are one chain.
					gap.After = older.Position
				}
			}
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// AddAncestors adds to the history those of envelopes, or of patches against retained records, from which the newest record descends.
func (l *Ledger) AddAncestors(ctx context.Context, envelopes [][]byte) error {
	for _, envelope := range envelopes {
		if err := cmp.Or(l.addAncestor(envelope), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) addAncestor(envelope []byte) error {
	ancestor, err := l.Verify(envelope)
	if err != nil {
		return err
	}
	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	snapshot := l.snapshot.Load()
	index, isPresent := searchEntries(snapshot.history, ancestor.State.Position)
	if isPresent || !l.GetNewest().DescendsFrom(ancestor) {
		return nil
	}
	l.trusted.Revoke(ancestor.State.Position.Generation, ancestor.RevokedSerials)
	entry, path := snapshot.findBase(ancestor.Digest), l.buildPath(ancestor.State.Position)
	err = l.writes.Run(func() error {
		if entry == nil {
			entry = l.encodeEntry(ancestor, snapshot.lastWhole)
		}
		return durable.WriteFile(path, entry.encoded, recordFileMode)
	})
	if err != nil {
		return err
	}
	// restoreLeases takes a file's modification time as that at which the node learned of its renewals.
	if successor, err := os.Stat(l.buildPath(snapshot.history[index].Position)); err == nil {
		_ = os.Chtimes(path, time.Time{}, successor.ModTime())
	}
	next := *snapshot
	next.history = slices.Insert(slices.Clone(snapshot.history), index, entry)
	l.pruneHistory(&next, snapshot)
	l.snapshot.Store(&next)
	return nil
}

// HasDamagedNewest reports whether OpenLedger has skipped a file that is not older than that of the newest record.
func (l *Ledger) HasDamagedNewest() bool {
	isLoaded := map[string]bool{}
	for _, stored := range l.snapshot.Load().history {
		isLoaded[filepath.Base(l.buildPath(stored.Position))] = true
	}
	lastWrites := map[bool]time.Time{}    // by isLoaded
	entries, _ := os.ReadDir(l.directory) // OpenLedger has read it.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == recordFileSuffix && info.ModTime().After(lastWrites[isLoaded[entry.Name()]]) {
			lastWrites[isLoaded[entry.Name()]] = info.ModTime()
		}
	}
	return !lastWrites[false].IsZero() && !lastWrites[false].Before(lastWrites[true])
}

// FindEntry returns the entry of the retained record at position, or nil.
func (l *Ledger) FindEntry(position Position) *Entry {
	history := l.snapshot.Load().history
	if index, isFound := searchEntries(history, position); isFound {
		return history[index]
	}
	return nil
}

// FindRecord loads the result of FindEntry, or returns nil.
func (l *Ledger) FindRecord(position Position) *Record {
	if entry := l.FindEntry(position); entry != nil {
		return entry.Load()
	}
	return nil
}

// FindByDigest loads the retained record with digest, or returns nil.
func (l *Ledger) FindByDigest(digest []byte) *Record {
	for _, entry := range slices.Backward(l.snapshot.Load().history) {
		if bytes.Equal(entry.Digest[:], digest) {
			return entry.Load()
		}
	}
	return nil
}

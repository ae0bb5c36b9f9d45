package record

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/support/durable"
)

// A Ledger retains its newest records, up to both of these limits.
const (
	MaxHistoryCount = 512
	maxHistorySize  = 16 << 20 // bytes; see LimitSize
)

const (
	recordFileSuffix = ".record"
	recordFileMode   = 0o640
	directoryMode    = 0o750
	// reserveFileName is the spare file with which a record is stored on a full disk.
	reserveFileName = "reserve"
)

// Ledger persists the highest record that a node has accepted, with a bounded
// history, and applies each record's revocations to the node's credentials.
type Ledger struct {
	directory       string
	trusted         *credentials.Credentials
	verifier        *Verifier
	pinnedFleetName string

	acceptMutex sync.Mutex // serializes writers; readers never wait for the disk
	// allowsUnstored is set by AllowUnstored.
	allowsUnstored bool
	maxSize        int     // see LimitSize
	patchBase      *Record // the last of ledgerSnapshot.lastWhole that was used, so that Entry.Load finds it in memory
	leases         leaseTable
	forks          forkSet
	writes         durable.Watchdog
	snapshot       atomic.Pointer[ledgerSnapshot]
	storeError     atomic.Pointer[error]
}

// ledgerSnapshot is immutable.
type ledgerSnapshot struct {
	newest         *Record
	history        []*Entry      // ascending
	lastWhole      []*Entry      // the last two with a whole envelope on the disk, which history may have dropped
	storedPosition Position      // of the newest record on the disk
	changed        chan struct{} // closed when the snapshot is replaced
}

// OpenLedger loads or creates the ledger in directory. It skips damaged files,
// which leaves the node in the state of one with an older disk, and refuses a
// directory that holds only another fleet's records.
func OpenLedger(directory string, trusted *credentials.Credentials) (*Ledger, error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, fmt.Errorf("create record ledger: %w", err)
	}
	ledger := &Ledger{directory: directory, trusted: trusted, verifier: NewVerifier(trusted), maxSize: maxHistorySize}
	history, err := readEntries(directory, ledger.verifier)
	if err != nil {
		return nil, fmt.Errorf("open record ledger %s: %w", directory, err)
	}
	snapshot := &ledgerSnapshot{history: history, changed: make(chan struct{})}
	for _, stored := range history {
		trusted.Revoke(stored.Position.Generation, stored.revokedSerials)
		snapshot.storedPosition, snapshot.lastWhole = stored.Position, appendWhole(snapshot.lastWhole, stored)
	}
	if len(history) > 0 {
		snapshot.newest = history[len(history)-1].Load()
	}
	ledger.snapshot.Store(snapshot)
	ledger.restoreLeases()
	return ledger, nil
}

// AllowUnstored makes a record the newest even if a shortage of space or of file
// descriptors keeps it from the disk, since it may withdraw the download that causes
// the shortage. The caller then calls RetryStore periodically. Call it before Accept.
func (l *Ledger) AllowUnstored() { l.allowsUnstored = true }

// LimitSize makes the next Accept prune the history to sizeBytes of files, besides the last two whole envelopes. Call it before Accept.
func (l *Ledger) LimitSize(sizeBytes int) { l.maxSize = sizeBytes }

// Verify is Verifier.Verify, and also takes the base of a patch from the history.
func (l *Ledger) Verify(encoded []byte, bases ...*Record) (*Record, error) {
	verified, err := l.verifier.Verify(encoded, bases...)
	if errors.Is(err, ErrUnknownBase) {
		digest, _ := getPatchBase(encoded)
		return l.verifier.Verify(encoded, l.FindByDigest(digest[:]))
	}
	return verified, err
}

// Accept verifies envelope, which may be a patch against a retained record, and, if it descends from the newest record, makes it
// durable and then the newest. An error wraps ErrInvalid if the envelope is at fault,
// ErrForked if it belongs to another history, and is otherwise a local disk error.
func (l *Ledger) Accept(envelope []byte) (isNewer bool, err error) {
	if newest := l.GetNewest(); newest != nil && bytes.Equal(newest.Envelope, envelope) {
		return false, nil // the common case in gossip needs no signature check
	}
	candidate, err := l.Verify(envelope)
	if err != nil {
		return false, err
	}
	if l.GetNewest().Includes(candidate) {
		return false, nil // without waiting for a write in progress
	}

	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	if err := cmp.Or(l.GetNewest().CheckPublisherChild(candidate), l.checkApproval(candidate)); err != nil {
		return false, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := l.DetectFork(candidate); err != nil || l.GetNewest().Includes(candidate) {
		return false, err
	}
	// A full disk must not keep a revoked peer connected.
	l.trusted.Revoke(candidate.State.Position.Generation, candidate.RevokedSerials)
	entry, err := l.storeNewest(candidate)
	if err != nil && (!l.allowsUnstored || !isShortage(err)) {
		return false, err
	}
	l.replaceNewest(candidate, entry, err == nil)
	return true, nil
}

// checkApproval repeats the trackers' check of a recovery whose parent is the newest record. Records before version 5 had none.
func (l *Ledger) checkApproval(candidate *Record) error {
	if newest := l.GetNewest(); newest != nil && !newest.PredatesVersion5 && candidate.State.ParentDigest == newest.Digest {
		return newest.CheckRecoveryApproval(l.trusted, candidate)
	}
	return nil
}

// WaitForRecord returns once the newest record includes the one in envelope, which it does not accept itself.
func (l *Ledger) WaitForRecord(ctx context.Context, envelope []byte) error {
	awaited, err := l.Verify(envelope)
	for changed := l.WatchChanges(); err == nil && !l.GetNewest().Includes(awaited); changed = l.WatchChanges() {
		select {
		case <-changed:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// RetryStore writes the newest record if the last write has failed, and so clears GetStoreError.
func (l *Ledger) RetryStore() {
	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	if newest := l.GetNewest(); newest != nil && l.GetStoreError() != nil {
		if entry, err := l.storeNewest(newest); err == nil {
			l.replaceNewest(newest, entry, true)
		}
	}
}

// replaceNewest makes entry, which holds newest, replace the entries at or above its position.
func (l *Ledger) replaceNewest(newest *Record, entry *Entry, isStored bool) {
	previous := l.snapshot.Load()
	next := &ledgerSnapshot{
		newest: newest, history: append(listBelow(previous.history, entry.Position), entry), lastWhole: listBelow(previous.lastWhole, entry.Position),
		storedPosition: previous.storedPosition, changed: make(chan struct{}),
	}
	if isStored {
		next.storedPosition, next.lastWhole = entry.Position, appendWhole(next.lastWhole, entry)
	}
	l.pruneHistory(next, previous)
	l.snapshot.Store(next)
	l.updateLeases()
	close(previous.changed)
}

// GetNewest returns the highest accepted record, or nil if there is none.
func (l *Ledger) GetNewest() *Record { return l.snapshot.Load().newest }

// GetNewestPosition returns the position of the highest accepted record, or zero if there is none.
func (l *Ledger) GetNewestPosition() Position { return l.GetNewest().GetState().Position }

// GetStoredPosition returns the position of the highest record on the disk. It is
// below GetNewestPosition only after AllowUnstored.
func (l *Ledger) GetStoredPosition() Position { return l.snapshot.Load().storedPosition }

// GetStoreError returns the disk error of the last attempt to store a newer record, or of one that hangs, or nil.
func (l *Ledger) GetStoreError() error {
	if err := l.storeError.Load(); err != nil {
		return *err
	}
	return l.writes.CheckProgress()
}

// WatchChanges returns a channel that is closed when the next record is accepted.
// To miss no record, call WatchChanges before GetNewest, and again after each wake-up.
func (l *Ledger) WatchChanges() <-chan struct{} { return l.snapshot.Load().changed }

// ListEntries returns the retained records, oldest first. Callers must not modify the slice.
func (l *Ledger) ListEntries() []*Entry { return slices.Clip(l.snapshot.Load().history) }

// ListHistory loads all of ListEntries at once, which suits only small records.
func (l *Ledger) ListHistory() (records []*Record) {
	for _, entry := range l.ListEntries() {
		records = append(records, entry.Load())
	}
	return records
}

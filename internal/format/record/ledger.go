package record

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/support/durable"
)

// MaxHistoryCount is the number of newest records that a Ledger retains.
const MaxHistoryCount = 256

const recordFileSuffix = ".record"

// Ledger persists the highest record that a node has accepted, with a bounded
// history, and applies each record's revocations to the node's credentials.
type Ledger struct {
	directory string
	trusted   *credentials.Credentials

	acceptMutex sync.Mutex // serializes writers; readers never wait for the disk
	snapshot    atomic.Pointer[ledgerSnapshot]
	storeError  atomic.Pointer[error]
}

// ledgerSnapshot is immutable.
type ledgerSnapshot struct {
	history []*Record     // ascending
	changed chan struct{} // closed when the snapshot is replaced
}

// OpenLedger loads or creates the ledger in directory. It skips damaged files,
// which leaves the node in the state of one with an older disk, and refuses a
// directory that holds only another fleet's records.
func OpenLedger(directory string, trusted *credentials.Credentials) (*Ledger, error) {
	history, err := readHistory(directory, trusted)
	if err != nil {
		return nil, fmt.Errorf("open record ledger %s: %w", directory, err)
	}
	for _, stored := range history {
		trusted.Revoke(stored.State.Position.Generation, stored.RevokedSerials)
	}
	ledger := &Ledger{directory: directory, trusted: trusted}
	ledger.snapshot.Store(&ledgerSnapshot{history: history, changed: make(chan struct{})})
	return ledger, nil
}

func readHistory(directory string, trusted *credentials.Credentials) ([]*Record, error) {
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var history []*Record
	var foreignErr error
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), recordFileSuffix) {
			continue
		}
		envelope, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		stored, err := Verify(trusted, envelope)
		if err == nil {
			history = append(history, stored)
		} else if errors.Is(err, credentials.ErrForeignFleet) && isIntact(envelope) {
			foreignErr = fmt.Errorf("the data directory was used with other credentials: %s: %w", entry.Name(), err)
		}
	}
	if len(history) == 0 {
		return nil, foreignErr
	}
	slices.SortFunc(history, ComparePositions)
	return history, nil
}

// isIntact reports whether an envelope matches the key in its own certificate,
// which distinguishes another fleet's record from a damaged one.
func isIntact(encoded []byte) bool {
	envelope, message, err := parseEnvelope(encoded)
	if err != nil {
		return false
	}
	certificate, err := x509.ParseCertificate(message.GetSignerCertificate())
	if err != nil {
		return false
	}
	return certificate.CheckSignature(x509.PureEd25519, dsse.PAE(envelope.GetPayloadType(), envelope.GetPayload()), envelope.GetSignatures()[0].GetSig()) == nil
}

// Accept verifies envelope and, if it is above the newest record, makes it
// durable and then the newest. An error wraps ErrInvalid if the envelope is at
// fault, and is otherwise a local disk error.
func (l *Ledger) Accept(envelope []byte) (isNewer bool, err error) {
	if newest := l.GetNewest(); newest != nil && bytes.Equal(newest.Envelope, envelope) {
		return false, nil // the common case in gossip needs no signature check
	}
	candidate, err := Verify(l.trusted, envelope)
	if err != nil {
		return false, err
	}

	l.acceptMutex.Lock()
	defer l.acceptMutex.Unlock()
	if ComparePositions(candidate, l.GetNewest()) <= 0 {
		return false, nil
	}
	// A full disk must not keep a revoked peer connected.
	l.trusted.Revoke(candidate.State.Position.Generation, candidate.RevokedSerials)
	if err := durable.WriteFile(l.buildPath(candidate), candidate.Envelope, 0o640); err != nil {
		err = fmt.Errorf("store record %s: %w", candidate.State.Position, err)
		l.storeError.Store(&err)
		return false, err
	}
	l.storeError.Store(nil)
	previous := l.snapshot.Load()
	history := l.pruneHistory(slices.Concat(previous.history, []*Record{candidate}))
	l.snapshot.Store(&ledgerSnapshot{history: history, changed: make(chan struct{})})
	close(previous.changed)
	return true, nil
}

// pruneHistory removes the records before the newest MaxHistoryCount, except
// those that hold a revocation which no newer record repeats. A stolen signing
// key therefore cannot undo a revocation by signing many records without it.
func (l *Ledger) pruneHistory(history []*Record) []*Record {
	firstRetained := len(history) - MaxHistoryCount
	isRepeated := map[string]bool{}
	for index, stored := range slices.Backward(history) {
		isNeeded := index >= firstRetained
		for _, serial := range stored.RevokedSerials {
			isNeeded = isNeeded || !isRepeated[serial]
			isRepeated[serial] = true
		}
		if !isNeeded {
			_ = os.Remove(l.buildPath(stored)) // a leftover file is pruned after the next restart
			history[index] = nil
		}
	}
	return slices.DeleteFunc(history, func(stored *Record) bool { return stored == nil })
}

func (l *Ledger) buildPath(stored *Record) string {
	position := stored.State.Position
	return filepath.Join(l.directory, fmt.Sprintf("%s.%016x%s", position, position.Nonce, recordFileSuffix))
}

// GetNewest returns the highest accepted record, or nil if there is none.
func (l *Ledger) GetNewest() *Record {
	history := l.snapshot.Load().history
	if len(history) == 0 {
		return nil
	}
	return history[len(history)-1]
}

// GetNewestPosition returns the position of the highest accepted record, or zero if there is none.
func (l *Ledger) GetNewestPosition() Position { return l.GetNewest().GetState().Position }

// GetStoreError returns the disk error of the last attempt to store a newer record, or nil.
func (l *Ledger) GetStoreError() error {
	if err := l.storeError.Load(); err != nil {
		return *err
	}
	return nil
}

// WatchChanges returns a channel that is closed when the next record is accepted.
// To miss no record, call WatchChanges before GetNewest, and again after each wake-up.
func (l *Ledger) WatchChanges() <-chan struct{} { return l.snapshot.Load().changed }

// ListHistory returns the retained records, oldest first.
func (l *Ledger) ListHistory() []*Record { return slices.Clone(l.snapshot.Load().history) }

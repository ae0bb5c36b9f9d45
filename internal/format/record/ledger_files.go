package record

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/support/durable"
)

const (
	// diskBlockSize is the least space of a file, so a patch of a smaller envelope would save none.
	diskBlockSize = 4096
	// minWholeCount is the number of whole envelopes that hold each revocation, key rotation and
	// recovery before a patch may. One damaged file then loses none that an earlier record had.
	minWholeCount = 2
)

// ReadEntries returns the records that OpenLedger would load, oldest first. It changes nothing, so
// another process may have the ledger open.
func ReadEntries(directory string, trusted *credentials.Credentials) ([]*Entry, error) {
	return readEntries(directory, NewVerifier(trusted))
}

func readEntries(directory string, verifier *Verifier) ([]*Entry, error) {
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var history []*Entry
	var foreignErr error
	patches := map[Digest][][]byte{} // by base
	for _, file := range files {
		if !strings.HasSuffix(file.Name(), recordFileSuffix) {
			continue
		}
		encoded, err := durable.ReadReplaceableFile(filepath.Join(directory, file.Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if digest, isPatch := getPatchBase(encoded); isPatch {
			patches[digest] = append(patches[digest], encoded)
		} else if stored, err := verifier.Verify(encoded); err == nil {
			history = append(history, newEntry(stored, verifier))
		} else if errors.Is(err, credentials.ErrForeignFleet) && isIntact(encoded) {
			foreignErr = fmt.Errorf("the data directory was used with other credentials: %s: %w", file.Name(), err)
		}
	}
	if len(history) == 0 {
		return nil, foreignErr
	}
	for _, base := range slices.Clone(history) {
		for _, patch := range patches[base.Digest] {
			if stored, err := verifier.Verify(patch, base.getPatchSource()); err == nil {
				entry := newEntry(stored, verifier)
				entry.setPatch(patch, base)
				history = append(history, entry)
			}
		}
	}
	slices.SortFunc(history, func(a, b *Entry) int { return a.Position.Compare(b.Position) })
	return omitAbandoned(history), nil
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

func (l *Ledger) buildPath(position Position) string {
	return filepath.Join(l.directory, fmt.Sprintf("%s.%016x%s", position, position.Nonce, recordFileSuffix))
}

func isShortage(err error) bool {
	return durable.IsOutOfSpace(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// listBelow returns the entries below position, without spare capacity.
func listBelow(entries []*Entry, position Position) []*Entry {
	index, _ := searchEntries(entries, position)
	return entries[:index:index]
}

// appendWhole returns the ledgerSnapshot.lastWhole that follows lastWhole once entry is stored.
func appendWhole(lastWhole []*Entry, entry *Entry) []*Entry {
	if entry.base != nil {
		return lastWhole
	}
	return slices.Concat(lastWhole[max(0, len(lastWhole)+1-minWholeCount):], []*Entry{entry})
}

// encodeEntry returns stored as a patch against the last of lastWhole, unless it must be whole.
func (l *Ledger) encodeEntry(stored *Record, lastWhole []*Entry) *Entry {
	entry := newEntry(stored, l.verifier)
	isUnfit := func(whole *Entry) bool {
		info, err := os.Stat(l.buildPath(whole.Position)) // Another program may have removed it.
		isLost := whole == lastWhole[len(lastWhole)-1] && (err != nil || info.Size() != int64(whole.EnvelopeSize))
		return isLost || !whole.Position.hasEpochOf(entry.Position) || !slices.Equal(whole.revokedSerials, entry.revokedSerials)
	}
	// An earlier version can still open a ledger that has only its own records.
	if stored.PredatesVersion5 || entry.EnvelopeSize <= diskBlockSize || len(lastWhole) < minWholeCount || slices.ContainsFunc(lastWhole, isUnfit) {
		return entry
	}
	base := lastWhole[len(lastWhole)-1]
	l.patchBase = base.Load()
	if patch := stored.EncodePatch(l.patchBase); len(patch) < entry.EnvelopeSize {
		entry.setPatch(patch, base)
	}
	return entry
}

// isWholeDue reports whether the patches against the base of entry have outgrown an envelope.
// They grow with the distance from their base, so a new base at that point minimizes the bytes written.
func isWholeDue(entry *Entry, older []*Entry) bool {
	size := len(entry.encoded)
	for _, other := range older {
		if other.base == entry.base {
			size += len(other.encoded)
		}
	}
	return entry.base != nil && (size > entry.EnvelopeSize || entry.Position.Sequence-entry.base.Position.Sequence >= MaxHistoryCount/2)
}

// storeNewest writes stored, and returns its entry even after an error.
func (l *Ledger) storeNewest(stored *Record) (entry *Entry, err error) {
	snapshot, position := l.snapshot.Load(), stored.State.Position
	older := listBelow(snapshot.history, position)
	err = l.writes.Run(func() error {
		if entry = l.encodeEntry(stored, listBelow(snapshot.lastWhole, position)); snapshot.findBase(stored.Digest) != nil {
			entry = snapshot.findBase(stored.Digest)
		} else if whole := newEntry(stored, l.verifier); isWholeDue(entry, older) && l.writeEntry(whole) == nil {
			entry = whole
			return nil
		}
		err := l.writeEntry(entry)
		// Another program may have removed the directory.
		isRecreated := errors.Is(err, fs.ErrNotExist) && os.Mkdir(l.directory, directoryMode) == nil && durable.SyncDirectory(filepath.Dir(l.directory)) == nil
		if isRecreated || durable.IsOutOfSpace(err) && l.recycleFile(older, entry) {
			err = l.writeEntry(entry)
		}
		return err
	})
	if err != nil {
		err = fmt.Errorf("store record %s: %w", position, err)
		l.storeError.Store(&err)
		return entry, err
	}
	l.storeError.Store(nil)
	return entry, nil
}

// writeEntry uses the reserve file on a full disk.
func (l *Ledger) writeEntry(entry *Entry) error {
	return durable.WriteFileWithReserve(l.buildPath(entry.Position), filepath.Join(l.directory, reserveFileName), entry.encoded, recordFileMode)
}

// recycleFile replaces a spent reserve by the oldest file that the ledger can do without, and prefers one with room for
// successor. It spares the newest record on the disk, the bases of both, and any with a revocation that successor lacks.
func (l *Ledger) recycleFile(history []*Entry, successor *Entry) (isRecycled bool) {
	reservePath, storedPosition := filepath.Join(l.directory, reserveFileName), l.GetStoredPosition()
	if _, err := os.Lstat(reservePath); err == nil {
		return false
	}
	storedBase := cmp.Or(l.FindEntry(storedPosition), successor).base
	countMissingBlocks := func(entry *Entry) int {
		return max(0, (len(successor.encoded)-1)/diskBlockSize-(len(entry.encoded)-1)/diskBlockSize)
	}
	candidates := slices.SortedStableFunc(slices.Values(history), func(a, b *Entry) int { return countMissingBlocks(a) - countMissingBlocks(b) })
	return slices.ContainsFunc(candidates, func(entry *Entry) bool {
		return entry.Position.Compare(storedPosition) < 0 && entry != storedBase && entry != successor.base &&
			len(SubtractNames(entry.revokedSerials, successor.revokedSerials)) == 0 && os.Rename(l.buildPath(entry.Position), reservePath) == nil
	})
}

// findBase returns the entry with digest if a patch depends on its file, or may do so; otherwise nil.
func (s *ledgerSnapshot) findBase(digest Digest) *Entry {
	for _, entry := range slices.Concat(s.history, s.lastWhole) {
		if base := cmp.Or(entry.base, entry); base.Digest == digest {
			return base
		}
	}
	return nil
}

// listFilePositions returns the positions of the files that s needs.
func (s *ledgerSnapshot) listFilePositions() map[Position]bool {
	positions := make(map[Position]bool, len(s.history)+minWholeCount)
	for _, entry := range slices.Concat(s.history, s.lastWhole) {
		positions[entry.Position], positions[cmp.Or(entry.base, entry).Position] = true, true
	}
	return positions
}

// pruneHistory drops the entries of next beyond the limits of the history, and removes the files that
// it no longer needs. It keeps the entries that hold a revocation which no newer one repeats. A stolen signing
// key therefore cannot undo a revocation by signing many records without it.
func (l *Ledger) pruneHistory(next, previous *ledgerSnapshot) {
	candidates := slices.Concat(previous.history, previous.lastWhole, next.history)
	history := pruneRenewal(slices.Clone(next.history), next.storedPosition)
	isRepeated, size := map[string]bool{}, 0
	for index, entry := range slices.Backward(history) {
		if !slices.Contains(next.lastWhole, entry) {
			size += len(entry.encoded)
		}
		isNeeded := len(history)-index <= MaxHistoryCount && size <= l.maxSize || index == len(history)-1 || entry.Position == next.storedPosition
		for _, serial := range entry.revokedSerials {
			isNeeded = isNeeded || !isRepeated[serial]
			isRepeated[serial] = true
		}
		if !isNeeded {
			history[index] = nil
		}
	}
	next.history = slices.DeleteFunc(history, func(entry *Entry) bool { return entry == nil })
	isKept, newestPosition := next.listFilePositions(), next.newest.State.Position
	if next.storedPosition.Compare(newestPosition) > 0 {
		return // Abandoned records are the only files with the last command.
	}
	removeFile := func(entry *Entry) {
		if !isKept[entry.Position] {
			isKept[entry.Position] = true              // Candidates repeat.
			_ = os.Remove(l.buildPath(entry.Position)) // a leftover file is pruned after the next restart
		}
	}
	for _, entry := range candidates { // Patches go first, since a restart would not load one without its base.
		if entry.base != nil {
			removeFile(entry)
		}
	}
	for _, entry := range candidates {
		removeFile(cmp.Or(entry.base, entry))
	}
}

// pruneRenewal removes the oldest superseded renewal from a history that is too long, so
// that a long upload displaces no command.
func pruneRenewal(history []*Entry, storedPosition Position) []*Entry {
	index := slices.IndexFunc(history[:len(history)-1], func(entry *Entry) bool { return entry.Action == ActionRenew })
	if len(history) <= MaxHistoryCount || index < 0 || history[index].Position == storedPosition {
		return history
	}
	return slices.Delete(history, index, index+1)
}

package record

import (
	"fmt"
	"slices"
	"sync"
	"weak"
)

// Entry is a record of a Ledger, in the form in which that stores it. Its fields are immutable.
type Entry struct {
	Position      Position
	Digest        Digest
	Action        Action
	ActionChannel string
	IsProvisional bool
	EnvelopeSize  int

	groupID        uint64
	revokedSerials []string
	// predecessors are the digest prefixes of the parent and of the last command before the record, as far as it names them.
	predecessors []uint32
	// recoveredHeads are those of the last records of the histories that a recovery has merged.
	recoveredHeads []uint32

	// encoded is the content of the file: the envelope, or a patch against base, whose own base is nil.
	encoded []byte
	base    *Entry

	verifier *Verifier
	mutex    sync.Mutex
	decoded  weak.Pointer[Record]
}

// newEntry returns an Entry that holds the whole envelope of r. Load needs verifier.
func newEntry(r *Record, verifier *Verifier) *Entry {
	state := &r.State
	entry := &Entry{
		Position: state.Position, Digest: r.Digest, Action: state.Action, ActionChannel: state.ActionChannel, IsProvisional: r.IsProvisional(), EnvelopeSize: len(r.Envelope),
		groupID: state.Trackers.ID, revokedSerials: r.RevokedSerials, encoded: r.Envelope, verifier: verifier, decoded: weak.Make(r),
	}
	if state.ParentDigest != (Digest{}) {
		entry.predecessors = []uint32{state.ParentDigest.getPrefix()}
		if len(state.Lineage) > 0 {
			entry.predecessors = append(entry.predecessors, takeSuffix(r.getParentSegment().CommandPrefixes, 1)...)
		}
	}
	if state.Action == ActionRecoverGroup {
		for _, segment := range state.Lineage {
			entry.recoveredHeads = append(entry.recoveredHeads, takeSuffix(segment.DigestPrefixes, 1)...)
		}
	}
	return entry
}

// Load returns the record. Unless that is still in memory, this takes time and memory in proportion to EnvelopeSize. It never waits for the disk.
func (e *Entry) Load() *Record {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	loaded := e.decoded.Value()
	if loaded == nil {
		var err error
		if loaded, err = e.verifier.decodeAgain(e.BuildEnvelope(), e.Position); err != nil {
			panic(fmt.Sprintf("record %s has passed its verification, but fails to decode: %v", e.Position, err))
		}
		e.decoded = weak.Make(loaded)
	}
	return loaded
}

// GetDigestPrefix is Record.GetDigestPrefix.
func (e *Entry) GetDigestPrefix() uint32 { return e.Digest.getPrefix() }

// BuildEnvelope returns Record.Envelope without decoding it.
func (e *Entry) BuildEnvelope() []byte {
	if e.base == nil {
		return e.encoded
	}
	envelope, _ := ApplyPatch(e.encoded, e.base.getPatchSource()) // The ledger has made or verified the patch.
	return envelope
}

// getPatchSource returns what ApplyPatch needs of an entry without a base.
func (e *Entry) getPatchSource() *Record { return &Record{Digest: e.Digest, Envelope: e.encoded} }

// setPatch makes e hold patch, which is against base, in place of its envelope. It precedes any use of e.
func (e *Entry) setPatch(patch []byte, base *Entry) {
	if e.encoded, e.base = patch, base; slices.Equal(e.revokedSerials, base.revokedSerials) {
		e.revokedSerials = base.revokedSerials
	}
}

// searchEntries is slices.BinarySearch for the entry at position.
func searchEntries(entries []*Entry, position Position) (index int, isFound bool) {
	return slices.BinarySearchFunc(entries, position, func(entry *Entry, sought Position) int { return entry.Position.Compare(sought) })
}

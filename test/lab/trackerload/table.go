package trackerload

import (
	"math/big"
	"sync"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
)

// entryPool holds each membership entry once for all agents of a process. A table for each of 10,000 would take 40 GB.
type entryPool struct {
	mutex   sync.RWMutex
	entries []*trackerpb.Member
	indexes map[entryKey]int
	// hashes has the digest of each of entries. Until hasReplacement is set, that of any table is their XOR.
	hashes         []uint64
	hasReplacement bool
	digests        sync.Map // from the bytes of a set of indexes to a func() uint64
	sets           sync.Map // from the hash of compressed entries to a func() (*big.Int, error)
}

type entryKey struct {
	name                   string
	generation, shardEpoch uint64
	isRemoved              bool
}

// addEntries returns the set of the indexes of entries.
func (p *entryPool) addEntries(entries []*trackerpb.Member) *big.Int {
	set := new(big.Int)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.indexes == nil {
		p.indexes = map[entryKey]int{}
	}
	for _, entry := range entries {
		key := entryKey{entry.GetName(), entry.GetGeneration(), entry.GetShardEpoch(), entry.GetIsRemoved()}
		index, isKnown := p.indexes[key]
		if !isKnown {
			index = len(p.entries)
			p.indexes[key], p.entries = index, append(p.entries, entry)
			var table membership.Table
			_ = table.Merge(&trackerpb.Membership{Members: []*trackerpb.Member{entry}}) // a tracker has validated it
			p.hashes, p.hasReplacement = append(p.hashes, table.GetDigest()), p.hasReplacement || entry.GetGeneration() > 1
		}
		set.SetBit(set, index, 1)
	}
	return set
}

// addCompressedEntries is addEntries for TrackerMessage.CompressedMembership. It decodes each value once.
func (p *entryPool) addCompressedEntries(compressed []byte) (*big.Int, error) {
	decodeSet, _ := p.sets.LoadOrStore(xxhash.Sum64(compressed), sync.OnceValues(func() (*big.Int, error) {
		entries, err := (&trackerpb.TrackerMessage{CompressedMembership: compressed}).DecodeMembership(transport.DecodeMessage)
		return p.addEntries(entries.GetMembers()), err
	}))
	return decodeSet.(func() (*big.Int, error))() //nolint:forcetypeassert // the map holds no other type
}

// pooledTable is the set of entries that one agent has received. Merging is commutative, so the set determines its table.
type pooledTable struct {
	pool     *entryPool
	received big.Int
	digest   uint64 // 0 until it is computed
}

func (t *pooledTable) MergeMessage(message *trackerpb.TrackerMessage) error {
	if compressed := message.GetCompressedMembership(); len(compressed) > 0 {
		set, err := t.pool.addCompressedEntries(compressed)
		if err != nil {
			return err
		}
		t.received.Or(&t.received, set)
		t.digest = 0
	}
	if entries := message.GetMembership().GetMembers(); len(entries) > 0 {
		t.received.Or(&t.received, t.pool.addEntries(entries))
		t.digest = 0
	}
	return nil
}

func (t *pooledTable) GetDigest() uint64 {
	if t.digest != 0 {
		return t.digest
	}
	t.pool.mutex.RLock()
	hashes, hasReplacement := t.pool.hashes, t.pool.hasReplacement
	t.pool.mutex.RUnlock()
	for index, hash := range hashes {
		t.digest ^= hash * uint64(t.received.Bit(index))
	}
	if hasReplacement {
		computeDigest, _ := t.pool.digests.LoadOrStore(string(t.received.Bytes()), sync.OnceValue(func() uint64 { return t.buildTable().GetDigest() }))
		t.digest = computeDigest.(func() uint64)() //nolint:forcetypeassert // the map holds no other type
	}
	return t.digest
}

func (t *pooledTable) ListEntries() *trackerpb.Membership { return t.buildTable().ListChanges(0) }

func (t *pooledTable) buildTable() *membership.Table {
	t.pool.mutex.RLock()
	entries := t.pool.entries
	t.pool.mutex.RUnlock()
	table, received := &membership.Table{}, &trackerpb.Membership{}
	for index, entry := range entries {
		if t.received.Bit(index) == 1 {
			received.Members = append(received.Members, entry)
		}
	}
	_ = table.Merge(received) // a tracker has validated every entry
	return table
}

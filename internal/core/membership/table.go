// Package membership is the list of known nodes, which every tracker and every
// node replicates.
//
// Merging is commutative, associative and idempotent: per name, the entry with
// the highest generation wins. An entry therefore disappears only behind a
// tombstone, and an empty or old replica can never shrink another replica.
// A table keeps the newest MaxTombstoneCount tombstones, so a replica that missed
// more removals than that can bring a removed name back, as an unreachable node.
// That does not apply to ephemeral names, whose tombstones ephemeral.go compacts.
// A Table is not safe for concurrent use. Entries are immutable.
package membership

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

const (
	// MaxMemberCount limits the names that a tracker admits.
	MaxMemberCount = 50_000
	// MaxTombstoneCount covers the removal of a whole large site: a tombstone that is dropped before every node has it brings the name back.
	MaxTombstoneCount = 16_384
	// MaxEntryCount limits the members and tombstones of a table.
	MaxEntryCount = MaxMemberCount + MaxTombstoneCount + shardCount*(maxShardTombstoneCount+1)
	// MaxFieldSize limits a node name, site, rack or address, in bytes.
	MaxFieldSize = 255

	// lowBitCount bits of a generation follow its counter; see computeGeneration.
	lowBitCount = 24
	// tombstoneLead is how many changes of a name its removal supersedes, if a tracker makes them without that removal.
	// Such a tracker may lack the node's revocation too, so only one that has the tombstone may add the name again.
	tombstoneLead = 1 << 16
)

type entry struct {
	member  *trackerpb.Member
	hash    uint64
	version uint64 // of the table, when the entry was stored
}

// Table is one replica. The zero value is an empty table.
type Table struct {
	entries        map[string]entry
	tombstones     []*trackerpb.Member // of names that are not ephemeral, oldest first
	shards         [shardCount]shard
	digest         uint64
	version        uint64
	lastingVersion uint64
}

// GetDigest returns a hash of the entries. Equal tables have equal digests.
func (t *Table) GetDigest() uint64 { return t.digest }

// GetVersion returns the number of changes to this replica.
func (t *Table) GetVersion() uint64 { return t.version }

// GetLastingVersion returns the version of the last change to an entry that is or was not ephemeral.
func (t *Table) GetLastingVersion() uint64 { return t.lastingVersion }

// FindMember returns the member called name, unless it is unknown or removed.
func (t *Table) FindMember(name string) (topology.Member, bool) {
	member := t.entries[name].member
	return member.ToTopologyMember(), member != nil && !member.GetIsRemoved()
}

// FindEntry returns the entry of name, which may be a tombstone, or nil.
func (t *Table) FindEntry(name string) *trackerpb.Member { return t.entries[name].member }

// Includes reports whether merging member would change nothing.
func (t *Table) Includes(member *trackerpb.Member) bool {
	if member.IsEphemeral() && member.GetShardEpoch() != t.findShard(member.GetName()).epoch {
		return t.PrecedesCompaction(member)
	}
	current, isKnown := t.entries[member.GetName()]
	return isKnown && compareEntries(entry{member: member, hash: hashEntry(member)}, current) <= 0
}

// IsRemoved reports whether the entry of name is a tombstone.
func (t *Table) IsRemoved(name string) bool { return t.entries[name].member.GetIsRemoved() }

// ListMembers returns the members that are not removed, in no defined order.
func (t *Table) ListMembers() []topology.Member {
	members := make([]topology.Member, 0, len(t.entries))
	for _, stored := range t.entries {
		if !stored.member.GetIsRemoved() {
			members = append(members, stored.member.ToTopologyMember())
		}
	}
	return members
}

// ListChanges returns the entries stored after version, oldest first. Version 0 selects all.
func (t *Table) ListChanges(version uint64) *trackerpb.Membership {
	return &trackerpb.Membership{Members: t.newChangeLogAfter(version).members}
}

// ListDifferences returns the entries that other lacks or holds with other content.
func (t *Table) ListDifferences(other *Table) []*trackerpb.Member {
	var members []*trackerpb.Member
	for name, stored := range t.entries {
		if other.entries[name].hash != stored.hash {
			members = append(members, stored.member)
		}
	}
	return members
}

// Merge stores the entries of changes that supersede the table's own. It stops
// at the first invalid entry, and retains the entries before it.
func (t *Table) Merge(changes *trackerpb.Membership) error {
	for _, member := range changes.GetMembers() {
		if err := t.mergeEntry(member); err != nil {
			return err
		}
	}
	return nil
}

// Registration is what a running node says about itself.
type Registration struct {
	topology.Member

	Channels []string
	// ExpireAfter is 0 unless the node is ephemeral.
	ExpireAfter time.Duration
}

// IsRegistered reports whether Register would change nothing.
func (t *Table) IsRegistered(registration Registration) bool {
	member, isKnown := t.FindMember(registration.Name)
	current := t.FindEntry(registration.Name)
	return isKnown && member == registration.Member && !current.GetHasDeparted() &&
		slices.Equal(current.GetChannels(), registration.Channels) && current.GetExpireAfter() == registration.ExpireAfter
}

// Register makes registration the entry of its name, superseding any tombstone, departure or other address.
func (t *Table) Register(registration Registration) error {
	if t.IsRegistered(registration) {
		return nil
	}
	added := trackerpb.NewMember(registration.Member)
	added.Channels, added.ExpireAfterMilliseconds = registration.Channels, uint64(registration.ExpireAfter.Milliseconds())
	if added.IsEphemeral() {
		added.ShardEpoch = t.findShard(registration.Name).epoch
	}
	added.Generation = computeGeneration(t.FindEntry(registration.Name), added)
	return t.mergeEntry(added)
}

// Add registers member as a node that is not ephemeral, and whose channels are unknown.
func (t *Table) Add(member topology.Member) error { return t.Register(Registration{Member: member}) }

// MarkDeparted records that the member called name has shut down cleanly, with the record at position on its disk.
func (t *Table) MarkDeparted(name string, position record.Position) error {
	if _, isMember := t.FindMember(name); !isMember {
		return fmt.Errorf("mark node %q as departed: it is not a member", name)
	}
	departed := proto.CloneOf(t.FindEntry(name))
	departed.HasDeparted, departed.DeparturePosition = true, record.EncodePosition(position)
	departed.Generation = computeGeneration(t.FindEntry(name), departed)
	return t.mergeEntry(departed)
}

// RemovalCause is why a name has a tombstone. The values are stored.
type RemovalCause uint32

// The values of RemovalCause.
const (
	// RemovalUnknown is that of a tombstone of an earlier version.
	RemovalUnknown RemovalCause = iota
	// RemovalRequested follows remove-node, or the expulsion of another fleet's node.
	RemovalRequested
	// RemovalDeparted follows the clean exit of an ephemeral node, or remove-node after that of any other.
	RemovalDeparted
	// RemovalExpired follows the silence of an ephemeral node, which may still run.
	RemovalExpired
)

// Remove is RemoveWithCause with RemovalRequested.
func (t *Table) Remove(name string) error { return t.RemoveWithCause(name, RemovalRequested) }

// RemoveWithCause replaces the entry of name with a tombstone.
func (t *Table) RemoveWithCause(name string, cause RemovalCause) error {
	current := t.FindEntry(name)
	if current.GetHasDeparted() {
		cause = RemovalDeparted
	}
	tombstone := &trackerpb.Member{
		Name: name, IsRemoved: true, RemovalCause: uint32(cause),
		ExpireAfterMilliseconds: current.GetExpireAfterMilliseconds(), ShardEpoch: current.GetShardEpoch(),
	}
	if tombstone.Generation = computeGeneration(current, tombstone); current.IsEphemeral() {
		return cmp.Or(t.mergeEntry(tombstone), t.compactShard(name))
	}
	tombstone.Generation += tombstoneLead << lowBitCount
	if len(t.tombstones) > 0 {
		tombstone.Generation = max(tombstone.GetGeneration(), t.tombstones[len(t.tombstones)-1].GetGeneration()+1)
	}
	return t.mergeEntry(tombstone)
}

func (t *Table) mergeEntry(member *trackerpb.Member) error {
	if err := validateEntry(member); err != nil {
		return err
	}
	if t.mergeEpoch(member) {
		return nil
	}
	candidate := entry{member: member, hash: hashEntry(member), version: t.version + 1}
	current, isKnown := t.entries[member.GetName()]
	if isKnown && compareEntries(candidate, current) <= 0 {
		return nil
	}
	if !isKnown && len(t.entries) >= MaxEntryCount {
		return fmt.Errorf("add node %q: the fleet has reached the limit of %d node names", member.GetName(), MaxEntryCount)
	}
	if t.entries == nil {
		t.entries = map[string]entry{}
	}
	t.entries[member.GetName()] = candidate
	t.digest ^= current.hash ^ candidate.hash
	if t.version++; !member.IsEphemeral() || isKnown && !current.member.IsEphemeral() {
		t.lastingVersion = t.version
	}
	t.updateShard(member)
	t.updateTombstones(current.member, member)
	return nil
}

func (t *Table) deleteEntry(name string) {
	t.digest ^= t.entries[name].hash
	delete(t.entries, name)
}

// updateTombstones follows the replacement of previous, which may be nil, with next.
func (t *Table) updateTombstones(previous, next *trackerpb.Member) {
	if previous.GetIsRemoved() && !previous.IsEphemeral() {
		t.tombstones = slices.DeleteFunc(t.tombstones, func(tombstone *trackerpb.Member) bool { return tombstone == previous })
	}
	if !next.GetIsRemoved() || next.IsEphemeral() {
		return
	}
	index, _ := slices.BinarySearchFunc(t.tombstones, next, func(a, b *trackerpb.Member) int {
		return cmp.Or(cmp.Compare(a.GetGeneration(), b.GetGeneration()), cmp.Compare(a.GetName(), b.GetName()))
	})
	if t.tombstones = slices.Insert(t.tombstones, index, next); len(t.tombstones) > MaxTombstoneCount {
		t.deleteEntry(t.tombstones[0].GetName())
		t.tombstones = t.tombstones[1:]
	}
}

// compareEntries is a total order. In one generation a tombstone wins, which
// is safe because the tracker of a live node adds it again.
func compareEntries(a, b entry) int {
	if order := cmp.Compare(a.member.GetGeneration(), b.member.GetGeneration()); order != 0 {
		return order
	}
	if a.member.GetIsRemoved() == b.member.GetIsRemoved() {
		return cmp.Compare(a.hash, b.hash)
	}
	if a.member.GetIsRemoved() {
		return 1
	}
	return -1
}

// computeGeneration returns the generation with which next follows current, which may be nil. Trackers change one entry
// concurrently, so its low bits depend on the fields that hashEntry omits. They also put a tombstone above any concurrent entry.
func computeGeneration(current, next *trackerpb.Member) uint64 {
	lowBits := xxhash.Sum64(fmt.Appendf(nil, "%q\n%s\n%d\n%t\n%d\n%d", next.GetChannels(), next.GetLabels(), next.GetExpireAfterMilliseconds(),
		next.GetHasDeparted(), next.GetDeparturePosition().GetNonce(), next.GetRemovalCause())) % (1 << (lowBitCount - 2))
	if next.GetIsRemoved() {
		lowBits |= 1 << (lowBitCount - 1)
	}
	return (current.GetGeneration()>>lowBitCount+1)<<lowBitCount | lowBits
}

// hashEntry hashes a text form, because protobuf encodings are not canonical.
// Valid fields contain no newline. It omits the channels and later fields, which the generation covers.
func hashEntry(member *trackerpb.Member) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%s\n%s\n%s\n%s\n%t\n%d\n%t", member.GetName(), member.GetSite(), member.GetRack(),
		member.GetAddress(), member.GetIsOrigin(), member.GetGeneration(), member.GetIsRemoved()))
}

func validateEntry(member *trackerpb.Member) error {
	if member.GetGeneration() == 0 {
		return fmt.Errorf("node %.255q: generation is 0", member.GetName())
	}
	if member.GetIsRemoved() {
		return validateFields(member.ToTopologyMember())
	}
	if count := len(member.GetChannels()); count > record.MaxChannelCount {
		return fmt.Errorf("node %.255q: %d channels exceed the limit of %d", member.GetName(), count, record.MaxChannelCount)
	}
	for _, channel := range member.GetChannels() {
		if err := record.ValidateSubscription(channel); err != nil {
			return fmt.Errorf("node %.255q: %w", member.GetName(), err)
		}
	}
	return ValidateMember(member.ToTopologyMember())
}

// ValidateMember returns an error that names the first invalid field of member.
func ValidateMember(member topology.Member) error {
	if err := validateFields(member); err != nil {
		return err
	}
	if member.Site == "" {
		return fmt.Errorf("node %q: site is empty", member.Name)
	}
	if _, _, err := net.SplitHostPort(member.Address); err != nil {
		return fmt.Errorf("node %q: address %q: expected HOST:PORT", member.Name, member.Address)
	}
	return cmp.Or(member.Labels.Validate(), member.Measured.SiteLinks.Validate())
}

func validateFields(member topology.Member) error {
	if member.Name == "" {
		return fmt.Errorf("node at %.255q: name is empty", member.Address)
	}
	fields := [...]struct{ name, value string }{
		{"node name", member.Name}, {"site", member.Site}, {"rack", member.Rack}, {"address", member.Address},
		{"measured site", member.Measured.Location.Site}, {"measured rack", member.Measured.Location.Rack},
	}
	for _, field := range fields {
		if len(field.value) > MaxFieldSize {
			return fmt.Errorf("%s %.40q...: size of %d bytes exceeds the limit of %d", field.name, field.value, len(field.value), MaxFieldSize)
		}
		if !utf8.ValidString(field.value) || strings.ContainsFunc(field.value, unicode.IsControl) {
			return fmt.Errorf("%s %q: expected UTF-8 without control characters", field.name, field.value)
		}
	}
	return nil
}

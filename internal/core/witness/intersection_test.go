package witness

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// A layout consists of origins (o), servers (s), origins (O) and servers (S) that are witnesses, and servers
// that the record does not name, since they have joined later (j) or are ephemeral (e). A nodeSet has one bit for each.
type (
	layout  string
	nodeSet uint
)

func (s nodeSet) hasNode(index int) bool { return s>>index&1 == 1 }

func (l layout) selectNodes(kinds string) (set nodeSet) {
	for index, kind := range l {
		set |= nodeSet(countIf(strings.ContainsRune(kinds, kind))) << index
	}
	return set
}

func (l layout) buildState() record.State {
	state := record.State{Position: record.Position{Sequence: 1}}
	for index, kind := range l {
		for kinds, names := range map[string]*[]string{"oO": &state.Voters.OriginNames, "sS": &state.Voters.ServerNames, "OS": &state.Voters.WitnessNames} {
			if strings.ContainsRune(kinds, kind) {
				*names = append(*names, strconv.Itoa(index))
			}
		}
	}
	return state
}

// confirmation is a case in which a record is durable. The other nodes run without it, behind a partition or a closed connection.
type confirmation struct{ stored, exited nodeSet }

// assumeFalseExits returns confirmations as they are behind a firewall or a proxy that makes running nodes look exited.
func assumeFalseExits(confirmations []confirmation) (misjudged []confirmation) {
	for _, confirmed := range confirmations {
		if confirmed.exited = 0; !slices.Contains(misjudged, confirmed) {
			misjudged = append(misjudged, confirmed)
		}
	}
	return misjudged
}

// listConfirmations tries a child of the record that keeps its voters, and one that names the nodes which have joined.
func (l layout) listConfirmations() (confirmations []confirmation) {
	state, origins, unnamed := l.buildState(), l.selectNodes("oO"), l.selectNodes("j")
	replaced, joined := state, record.Voters{}
	for index := range l {
		if unnamed.hasNode(index) {
			joined.ServerNames = append(joined.ServerNames, strconv.Itoa(index))
		}
	}
	children := []record.State{state}
	if ReplaceVoters(&replaced, joined); !joined.IsEmpty() {
		children = append(children, replaced)
	}
	for stored := range nodeSet(1 << len(l)) {
		for exited := range nodeSet(1 << len(l)) {
			for _, child := range children[:len(children)*countIf(stored&exited == 0)] {
				copies := NewCopies(child)
				for index := range l {
					copies.AddNode(Holder{
						Name: strconv.Itoa(index), IsOrigin: origins.hasNode(index), IsEphemeral: l[index] == 'e',
						HasStored: stored.hasNode(index), HasStoredVoters: stored.hasNode(index), HasExited: exited.hasNode(index),
					})
				}
				if copies.CheckDurable() == nil {
					confirmations = append(confirmations, confirmation{stored, exited})
				}
			}
		}
	}
	return confirmations
}

// evidence is a case in which a process takes its record for the newest. Each set is a subset of the one before.
type evidence struct{ answered, intact, continuous nodeSet }

func (l layout) listEvidence(check func(Poll) error) (cases []evidence) {
	poll := Poll{Newest: l.buildState(), Nodes: make([]Node, len(l))}
	for states := range 1 << (2 * len(l)) {
		var found evidence
		for index, kind := range l {
			state := states >> (2 * index) & 3
			poll.Nodes[index] = Node{
				Name: strconv.Itoa(index), IsOrigin: unicode.ToLower(kind) == 'o', IsEphemeral: kind == 'e',
				HasAnswered: state > 0, HasLostRecords: state == 1, IsContinuous: state == 3,
			}
			found.answered |= nodeSet(countIf(state > 0)) << index
			found.intact |= nodeSet(countIf(state > 1)) << index
			found.continuous |= nodeSet(countIf(state > 2)) << index
		}
		if check(poll) == nil {
			cases = append(cases, found)
		}
	}
	return cases
}

// findLosses calls reportLoss for each confirmed record that a process misses although check passes. A record
// of which only ephemeral servers have a copy left is lost under any rule.
func (l layout) findLosses(t *testing.T, confirmations []confirmation, check func(Poll) error, reportLoss func(confirmation, evidence)) {
	t.Helper()
	voters, ephemeral, cases := l.selectNodes("oOsS"), l.selectNodes("e"), l.listEvidence(check)
	require.True(t, voters == 0 || len(confirmations) > 0 && len(cases) > 0, "%s never confirms or never resumes", l)
	for _, confirmed := range confirmations {
		for _, found := range cases {
			if confirmed.exited&found.continuous == 0 && confirmed.stored&found.intact == 0 && confirmed.stored&^found.answered&^ephemeral != 0 {
				reportLoss(confirmed, found)
			}
		}
	}
}

// listLayouts returns every multiset of nodeCount characters of kinds.
func listLayouts(kinds string, nodeCount int) (layouts []layout) {
	if nodeCount == 0 {
		return []layout{""}
	}
	for index, kind := range kinds {
		for _, suffix := range listLayouts(kinds[index:], nodeCount-1) {
			layouts = append(layouts, layout(kind)+suffix)
		}
	}
	return layouts
}

func resumeFromSnapshot(poll Poll) error { return poll.CheckResumption(true) }

func TestResumptionFindsEveryConfirmedRecord(t *testing.T) {
	layouts := listLayouts("oOsSje", 5)
	require.Len(t, layouts, 252)
	for _, l := range layouts {
		confirmations, servers := l.listConfirmations(), l.selectNodes("sS")
		failFor := func(name string) func(confirmation, evidence) {
			return func(confirmed confirmation, found evidence) {
				require.FailNow(t, "a confirmed record is lost", "%s in %s: %05b, then %05b", name, l, confirmed, found)
			}
		}
		l.findLosses(t, assumeFalseExits(confirmations), func(poll Poll) error { return poll.CheckResumption(false) }, failFor("an emptied tracker"))
		l.findLosses(t, confirmations, Poll.CheckQuorum, failFor("a restarted server"))
		l.findLosses(t, confirmations, Poll.CheckOriginRecords, failFor("a tracker on a snapshot that accepts commands"))
		// It lets the servers activate earlier, which misses only a record of which no server has kept a copy.
		l.findLosses(t, confirmations, resumeFromSnapshot, func(confirmed confirmation, found evidence) {
			require.Zero(t, confirmed.stored&servers&^found.answered, "a snapshot in %s: %05b, then %05b", l, confirmed, found)
			require.Equal(t, servers, found.answered&servers, "a snapshot in %s: %05b, then %05b", l, confirmed, found)
		})
	}
}

func TestRestartedServerFindsARecordBehindARejectingFirewall(t *testing.T) {
	const l = layout("OSS")
	isMissed := false
	l.findLosses(t, assumeFalseExits(l.listConfirmations()), Poll.CheckQuorum, func(confirmation, evidence) { isMissed = true })
	knownissue.ExpectFailure(t, "a restarted server misses a command that an origin has confirmed while running servers looked exited", isMissed)
}

func TestServersBesideASnapshotOfATrackerAwaitARecordThatAnOriginAloneHasConfirmed(t *testing.T) {
	const l, origin = layout("OSS"), nodeSet(1)
	isLost := false
	l.findLosses(t, l.listConfirmations(), resumeFromSnapshot, func(confirmed confirmation, _ evidence) { isLost = isLost || confirmed.stored == origin })
	knownissue.ExpectFailure(t, "until the origin returns, a tracker on a snapshot lets servers activate without a command from a time when all were stopped", isLost)
}

package swarm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// transferDuration is how long every fetch of a trace takes.
const transferDuration = 30 * time.Millisecond

// A tracedFleet runs real nodes in virtual time. A message takes one tick, and a fetch transferDuration.
type tracedFleet struct {
	names      []string
	nodes      map[string]*testNode
	fleet      *topology.Fleet
	isStopped  map[string]bool
	isCorrupt  map[string]bool
	backlog    []tracedEvent // not yet due, or for a stopped node
	now        time.Time
	startedAt  time.Time
	isVerbose  bool
	transcript strings.Builder
}

type tracedEvent struct {
	receiver string
	dueAt    time.Time
	event    Event
}

// TestTraces executes the files in testdata, and compares what the nodes do.
// Run it with -rewrite to regenerate the expected output, and review the difference.
//
//	fleet nodes=(NAME, ...) [links=(A:B, ...)]   starts nodes, named as for buildFleet, and lets them elect
//	add nodes=(...) pieces=N [held=(...)] [unknown=N] [base=RANK] [suspended] [content=ID]
//	learn nodes=(...) count=N [held=(...)]       reveals hashes, after reusing held
//	cap nodes=(...) bits_per_second=N            caps the ingress of racks
//	stop|resume|corrupt nodes=(...)
//	run duration=D [verbose]                     prints fetches and schedulers; verbose adds messages
func TestTraces(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Helper()
		f := &tracedFleet{nodes: map[string]*testNode{}, isStopped: map[string]bool{}, isCorrupt: map[string]bool{}, now: testEpoch}
		datadriven.RunTest(t, path, f.executeCommand)
	})
}

func findArgument(command *datadriven.TestData, key string) []string {
	for _, argument := range command.CmdArgs {
		if argument.Key == key {
			return argument.Vals
		}
	}
	return nil
}

func parseIntegers(t *testing.T, texts []string) []int {
	t.Helper()
	values := make([]int, len(texts))
	for index, text := range texts {
		_, err := fmt.Sscan(text, &values[index])
		require.NoError(t, err)
	}
	return values
}

func (f *tracedFleet) executeCommand(t *testing.T, command *datadriven.TestData) string {
	t.Helper()
	f.transcript.Reset()
	switch command.Cmd {
	case "fleet":
		f.startNodes(t, findArgument(command, "nodes"), findArgument(command, "links"))
	case "run":
		duration, err := time.ParseDuration(findArgument(command, "duration")[0])
		require.NoError(t, err)
		f.isVerbose = command.HasArg("verbose")
		f.advanceTime(duration)
	default:
		for _, name := range findArgument(command, "nodes") {
			f.executeNodeCommand(t, command, name)
		}
	}
	return f.transcript.String()
}

func (f *tracedFleet) executeNodeCommand(t *testing.T, command *datadriven.TestData, name string) {
	t.Helper()
	getInteger := func(key string, fallback int) int {
		return append(parseIntegers(t, findArgument(command, key)), fallback)[0]
	}
	id, held := ContentID(getInteger("content", 1)), parseIntegers(t, findArgument(command, "held"))
	switch command.Cmd {
	case "add":
		pieceCount := getInteger("pieces", 1)
		added := ContentAdded{
			Content: id, PieceCount: pieceCount, SizeBytes: int64(pieceCount) * testPieceBytes, Held: bitset.New(uint(pieceCount)),
			IsDownloading: !command.HasArg("suspended"), UnknownPieceCount: getInteger("unknown", 0), BaseRank: getInteger("base", 0),
		}
		for _, piece := range held {
			added.Held.Set(uint(piece))
		}
		f.nodes[name].deliverEvent(added)
	case "learn":
		f.nodes[name].deliverEvent(PiecesAcquired{Content: id, Pieces: held})
		f.nodes[name].deliverEvent(HashesLearned{Content: id, KnownPieceCount: getInteger("count", 0)})
	case "stop", "resume":
		f.isStopped[name] = command.Cmd == "stop"
	case "cap":
		f.nodes[name].deliverEvent(LimitsChanged{Limits: Limits{RackIngressBitsPerSecond: int64(getInteger("bits_per_second", 0))}})
	case "corrupt":
		f.isCorrupt[name] = true
	default:
		command.Fatalf(t, "unknown command %q", command.Cmd)
	}
}

func (f *tracedFleet) startNodes(t *testing.T, names, linkTexts []string) {
	t.Helper()
	var links []topology.SiteLink
	for _, text := range linkTexts {
		link, err := topology.ParseSiteLink(text)
		require.NoError(t, err)
		links = append(links, link)
	}
	f.names, f.fleet = names, topology.NewFleet(buildFleet(names...).ListMembers(), links)
	for _, name := range names {
		f.nodes[name] = startNode(name, f.fleet, f.now)
	}
	f.advanceTime(10 * time.Second)
	f.transcript.Reset()
	for _, name := range names {
		if f.nodes[name].node.IsScheduler() {
			fmt.Fprintf(&f.transcript, "%s is a scheduler\n", name)
		}
	}
	f.startedAt = f.now
}

func (f *tracedFleet) addLine(format string, values ...any) {
	fmt.Fprintf(&f.transcript, "%5.2fs %s\n", f.now.Sub(f.startedAt).Seconds(), fmt.Sprintf(format, values...))
}

func (f *tracedFleet) advanceTime(duration time.Duration) {
	for range duration / tickInterval {
		f.now = f.now.Add(tickInterval)
		for _, name := range f.names {
			if !f.isStopped[name] {
				f.runNode(name)
			}
		}
	}
}

func (f *tracedFleet) runNode(name string) {
	n := f.nodes[name]
	wasScheduler, wasDownloading := n.node.IsScheduler(), len(n.node.downloads) > 0
	n.now = f.now.Add(-tickInterval)
	n.advanceTime(tickInterval)
	f.backlog = slices.DeleteFunc(f.backlog, func(pending tracedEvent) bool {
		finished, isFetch := pending.event.(FetchFinished)
		isWaiting := isFetch && finished.Outcome != OutcomeCancelled && f.isStopped[finished.Peer]
		isDue := pending.receiver == name && !f.now.Before(pending.dueAt) && !isWaiting
		if isDue {
			n.deliverEvent(pending.event)
		}
		return isDue
	})
	for _, action := range n.actions {
		f.performAction(name, action)
	}
	n.actions = nil
	if n.node.IsScheduler() != wasScheduler {
		f.addLine("%s %s", name, map[bool]string{true: "becomes a scheduler", false: "stops being a scheduler"}[!wasScheduler])
	}
	if wasDownloading && len(n.node.downloads) == 0 {
		f.addLine("%s is complete", name)
	}
}

func (f *tracedFleet) performAction(name string, action Action) {
	switch action := action.(type) {
	case SendMessage:
		if text := describeMessage(action.Message); f.isVerbose && text != "" {
			f.addLine("  %s -> %s: %s", name, action.Peer, text)
		}
		f.backlog = append(f.backlog, tracedEvent{action.Peer, f.now.Add(tickInterval), MessageReceived{Peer: name, Message: action.Message}})
	case FetchPiece:
		finished := FetchFinished{Transfer: action.Transfer, WireBytes: testPieceBytes}
		if f.isCorrupt[action.Peer] {
			finished.Outcome = OutcomeCorrupt
		} else if !f.nodes[action.Peer].node.HasPiece(action.Content, action.Piece) {
			finished.Outcome = OutcomeMissing
		}
		f.addLine("%s %s %d/%d from %s", name, map[bool]string{true: "imports", false: "fetches"}[action.IsCrossRack], action.Content, action.Piece, action.Peer)
		f.backlog = append(f.backlog, tracedEvent{name, f.now.Add(transferDuration), finished})
	case CancelFetch:
		f.addLine("%s cancels %d/%d from %s", name, action.Content, action.Piece, action.Peer)
		for index, pending := range f.backlog {
			if finished, isFetch := pending.event.(FetchFinished); isFetch && pending.receiver == name && finished.Transfer == action.Transfer {
				f.backlog[index].event = FetchFinished{Transfer: action.Transfer, Outcome: OutcomeCancelled}
			}
		}
	}
}

// describeMessage returns "" for a heartbeat.
func describeMessage(message *swarmpb.Message) string {
	var parts []string
	addLease := func(verb string, lease *swarmpb.Lease) {
		parts = append(parts, fmt.Sprintf("%s %d/%d from %s", verb, lease.GetContent(), lease.GetPiece(), lease.GetSource()))
	}
	update := message.GetSiteUpdate()
	for _, entry := range slices.Concat(message.GetHave().GetHoldings(), message.GetReport().GetHave().GetHoldings(), update.GetHave().GetHoldings()) {
		parts = append(parts, fmt.Sprintf("has %d/%v", entry.GetContent(), entry.GetRuns()))
		if entry.GetOfferLimit() > 0 {
			parts = append(parts, fmt.Sprintf("offer limit %d", entry.GetOfferLimit()))
		}
	}
	for _, offer := range update.GetOffers() {
		addLease("offer", offer.GetLease())
	}
	for _, lease := range message.GetDirective().GetLeases() {
		addLease("lease", lease)
	}
	for _, result := range slices.Concat(message.GetReport().GetResults(), update.GetResults()) {
		addLease(strings.ToLower(strings.TrimPrefix(result.GetStatus().String(), "STATUS_")), result.GetLease())
	}
	return strings.Join(parts, ", ")
}

package tracker

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/trackerpb"
)

// Sizes in this file are estimates of memory, in bytes.
const (
	// maxSmallReportSize is the size up to which only the limits on names and streams bound the reports.
	maxSmallReportSize = 8 << 10
	// reportBudgetSize limits the sum of the larger reports that a tracker retains.
	reportBudgetSize = 1 << 30

	// Beyond its encoding, a list element takes this much with what the tracker derives from it.
	channelOverhead = 768
	messageOverhead = 256
	stringOverhead  = 32
	numberOverhead  = 8
)

var errReportBudget = fmt.Errorf("%w of %d bytes for the nodes' reports, of which this node's is the largest; subscribe it to fewer channels, or lower its --retain-releases",
	errLimitReached, reportBudgetSize)

// reportSize is the size of each part of a report. A message replaces the parts that it has.
type reportSize struct{ hello, details, progress int }

func (s reportSize) getTotal() int { return s.hello + s.details + s.progress }

// withParts returns s with the size of each argument that is not nil.
func (s reportSize) withParts(hello *trackerpb.Hello, details *trackerpb.Details, progress *trackerpb.Progress) reportSize {
	if hello != nil {
		s.hello = proto.Size(hello) + stringOverhead*(len(hello.GetConfiguredAddresses())+len(hello.GetMember().GetChannels()))
	}
	if details != nil {
		s.details = proto.Size(details) + messageOverhead*(len(details.GetWarnings())+len(details.GetYieldingLinks())) +
			stringOverhead*(len(details.GetHeldDigests())+len(details.GetChannelPatterns()))
		for _, channel := range details.GetChannels() {
			s.details += channelOverhead + messageOverhead*len(channel.GetReleases())
		}
	}
	if progress != nil {
		s.progress = proto.Size(progress) + numberOverhead*(len(progress.GetVerifiedBytes())+len(progress.GetActivityMilliseconds()))
	}
	return s
}

// reportBudget accounts for the reports above maxSmallReportSize. Tracker.mutex guards it.
type reportBudget struct {
	holders  map[*report]reportHolder
	usedSize int
}

// reportHolder locates a report. session is nil if it was loaded or relayed, or its stream has ended.
type reportHolder struct {
	name    string
	session *session
}

// reserveReport changes the size of status. If the budget is exceeded, it discards the reports of disconnected
// nodes, and then those larger than status, largest first. It requires t.mutex.
func (t *Tracker) reserveReport(status *report, holder reportHolder, size reportSize) error {
	budget := &t.reportBudget
	if budget.removeReport(status); size.getTotal() > maxSmallReportSize && !status.isDiscarded {
		budget.holders[status], budget.usedSize = holder, budget.usedSize+size.getTotal()
	}
	if status.size = size; budget.usedSize > reportBudgetSize {
		t.releaseReplacedReports(status)
	}
	for budget.usedSize > reportBudgetSize {
		t.discardReport(budget.selectDiscarded(status))
	}
	if status.isDiscarded {
		return fmt.Errorf("node %q: %w", holder.name, errReportBudget)
	}
	return nil
}

func (b *reportBudget) removeReport(status *report) {
	if _, isCounted := b.holders[status]; isCounted {
		delete(b.holders, status)
		b.usedSize -= status.size.getTotal()
	}
}

// detachSession follows the end or the refusal of a stream.
func (b *reportBudget) detachSession(ended *session) {
	if _, isCounted := b.holders[ended.report]; isCounted {
		b.holders[ended.report] = reportHolder{name: ended.member.Name}
	}
}

// selectDiscarded returns added unless another report precedes it in the order of reserveReport.
func (b *reportBudget) selectDiscarded(added *report) *report {
	selected := added
	for status, holder := range b.holders {
		isConnected, isSelectedConnected := holder.session != nil, b.holders[selected].session != nil
		if !isConnected && isSelectedConnected || isConnected == isSelectedConnected && status.size.getTotal() > selected.size.getTotal() {
			selected = status
		}
	}
	return selected
}

// discardReport leaves the node of status as it is after a start with an empty disk: unreachable, and without a report.
func (t *Tracker) discardReport(status *report) {
	holder := t.reportBudget.holders[status]
	t.reportBudget.removeReport(status)
	*status = report{isDiscarded: true}
	if holder.session != nil && holder.session.isOpen {
		holder.session.reportDeadline = time.Time{}
		holder.session.close()
	}
}

// releaseReplacedReports stops counting the reports, other than kept, to which nothing refers any more. It requires t.mutex.
func (t *Tracker) releaseReplacedReports(kept *report) {
	for status, holder := range t.reportBudget.holders {
		known, relayed := t.nodes[holder.name], t.controller.relayedReports[holder.name]
		if status != kept && holder.session == nil && (known == nil || known.lastReport != status) && (relayed == nil || relayed.report != status) {
			t.reportBudget.removeReport(status)
		}
	}
}

package tracker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	helloTimeout = 10 * time.Second
	// refusalLogInterval keeps the retries of a refused node from flooding the log.
	refusalLogInterval = 10 * time.Second
	// maxReportSize limits a message that the tracker did not request, in bytes.
	maxReportSize = fleetstatus.MaxDetailsSize + 128<<10
	// messageBudgetSize is the capacity of each transport.MessageBudget, in bytes.
	messageBudgetSize = 256 << 20
	// A session overrides entries that other trackers wrote for its name at a
	// limited rate, because two trackers can elect different duplicates.
	claimInterval   = 30 * time.Second
	claimBurstCount = 3
)

// errLimitReached is wrapped by the refusals that the tracker explains to the node.
var errLimitReached = errors.New("the fleet has reached the limit")

// session is the stream of one process. Tracker.mutex guards its mutable fields.
type session struct {
	member         topology.Member
	identity       credentials.Identity // of the node's certificate
	hello          *trackerpb.Hello
	hasPinnedFleet bool  // spares each pass over the sessions a cache miss on hello
	node           *node // nil until the session is admitted
	// hasNewName is set if the membership lacked the name at the admission.
	hasNewName bool
	openedAt   time.Time
	isOpen     bool // handleHello has accepted it
	close      context.CancelFunc
	wake       wakeup.Signal // signals the writer

	report         *report
	reportDeadline time.Time // when the node becomes unreachable
	probedAt       time.Time // zero unless a probe is unanswered
	claimLimiter   *rate.Limiter
	registered     statusParts // the last entry and details that claimName has found to agree
	hasDeparted    bool

	// What the node holds, as far as the tracker knows.
	position       record.Position // the highest that it has stored or has been sent
	storedPosition record.Position
	hasLog         bool // as in trackerpb.Inventory
	digest         uint64
	// isDigestUnknown is set while the node's table may have entries that the tracker lacks.
	isDigestUnknown bool
	base            *base               // nil until the first digest is known
	settings        *trackerpb.Settings // last sent
	assignments     sessionAssignments
	sentRecord      *record.Record // last sent; the dictionary of the next

	requestedAt     time.Time // of the last request for records or membership
	isUploadPartial bool      // as in upload, for the last request for records
	// outbox holds the requests that the writer has yet to send.
	outbox *trackerpb.TrackerMessage
}

func (s *session) isLive(now time.Time) bool {
	return !s.hasDeparted && now.Before(s.reportDeadline) && (s.probedAt.IsZero() || now.Sub(s.probedAt) < trackerpb.ProbeTimeout)
}

// sendProbe requests a message at once, unless a probe is unanswered.
func (s *session) sendProbe(now time.Time) {
	if s.probedAt.IsZero() {
		s.probedAt, s.outbox.IsProbe = now, true
		s.wake.Notify()
	}
}

// serveSession serves the stream of one node until it fails or ctx is cancelled.
func (t *Tracker) serveSession(ctx context.Context, conn *transport.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current, err := t.openSession(ctx, conn, cancel)
	if errors.Is(err, errRedundantStream) {
		_ = conn.WriteMessage(&trackerpb.TrackerMessage{IsRedundant: true}) // otherwise the node only retries sooner
		return
	}
	if errors.Is(err, errLimitReached) {
		_ = conn.WriteMessage(&trackerpb.TrackerMessage{Refusal: err.Error()}) // as above
	}
	if err != nil {
		t.refusalLog.Do(func() { t.logger.Warn("node refused", "remote_address", conn.RemoteAddr().String(), "error", err) })
		return
	}
	defer t.closeSession(current)

	writer, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	writer.Go(func() error {
		err := t.writeMessages(ctx, current, conn)
		if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
			return nil // readMessages ends too, after the reports that the node sent before it died.
		}
		return err
	})
	err = t.readMessages(ctx, current, conn)
	cancel()
	t.logger.Debug("node disconnected", "node_name", current.member.Name, "read_error", err, "write_error", writer.Wait())
}

func (t *Tracker) openSession(ctx context.Context, conn *transport.Conn, cancel context.CancelFunc) (*session, error) {
	if err := conn.GetPeer().CheckNodeRole(); err != nil {
		return nil, err
	}
	ctx, cancelTimeout := context.WithTimeout(ctx, helloTimeout)
	defer cancelTimeout()
	message := &trackerpb.NodeMessage{}
	if err := conn.SetReadDeadline(time.Now().Add(helloTimeout)); err != nil {
		return nil, err
	}
	release, err := t.helloBudget.ReadMessage(ctx, conn, message, maxReportSize)
	if err != nil {
		return nil, fmt.Errorf("read hello: %w", err)
	}
	defer release()
	if err := conn.SetReadDeadline(time.Time{}); err != nil { // reconcile closes a silent session
		return nil, err
	}
	if err := conn.GetPeer().CheckNodeName(message.GetHello().GetMember().GetName()); err != nil {
		return nil, err
	}
	return t.handleHello(conn.GetPeer(), message, cancel, time.Now())
}

func (t *Tracker) handleHello(identity credentials.Identity, message *trackerpb.NodeMessage, cancel context.CancelFunc, now time.Time) (*session, error) {
	if message.GetHello() == nil || message.GetInventory() == nil || message.GetDetails() == nil {
		return nil, errors.New("the first message lacks hello, inventory or details")
	}
	opened := &session{
		member:         message.GetHello().GetMember().ToTopologyMember(),
		identity:       identity,
		hello:          message.GetHello(),
		hasPinnedFleet: message.GetHello().GetPinnedFleetName() != "",
		openedAt:       now,
		close:          cancel,
		wake:           wakeup.NewSignal(),
		report:         &report{instanceID: message.GetHello().GetInstanceId()},
		claimLimiter:   rate.NewLimiter(rate.Every(claimInterval), claimBurstCount),
		outbox:         &trackerpb.TrackerMessage{},
	}
	refusal := errors.Join(membership.ValidateMember(opened.member), fleetstatus.ValidateDetails(message.GetDetails()))

	t.lockForSession(opened)
	defer t.mutex.Unlock()
	if limit := t.handshakes.GetStreamLimit(); t.sessionCount >= limit {
		return nil, fmt.Errorf("node %q: %w of %d streams, which follows from the tracker's RLIMIT_NOFILE", opened.member.Name, errLimitReached, limit)
	}
	if refusal != nil {
		return nil, refusal
	}
	if err := t.checkRedundant(opened, now); err != nil {
		return nil, err
	}
	if known := t.nodes[opened.member.Name]; known != nil && known.lastReport.instanceID == opened.report.instanceID {
		// A reconnection does not restart a bake.
		opened.report.activations = omitHealthyTime(known.lastReport.activations, now.Sub(known.lastReport.receivedAt))
	}
	if err := t.applyReport(opened, message, now); err != nil {
		return nil, err
	}
	isAdmitted, err := t.tryAdmission(opened, now)
	if opened.isOpen = err == nil; err != nil {
		t.reportBudget.detachSession(opened)
		return nil, err
	}
	if !isAdmitted {
		t.unadmitted = append(t.unadmitted, opened)
	}
	t.sessionCount++
	t.counters.connections.Inc()
	t.reconcileRequests.Notify()
	return opened, nil
}

func (t *Tracker) closeSession(closed *session) {
	t.lockForSession(closed)
	defer t.mutex.Unlock()
	t.sessionCount--
	t.admitted = nil
	t.reportBudget.detachSession(closed)
	isClosed := func(other *session) bool { return other == closed }
	if t.unadmitted = slices.DeleteFunc(t.unadmitted, isClosed); closed.node != nil {
		closed.node.sessions = slices.DeleteFunc(closed.node.sessions, isClosed)
		t.reconcileNode(closed.node, time.Now())
	}
	t.reconcileRequests.Notify()
}

func (t *Tracker) readMessages(ctx context.Context, current *session, conn *transport.Conn) error {
	for {
		message := &trackerpb.NodeMessage{}
		release, err := t.sessionBudget.ReadMessage(ctx, conn, message, trackerpb.MaxMessageSize)
		if err != nil {
			return err
		}
		err = t.handleMessage(current, message, time.Now())
		if release(); err != nil {
			t.logger.Warn("invalid message from node", "node_name", current.member.Name, "error", err)
			return err
		}
		if message.GetIsDeparting() {
			return errDeparted
		}
	}
}

func (t *Tracker) handleMessage(current *session, message *trackerpb.NodeMessage, now time.Time) error {
	if change := message.GetDetailsChange(); change != nil {
		t.lockForSession(current)
		previous := current.report.details
		t.mutex.Unlock()
		message.Details = change.ApplyTo(previous)
	}
	if err := fleetstatus.ValidateDetails(message.GetDetails()); err != nil {
		return err
	}
	t.forwardDialRequests(current, message.GetDialRequests())
	if result := message.GetRereadResult(); result != nil {
		t.deliverRereadResult(result)
	}
	uploaded := t.decodeUpload(current, message.GetEnvelopes())
	for _, envelope := range message.GetForkEnvelopes() {
		t.decodeUpload(current, [][]byte{envelope}) // the ledger remembers the fork
	}
	var table *membership.Table
	if entries := message.GetMembership(); entries != nil {
		var err error
		if table, err = decodeTable(entries); err != nil {
			return fmt.Errorf("merge membership: %w", err)
		}
	}

	t.lockForSession(current)
	defer t.mutex.Unlock()
	if err := t.applyReport(current, message, now); err != nil {
		return err
	}
	if message.GetIsDeparting() {
		t.recordDeparture(current)
		return nil
	}
	t.switchConfirmations.addRequest(current, message.GetConfirmationNumber())
	if table != nil && t.canMergeTable(current) {
		if err := t.replica.mergeTable(table, current.digest); err != nil {
			return fmt.Errorf("merge membership: %w", err)
		}
		t.isDirty = true
		t.counters.tableUploads.Inc()
		t.resolveDigest(current)
	}
	if uploaded != nil && current.storedPosition != (record.Position{}) {
		uploaded.isPartial, t.uploads[current.storedPosition], current.requestedAt = current.isUploadPartial, uploaded, time.Time{}
	}
	if message.GetMembership() != nil || uploaded != nil || t.hasNewerState(current) {
		if current.node != nil {
			t.reconcileNode(current.node, now)
		}
		t.reconcileRequests.Notify()
	}
	return nil
}

// applyReport requires t.mutex.
func (t *Tracker) applyReport(current *session, message *trackerpb.NodeMessage, now time.Time) error {
	size := current.report.size.withParts(message.GetHello(), message.GetDetails(), message.GetProgress())
	size.hello = max(size.hello, current.report.size.hello) // The session keeps its first.
	if err := t.reserveReport(current.report, reportHolder{current.member.Name, current}, size); err != nil {
		return err
	}
	t.counters.reports.Inc()
	current.probedAt = time.Time{}
	current.reportDeadline = now.Add(current.settings.GetReportTimeout())
	if inventory := message.GetInventory(); inventory != nil {
		if current.storedPosition = record.DecodePosition(inventory.GetRecordPosition()); current.storedPosition.Compare(current.position) > 0 {
			current.position = current.storedPosition
		}
		current.hasLog = inventory.GetHasLog()
		current.digest, current.isDigestUnknown = inventory.GetMembershipDigest(), true
	}
	if current.node == nil && t.classifyRecord(current) == relationUnrelated {
		message.Traffic = nil // of another fleet's links
	}
	if t.updateReport(current, message, now); current.node != nil {
		if message.GetDetails() != nil {
			t.updateAssignments(current)
		}
		t.resolveDigest(current)
		current.node.storedPosition = current.storedPosition
	}
	return nil
}

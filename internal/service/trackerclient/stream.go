package trackerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

const (
	// Every stored piece notifies the session. After a burst, the status is built and compared only once per minStatusCheckGap.
	minStatusCheckGap     = 5 * time.Millisecond
	statusCheckBurstCount = 32

	// The reconnection delay is uniform and does not grow: a tracker that starts
	// relies on hearing from every reachable node within maxReconnectDelay.
	minReconnectDelay = 250 * time.Millisecond
	maxReconnectDelay = time.Second
	// redundantRetryDelay replaces it for a second address of a connected tracker.
	redundantRetryDelay = time.Minute
	// lookupInterval separates the lookups of a connected tracker's host name.
	lookupInterval = 15 * time.Second
	// dialTimeout is short so that SYN backoff does not outlast a partition.
	dialTimeout = 3 * time.Second
	// acknowledgementTimeout ends a connection whose reports TCP cannot deliver.
	// Trackers send no heartbeats, so this is what reveals a partition.
	acknowledgementTimeout = 5 * time.Second

	// Unscheduled reports are limited to one per minReportGap after a burst.
	minReportGap     = 250 * time.Millisecond
	reportBurstCount = 12
	// minDownloadInterval keeps the reports of 40 servers under 0.5% of a 20 Mbit uplink.
	minDownloadInterval = 600 * time.Millisecond
	// reportJitter is the relative deviation of the report interval.
	reportJitter = 0.2
	// reportSlot is the wall-clock period to which scheduled reports are aligned.
	// A wake-up costs the tracker far more than a report, so reports should arrive
	// in small groups (journal/tracker.md). Skewed clocks lose only that saving.
	reportSlot = 200 * time.Millisecond
)

var (
	errAddressChanged = errors.New("the advertised address, or that of the tracker's host name, has changed")
	errTableReset     = errors.New("the node has dropped the table to which the tracker's deltas refer")
	errRedundant      = errors.New("another stream leads to the same tracker")
)

// stream is the connection to one tracker, across reconnections.
type stream struct {
	session *Session
	address string
	stop    context.CancelFunc
	logger  *slog.Logger
	wake    wakeup.Signal
	// flushRequests carries channels to close once a report has been written.
	flushRequests chan chan struct{}
	isConnected   atomic.Bool
	isRelayed     atomic.Bool
	// relayInterval, unless it is 0, is the time from relayedAt to the next search for a relay. run owns both.
	relayInterval time.Duration
	relayedAt     time.Time
	// workingGroupID is that field of the last trackerpb.Settings of the open connection, or 0.
	workingGroupID atomic.Uint64
	encoder        reportEncoder // owned by the writer
}

func newStream(session *Session, address string, stop context.CancelFunc) *stream {
	return &stream{
		session:       session,
		address:       address,
		stop:          stop,
		logger:        session.config.Logger.With("tracker", address),
		wake:          wakeup.NewSignal(),
		encoder:       reportEncoder{credentials: session.config.Dialer.GetCredentials()},
		flushRequests: make(chan chan struct{}),
	}
}

// run reconnects until ctx is cancelled. It logs once per outage, and once
// more if the cause becomes a refusal.
func (s *stream) run(ctx context.Context) {
	wasRefused := false
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := s.connect(ctx)
		if errors.Is(err, errAddressChanged) || errors.Is(err, errTableReset) {
			continue
		}
		if errors.Is(err, errRedundant) && wakeup.Sleep(ctx, redundantRetryDelay) {
			continue
		}
		isNewOutage, isRefused := s.isConnected.Swap(false) || isFirstAttempt, transport.IsAuthenticationError(err) || errors.Is(err, errRefused)
		if (isNewOutage || isRefused && !wasRefused) && ctx.Err() == nil {
			s.logger.Warn("tracker unreachable; retrying", "error", err)
		}
		wasRefused = isRefused || wasRefused && !isNewOutage
		if !wakeup.Sleep(ctx, chooseReconnectDelay(err)) {
			return
		}
	}
}

// connect serves one connection until it fails.
func (s *stream) connect(ctx context.Context) error {
	conn, err := s.dialTracker(ctx)
	if err != nil {
		return err
	}
	defer s.setAssignments(nil)
	defer s.workingGroupID.Store(0)
	group, ctx := errgroup.WithContext(ctx)
	current := &connection{stream: s, conn: conn}
	messages := make(chan *trackerpb.TrackerMessage)
	group.Go(func() error { return readMessages(ctx, conn, messages) })
	group.Go(func() error { return current.serve(ctx, messages) })
	group.Go(func() error {
		return cmp.Or(s.session.config.Dialer.WaitForMove(ctx, s.address, lookupInterval), errAddressChanged)
	})
	if s.isRelayed.Load() {
		group.Go(func() error { return s.waitForDirectPath(ctx) })
	}
	if <-ctx.Done(); wakeup.IsClosed(s.session.config.Shutdown) {
		s.announceDeparture(conn, group)
	}
	_ = conn.Close() // unblocks the goroutines; the first of their errors is the cause
	return group.Wait()
}

func readMessages(ctx context.Context, conn *transport.Conn, messages chan<- *trackerpb.TrackerMessage) error {
	for {
		message := &trackerpb.TrackerMessage{}
		if err := conn.ReadMessage(message, trackerpb.MaxMessageSize); err != nil {
			return err
		}
		if message.GetIsRedundant() {
			return errRedundant
		}
		if refusal := message.GetRefusal(); refusal != "" {
			return fmt.Errorf("%w: %.1000s", errRefused, refusal)
		}
		select {
		case messages <- message:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// connection is the state of one connection. One goroutine owns it.
type connection struct {
	*stream

	conn        *transport.Conn
	settings    *trackerpb.Settings
	received    *record.Record // envelope, if it is valid
	refusal     error          // why the node does not adopt envelope
	sentForks   []*record.Record
	reportTimer *time.Timer
	// isReportAdvanced is set while reportTimer stands in for a rate-limited urgent report.
	isReportAdvanced bool
	// These are the last confirmation numbers that the node has sent and received.
	requestedNumber, answeredNumber uint64
}

// serve handles messages and sends reports until either fails.
func (c *connection) serve(ctx context.Context, messages <-chan *trackerpb.TrackerMessage) error {
	c.reportTimer = time.NewTimer(trackerpb.MinReportInterval)
	defer c.reportTimer.Stop()
	c.encoder.reset()
	rereads := newRereadRunner(c.session.rereadCopy)
	defer rereads.cancelRereads()
	wasTableReset := c.session.hasResetTable()
	ledger := c.session.config.Ledger
	ledgerChanged := ledger.WatchChanges()
	self := c.session.resolveSelf(c.conn.LocalAddr())
	err := c.conn.SetUserTimeout(acknowledgementTimeout)
	if err == nil {
		member := trackerpb.NewMember(self)
		member.ExpireAfterMilliseconds = uint64(c.session.config.ExpireAfter.Milliseconds())
		err = c.sendReport(&trackerpb.NodeMessage{Hello: &trackerpb.Hello{
			Member: member, InstanceId: c.session.instanceID,
			AnswersRereads: c.session.rereadCopy != nil,
			TrackerAddress: c.address, ConfiguredAddresses: c.session.config.Addresses, PinnedFleetName: ledger.GetPinnedFleetName(),
		}}, false)
	}
	limiter := rate.NewLimiter(rate.Every(minReportGap), reportBurstCount)
	checkLimiter := rate.NewLimiter(rate.Every(minStatusCheckGap), statusCheckBurstCount)
	wake := c.wake
	var checkTimer <-chan time.Time // wake is nil until it fires
	for err == nil {
		if c.session.hasResetTable() != wasTableReset {
			return errTableReset
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case message := <-messages:
			rereads.applyRequests(ctx, message.GetRereads())
			err = c.handleMessage(message)
		case result := <-rereads.results:
			err = c.sendReport(&trackerpb.NodeMessage{RereadResult: result}, false)
		case request := <-c.session.dialRequests:
			err = c.sendReport(&trackerpb.NodeMessage{DialRequests: c.session.takeDialRequests(request)}, false)
		case <-c.reportTimer.C:
			err = c.sendReport(&trackerpb.NodeMessage{}, false)
		case written := <-c.flushRequests:
			err = c.sendReport(&trackerpb.NodeMessage{}, false)
			close(written)
		case <-ledgerChanged:
			ledgerChanged = ledger.WatchChanges()
			c.checkCaughtUp()
			c.wake.Notify()
		case <-checkTimer:
			wake = c.wake
		case <-wake:
			if delay := checkLimiter.Reserve().Delay(); delay > 0 {
				wake, checkTimer = nil, time.After(delay)
			}
			if c.session.getSelf() != self {
				return errAddressChanged
			}
			err = c.sendUrgentReport(limiter)
		}
		if err == nil {
			err = c.advanceConfirmation()
		}
	}
	return err
}

func (c *connection) handleMessage(message *trackerpb.TrackerMessage) error {
	if !c.isConnected.Swap(true) {
		c.logger.Info("connected to tracker")
	}
	if len(message.GetCompressedEnvelope())+len(message.GetRecordPatch()) > 0 {
		if err := c.receiveRecord(message); err != nil {
			return err
		}
		// The membership precedes the record, so that a rollout starts with the newest peers.
		defer c.session.records.changes.Notify()
	}
	if !errors.Is(c.refusal, record.ErrOtherFleet) {
		isLedgerEmpty := c.received == nil && cmp.Or(message.GetSettings(), c.settings).GetIsLedgerEmpty()
		if err := c.session.mergeFleet(message, c.address, isLedgerEmpty); err != nil {
			return fmt.Errorf("merge membership: %w", err)
		}
	}
	c.session.deliverDialRequests(c.address, message.GetDialRequests())
	if assignments := message.GetAssignments(); assignments != nil {
		c.setAssignments(assignments)
	}
	response := &trackerpb.NodeMessage{}
	if settings := message.GetSettings(); settings != nil {
		if settings.GetProbeNumber() != c.settings.GetProbeNumber() {
			response.ProbeNumber = settings.GetProbeNumber()
		}
		c.applySettings(settings)
	}
	c.checkCaughtUp()
	c.answeredNumber = max(c.answeredNumber, message.GetConfirmationNumber())

	if after := message.GetRecordsRequest(); after != nil {
		response.Envelopes = trackerpb.NewRecords(c.session.config.Ledger.ListEntries(), record.DecodePosition(after)).GetEnvelopes()
	} else if !message.GetIsMembershipRequested() && !message.GetIsProbe() && response.GetProbeNumber() == 0 {
		return nil
	}
	return c.sendReport(response, message.GetIsMembershipRequested())
}

// receiveRecord queues the record in a message for the ledger, or sets refusal.
func (c *connection) receiveRecord(message *trackerpb.TrackerMessage) (err error) {
	encoded := message.GetRecordPatch()
	if len(encoded) == 0 {
		if encoded, err = trackerpb.DecompressEnvelope(message.GetCompressedEnvelope()); err != nil {
			return err
		}
	}
	wasRefused := c.refusal != nil
	if c.received, c.refusal = c.session.config.Ledger.Verify(encoded, c.received); errors.Is(c.refusal, record.ErrUnknownBase) {
		return c.refusal // The next stream starts from the record that the node then has.
	} else if c.refusal == nil {
		c.refusal = c.session.records.addRecord(c.received)
	}
	if c.refusal != nil && !wasRefused {
		c.logger.Warn("record from tracker not accepted", "error", c.refusal)
	}
	return nil
}

func (c *connection) checkCaughtUp() {
	isStored := c.session.config.Ledger.GetNewest().Includes(c.received)
	if isStored && c.received != nil {
		c.refusal = nil // a recovery may have merged it
	}
	if c.settings.GetIsCaughtUp() && isStored && c.refusal == nil {
		if !c.settings.GetIsLedgerEmpty() {
			c.session.markRecordConfirmed()
		}
		c.session.markCaughtUp()
	}
}

func (c *connection) applySettings(settings *trackerpb.Settings) {
	if c.workingGroupID.Store(settings.GetWorkingGroupId()); settings.GetWorkingGroupId() != 0 && c.refusal == nil {
		c.session.SetVoterAddresses(settings.GetVoterAddresses())
	}
	if owner := settings.GetNameOwnerAddress(); owner != "" && owner != c.settings.GetNameOwnerAddress() {
		c.logger.Error("node name is in use by another live node; set a unique --node-name",
			"node_name", c.session.config.Self.Name, "other_address", owner)
	}
	if settings.GetReportInterval() < c.settings.GetReportInterval() {
		c.reportTimer.Reset(rand.N(settings.GetReportInterval()))
	}
	c.settings = settings
}

// getStatus returns the node's status, with the reason why it lacks the newest record, if it does.
func (c *connection) getStatus() fleetstatus.Report {
	report := c.session.config.GetStatus()
	err := c.refusal
	if ledger := c.session.config.Ledger; !ledger.GetNewest().Includes(c.received) {
		err = cmp.Or(err, ledger.DetectFork(c.received), ledger.GetStoreError())
	}
	if err != nil {
		report.Reason = "cannot accept the newest record: " + err.Error()
	}
	if errors.Is(err, durable.ErrWriteTimeout) {
		report.Warnings = append(report.Warnings, fleetstatus.Warning{Kind: fleetstatus.WarningDiskHung, Text: err.Error()})
	}
	return report
}

// sendUrgentReport sends a report if the node's details have changed. Above the
// rate of limiter it brings the next scheduled report forward instead.
func (c *connection) sendUrgentReport(limiter *rate.Limiter) error {
	if c.isReportAdvanced {
		return nil
	}
	report := c.getStatus()
	inventory, _ := c.session.getInventory(false)
	if !c.encoder.isUrgent(&report, inventory) {
		return nil
	}
	if !limiter.Allow() {
		c.isReportAdvanced = true
		c.reportTimer.Reset(minReportGap)
		return nil
	}
	return c.sendReport(&trackerpb.NodeMessage{}, false)
}

// sendReport completes message with the node's status, sends it and schedules the next report.
func (c *connection) sendReport(message *trackerpb.NodeMessage, isTableRequested bool) error {
	report := c.getStatus()
	var inventory *trackerpb.Inventory
	inventory, message.Membership = c.session.getInventory(isTableRequested)
	c.encoder.encode(message, &report, inventory)
	message.ConfirmationNumber = c.getConfirmationNumber()
	c.requestedNumber = message.GetConfirmationNumber()
	if forks := c.session.config.Ledger.ListForks(); message.GetHello() == nil && !slices.Equal(forks, c.sentForks) {
		c.sentForks = forks
		for _, fork := range forks {
			message.ForkEnvelopes = append(message.ForkEnvelopes, fork.Envelope)
		}
	}

	interval := c.settings.GetReportInterval()
	if report.IsDownloading() {
		interval = max(interval/2, minDownloadInterval)
	}
	c.isReportAdvanced = false
	c.reportTimer.Reset(computeReportDelay(time.Now(), interval))
	return c.conn.WriteMessage(message)
}

// computeReportDelay returns a random delay near interval that ends on a multiple of reportSlot.
func computeReportDelay(now time.Time, interval time.Duration) time.Duration {
	jittered := time.Duration(float64(interval) * (1 + reportJitter*(2*rand.Float64()-1)))
	return now.Add(jittered).Round(reportSlot).Sub(now)
}

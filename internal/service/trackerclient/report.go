package trackerclient

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/trackerpb"
)

// flushTimeout bounds FlushStatus when a connection does not take the report.
const flushTimeout = 500 * time.Millisecond

// FlushStatus returns once the current report has been written to every
// connected tracker, or after flushTimeout. Call it before a step that may
// crash the host, so that the trackers know what the node was doing.
func (s *Session) FlushStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	var flushes sync.WaitGroup
	for _, trackerStream := range s.listStreams() {
		if !trackerStream.isConnected.Load() {
			continue
		}
		flushes.Go(func() {
			written := make(chan struct{})
			select {
			case trackerStream.flushRequests <- written:
			case <-ctx.Done():
			}
			select {
			case <-written:
			case <-ctx.Done():
			}
		})
	}
	flushes.Wait()
}

// reportEncoder omits from each message what the tracker already has.
type reportEncoder struct {
	credentials *credentials.Credentials

	// The values last sent on the current connection.
	inventory *trackerpb.Inventory
	details   *trackerpb.Details
	progress  *trackerpb.Progress
	// traffic outlives connections, because trackers accumulate its increments.
	traffic map[fleetstatus.TrafficKey]fleetstatus.TrafficCount
}

// reset makes the next message complete, as the first message of a connection must be.
func (e *reportEncoder) reset() { e.inventory, e.details, e.progress = nil, nil, nil }

// isUrgent reports whether the details or the newest record have changed.
func (e *reportEncoder) isUrgent(report *fleetstatus.Report, inventory *trackerpb.Inventory) bool {
	details, _ := e.encodeReport(report)
	return !proto.Equal(details, e.details) || !proto.Equal(inventory.GetRecordPosition(), e.inventory.GetRecordPosition())
}

// encode adds the changed parts of report and inventory to message.
func (e *reportEncoder) encode(message *trackerpb.NodeMessage, report *fleetstatus.Report, inventory *trackerpb.Inventory) {
	details, progress := e.encodeReport(report)
	message.Inventory = replaceIfChanged(&e.inventory, inventory)
	previous := e.details
	message.Details = replaceIfChanged(&e.details, details)
	if message.DetailsChange = trackerpb.NewDetailsChange(previous, message.GetDetails()); message.DetailsChange != nil {
		message.Details = nil
	}
	message.Progress = replaceIfChanged(&e.progress, progress)
	for key, count := range report.Traffic {
		sent := e.traffic[key]
		if count.WireBytes < sent.WireBytes { // the counter has restarted
			sent = fleetstatus.TrafficCount{}
		}
		if count != sent {
			message.Traffic = append(message.Traffic, &trackerpb.Traffic{
				ContentId: key.ContentID, Site: key.Source.Site, Rack: key.Source.Rack,
				WireBytes: count.WireBytes - sent.WireBytes, DecodedBytes: count.DecodedBytes - sent.DecodedBytes,
			})
		}
	}
	e.traffic = report.Traffic
}

// replaceIfChanged stores current in previous and returns it. It returns nil if the two are equal.
func replaceIfChanged[M proto.Message](previous *M, current M) M {
	var unchanged M
	if proto.Equal(*previous, current) {
		return unchanged
	}
	*previous = current
	return current
}

func (e *reportEncoder) encodeReport(report *fleetstatus.Report) (*trackerpb.Details, *trackerpb.Progress) {
	identity := e.credentials.GetIdentity()
	report.CertificateSerial, report.CertificateExpiresAt = identity.Serial, identity.ExpiresAt
	report.IsCertificateShared = identity.Name == ""
	return fleetstatus.EncodeReport(report)
}

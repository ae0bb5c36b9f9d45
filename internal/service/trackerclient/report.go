package trackerclient

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// reportEncoder omits from each message what the tracker already has.
type reportEncoder struct {
	location    topology.Location // of this node
	credentials *credentials.Credentials

	// The values last sent on the current connection.
	inventory *trackerpb.Inventory
	details   *trackerpb.Details
	progress  *trackerpb.Progress
	// receivedBytes outlives connections, because trackers accumulate its increments.
	receivedBytes map[topology.Location]int64
}

// reset makes the next message complete, as the first message of a connection must be.
func (e *reportEncoder) reset() { e.inventory, e.details, e.progress = nil, nil, nil }

// isUrgent reports whether the details or the newest record have changed.
func (e *reportEncoder) isUrgent(report *fleetstatus.Report, inventory *trackerpb.Inventory) bool {
	return !proto.Equal(e.encodeDetails(report), e.details) || !proto.Equal(inventory.GetRecordPosition(), e.inventory.GetRecordPosition())
}

// encode adds the changed parts of report and inventory to message.
func (e *reportEncoder) encode(message *trackerpb.NodeMessage, report *fleetstatus.Report, inventory *trackerpb.Inventory) {
	message.Inventory = replaceIfChanged(&e.inventory, inventory)
	message.Details = replaceIfChanged(&e.details, e.encodeDetails(report))
	message.Progress = replaceIfChanged(&e.progress,
		&trackerpb.Progress{VerifiedBytes: report.VerifiedBytes, DownloadedBytes: report.DownloadedBytes})
	for source, byteCount := range report.ReceivedBytes {
		if increment := byteCount - e.receivedBytes[source]; increment > 0 && source != e.location {
			message.Traffic = append(message.Traffic, &trackerpb.Traffic{Site: source.Site, Rack: source.Rack, ByteCount: increment})
		}
	}
	e.receivedBytes = report.ReceivedBytes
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

func (e *reportEncoder) encodeDetails(report *fleetstatus.Report) *trackerpb.Details {
	identity := e.credentials.GetIdentity()
	return &trackerpb.Details{
		State: string(report.State),
		// Protobuf strings must be UTF-8, which hook output and a truncated rune are not.
		Reason:         strings.ToValidUTF8(report.Reason[:min(len(report.Reason), fleetstatus.MaxReasonSize)], "?"),
		IsReady:        report.IsReady,
		IsScheduler:    report.IsScheduler,
		RecordPosition: record.EncodePosition(report.RecordPosition),
		TargetRelease:  report.TargetRelease,
		ActiveRelease:  report.ActiveRelease,
		ActivePosition: record.EncodePosition(report.ActivePosition),
		HookState:      string(report.HookState),

		CertificateExpiryUnixSeconds: identity.ExpiresAt.Unix(),
		CertificateSerial:            identity.Serial,
	}
}

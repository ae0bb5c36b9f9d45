// Package trackerpb holds the messages, constants and encodings that a tracker
// and its clients share. docs/formats/tracker-protocol.md is the specification.
package trackerpb

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	// The standard library can emit the dictionary as part of incompressible input.
	"github.com/klauspost/compress/flate"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// StreamProtocol is the ALPN name, with the version, of the stream between a node and a tracker.
const StreamProtocol = "rackswarm-tracker/1"

// The paths of the operator API.
const (
	PathHead       = "/v3/tracker/head"
	PathDiscovery  = "/v3/tracker/discovery"
	PathProcess    = "/v3/tracker/process"
	PathProbe      = "/v3/tracker/probe"
	PathAdopt      = "/v3/tracker/adopt"
	PathForks      = "/v3/tracker/forks"
	PathRecords    = "/v2/tracker/records"
	PathSubmit     = "/v3/tracker/submit"
	PathRemoveNode = "/v2/tracker/remove-node"
	PathStatus     = "/v2/tracker/status"
	PathReports    = "/v1/tracker/reports"
)

// PathHistory is the call with which a node or a member fills a gap in its ledger.
const PathHistory = "/v3/tracker/history"

// PathRelay returns to the leader the reports of servers that it does not reach. Node credentials may call it.
const PathRelay = "/v5/tracker/relay"

// PathHolders answers an origin's HoldersRequest.
const PathHolders = "/v5/tracker/holders"

// PathPoll is the call with which the members of a group exchange their status.
const PathPoll = "/v3/tracker/poll"

// PathNewest returns the newest record of a tracker or a node, on request with a confirmation by the group.
const PathNewest = "/v7/tracker/newest"

// PathBackup returns the content of a file of "trackers backup" to a GET request.
const PathBackup = "/v7/tracker/backup"

// ConfirmParameter in the query of PathStatus makes every node confirm its report.
const ConfirmParameter = "confirm"

const (
	// MaxMessageSize is the size limit of a message in either direction, in bytes.
	MaxMessageSize = 3*record.MaxEnvelopeSize + 2<<20
	// StatusWindowSize is the Zstandard window of the status stream, in bytes. It
	// spans the previous snapshot of 3,000 nodes, so that only differences are sent.
	StatusWindowSize = 2 << 20
	// MinReportInterval is the shortest report interval that a tracker sets.
	MinReportInterval = time.Second
	// ProbeTimeout is how long a node may take to answer a probe before it is unreachable.
	ProbeTimeout = 2 * time.Second
)

// GetReportInterval returns the mean time between the reports of a node that is not downloading.
func (x *Settings) GetReportInterval() time.Duration {
	return max(time.Duration(x.GetReportIntervalMilliseconds())*time.Millisecond, MinReportInterval)
}

// GetReportTimeout returns the time without a report after which a node is
// unreachable. It allows for retransmissions on a saturated uplink.
func (x *Settings) GetReportTimeout() time.Duration {
	return 2*x.GetReportInterval() + 3*time.Second
}

// IsLoopbackAddress reports whether address (HOST:PORT) denotes the host that dials it.
func IsLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip := net.ParseIP(host)
	return host == "" || strings.EqualFold(host, "localhost") || ip.IsLoopback() || ip.IsUnspecified()
}

// NewMember converts member to its wire form, without a generation.
func NewMember(member topology.Member) *Member {
	return &Member{
		Name: member.Name, Site: member.Site, Rack: member.Rack, Address: member.Address, IsOrigin: member.IsOrigin, Labels: string(member.Labels),
		MeasuredSite: member.Measured.Location.Site, MeasuredRack: member.Measured.Location.Rack, MeasuredSiteLinks: string(member.Measured.SiteLinks),
	}
}

// ToTopologyMember is the inverse of NewMember.
func (x *Member) ToTopologyMember() topology.Member {
	return topology.Member{
		Location: topology.Location{Site: x.GetSite(), Rack: x.GetRack()},
		Name:     x.GetName(),
		Address:  x.GetAddress(),
		IsOrigin: x.GetIsOrigin(),
		Labels:   topology.Labels(x.GetLabels()),
		Measured: topology.Placement{
			Location:  topology.Location{Site: x.GetMeasuredSite(), Rack: x.GetMeasuredRack()},
			SiteLinks: topology.SiteLinkSet(x.GetMeasuredSiteLinks()),
		},
	}
}

// IsEphemeral reports whether the entry is that of a node that expires, or its tombstone.
func (x *Member) IsEphemeral() bool { return x.GetExpireAfterMilliseconds() > 0 }

// GetExpireAfter returns the silence after which a tracker removes an ephemeral node.
func (x *Member) GetExpireAfter() time.Duration {
	return time.Duration(x.GetExpireAfterMilliseconds()) * time.Millisecond
}

// NewTopology converts links to their wire form.
func NewTopology(links []topology.SiteLink) *Topology {
	converted := &Topology{}
	for _, link := range links {
		converted.SiteLinks = append(converted.SiteLinks, &SiteLink{A: link.A, B: link.B})
	}
	return converted
}

// ToSiteLinks is the inverse of NewTopology.
func (x *Topology) ToSiteLinks() []topology.SiteLink {
	var links []topology.SiteLink
	for _, link := range x.GetSiteLinks() {
		links = append(links, topology.SiteLink{A: link.GetA(), B: link.GetB()})
	}
	return links
}

// CompressEnvelope encodes the first record of a stream, for which the node has no base.
func CompressEnvelope(envelope []byte) ([]byte, error) {
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.DefaultCompression)
	if err != nil {
		return nil, fmt.Errorf("compress record: %w", err)
	}
	_, err = writer.Write(envelope)
	if err := errors.Join(err, writer.Close()); err != nil {
		return nil, fmt.Errorf("compress record: %w", err)
	}
	return compressed.Bytes(), nil
}

// DecompressEnvelope is the inverse of CompressEnvelope.
func DecompressEnvelope(compressed []byte) ([]byte, error) {
	envelope, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(compressed)), record.MaxEnvelopeSize+1))
	if err != nil {
		return nil, fmt.Errorf("decompress record: %w", err)
	}
	if len(envelope) > record.MaxEnvelopeSize {
		return nil, fmt.Errorf("decompress record: size exceeds the limit of %d bytes", record.MaxEnvelopeSize)
	}
	return envelope, nil
}

// BaseParameter is a query parameter of PathStatus: the hexadecimal digest of a record that the caller has. Each
// Snapshot.envelope may then be a patch, the first against that record, and any other against the previous one.
const BaseParameter = "base"

// MaxRecordsSize limits the envelopes of a Records message, in bytes, unless it has only one.
const MaxRecordsSize = 4 << 20

// NewRecords returns the newest records of history above the position after, in
// ascending order. It omits older records beyond MaxRecordsSize.
func NewRecords(history []*record.Entry, after record.Position) *Records {
	first, size := len(history), 0
	for first > 0 && history[first-1].Position.Compare(after) > 0 {
		if size += history[first-1].EnvelopeSize; size > MaxRecordsSize && first < len(history) {
			break
		}
		first--
	}
	records := &Records{}
	for _, entry := range history[first:] {
		records.Envelopes = append(records.Envelopes, entry.BuildEnvelope())
	}
	return records
}

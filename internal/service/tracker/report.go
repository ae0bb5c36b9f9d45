package tracker

import (
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

const (
	// rateWindow is the time over which a rate is measured.
	rateWindow = 3 * time.Second
	// backlogDuration is the time in which the tracker reads the reports that a connection has buffered.
	backlogDuration = 500 * time.Millisecond
)

// report is the accumulated status of one process.
type report struct {
	instanceID uint64
	details    *trackerpb.Details
	progress   *trackerpb.Progress
	receivedAt time.Time // zero for a report loaded from the tracker's file
	// Messages before backlogEndsAt describe an earlier time, so they are no part of a rate.
	backlogEndsAt time.Time
	// probeNumber is the highest Settings.probe_number that the node had seen when it reported.
	probeNumber uint64
	activations []activationReport // in the order of details.Channels
	rates       []releaseRate      // in the order of progress.VerifiedBytes
	size        reportSize
	isDiscarded bool // by discardReport
}

// releaseRate measures the verified bytes of one release.
type releaseRate struct {
	digest string
	meter  rateMeter
}

// updateReport applies the status in message. It requires t.mutex.
func (t *Tracker) updateReport(current *session, message *trackerpb.NodeMessage, now time.Time) {
	status := current.report
	if now.Sub(status.receivedAt) > t.settings.GetReportInterval()+maxObservationGap-observationInterval {
		status.backlogEndsAt = now.Add(backlogDuration)
	}
	isBacklog := now.Before(status.backlogEndsAt)
	if gap := now.Sub(status.receivedAt); !status.receivedAt.IsZero() && (gap > 2*t.settings.GetReportInterval() || t.measureListeningTime(now) < gap) {
		status.activations = omitHealthyTime(status.activations, gap)
	}
	status.receivedAt = now
	if progress := message.GetProgress(); progress != nil {
		status.progress = progress
	}
	if details := message.GetDetails(); details != nil {
		status.setDetails(details)
		current.registered = statusParts{}
		status.activations = decodeActivations(details, status.activations, now)
		t.controller.passRequests.Notify()
		t.isDirty = true
	}
	if message.GetDetails() != nil || message.GetProbeNumber() > status.probeNumber {
		status.probeNumber = max(status.probeNumber, message.GetProbeNumber())
		t.observation.notifyChange()
	}
	for index, verifiedBytes := range status.progress.GetVerifiedBytes() {
		if index >= len(status.rates) {
			break
		}
		// The step from zero includes the pieces that the node has resumed or reused, so it is no rate.
		if verifiedBytes <= 0 || isBacklog {
			status.rates[index].meter = rateMeter{}
		}
		if verifiedBytes > 0 {
			status.rates[index].meter.addSample(now, verifiedBytes)
		}
	}
	t.observation.links.followRecord(t.ledger.GetNewest())
	for _, traffic := range message.GetTraffic() {
		t.observation.links.addTraffic(current.member, fleetstatus.TrafficKey{
			ContentID: traffic.GetContentId(), Source: topology.Location{Site: traffic.GetSite(), Rack: traffic.GetRack()},
		}, fleetstatus.TrafficCount{WireBytes: traffic.GetWireBytes(), DecodedBytes: traffic.GetDecodedBytes()}, isBacklog)
	}
}

// setDetails keeps the rates of the releases that remain.
func (r *report) setDetails(details *trackerpb.Details) {
	releases := fleetstatus.ListReleaseDetails(details)
	hasSameDigest := func(rate releaseRate, release *trackerpb.ReleaseDetails) bool {
		return rate.digest == string(release.GetManifestDigest())
	}
	if r.details = details; slices.EqualFunc(r.rates, releases, hasSameDigest) {
		return
	}
	meters := map[string]rateMeter{}
	for _, rate := range r.rates {
		meters[rate.digest] = rate.meter
	}
	r.rates = nil
	for _, release := range releases {
		digest := string(release.GetManifestDigest())
		r.rates = append(r.rates, releaseRate{digest: digest, meter: meters[digest]})
	}
}

// rateMeter measures the growth of a counter.
type rateMeter struct {
	previous, current rateSample // at least rateWindow apart, once both are set
	latest            rateSample
}

type rateSample struct {
	at    time.Time
	value int64
}

func (m *rateMeter) addSample(now time.Time, value int64) {
	sample := rateSample{at: now, value: value}
	switch {
	case m.current.at.IsZero() || value < m.latest.value:
		m.previous, m.current = sample, sample
	case m.latest.value == m.previous.value: // the idle time before a transfer is no part of its rate
		m.previous, m.current = m.latest, m.latest
	case now.Sub(m.current.at) >= rateWindow:
		m.previous, m.current = m.current, sample
	}
	m.latest = sample
}

// getRate returns the growth per second over the last one to two windows.
func (m *rateMeter) getRate() int64 {
	elapsed := m.latest.at.Sub(m.previous.at)
	if elapsed < rateWindow/10 {
		return 0
	}
	return int64(float64(m.latest.value-m.previous.value) / elapsed.Seconds())
}

// listSubscriptions returns the channels and patterns of the session's last report, or none for an origin.
func (s *session) listSubscriptions() (names []string) {
	if s.member.IsOrigin {
		return nil
	}
	patterns := s.report.details.GetChannelPatterns()
	for _, channel := range s.report.details.GetChannels() {
		if !record.MatchesChannel(patterns, channel.GetName()) { // A new channel then changes no membership entry.
			names = append(names, channel.GetName())
		}
	}
	return append(names, patterns...)
}

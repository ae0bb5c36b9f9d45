package fleetstatus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// MaxDetailsSize limits the encoded details of a report, in bytes.
	MaxDetailsSize = 128<<10 + (len(manifest.Digest{})+2)*MaxHeldCount + (minReasonSize+80)*maxReleaseCount
	// MaxReasonSize limits each reason of a report, in bytes. The channels of a
	// node share it, down to minReasonSize each.
	MaxReasonSize = 1024
	minReasonSize = 128
	// maxReleaseCount limits the releases of a report, over all its channels.
	maxReleaseCount = record.MaxChannelCount * (2 + record.MaxPublicationCount)
	// maxWarningCount and maxYieldingLinkCount keep a report within MaxDetailsSize.
	maxWarningCount      = 8
	maxYieldingLinkCount = 64
	// maxActivityMilliseconds is over 30 years, and keeps the sums of a fleet from overflowing.
	maxActivityMilliseconds = 1 << 40
	// maxExpiryUnixSeconds is the year 10000, which JSON timestamps cannot express.
	maxExpiryUnixSeconds = 253_402_300_800
)

// EncodeReport returns the wire form of report, without its traffic.
func EncodeReport(report *Report) (*trackerpb.Details, *trackerpb.Progress) {
	details := &trackerpb.Details{
		Reason: truncateReason(report.Reason, MaxReasonSize), IsReady: report.IsReady, IsScheduler: report.IsScheduler, CanClone: report.CanClone,
		SharingThresholdBytes: int64(report.SharingThreshold), MachineId: report.MachineID, RetainedCount: uint32(report.RetainedCount),
		RecordPosition: record.EncodePosition(report.RecordPosition),
		Warnings:       EncodeWarnings(report.Warnings), ChannelPatterns: report.ChannelPatterns,
		CertificateSerial: report.CertificateSerial, CertificateExpiryUnixSeconds: report.CertificateExpiresAt.Unix(), IsCertificateShared: report.IsCertificateShared,
	}
	progress := &trackerpb.Progress{DownloadedBytes: report.DownloadedBytes, FreeBytes: report.FreeBytes}
	for activity, milliseconds := range report.Times {
		if milliseconds > 0 {
			progress.ActivityMilliseconds = report.Times[:activity+1]
		}
	}
	progress.ActivityMilliseconds = slices.Clone(progress.GetActivityMilliseconds())
	for _, digest := range report.HeldDigests[:min(len(report.HeldDigests), MaxHeldCount)] {
		details.HeldDigests = append(details.HeldDigests, digest[:])
	}
	slices.SortFunc(details.HeldDigests, slices.Compare) // another order is not a change
	for _, link := range report.YieldingLinks[:min(len(report.YieldingLinks), maxYieldingLinkCount)] {
		details.YieldingLinks = append(details.YieldingLinks, &trackerpb.LinkCounter{Kind: string(link.Kind), From: link.From, To: link.To})
	}
	for _, channel := range report.Channels {
		reasonSize := max(MaxReasonSize/len(report.Channels), minReasonSize)
		encoded := &trackerpb.ChannelDetails{
			Name: channel.Name, ActiveRelease: channel.ActiveRelease, ActiveDigest: channel.ActiveDigest[:],
			ActivePosition: record.EncodePosition(channel.ActivePosition), IsSubscribedByPattern: channel.IsSubscribedByPattern,
			HookState: string(channel.HookState), Reason: truncateReason(channel.Reason, reasonSize),
			HookMilliseconds: uint32(channel.HookDuration.Milliseconds()), MaxReloadPercent: uint32(channel.MaxReloadPercent),
			Health: string(channel.Health), MaxHookFailures: new(uint32(channel.MaxHookFailures)),
			IsActivating: channel.IsActivating, FailedRelease: channel.FailedRelease, AssignedRelease: channel.AssignedRelease, FallbackRelease: channel.FallbackRelease,
			HookOutput: truncateReason(channel.HookOutput[max(0, len(channel.HookOutput)-reasonSize):], reasonSize), StateSinceUnixMilliseconds: encodeStateSince(channel.StateSince),
			AwaitedPosition: record.EncodeOptionalPosition(channel.AwaitedPosition), SucceededPosition: record.EncodeOptionalPosition(channel.SucceededPosition),
			IsCordoned: channel.IsCordoned, IsPinned: channel.IsPinned, IsOutOfService: channel.IsOutOfService, BootId: channel.BootID, HealthyPeriodId: channel.HealthyPeriodID,
			LastGoodRelease: channel.LastGoodRelease, LastGoodPosition: record.EncodeOptionalPosition(channel.LastGoodPosition),
		}
		encoded.OperatorReason = truncateReason(channel.OperatorReason, reasonSize)
		if channel.FailedPosition != (record.Position{}) { // an empty message costs the tracker as much as a full one
			encoded.FailedPosition, encoded.FailureRecordPosition = record.EncodePosition(channel.FailedPosition), record.EncodePosition(channel.FailureRecordPosition)
		}
		for _, release := range channel.Releases {
			encoded.Releases = append(encoded.Releases, &trackerpb.ReleaseDetails{
				ManifestDigest: release.ManifestDigest[:], State: string(release.State), HasUnreadPieces: release.HasUnreadPieces,
				Reason: truncateReason(release.Reason, reasonSize), StateSinceUnixMilliseconds: encodeStateSince(release.StateSince),
			})
			progress.VerifiedBytes = append(progress.VerifiedBytes, release.VerifiedBytes)
		}
		details.Channels = append(details.Channels, encoded)
	}
	return details, progress
}

// EncodeWarnings returns the wire form of the first maxWarningCount of warnings.
func EncodeWarnings(warnings []Warning) (encoded []*trackerpb.Warning) {
	for _, warning := range warnings[:min(len(warnings), maxWarningCount)] {
		encoded = append(encoded, &trackerpb.Warning{Kind: string(warning.Kind), Text: truncateReason(warning.Text, MaxReasonSize)})
	}
	return encoded
}

func decodeWarnings(encoded []*trackerpb.Warning) (warnings []Warning) {
	for _, warning := range encoded {
		warnings = append(warnings, Warning{Kind: WarningKind(warning.GetKind()), Text: warning.GetText()})
	}
	return warnings
}

// truncateReason returns valid UTF-8, which protobuf requires and which hook output or a cut rune is not.
func truncateReason(reason string, maxSize int) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxSize)], "?")
}

// ValidateDetails returns an error if details exceed a limit, name an unknown state or have the format of version 1.
func ValidateDetails(details *trackerpb.Details) error {
	if details.GetV1State() != "" {
		return errors.New("a report of version 1 is not supported; upgrade the node")
	}
	if size := proto.Size(details); size > MaxDetailsSize {
		return fmt.Errorf("details of %d bytes exceed the limit of %d", size, MaxDetailsSize)
	}
	releases := ListReleaseDetails(details)
	if count := max(len(releases), len(details.GetChannels())); count > maxReleaseCount {
		return fmt.Errorf("%d channels or releases exceed the limit of %d", count, maxReleaseCount)
	}
	for _, release := range releases {
		if state := State(release.GetState()); !slices.Contains([]State{StateDownloading, StateVerifying, StateStaged, StateFailed}, state) {
			return fmt.Errorf("unknown state %.100q of a release", state)
		}
	}
	return nil
}

// ListReleaseDetails returns the releases of every channel, in the order of trackerpb.Progress.VerifiedBytes.
func ListReleaseDetails(details *trackerpb.Details) []*trackerpb.ReleaseDetails {
	var releases []*trackerpb.ReleaseDetails
	for _, channel := range details.GetChannels() {
		releases = append(releases, channel.GetReleases()...)
	}
	return releases
}

// decodeReport is the inverse of EncodeReport.
func decodeReport(status *trackerpb.NodeStatus, state *record.State) Report {
	details, progress := status.GetDetails(), status.GetProgress()
	report := Report{
		Reason: details.GetReason(), IsReady: details.GetIsReady(), IsScheduler: details.GetIsScheduler(), CanClone: details.GetCanClone(),
		SharingThreshold: retention.SharingThreshold(details.GetSharingThresholdBytes()), MachineID: details.GetMachineId(),
		RetainedCount:  int(min(details.GetRetainedCount(), record.MaxRetainedCount)),
		RecordPosition: record.DecodePosition(details.GetRecordPosition()),
		FreeBytes:      progress.GetFreeBytes(), DownloadedBytes: progress.GetDownloadedBytes(),
		Warnings:          decodeWarnings(details.GetWarnings()),
		CertificateSerial: details.GetCertificateSerial(), CertificateExpiresAt: decodeExpiry(details.GetCertificateExpiryUnixSeconds()),
		IsCertificateShared: details.GetIsCertificateShared(),
	}
	for activity := range report.Times {
		report.Times[activity] = min(getCount(progress.GetActivityMilliseconds(), activity), maxActivityMilliseconds)
	}
	for _, digest := range details.GetHeldDigests() {
		report.HeldDigests = append(report.HeldDigests, decodeDigest(digest))
	}
	for _, link := range details.GetYieldingLinks() {
		report.YieldingLinks = append(report.YieldingLinks, DecodeLinkID(link))
	}
	releaseIndex := 0
	for _, channel := range details.GetChannels() {
		decoded := DecodeActivation(channel)
		for _, release := range channel.GetReleases() {
			decoded.Releases = append(decoded.Releases, ReleaseReport{
				ManifestDigest: decodeDigest(release.GetManifestDigest()), State: State(release.GetState()), HasUnreadPieces: release.GetHasUnreadPieces(),
				Reason: release.GetReason(), StateSince: decodeStateSince(release.GetStateSinceUnixMilliseconds()),
				VerifiedBytes:  getCount(progress.GetVerifiedBytes(), releaseIndex),
				BytesPerSecond: getCount(status.GetBytesPerSecond(), releaseIndex),
			})
			releaseIndex++
		}
		report.Channels = append(report.Channels, decoded)
	}
	if details.GetV1State() != "" {
		report.Channels = []ChannelReport{migrateVersion1Report(details, progress, state.GetChannel(record.DefaultChannel))}
	}
	if report.ChannelPatterns = details.GetChannelPatterns(); len(report.Channels)+len(report.ChannelPatterns) == 0 {
		for _, name := range status.GetMember().GetChannels() {
			if record.IsChannelPattern(name) {
				report.ChannelPatterns = append(report.ChannelPatterns, name)
			} else {
				report.Channels = append(report.Channels, ChannelReport{Name: name})
			}
		}
	}
	return report
}

// The defaults of the agent's flags, which versions before the controller do not report.
const (
	defaultMaxHookFailures  = 2
	defaultMaxReloadPercent = 25
)

// DecodeActivation returns the report of channel without its Releases.
func DecodeActivation(channel *trackerpb.ChannelDetails) ChannelReport {
	decoded := ChannelReport{
		Name: channel.GetName(), ActiveRelease: channel.GetActiveRelease(), ActiveDigest: decodeDigest(channel.GetActiveDigest()),
		ActivePosition: record.DecodePosition(channel.GetActivePosition()), IsSubscribedByPattern: channel.GetIsSubscribedByPattern(),
		HookState: HookState(channel.GetHookState()), Reason: channel.GetReason(),
		FailedPosition: record.DecodePosition(channel.GetFailedPosition()), FailureRecordPosition: record.DecodePosition(channel.GetFailureRecordPosition()),
		HookDuration: time.Duration(channel.GetHookMilliseconds()) * time.Millisecond, MaxReloadPercent: int(min(channel.GetMaxReloadPercent(), 100)),
		Health: rollout.Health(channel.GetHealth()), MaxHookFailures: int(channel.GetMaxHookFailures()),
		IsActivating: channel.GetIsActivating(), FailedRelease: channel.GetFailedRelease(), AssignedRelease: channel.GetAssignedRelease(), FallbackRelease: channel.GetFallbackRelease(),
		HookOutput: channel.GetHookOutput(), StateSince: decodeStateSince(channel.GetStateSinceUnixMilliseconds()),
		AwaitedPosition: record.DecodePosition(channel.GetAwaitedPosition()), SucceededPosition: record.DecodePosition(channel.GetSucceededPosition()),
		IsCordoned: channel.GetIsCordoned(), IsPinned: channel.GetIsPinned(), IsOutOfService: channel.GetIsOutOfService(), BootID: channel.GetBootId(), HealthyPeriodID: channel.GetHealthyPeriodId(),
		LastGoodRelease: channel.GetLastGoodRelease(), LastGoodPosition: record.DecodePosition(channel.GetLastGoodPosition()),
	}
	if channel.MaxHookFailures == nil && (decoded.MaxReloadPercent > 0 || decoded.HookState != HookNone) {
		decoded.MaxHookFailures, decoded.MaxReloadPercent = defaultMaxHookFailures, cmp.Or(decoded.MaxReloadPercent, defaultMaxReloadPercent)
	}
	if decoded.HookState == HookFailed {
		decoded.FailedPosition = cmp.Or(decoded.FailedPosition, decoded.ActivePosition)
	}
	return decoded
}

// migrateVersion1Report converts a stored report that names its releases, instead of giving their digests.
func migrateVersion1Report(details *trackerpb.Details, progress *trackerpb.Progress, channel record.Channel) ChannelReport {
	migrated := ChannelReport{
		Name: record.DefaultChannel, ActiveRelease: details.GetV1ActiveRelease(),
		ActivePosition: record.DecodePosition(details.GetV1ActivePosition()), HookState: HookState(details.GetV1HookState()),
	}
	if migrated.HookState == HookFailed {
		migrated.FailedPosition = migrated.ActivePosition
	}
	states := map[State]State{StateActive: StateStaged, StateStaged: StateStaged, StateVerifying: StateVerifying, StateFailed: StateFailed}
	for _, release := range append(channel.ListReleases(), listPointers(channel.Recent)...) {
		if release.Name == migrated.ActiveRelease {
			migrated.ActiveDigest = release.ManifestDigest
		}
		if release.Name == details.GetV1TargetRelease() {
			migrated.Releases = []ReleaseReport{{
				ManifestDigest: release.ManifestDigest, VerifiedBytes: max(progress.GetV1VerifiedBytes(), 0),
				State: cmp.Or(states[State(details.GetV1State())], StateDownloading),
			}}
		}
	}
	return migrated
}

// decodeDigest returns the zero digest, which matches no release, unless encoded has the size of a digest.
func decodeDigest(encoded []byte) (digest manifest.Digest) {
	if len(encoded) == len(digest) {
		digest = manifest.Digest(encoded)
	}
	return digest
}

func decodeExpiry(unixSeconds int64) time.Time {
	if unixSeconds <= 0 || unixSeconds >= maxExpiryUnixSeconds {
		return time.Time{}
	}
	return time.Unix(unixSeconds, 0).UTC()
}

// getCount returns counts[index], or 0 if it is missing or negative.
func getCount(counts []int64, index int) int64 {
	if index >= len(counts) {
		return 0
	}
	return max(counts[index], 0)
}

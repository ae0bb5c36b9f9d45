package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rackswarm/internal/format/record"
)

// conditionsByUrgency orders the rows of formatChannelSummary.
var conditionsByUrgency = []ConditionKind{
	ConditionHalted, ConditionFailed, ConditionStalled, ConditionPaused, ConditionActivating,
	ConditionDownloading, ConditionUploading, ConditionCanary, ConditionStaged, ConditionActive, ConditionIdle,
}

// formatChannelSummary returns the sections of FormatStatus for many channels: a row for each, the most urgent and then the latest first.
func formatChannelSummary(snapshot *Snapshot, names []string, listsAll bool) []string {
	channels, counts := make([]*Channel, len(names)), map[ConditionKind]int{}
	for index, name := range names {
		channels[index] = snapshot.DescribeChannel(name)
		counts[channels[index].Condition.Kind]++
	}
	slices.SortStableFunc(channels, CompareChannelUrgency)
	var totals []string
	rows := [][]string{{"CHANNEL", "TARGET", "SERVERS", "STATE"}}
	for index, channel := range channels {
		if kind := channel.Condition.Kind; index == 0 || kind != channels[index-1].Condition.Kind {
			totals = append(totals, fmt.Sprintf("%d %s", counts[kind], kind))
		}
		if listsAll || index < maxListedCount {
			rows = append(rows, []string{channel.Name, cmp.Or(getReleaseName(channel.Headline.Release), "none"), strconv.Itoa(len(channel.Headline.Servers)), channel.Condition.String()})
		}
	}
	hint := "--channel describes one channel.\n"
	if !listsAll {
		hint = fmt.Sprintf("--all lists %d more channels, and --channel describes one.\n", len(channels)-maxListedCount)
	}
	fleetRows := append(listFleetRows(snapshot, channels[0].Headline.Origins), []string{"Channels:", fmt.Sprintf("%d: %s", len(channels), strings.Join(totals, ", "))})
	return []string{FormatTable(fleetRows), FormatTable(rows), hint}
}

// CompareChannelUrgency orders channels by their need for an operator, and then from the latest release.
func CompareChannelUrgency(a, b *Channel) int {
	getPosition := func(channel *Channel) record.Position {
		return cmp.Or(channel.Headline.Release, &record.Release{}).Position
	}
	return cmp.Or(slices.Index(conditionsByUrgency, a.Condition.Kind)-slices.Index(conditionsByUrgency, b.Condition.Kind), getPosition(b).Compare(getPosition(a)))
}

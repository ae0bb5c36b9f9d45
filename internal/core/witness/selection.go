// Package witness holds the rules by which the nodes keep confirmed commands for the trackers.
//
// Each record names its voters. Every set of them that confirms a record (Copies.CheckDurable) intersects
// every set from which a process that has restarted takes the newest (Poll.CheckQuorum), so neither
// function may change alone. Other voters take over only once a quorum of their predecessors has stored that
// change. journal/witnesses.md has the argument and its limits. The functions perform no I/O.
package witness

import (
	"cmp"
	"slices"
	"strings"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Candidate is a known node that is not ephemeral.
type Candidate struct {
	topology.Member

	// IsAvailable is set if the node is reachable, and can store records.
	IsAvailable bool
}

// SelectVoters returns the voters that should follow previous. A candidate that is not available stays a voter while there
// is room, so that it counts once it returns. Origins alone are no witnesses of a fleet with servers: no command could do without them.
func SelectVoters(previous record.Voters, candidates []Candidate) record.Voters {
	selectRole := func(isOrigin bool) []Candidate {
		ofRole := slices.DeleteFunc(slices.Clone(candidates), func(candidate Candidate) bool { return candidate.IsOrigin != isOrigin })
		return selectSpread(ofRole, record.MaxVoterCount, weighSites(ofRole), previous.HasName)
	}
	origins, servers := selectRole(true), selectRole(false)
	voters := record.Voters{OriginNames: listNames(origins), ServerNames: listNames(servers)}
	if len(servers) == 0 || slices.ContainsFunc(servers, func(server Candidate) bool { return server.IsAvailable }) {
		available := slices.DeleteFunc(slices.Concat(origins, servers), func(voter Candidate) bool { return !voter.IsAvailable })
		voters.WitnessNames = listNames(selectSpread(available, record.MaxWitnessCount, nil, func(name string) bool { return slices.Contains(previous.WitnessNames, name) }))
	}
	return voters
}

// weighSites returns the number of available candidates of each site.
func weighSites(candidates []Candidate) map[string]int {
	weights := map[string]int{}
	for _, candidate := range candidates {
		weights[candidate.Site] += countIf(candidate.IsAvailable)
	}
	return weights
}

// rankInSite orders the candidate at index of a site by the Sainte-Laguë method, so that most voters are where most servers are.
// Up to maxReservedSiteCount sites have one voter each in any case. Without weights, all sites are equal.
func rankInSite(index int, site string, weights map[string]int) int {
	const scale, maxReservedSiteCount = 1 << 14, record.MaxVoterCount / 4
	if weights == nil || index == 0 && len(weights) <= maxReservedSiteCount {
		return index
	}
	return 1 + (2*index+1)*scale/max(1, weights[site])
}

// selectSpread reorders candidates, and returns up to count of them. In descending priority, it prefers available
// nodes, sites in proportion to siteWeights, distinct racks, those for which wasSelected is true, and origins.
func selectSpread(candidates []Candidate, count int, siteWeights map[string]int, wasSelected func(name string) bool) []Candidate {
	if len(candidates) <= count {
		return candidates
	}
	type rankedCandidate struct {
		*Candidate

		rank int
	}
	ranked := make([]rankedCandidate, len(candidates))
	for index := range candidates {
		ranked[index] = rankedCandidate{&candidates[index], 2*countIf(!wasSelected(candidates[index].Name)) + countIf(!candidates[index].IsOrigin)}
	}
	compareRanks := func(a, b rankedCandidate) int {
		return cmp.Or(countIf(b.IsAvailable)-countIf(a.IsAvailable), a.rank-b.rank)
	}
	slices.SortFunc(ranked, func(a, b rankedCandidate) int { return cmp.Or(compareRanks(a, b), strings.Compare(a.Name, b.Name)) })
	// Each pass moves the first candidate of every rack before the second of any, or interleaves the sites.
	for _, isBySite := range []bool{false, true} {
		counts := map[topology.Location]int{}
		for index, candidate := range ranked {
			location := candidate.Location
			if isBySite {
				location.Rack = ""
			}
			if ranked[index].rank = counts[location]; isBySite {
				ranked[index].rank = rankInSite(counts[location], location.Site, siteWeights)
			}
			counts[location]++
		}
		slices.SortStableFunc(ranked, compareRanks)
	}
	selected := make([]Candidate, count)
	for index := range selected {
		selected[index] = *ranked[index].Candidate
	}
	return selected
}

func listNames(candidates []Candidate) (names []string) {
	for _, candidate := range candidates {
		names = append(names, candidate.Name)
	}
	slices.Sort(names)
	return names
}

// RestoreVoters gives state the voters that an earlier version has dropped, if there are any, and it has no others.
func RestoreVoters(state *record.State, dropped record.Voters) {
	if state.Voters.IsEmpty() && !dropped.IsEmpty() {
		state.Voters = dropped
	}
}

// ReplaceVoters gives voters to next, the state of a child of a record for which Copies.CanReplaceVoters is true.
func ReplaceVoters(next *record.State, voters record.Voters) {
	previous := next.Voters
	if previous.IsEmpty() { // Every known node has counted so far.
		previous.OriginNames, previous.ServerNames = voters.OriginNames, voters.ServerNames
		previous = omitUnlistedWitnesses(previous)
	}
	if next.Voters, next.PreviousVoters, next.VotersPosition = voters, previous, next.Position; previous.Equal(voters) {
		next.PreviousVoters, next.VotersPosition = record.Voters{}, record.Position{}
	}
}

// HasStricterPreviousVoters reports whether a quorum of the voters of state may be none of its previous voters.
// A tracker that has not seen the change confirmed would then await nodes that may be gone, until a record omits them.
func HasStricterPreviousVoters(state record.State) bool {
	voters, previous := state.Voters, state.PreviousVoters
	hasNewWitness := slices.ContainsFunc(voters.WitnessNames, func(name string) bool { return !slices.Contains(previous.WitnessNames, name) })
	needsPreviousWitness := len(previous.WitnessNames) > 0 && (hasNewWitness || len(voters.WitnessNames) == 0)
	return !previous.IsEmpty() && (needsPreviousWitness || !slices.Equal(voters.OriginNames, previous.OriginNames) || !slices.Equal(voters.ServerNames, previous.ServerNames))
}

func omitUnlistedWitnesses(voters record.Voters) record.Voters {
	voters.WitnessNames = slices.DeleteFunc(slices.Clone(voters.WitnessNames), func(name string) bool { return !voters.HasName(name) })
	return voters
}

// knownNodes collects the origins and the servers that are not ephemeral.
type knownNodes record.Voters

func (k *knownNodes) addNode(name string, isOrigin, isEphemeral bool) {
	if isOrigin {
		k.OriginNames = append(k.OriginNames, name)
	} else if !isEphemeral {
		k.ServerNames = append(k.ServerNames, name)
	}
}

// resolveVoters returns named, or all of k for a record that names no voters.
func (k *knownNodes) resolveVoters(named record.Voters) record.Voters {
	if !named.IsEmpty() {
		return named
	}
	slices.Sort(k.OriginNames)
	slices.Sort(k.ServerNames)
	return omitUnlistedWitnesses(record.Voters{OriginNames: k.OriginNames, ServerNames: k.ServerNames, WitnessNames: named.WitnessNames})
}

// listMissing returns those of names that are not in set.
func listMissing(names []string, set map[string]bool) (missing []string) {
	for _, name := range names {
		if !set[name] {
			missing = append(missing, name)
		}
	}
	return missing
}

func countPresent(names []string, set map[string]bool) (count int) {
	for _, name := range names {
		count += countIf(set[name])
	}
	return count
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

package locality

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/format/topology"
)

const (
	// generatedMark precedes the hash in a generated name. The name of a measured pod starts with it.
	generatedMark = "~"
	// maxPrefixSize leaves room in a member's field for the names of a pod and a rack.
	maxPrefixSize = 200
)

// A rack is the nodes that the swarm is to treat as being behind one uplink.
type rack struct {
	topology.Location // without a measured pod

	nodes   []*node
	cluster *cluster // the largest of its nodes'
	pod     string   // measured, or ""
}

// A part is the nodes of one label in one cluster.
type part struct {
	nodes   []*node
	cluster *cluster
	site    string
	// rack is equal for the parts that form one rack: a *cluster, a *part, or a label.
	rack any
}

// buildRacks splits each label by cluster, and joins the parts within a cluster that is known to be a rack.
// Two whole labeled racks never join, since a train cannot tell an uplink that is as fast as a port from none.
func buildRacks(clusters []*cluster, labels labelSizes) (racks []*rack) {
	// An outlier says nothing about its label, so located omits it.
	hasCluster, located := map[string]bool{}, maps.Clone(labels)
	for _, current := range clusters {
		if hasCluster[current.site] = hasCluster[current.site] || !current.isOutlier; current.isOutlier {
			located[current.nodes[0].Location]--
		}
	}
	var parts []*part
	for _, current := range clusters {
		hasWholeRack, firstIndex := false, len(parts)
		for _, nodes := range groupBy(current.nodes, getLabel) {
			label := nodes[0].Location
			added, isWhole := &part{nodes: nodes, cluster: current, site: label.Site}, labels[label] > 1 && len(nodes) == located[label]
			if hasCluster[added.site] {
				added.site = current.site
			}
			if added.rack = added; current.isRack && added.site == current.site && (!isWhole || !hasWholeRack) {
				added.rack, hasWholeRack = current, hasWholeRack || isWhole
			}
			parts = append(parts, added)
		}
		joinMinorityParts(parts[firstIndex:], located)
	}
	for _, siblings := range groupBy(parts, func(current *part) topology.Location { return current.nodes[0].Location }) {
		joinSoleNodes(siblings, labels)
	}
	for _, joined := range groupBy(parts, func(current *part) any { return current.rack }) {
		largest := slices.MaxFunc(joined, func(a, b *part) int { return cmp.Compare(len(a.cluster.nodes), len(b.cluster.nodes)) })
		added := &rack{Location: topology.Location{Site: joined[0].site}, cluster: largest.cluster}
		for _, current := range joined {
			added.nodes = append(added.nodes, current.nodes...)
		}
		racks = append(racks, added)
	}
	nameRacks(racks, labels)
	return racks
}

// joinMinorityParts moves a few nodes that are far from most of their label to the only other rack of their cluster.
func joinMinorityParts(parts []*part, labels labelSizes) {
	majorities := slices.DeleteFunc(slices.Clone(parts), func(current *part) bool { return 2*len(current.nodes) <= labels[current.nodes[0].Location] })
	for _, current := range parts {
		if len(majorities) == 1 && current.site == majorities[0].site && len(current.nodes) <= len(majorities[0].nodes)/2 {
			current.rack = majorities[0].rack
		}
	}
}

// joinSoleNodes decides about the nodes of one label that are near no other node.
func joinSoleNodes(siblings []*part, labels labelSizes) {
	label := siblings[0].nodes[0].Location
	sole := slices.DeleteFunc(slices.Clone(siblings), func(current *part) bool { return len(current.cluster.nodes) > 1 })
	largest := slices.MaxFunc(siblings, func(a, b *part) int {
		return cmp.Or(cmp.Compare(len(a.nodes), len(b.nodes)), cmp.Compare(len(a.cluster.nodes), len(b.cluster.nodes)))
	})
	hasMainPart := len(largest.cluster.nodes) > 1 && largest.site == label.Site && 2*len(largest.nodes) > labels[label]-len(sole)
	for _, current := range sole {
		switch homeIndex := slices.IndexFunc(siblings, func(other *part) bool { return other.cluster == current.cluster.home }); {
		case homeIndex >= 0 && siblings[homeIndex].site == label.Site && len(siblings) > len(sole)+1:
			current.rack = siblings[homeIndex].rack
		case current.cluster.isOutlier && hasMainPart:
			current.rack = largest.rack // Its port is slow.
		case current.cluster.isOutlier || 2*len(sole) > labels[label]:
			current.rack = label // Each has only its own port, as in a cloud.
		}
	}
}

// nameRacks gives each rack the first of these names that is free: the label of which it has most
// members, the name that it has had, the label of a member that it has alone, and a generated one.
func nameRacks(racks []*rack, labels labelSizes) {
	isTaken := map[topology.Location]bool{}
	findOwnLabel := func(current *rack, minNodeCount int) string {
		own := slices.DeleteFunc(groupBy(current.nodes, getLabel), func(nodes []*node) bool {
			return nodes[0].Site != current.Site || 2*len(nodes) <= labels[nodes[0].Location] || len(nodes) < minNodeCount
		})
		if len(own) == 0 {
			return ""
		}
		return slices.MaxFunc(own, func(a, b []*node) int { return cmp.Compare(len(a), len(b)) })[0].Rack
	}
	for _, findName := range []func(*rack) string{
		func(current *rack) string { return findOwnLabel(current, min(2, len(current.nodes))) },
		func(current *rack) string {
			name, _ := findPlurality(current.nodes, func(member *node) string { return GetRackName(member.Measured.Location) })
			return name
		},
		func(current *rack) string { return findOwnLabel(current, 1) },
		func(current *rack) string {
			label, _ := findPlurality(current.nodes, getLabel)
			return strings.ToValidUTF8(label.Rack[:min(len(label.Rack), maxPrefixSize)], "") + generateName(current.nodes[0])
		},
	} {
		for _, current := range racks {
			if current.Rack != "" {
				continue
			}
			if name := (topology.Location{Site: current.Site, Rack: findName(current)}); name.Rack != "" && !isTaken[name] {
				current.Location, isTaken[name] = name, true
			}
		}
	}
}

func generateName(first *node) string {
	return fmt.Sprintf("%s%08x", generatedMark, xxhash.Sum64String(first.Name)>>32)
}

// GetMeasuredPod returns the pod of location if a survey has found it, or "".
func GetMeasuredPod(location topology.Location) string {
	if pod := location.GetPod(); strings.HasPrefix(pod, generatedMark) {
		return pod
	}
	return ""
}

// GetRackName returns the rack of location, without a measured pod.
func GetRackName(location topology.Location) string {
	if pod := GetMeasuredPod(location); pod != "" {
		return location.Rack[len(pod)+1:]
	}
	return location.Rack
}

// GetUplink returns the site and the rack whose links carry the traffic of member. A measured pod renames no rack.
func GetUplink(member topology.Member) topology.Location {
	location := member.GetEffectiveLocation()
	return topology.Location{Site: location.Site, Rack: GetRackName(location)}
}

// listLocations omits a rack without a name, which only a collision of hashes causes.
func listLocations(racks []*rack) map[string]topology.Location {
	locations := map[string]topology.Location{}
	for _, current := range racks {
		location := current.Location
		if location.Rack == "" {
			continue
		}
		if current.pod != "" && len(location.Rack) <= maxPrefixSize {
			location.Rack = current.pod + "/" + location.Rack
		}
		for _, member := range current.nodes {
			if locations[member.Name] = location; location == member.Location {
				locations[member.Name] = topology.Location{}
			}
		}
	}
	return locations
}

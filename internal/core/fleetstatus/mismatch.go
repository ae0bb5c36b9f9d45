package fleetstatus

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/format/topology"
)

// listMismatchWarnings names the labels that the measured locations contradict.
func (s *Snapshot) listMismatchWarnings() []string {
	// The outer key of both is a measured name, and the inner one a label.
	racks, pods := nameTable{}, nameTable{}
	isMeasured := false
	for _, node := range listPointers(s.Nodes) {
		isMeasured = isMeasured || node.Measured.Location != topology.Location{}
	}
	for _, node := range listPointers(s.Nodes) {
		if location := node.GetEffectiveLocation(); isMeasured && !location.IsCore() {
			racks.addName(locality.GetUplink(node.Member).String(), node.String(), node.Name)
			if pod := locality.GetMeasuredPod(location); pod != "" {
				pods.addName(location.Site, pod, location.Site+"/"+locality.GetRackName(location))
			}
		}
	}
	return slices.Concat(listRackMismatches(racks), listPodMismatches(pods), s.listLinkMismatches())
}

// A nameTable holds lists of names under two keys.
type nameTable map[string]map[string][]string

func (t nameTable) addName(key, innerKey, name string) {
	if t[key] == nil {
		t[key] = map[string][]string{}
	}
	t[key][innerKey] = append(t[key][innerKey], name)
}

// listRackMismatches describes each measured rack in which a server has another label.
func listRackMismatches(racks nameTable) (warnings []string) {
	for _, rack := range slices.Sorted(maps.Keys(racks)) {
		var labels, names []string
		for _, label := range slices.Sorted(maps.Keys(racks[rack])) {
			if label != rack {
				labels, names = append(labels, label), append(names, racks[rack][label]...)
			}
		}
		if len(names) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s: labeled %s, but measured in rack %s, which has %s; correct --site and --rack",
				JoinNames(names, maxNameCount), JoinNames(labels, maxNameCount), rack, FormatCount(len(names)+len(racks[rack][rack]), "server")))
		}
	}
	return warnings
}

func listPodMismatches(pods nameTable) (warnings []string) {
	for _, site := range slices.Sorted(maps.Keys(pods)) {
		for _, pod := range slices.Sorted(maps.Keys(pods[site])) {
			racks := slices.Compact(slices.Sorted(slices.Values(pods[site][pod])))
			warnings = append(warnings, fmt.Sprintf("racks %s: measured as one pod, which no label names; use --rack POD/RACK", JoinNames(racks, maxNameCount)))
		}
	}
	return warnings
}

func (s *Snapshot) listLinkMismatches() []string {
	for _, node := range listPointers(s.Nodes) {
		var links []string
		for _, link := range node.Measured.SiteLinks.ListLinks() {
			links = append(links, link.A+":"+link.B)
		}
		if len(links) > 0 && len(s.SiteLinks) == 0 {
			return []string{fmt.Sprintf("sites are not a full mesh: measured links are %s; declare them with --site-link", strings.Join(links, ", "))}
		}
	}
	return nil
}

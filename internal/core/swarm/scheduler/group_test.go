package scheduler

import (
	"fmt"
	"strings"
	"testing"

	"rackswarm/internal/format/topology"
)

func TestListGroupsSplitsASiteByPod(t *testing.T) {
	for name, test := range map[string]struct{ racks, expected string }{
		"no pods":             {",r1,r2", "[{s [s s/r1 s/r2]}]"},
		"a sole pod":          {",a/1,a/2", "[{s [s s/a/1 s/a/2]}]"},
		"pods of single rack": {"a/1,b/1,c/1", "[{s [s/a/1 s/b/1 s/c/1]}]"},
		"two pods":            {",a/1,a/2,b/1,b/2", "[{s: [s]} {s:a [s/a/1 s/a/2]} {s:b [s/b/1 s/b/2]}]"},
		"a pod and others":    {"a/1,a/2,b/1,r1", "[{s: [s/b/1 s/r1]} {s:a [s/a/1 s/a/2]}]"},
	} {
		var members []topology.Member
		for rack := range strings.SplitSeq(test.racks, ",") {
			members = append(members, topology.Member{Name: "node-" + rack, Location: topology.Location{Site: "s", Rack: rack}})
		}
		if actual := fmt.Sprint(ListGroups(topology.NewFleet(members, nil), "s", 12)); actual != test.expected {
			t.Errorf("%s: groups are %s, expected %s", name, actual, test.expected)
		}
	}
}

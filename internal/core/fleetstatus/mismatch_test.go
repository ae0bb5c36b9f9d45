package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func newMeasuredServer(path, site, rack string) fleetstatus.NodeStatus {
	server := fixture.NewServer(path)
	server.Measured.Location = topology.Location{Site: site, Rack: rack}
	return server
}

func TestStatusNamesTheLabelsThatMeasurementsContradict(t *testing.T) {
	origin := fixture.NewOrigin("origin")
	origin.Measured.SiteLinks = topology.NewSiteLinkSet([]topology.SiteLink{{A: "ams", B: "fra"}, {A: "fra", B: "lon"}})
	snapshot := fixture.NewSnapshot(record.Channel{},
		fixture.NewServer("ams/r1/a"), newMeasuredServer("fra/r1/b", "ams", "r1"),
		newMeasuredServer("lon/r1/c", "lon", "~1/r1"), newMeasuredServer("lon/r2/d", "lon", "~1/r2"), origin)
	expected := []string{
		"b: labeled fra/r1, but measured in rack ams/r1, which has 2 servers; correct --site and --rack",
		"racks lon/r1, lon/r2: measured as one pod, which no label names; use --rack POD/RACK",
		"sites are not a full mesh: measured links are ams:fra, fra:lon; declare them with --site-link",
	}
	actual := snapshot.DescribeFleet("", testTime)
	require.Equal(t, expected, actual.Warnings)
	require.Equal(t, []string{"fra", "r1", "ams", "r1"}, []string{actual.Servers[1].Site, actual.Servers[1].Rack, actual.Servers[1].MeasuredSite, actual.Servers[1].MeasuredRack})
	require.Contains(t, fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{}), expected[0])
}

package trackerclient

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// BenchmarkMembershipDelta measures what one join costs a node that knows 10,000. Run it with -benchtime 100x.
func BenchmarkMembershipDelta(b *testing.B) {
	newEntries := func(count int) (entries []*trackerpb.Member) {
		for range count {
			entries = append(entries, &trackerpb.Member{
				Name: fmt.Sprintf("gpu-%08x", rand.Uint32()), Site: fmt.Sprint("site", rand.N(25)), Rack: fmt.Sprint("r", rand.N(40)),
				Address: fmt.Sprintf("10.%d.%d.%d:7071", rand.N(256), rand.N(256), rand.N(256)), Generation: 1, Channels: []string{record.DefaultChannel},
			})
		}
		return entries
	}
	ledger, err := record.OpenLedger(b.TempDir(), credentialstest.NewFleet(b).Node)
	require.NoError(b, err)
	table := &trackerpb.Membership{Members: newEntries(10_000)}
	session, err := NewSession(Config{Self: table.GetMembers()[0].ToTopologyMember(), Ledger: ledger, StateDirectory: b.TempDir(), OnFleet: func(*topology.Fleet) {}})
	require.NoError(b, err)
	compressed, err := trackerpb.CompressMembership(table.GetMembers())
	require.NoError(b, err)
	require.NoError(b, session.mergeFleet(&trackerpb.TrackerMessage{CompressedMembership: compressed}, "", false))
	for b.Loop() {
		require.NoError(b, session.mergeFleet(&trackerpb.TrackerMessage{Membership: &trackerpb.Membership{Members: newEntries(1)}}, "", false))
	}
	b.ReportMetric(float64(proto.Size(table)), "table-B")
	b.ReportMetric(float64(len(compressed)), "compressed-B")
}

package scenario

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadLayersProfileScenarioAndOverrides(t *testing.T) {
	loaded, err := Load("topology/chain", "long", `topology.uplink_rate = "1 GBit"`)
	require.NoError(t, err)
	require.Equal(t, 3, loaded.Topology.ServersPerRack)
	require.Equal(t, "chain", loaded.Topology.SiteGraph)
	require.Equal(t, Rate(2e9), loaded.Topology.SiteLinkRate)
	require.Equal(t, 8*time.Second, loaded.Topology.ComputeFloor(int64(loaded.Release.Size)))
	require.Len(t, loaded.Steps, 2)
	require.InDelta(t, 1.25, loaded.Steps[1].Max["floors"], 0)
}

func TestLoadReadsFileWithByteOrderMarkAndCRLF(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mine.toml")
	require.NoError(t, os.WriteFile(path, []byte("\ufeffprofile = \"quick\"\r\n[[steps]]\r\naction = \"hold\"\r\n"), 0o600))
	loaded, err := Load(path, "")
	require.NoError(t, err)
	require.Equal(t, []Step{{Action: "hold"}}, loaded.Steps)
}

func TestLoadNamesTheInvalidSetting(t *testing.T) {
	for override, expected := range map[string]string{
		`topology.racks = 2`:            "unknown key topology.racks",
		`topology.uplink_rate = "20MB"`: `rate "20MB"`,
		`release.size = "large"`:        `size "large"`,
		`topology.site_graph = "tree"`:  `topology.site_graph is "tree"`,
		`topology.rack_sizes = [1, 0]`:  "servers per rack is 0",
		`derived.v2.change = "fix"`:     `derived.v2.parent is ""`,
	} {
		_, err := Load("quick", "", override)
		require.ErrorContains(t, err, expected)
	}
}

func TestLayoutHasEachGraph(t *testing.T) {
	for graph, expected := range map[string][][2]int{
		"mesh":  {{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}},
		"ring":  {{0, 1}, {0, 3}, {1, 2}, {2, 3}},
		"chain": {{0, 1}, {1, 2}, {2, 3}},
		"star":  {{0, 1}, {0, 2}, {0, 3}},
	} {
		var actual [][2]int
		for _, link := range (Topology{Sites: 4, SiteGraph: graph}).BuildLayout().SiteLinks {
			actual = append(actual, [2]int{link.A, link.B})
		}
		require.Equal(t, expected, actual, graph)
	}
}

func FuzzRateUnmarshalText(f *testing.F) {
	f.Add("20Mbit")
	f.Add("9.3 Ebit")
	f.Fuzz(func(t *testing.T, text string) {
		var rate Rate
		if rate.UnmarshalText([]byte(text)) == nil {
			require.GreaterOrEqual(t, rate, Rate(0))
		}
	})
}

func TestScenarioPatternsMatchRacksWithTwoDigits(t *testing.T) {
	for name, server := range map[string]string{"faults/holder-throttled": "s2-r12-01", "network/sole-holder": "s1-r12-01"} {
		loaded, err := Load(name, "")
		require.NoError(t, err)
		require.True(t, MatchName(loaded.Fleet.Offline, server), name)
	}
	loaded, err := Load("faults/peer-wrong-bytes", "")
	require.NoError(t, err)
	require.Regexp(t, loaded.Steps[len(loaded.Steps)-1].Pattern, "corrupt piece from peer peer=s1-r12-01")
}

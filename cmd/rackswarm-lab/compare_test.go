package main

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab"
)

func TestCompareReportsEveryDistributor(t *testing.T) {
	if err := lab.CheckLibtorrent(t.Context()); err != nil {
		t.Skip(err)
	}
	reserveLab(t)
	charts := t.TempDir()
	command := buildLabCommand(t, "compare", "quick", "--size", "4MB", "--safety-only", "--binary", productPath, "--charts", charts)
	var stderr strings.Builder
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(t, err, stderr.String())

	rackCopies := map[string]float64{}
	for _, line := range strings.Split(strings.TrimSpace(string(output)), "\n")[1:] {
		columns := strings.Fields(line) // The release size takes two.
		rackCopies[columns[0]], err = strconv.ParseFloat(columns[5], 64)
		require.NoError(t, err, line)
	}
	require.Len(t, rackCopies, 4)
	require.GreaterOrEqual(t, rackCopies["http"], 3.0, "each of a rack's 3 servers downloads a copy")
	require.Less(t, rackCopies["libtorrent-gateway"], rackCopies["http"])

	for _, name := range []string{"comparison.svg", "rackswarm-1.svg", "libtorrent-random-1.svg"} {
		svg, err := os.ReadFile(filepath.Join(charts, name))
		require.NoError(t, err)
		require.NoError(t, xml.Unmarshal(svg, new(struct{})), name)
		require.Contains(t, string(svg), "quick: ")
	}
}

func TestLibtorrentReusesPiecesOfActiveRelease(t *testing.T) {
	if err := lab.CheckLibtorrent(t.Context()); err != nil {
		t.Skip(err)
	}
	result := runLab(t, "reuse/fix", "--distributor", "libtorrent-gateway")
	require.Less(t, result.Measurements[len(result.Measurements)-1].Metrics["rack_ingress_copies"], 0.75)
}

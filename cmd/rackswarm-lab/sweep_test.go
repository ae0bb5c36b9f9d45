package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSweepFailsOnTimeAndOnCopies(t *testing.T) {
	runSweep := func(maxBounds, maxCopies float64) error {
		command := sweepCommand{
			FirstSeed: 1, Count: 1, MaxBounds: maxBounds, MaxCopies: maxCopies,
			Set: []string{"topology.rack_sizes = [1]", `release.size = "20MB"`},
		}
		return command.Run(t.Context())
	}
	require.NoError(t, runSweep(10, 1.1))
	require.ErrorContains(t, runSweep(1, 1.1), "random/1: single_copy_bounds is")
	err := runSweep(10, 1)
	require.ErrorContains(t, err, "random/1: site_ingress_copies is")
	require.ErrorContains(t, err, "random/1: site_link_copies is")
}

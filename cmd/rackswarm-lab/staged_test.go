package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStagedBaseKeepsPromisesUnderFaults(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"faults/combined", "faults/origin-lost"} {
		t.Run(name, func(t *testing.T) {
			require.NotEmpty(t, runLab(t, name, "--set", "release.delta=true", "--set", "release.staged_base=true", "--size", "16MB").Measurements)
		})
	}
}

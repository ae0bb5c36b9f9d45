package kubernetes

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChartRefusesAFlagThatDiscardsTheLabelsOfTheNode(t *testing.T) {
	requirePrograms(t, "helm")
	c := newCluster(t)
	for _, args := range []string{`["--label=pool=blue"]`, `["--label", "pool=blue"]`} {
		c.runHelm("template", "--set-json=agent.extraArgs="+args).RequireSuccess(t)
		c.runHelm("template", "--set-json=agent.extraArgs="+args, "--set=agent.labelsFromNode.gpu=nvidia.com/gpu.product").
			RequireFailure(t, 1, "would discard agent.labelsFromNode")
	}
}

func TestChartRefusesAnotherConfigurationFile(t *testing.T) {
	requirePrograms(t, "helm")
	c := newCluster(t)
	for _, role := range []string{"agent", "origin"} {
		c.runHelm("template", "--set-json="+role+`.extraArgs=["--config", "/tmp/other.toml"]`).RequireFailure(t, 1, "would discard the site and rack")
	}
	c.runHelm("template", `--set-json=agent.extraArgs=["--config=/tmp/other.toml"]`, "--set=agent.labelsFromNode.gpu=nvidia.com/gpu.product").
		RequireFailure(t, 1, "would discard agent.labelsFromNode")
}

func TestChartHasNoDisruptionBudgetForOneReplica(t *testing.T) {
	requirePrograms(t, "helm")
	c := newCluster(t)
	for values, expectedCount := range map[string]int{"tracker.replicas=1": 0, "tracker.replicas=3": 1, "origin.replicas=2": 2} {
		manifests := c.runHelm("template", "--set", values).RequireSuccess(t).Stdout
		require.Equal(t, expectedCount, strings.Count(manifests, "kind: PodDisruptionBudget"), values)
	}
}

func TestChartKeepsTheNodeAboveTheEvictionThresholdOfTheKubelet(t *testing.T) {
	requirePrograms(t, "helm")
	c := newCluster(t)
	require.Equal(t, 1, strings.Count(c.runHelm("template").RequireSuccess(t).Stdout, "--reserve-space=20%"))
	require.Contains(t, c.runHelm("template", `--set-json=agent.extraArgs=["--activation-hook=reload --reserve-space 1GiB"]`).RequireSuccess(t).Stdout, "--reserve-space=20%")
	for _, args := range []string{`["--reserve-space=1GiB"]`, `["--reserve-space", "1GiB"]`} {
		require.NotContains(t, c.runHelm("template", "--set-json=agent.extraArgs="+args).RequireSuccess(t).Stdout, "--reserve-space=20%")
	}
}

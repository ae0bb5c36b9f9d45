package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

const deployConfig = "credentials = 'operator'\ntracker = ['127.0.0.1:1']\n[deploy]\nname = 'v2'\n"

func TestDeployFlagsBuildThePlan(t *testing.T) {
	root, err := parseWithConfig(t, deployConfig+"step = ['server=s10', ' Rack = ams/r1, percent=5%', 'site=ams', 'ALL']\nmax-failures = 2\n",
		"deploy", "--bake", "10m", "--on-failure", "rollback")
	require.NoError(t, err)
	require.Equal(t, &record.Plan{
		Steps:        []record.Step{{{Server: "s10"}}, {{Site: "ams", Rack: "r1"}, {Percent: 5}}, {{Site: "ams"}}},
		BakeDuration: 10 * time.Minute, ProgressTimeout: 30 * time.Minute, MaxFailureCount: 2, RollsBack: true,
	}, root.Deploy.buildPlan())
}

func TestDeployRefusesAnInvalidPlan(t *testing.T) {
	for args, expected := range map[string]string{
		"--step=":                    "expected server=NAME",
		"--step server=":             "expected server=NAME",
		"--step rack=r1":             "rack=SITE/RACK",
		"--step percent=0":           "from 1 to 100",
		"--step site=ams,all":        "all by itself",
		"--step all --step site=ams": "must be the last step",
		"--bake 1000h":               "exceeds the limit",
		"--max-failures 101%":        "from 0% to 100%",
		"--on-failure ignore":        "must be one of",
		"--base v1":                  "requires a source",
		strings.Repeat("--step site=ams ", record.MaxStepCount+1): "exceed the limit",
	} {
		_, err := parseWithConfig(t, deployConfig, strings.Fields("deploy "+args)...)
		require.ErrorContains(t, err, expected, args)
	}
}

func TestRackSelectorIncludesThePod(t *testing.T) {
	require.Equal(t, record.Selector{Site: "ams", Rack: "p1/r1"}, parseSelector("rack=ams/p1/r1"))
}

// No accepted selector may be the zero value, which matches every server.
func FuzzPlanStep(f *testing.F) {
	for _, seed := range []string{"all", "server=a,rack=ams/r1", "percent=10%", "site=", ","} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var step planStep
		if step.UnmarshalText([]byte(text)) == nil {
			require.NotContains(t, step.selectors, record.Selector{})
			require.Equal(t, strings.Contains(text, "="), len(step.selectors) > 0)
		}
	})
}

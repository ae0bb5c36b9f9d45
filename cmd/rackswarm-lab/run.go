package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"rackswarm/test/lab"
	"rackswarm/test/lab/chart"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// scenarioFlags select a scenario and override its settings.
type scenarioFlags struct {
	Scenario string `arg:"" help:"A built-in scenario, random/SEED or mix/SEED for a generated one, or a path ending in .toml."`

	Profile           string   `group:"Scenario" help:"Take the topology and release from this profile: wide, long, full-rate, thousand, quick or a path."`
	UplinkRate        string   `group:"Scenario" help:"Rack uplink rate, such as 10Mbit. Site links default to twice this."`
	SiteLinkRate      string   `group:"Scenario" help:"Site link rate."`
	SiteRoundTrip     string   `group:"Scenario" help:"Propagation delay of each site link, both ways, such as 80ms."`
	Queue             string   `group:"Scenario" help:"Queue length of each link, such as 50ms."`
	CongestionControl string   `group:"Scenario" help:"TCP congestion control, such as cubic or bbr."`
	SiteGraph         string   `group:"Scenario" help:"mesh, ring, chain or star."`
	Origin            string   `group:"Scenario" help:"Location of the origin: a site's core such as s1, or a rack such as s1-r1."`
	ServersPerRack    int      `group:"Scenario" help:"Servers in each rack."`
	Size              string   `group:"Scenario" help:"Release size, such as 100MB."`
	Kind              string   `group:"Scenario" help:"Release content: random, bf16, fp16, fp32, fp8 or int8."`
	Distributor       string   `group:"Scenario" help:"Software under test."`
	Storage           string   `group:"Scenario" help:"File system of the data directories: tmpfs, or disk for that of --data-dir."`
	Timeout           string   `group:"Scenario" help:"Timeout of each step, such as 2m."`
	AgentArg          []string `group:"Scenario" help:"Extra argument for every agent, as --agent-arg=--flag=value. Repeatable." sep:"none"`
	Set               []string `group:"Scenario" help:"Any other setting in TOML, such as topology.rack_pool=true. Repeatable."   sep:"none"`
}

// runFlags are the settings that do not belong to a scenario.
type runFlags struct {
	Binary     string `help:"The rackswarm binary. Default: build it from the checkout."                                       type:"existingfile"`
	DataDir    string `help:"Directory for the nodes' data, which is deleted afterwards. Default: the temporary directory."    type:"existingdir"`
	KeepLogs   string `help:"Keep the nodes' logs and result.json in this directory. Default: keep them only after a failure." type:"path" placeholder:"DIR"`
	SafetyOnly bool   `help:"Ignore the limits on metrics, and hash every release at the moment of its activation."`
}

type runCommand struct {
	scenarioFlags
	runFlags

	JSON   bool   `help:"Print each result as one line of JSON."`
	Repeat int    `help:"Number of runs, each on a new fleet." default:"1"`
	Chart  string `help:"Draw the last run to this SVG file." type:"path" placeholder:"FILE"`
}

func (c *runCommand) Run(ctx context.Context) error {
	description, err := c.loadScenario()
	if err != nil {
		return err
	}
	if err := testbed.EnterPrivateMountNamespace(); err != nil {
		return err
	}
	var violationCount, missCount int
	for index := range c.Repeat {
		flags := c.runFlags
		if flags.KeepLogs != "" && c.Repeat > 1 {
			flags.KeepLogs = filepath.Join(flags.KeepLogs, strconv.Itoa(index+1))
		}
		result, err := flags.runScenario(ctx, description)
		if err != nil {
			return err
		}
		if err := writeResult(result, c.JSON, c.Chart); err != nil {
			return err
		}
		violationCount += len(result.Violations)
		missCount += len(result.Misses)
	}
	return classifyOutcome(description.Name, violationCount, missCount)
}

// writeResult prints result, and draws it if chartPath is set.
func writeResult(result *lab.Result, isJSON bool, chartPath string) (err error) {
	if isJSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		err = result.WriteReport(os.Stdout)
	}
	if err != nil || chartPath == "" || result.Series == nil {
		return err
	}
	return chart.WriteRun(chartPath, result)
}

// classifyOutcome returns the error that determines the exit code.
func classifyOutcome(scenarioName string, violationCount, missCount int) error {
	switch {
	case violationCount > 0:
		return fmt.Errorf("scenario %s failed", scenarioName)
	case missCount > 0:
		return errMissedLimit
	default:
		return nil
	}
}

func (f *scenarioFlags) loadScenario() (*scenario.Scenario, error) {
	overrides := f.Set
	for key, value := range map[string]string{
		"timeout":                     f.Timeout,
		"topology.uplink_rate":        f.UplinkRate,
		"topology.site_link_rate":     f.SiteLinkRate,
		"topology.site_round_trip":    f.SiteRoundTrip,
		"topology.queue":              f.Queue,
		"topology.congestion_control": f.CongestionControl,
		"topology.site_graph":         f.SiteGraph,
		"topology.origin":             f.Origin,
		"fleet.distributor":           f.Distributor,
		"fleet.storage":               f.Storage,
		"release.size":                f.Size,
		"release.kind":                f.Kind,
	} {
		if value != "" {
			overrides = append(overrides, fmt.Sprintf("%s = %q", key, value))
		}
	}
	if f.ServersPerRack != 0 {
		overrides = append(overrides, fmt.Sprintf("topology.servers_per_rack = %d", f.ServersPerRack))
	}
	description, err := scenario.Load(f.Scenario, f.Profile, overrides...)
	if err != nil {
		return nil, err
	}
	description.Fleet.AgentArgs = append(description.Fleet.AgentArgs, f.AgentArg...)
	return description, lab.Validate(description)
}

// runScenario runs description once, and keeps or deletes its logs.
func (f runFlags) runScenario(ctx context.Context, description *scenario.Scenario) (result *lab.Result, err error) {
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	options := lab.Options{Binary: f.Binary, DataDirectory: f.DataDir, LogDirectory: f.KeepLogs, IsSafetyOnly: f.SafetyOnly, Logger: logger}
	if f.KeepLogs == "" {
		options.LogDirectory, err = os.MkdirTemp("", "rackswarm-lab-logs-")
	} else {
		err = os.MkdirAll(f.KeepLogs, 0o750)
	}
	if err != nil {
		return nil, err
	}
	result, err = lab.Run(ctx, description, options)
	if f.KeepLogs == "" && (result == nil || len(result.Violations) == 0) {
		return result, errors.Join(err, os.RemoveAll(options.LogDirectory))
	}
	if err != nil {
		return nil, err
	}
	logger.Info("kept the logs", "directory", options.LogDirectory)
	encoded, err := json.Marshal(result)
	return result, errors.Join(err, os.WriteFile(filepath.Join(options.LogDirectory, "result.json"), encoded, 0o600))
}

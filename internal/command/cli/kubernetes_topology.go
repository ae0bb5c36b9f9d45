package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"rackswarm/internal/service/kubernetes"
)

// kubernetesTopologyCommand runs in an init container, so that the node and its hooks have no API token,
// and a restart of the node's container does not depend on the API server.
type kubernetesTopologyCommand struct {
	NodeName          string   `help:"Name of the Kubernetes Node." placeholder:"NAME" required:""`
	OutputFile        string   `help:"File to write, for the --config of an agent or origin." placeholder:"FILE" required:""`
	SiteLabel         string   `default:"topology.kubernetes.io/region" help:"Label whose value is the site." placeholder:"KEY"`
	RackLabel         string   `default:"topology.kubernetes.io/zone" help:"Label whose value is the rack." placeholder:"KEY"`
	PodLabel          string   `help:"Label whose value is the group of racks behind one spine link, if the Node has it. The rack is then POD/RACK." placeholder:"KEY"`
	DefaultSite       string   `help:"Site of a Node without --site-label, which is otherwise an error." placeholder:"NAME"`
	DefaultRack       string   `help:"Rack of a Node without --rack-label, which is otherwise an error." placeholder:"NAME"`
	CopyLabel         []string `help:"Give the agent the label KEY with the value of this Node label, if the Node has it. Repeatable." placeholder:"KEY=NODE_LABEL"`
	ServiceAccountDir string   `default:"/var/run/secrets/kubernetes.io/serviceaccount" help:"Directory with the files token and ca.crt." placeholder:"DIR"`
}

func (c *kubernetesTopologyCommand) Run(ctx context.Context, environment *environment) error {
	labels, err := kubernetes.GetNodeLabels(ctx, c.ServiceAccountDir, c.NodeName)
	if err != nil {
		return fmt.Errorf("read the labels of Node %q: %w", c.NodeName, err)
	}
	settings := map[string]any{}
	for _, setting := range []struct{ key, label, defaultValue string }{{"site", c.SiteLabel, c.DefaultSite}, {"rack", c.RackLabel, c.DefaultRack}} {
		settings[setting.key] = cmp.Or(labels[setting.label], setting.defaultValue)
		if settings[setting.key] == "" {
			return fmt.Errorf("label %q of Node %q is missing or empty; set it, or --default-%s", setting.label, c.NodeName, setting.key)
		}
	}
	if pod := labels[c.PodLabel]; pod != "" {
		settings["rack"] = fmt.Sprint(pod, "/", settings["rack"])
	}
	var agentLabels labelList
	for _, mapping := range c.CopyLabel {
		key, nodeLabel, _ := strings.Cut(mapping, "=")
		if key == "" || nodeLabel == "" {
			return exitError{fmt.Errorf("--copy-label %q: expected KEY=NODE_LABEL", mapping), exitUsage}
		}
		if value := labels[nodeLabel]; value != "" {
			agentLabels = append(agentLabels, key+"="+value)
			settings["label"] = agentLabels
		}
	}
	if err := agentLabels.Validate(); err != nil {
		return fmt.Errorf("--copy-label: %w", err)
	}
	document, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(c.OutputFile, document, 0o644); err != nil {
		return fmt.Errorf("--output-file: %w", err)
	}
	_, err = environment.stdout.Write(document)
	return err
}

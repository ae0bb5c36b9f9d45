package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"rackswarm/internal/format/credentials"
)

type initCommand struct {
	Directory string `arg:"" help:"Directory in which to write operator/ and node/." name:"dir"`

	jsonFlags
}

func (c *initCommand) Run(_ context.Context, environment *environment) error {
	if err := credentials.Init(c.Directory); err != nil {
		return err
	}
	operatorDirectory := filepath.Join(c.Directory, credentials.OperatorDirectory)
	operator, err := credentials.Load(operatorDirectory)
	if err != nil {
		return err
	}
	nodeDirectory := filepath.Join(c.Directory, credentials.NodeDirectory)
	text := fmt.Sprintf(`Created fleet %s.
Keep %s secret and back it up: it signs releases and issues certificates.
Copy %s to every tracker, origin and agent: it can read releases but not publish.
`, operator.GetFleetID(), operatorDirectory, nodeDirectory)
	return environment.printResult(text, map[string]string{
		"fleet_id": operator.GetFleetID(), "operator_directory": operatorDirectory, "node_directory": nodeDirectory,
	})
}

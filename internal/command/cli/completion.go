package cli

import (
	"fmt"
	"os"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"
)

// completionScripts make a shell run rackswarm with COMP_LINE set to get candidates.
var completionScripts = map[string]string{
	"bash": "complete -o default -C rackswarm rackswarm\n",
	"zsh":  "autoload -U +X bashcompinit && bashcompinit\ncomplete -o default -C rackswarm rackswarm\n",
	"fish": "complete -c rackswarm -a '(env COMP_LINE=(commandline -cp) rackswarm)'\n",
}

type completionCommand struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"One of bash, zsh and fish."`
}

func (c *completionCommand) Run(environment *environment) error {
	_, err := fmt.Fprint(environment.stdout, completionScripts[c.Shell])
	return err
}

// completeCommandLine prints the candidates for COMP_LINE and calls parser.Exit.
// It does nothing unless a shell has set that variable.
func completeCommandLine(parser *kong.Kong) {
	if os.Getenv("COMP_LINE") != "" {
		kongplete.Complete(parser)
	}
}

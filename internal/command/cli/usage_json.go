package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// hasJSONSetting is isJSONRequested for args that the parser has refused with parseErr.
func (r *rootCommand) hasJSONSetting(args []string, parseErr error) bool {
	return r.isFlagEnabled("json", args, parseErr)
}

// isFlagEnabled reads the boolean flagName from the refused args, the environment or the configuration file.
func (r *rootCommand) isFlagEnabled(flagName string, args []string, parseErr error) bool {
	configPath := os.Getenv(variablePrefix + "_CONFIG")
	for index, argument := range args {
		switch name, value, hasValue := strings.Cut(argument, "="); {
		case name == "--"+flagName:
			return !hasValue || isEnabled(value)
		case name == "--config" && hasValue:
			configPath = value
		case name == "--config" && index+1 < len(args):
			configPath = args[index+1]
		}
	}
	refusal, hasContext := errors.AsType[*kong.ParseError](parseErr)
	if value := os.Getenv(variablePrefix + "_" + strings.ToUpper(flagName)); value != "" || configPath == "" || !hasContext {
		return isEnabled(value)
	}
	application := refusal.Context.Model.Node
	command := cmp.Or(refusal.Context.Selected(), application)
	if command.Leaf() && !slices.ContainsFunc(refusal.Context.Flags(), func(flag *kong.Flag) bool { return flag.Name == flagName }) {
		return false
	}
	if r.configFile == nil {
		_ = r.loadConfig(configPath, application) // parseErr is reported.
	}
	for node := command; node != nil; node = node.Parent {
		if value, isSet := r.configFile.tables[node.Path()][flagName]; isSet {
			return isEnabled(fmt.Sprint(value))
		}
	}
	return false
}

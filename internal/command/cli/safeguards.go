package cli

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// readOnlyTag marks a command that does not change the fleet, its credentials or its trackers.
const readOnlyTag = "readonly"

// checkIgnoredSafeguards refuses a setting that is meant to limit the effect of command, which would ignore it.
// topLevelKeys are those of the configuration file.
func checkIgnoredSafeguards(command *kong.Context, topLevelKeys map[string]any) error {
	selected := command.Selected()
	if selected == nil || selected.Tag.Has(nodeTag) || selected.Tag.Has(readOnlyTag) || slices.Contains([]string{"show", "list"}, selected.Name) {
		return nil
	}
	for _, flag := range selected.Flags {
		// A node's variables set its site and rack, so only the other selectors have no second meaning.
		if variable := variablePrefix + "_" + strings.ToUpper(flag.Name); (flag.Name == "server" || flag.Name == "percent") && os.Getenv(variable) != "" {
			return fmt.Errorf("%s is set, but %s reads --%s only from %s", variable, selected.Path(), flag.Name, flag.Envs[0])
		}
	}
	const dryRunFlag, dryRunVariable = "dry-run", variablePrefix + "_DRY_RUN"
	configured, _ := topLevelKeys[dryRunFlag].(string)
	isDryRun := !slices.Contains([]string{"", "false", "0", "no"}, strings.ToLower(cmp.Or(os.Getenv(dryRunVariable), configured)))
	if isDryRun && !slices.ContainsFunc(selected.Flags, func(flag *kong.Flag) bool { return flag.Name == dryRunFlag }) {
		return fmt.Errorf("%s or the key %s requests a dry run, but %s has none and would take effect", dryRunVariable, dryRunFlag, selected.Path())
	}
	return nil
}

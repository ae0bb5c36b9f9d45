package cli

import (
	"encoding"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// This file replaces those of kong's defaults that would surprise an operator.

// variablePrefix starts the name of every flag's environment variable.
const variablePrefix = "RACKSWARM"

// normalizeEnvironment removes carriage returns and surrounding spaces from each variable's value, as for
// the configuration file, and unsets the empty ones, which templates leave for absent settings. It returns their names.
func normalizeEnvironment() (emptyVariables []string) {
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		// Neither call can fail for a name that is already in the environment.
		switch trimmed := strings.TrimSpace(strings.ReplaceAll(value, "\r\n", "\n")); {
		case !strings.HasPrefix(name, variablePrefix+"_"):
		case trimmed == "":
			_, emptyVariables = os.Unsetenv(name), append(emptyVariables, name)
		case trimmed != value:
			_ = os.Setenv(name, trimmed)
		}
	}
	return emptyVariables
}

// resolveVariable returns the value of flag's environment variable. kong reads that itself,
// but validates only the values from the command line and from resolvers.
func resolveVariable(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	for _, name := range flag.Envs {
		if text := os.Getenv(name); text != "" {
			value := reflect.New(flag.Target.Type())
			err := flag.Parse(kong.ScanFromTokens(kong.Token{Type: kong.FlagValueToken, Value: text}), value.Elem())
			if validator, hasValidator := reflect.TypeAssert[interface{ Validate() error }](value); hasValidator && err == nil {
				err = validator.Validate() // kong would not name the variable.
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %s", name, strings.TrimPrefix(err.Error(), flag.ShortSummary()+": "))
			}
			return text, nil
		}
	}
	return nil, nil //nolint:nilnil // kong's contract for a flag without a value
}

// decodeString keeps bytes that are not UTF-8, as a path may have. kong would replace them.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err != nil {
		return err
	}
	if unmarshaler, isUnmarshaler := reflect.TypeAssert[encoding.TextUnmarshaler](target.Addr()); isUnmarshaler {
		return unmarshaler.UnmarshalText([]byte(token.String()))
	}
	target.SetString(token.String())
	return nil
}

// decodeInteger reads a decimal number, or a hexadecimal one after 0x. A leading zero does not mean octal.
func decodeInteger(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("integer", &text); err != nil {
		return err
	}
	base := 10
	digits, isHexadecimal := strings.CutPrefix(strings.ToLower(strings.TrimSpace(text)), "0x")
	if isHexadecimal {
		base = 16
	}
	value, err := strconv.ParseInt(digits, base, strconv.IntSize)
	if err != nil {
		return fmt.Errorf("invalid number %q: expected a whole number, such as 8", text)
	}
	target.SetInt(value)
	return nil
}

// formatFlagHelp adds the default value, which kong shows only for a flag without a placeholder.
func formatFlagHelp(value *kong.Value) string {
	described := *value
	if value.Default != "" && value.Tag.PlaceHolder != "" && !strings.Contains(value.Help, "Default:") {
		described.Help += " Default: " + value.Default + "."
	}
	return kong.DefaultHelpValueFormatter(&described)
}

package cli

import (
	"fmt"
	"io"
	"reflect"
	"sync"

	"github.com/alecthomas/kong"
)

// optionalOutput is the stdout of a command whose exit code describes a change. A failed write
// must neither end its wait nor report a committed change as a failure, so it only warns.
type optionalOutput struct {
	stdout, stderr io.Writer
	warnOnce       sync.Once
}

func (o *optionalOutput) Write(data []byte) (int, error) {
	if _, err := o.stdout.Write(data); err != nil {
		o.warnOnce.Do(func() { fmt.Fprintf(o.stderr, "Warning: the output is incomplete: %v.\n", err) })
	}
	return len(data), nil
}

// isOutputOptional reports whether command has an effect other than its output.
func isOutputOptional(command *kong.Context) bool {
	flags, hasReadOnlyMode := reflect.TypeAssert[interface{ isReadOnly() bool }](command.Selected().Target.Addr())
	return isMutating(command.Selected()) && (!hasReadOnlyMode || !flags.isReadOnly())
}

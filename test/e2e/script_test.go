package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestScripts runs the command-line scripts in testdata/scripts. Each has the
// binary on its PATH, and reserved addresses in $TRACKER, $ORIGIN and $AGENT.
func TestScripts(t *testing.T) {
	t.Parallel()
	binaryDirectory := filepath.Dir(GetBinaryPath(t))
	testscript.Run(t, testscript.Params{
		Dir: filepath.Join("testdata", "scripts"),
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			for _, name := range []string{"TRACKER", "ORIGIN", "AGENT"} {
				env.Setenv(name, ReserveAddress(t))
			}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"exit-code": checkExitCode},
	})
}

// checkExitCode implements the script command "exit-code CODE PROGRAM ARGS...".
func checkExitCode(script *testscript.TestScript, _ bool, args []string) {
	err := script.Exec(args[1], args[2:]...)
	if expected := "exit status " + args[0]; err == nil || err.Error() != expected {
		script.Fatalf("expected %s, actual %v", expected, err)
	}
}

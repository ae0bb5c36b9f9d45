// Package cli is the command line of rackswarm: it parses flags, environment
// variables and the configuration file, runs one command and maps its error to
// an exit code. Results go to stdout; logs, progress and errors go to stderr.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"reflect"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/activation/runner"
	"rackswarm/internal/service/monitoring"
	"rackswarm/internal/support/memorylimit"
)

const programName = "rackswarm"

// duplicateSignalPeriod is how long further signals count as the first. timeout(1) sends one to the process and one to its group.
const duplicateSignalPeriod = 2 * time.Second

// Exit codes are part of the command-line contract.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitIncomplete  = 3
	exitInterrupted = 130
)

// environment is what a command receives from the process.
type environment struct {
	stdout io.Writer
	stderr io.Writer
	logger *slog.Logger
	// document is nil without --json.
	document *resultDocument
	// The warnings of the result document are these, and those of the operators.
	warnings  []string
	operators []*operator.Operator
}

// exitError is an error with an exit code other than exitFailure.
type exitError struct {
	error

	code int
}

func (e exitError) Unwrap() error { return e.error }

// Main runs the command in os.Args and returns its exit code. The first SIGINT,
// SIGTERM or SIGHUP cancels the command, and a later one terminates the process.
func Main() int {
	runner.RunAsReaper()
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, func() { time.AfterFunc(duplicateSignalPeriod, stop) })
	return runAsWorker(ctx, func(ctx context.Context) int { return runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr) })
}

// runCommand runs one command and returns its exit code. A command that runs a
// node returns nil when ctx is cancelled, so that a clean shutdown exits with 0.
func runCommand(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	restoreCollector := memorylimit.DelayFirstCollection()
	var root rootCommand
	isAnswered := false // by --help, --version or shell completion
	parser := newParser(&root, stdout, stderr, func() { isAnswered = true })
	if completeCommandLine(parser); isAnswered {
		return exitSuccess
	}
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(args)
	if isAnswered {
		return exitSuccess
	}
	process := &environment{stdout: stdout, stderr: stderr, logger: slog.New(root.newLogHandler(stderr))}
	if err == nil && !command.Selected().Tag.Has(readOnlyTag) {
		// A write to a closed stderr then fails with EPIPE. Hooks would inherit signal.Ignore.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	}
	if err == nil && isOutputOptional(command) && !isJSONRequested(command) { // The document is written last, and its reader needs it.
		process.stdout = &optionalOutput{stdout: stdout, stderr: stderr}
	}
	if err == nil && command.Selected().Tag.Has(nodeTag) {
		restoreCollector()
		defer process.queueLog(root.logFlags)()
	}
	if err != nil && root.hasJSONSetting(args, err) && !root.followsEvents(args, err) || err == nil && isJSONRequested(command) {
		process.enableJSON()
	}
	if err != nil {
		err = exitError{fmt.Errorf("%w (see --help)", redactURLArguments(err, args)), exitUsage}
	} else {
		command.BindTo(ctx, (*context.Context)(nil))
		err = command.Run(process)
	}
	if err = cmp.Or(err, process.writeDocument(ctx, err)); err != nil {
		fmt.Fprintf(process.stderr, "%s: %v\n", programName, err)
	}
	return selectExitCode(ctx, err)
}

// queueLog makes the process independent of the reader of stderr, and returns the function that flushes the log.
func (e *environment) queueLog(flags logFlags) (flush func()) {
	queue := monitoring.NewLogQueue(e.stderr)
	e.stderr, e.logger = queue, queue.NewLogger(flags.newLogHandler(queue))
	return queue.Close
}

func isJSONRequested(command *kong.Context) bool {
	flags, hasJSONFlag := reflect.TypeAssert[interface{ isJSON() bool }](command.Selected().Target.Addr())
	return hasJSONFlag && flags.isJSON()
}

// newParser returns a parser that calls onAnswered where kong would exit.
func newParser(root *rootCommand, stdout, stderr io.Writer, onAnswered func()) *kong.Kong {
	emptyVariables := normalizeEnvironment()
	return kong.Must(root,
		kong.Name(programName),
		kong.Description("Distributes signed releases to a fleet of servers, sending each piece over each link once."),
		kong.Vars{"version": programName + " " + getVersion()},
		kong.DefaultEnvars(variablePrefix),
		kong.KindMapper(reflect.Int, kong.MapperFunc(decodeInteger)),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
		kong.TypeMapper(reflect.TypeFor[releaseName](), kong.MapperFunc(decodeString)),
		kong.Resolvers(newEmptySelectorResolver(emptyVariables), kong.ResolverFunc(resolveVariable)),
		kong.ValueFormatter(formatFlagHelp),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Writers(stdout, stderr),
		kong.Exit(func(int) { onAnswered() }),
	)
}

func selectExitCode(ctx context.Context, err error) int {
	if err == nil {
		return exitSuccess
	}
	if ctx.Err() != nil {
		return exitInterrupted
	}
	if coded, hasCode := errors.AsType[exitError](err); hasCode {
		return coded.code
	}
	return exitFailure
}

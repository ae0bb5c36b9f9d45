package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
)

// outcome is the field of a JSON result on which a script branches.
type outcome string

// The outcomes are part of the command-line contract.
const (
	outcomeSucceeded        outcome = "succeeded"
	outcomeSuperseded       outcome = "superseded"
	outcomeActivationFailed outcome = "activation_failed"
	outcomeTimedOut         outcome = "timed_out"
	outcomeUnknown          outcome = "unknown"
	outcomeFailed           outcome = "failed"
)

// jsonFlags are embedded by commands that print their results through printResult.
type jsonFlags struct {
	JSON bool `help:"Print the result as one JSON document, on failure too."`
}

func (f jsonFlags) isJSON() bool { return f.JSON }

// resultDocument collects the output of a command that runs with --json.
type resultDocument struct {
	output io.Writer
	fields map[string]any
}

// enableJSON reserves stdout for the result document. Any other output goes to stderr.
func (e *environment) enableJSON() {
	e.document, e.stdout = &resultDocument{output: e.stdout, fields: map[string]any{}}, e.stderr
}

// printResult prints text or, with --json, adds fields to the result document.
// fields must encode as a JSON object; it overwrites earlier fields of the same name.
func (e *environment) printResult(text string, fields any) error {
	if e.document == nil {
		_, err := io.WriteString(e.stdout, text)
		return err
	}
	var values map[string]json.RawMessage
	encoded, err := json.Marshal(fields)
	if err == nil {
		err = json.Unmarshal(encoded, &values)
	}
	if err != nil {
		return fmt.Errorf("encode result: %w", err)
	}
	for name, value := range values {
		e.document.fields[name] = value
	}
	return nil
}

// warnf prints a warning on stderr, and adds it to the result document.
func (e *environment) warnf(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	fmt.Fprintf(e.stderr, "Warning: %s.\n", fleetstatus.EscapeText(text))
	e.warnings = append(e.warnings, text)
}

// takeJSONOutput cancels the result document and returns stdout, for a command
// that prints a stream of documents. It requires --json.
func (e *environment) takeJSONOutput() io.Writer {
	output := e.document.output
	e.document = nil
	return output
}

// writeDocument prints the result document, if there is one, with the outcome of commandError.
func (e *environment) writeDocument(ctx context.Context, commandError error) error {
	if e.document == nil {
		return nil
	}
	warnings := append([]string{}, e.warnings...)
	for _, client := range e.operators {
		warnings = append(warnings, client.ListWarnings()...)
	}
	e.document.fields["outcome"], e.document.fields["warnings"] = selectOutcome(ctx, commandError), warnings
	if commandError != nil {
		e.document.fields["error"] = commandError.Error()
	}
	encoder := json.NewEncoder(e.document.output)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(e.document.fields); err != nil {
		return fmt.Errorf("write the JSON document, whose outcome is %s: %w", e.document.fields["outcome"], err)
	}
	return nil
}

func selectOutcome(ctx context.Context, err error) outcome {
	switch exitCode := selectExitCode(ctx, err); {
	case exitCode == exitSuccess:
		return outcomeSucceeded
	case exitCode == exitIncomplete:
		return outcomeTimedOut
	case exitCode == exitInterrupted:
		return outcomeUnknown
	case errors.Is(err, operator.ErrSuperseded):
		return outcomeSuperseded
	case errors.Is(err, operator.ErrActivationFailed):
		return outcomeActivationFailed
	case errors.Is(err, operator.ErrOutcomeUnknown):
		return outcomeUnknown
	default:
		return outcomeFailed
	}
}

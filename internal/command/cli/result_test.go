package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/command/operator"
)

// runJSONCommand requires that stdout is exactly one JSON object.
func runJSONCommand(t *testing.T, args ...string) (document map[string]any, exitCode int) {
	t.Helper()
	var stdout, stderr strings.Builder
	exitCode = runCommand(t.Context(), append(args, "--json"), &stdout, &stderr)
	require.NoError(t, json.Unmarshal([]byte(stdout.String()), &document), "stdout: %s\nstderr: %s", &stdout, &stderr)
	return document, exitCode
}

func TestSelectOutcome(t *testing.T) {
	wrapError := func(err error) error { return fmt.Errorf("publish: %w", err) }
	for expected, err := range map[outcome]error{
		outcomeSucceeded:        nil,
		outcomeSuperseded:       wrapError(operator.ErrSuperseded),
		outcomeActivationFailed: wrapError(operator.ErrActivationFailed),
		outcomeTimedOut:         exitError{wrapError(operator.ErrOutcomeUnknown), exitIncomplete},
		outcomeUnknown:          wrapError(operator.ErrOutcomeUnknown),
		outcomeFailed:           errors.New("no such release"),
	} {
		require.Equal(t, expected, selectOutcome(t.Context(), err))
	}
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	require.Equal(t, outcomeUnknown, selectOutcome(interrupted, context.Canceled))
	require.Equal(t, outcomeSucceeded, selectOutcome(interrupted, nil))
	require.Equal(t, outcomeUnknown, selectOutcome(interrupted, operator.ErrActivationFailed))
	require.Equal(t, outcomeTimedOut, selectOutcome(t.Context(), exitError{operator.ErrActivationFailed, exitIncomplete}))
}

func TestResultsMergeIntoOneDocument(t *testing.T) {
	var stdout, stderr strings.Builder
	output := &environment{stdout: &stdout, stderr: &stderr}
	output.enableJSON()
	require.NoError(t, output.printResult("text", map[string]any{"release": "v1", "count": 1}))
	require.NoError(t, output.printResult("text", map[string]any{"count": uint64(1<<63 + 1)}))
	output.warnf("%d copies", 1)
	fmt.Fprint(output.stdout, "note")
	require.NoError(t, output.writeDocument(t.Context(), errors.New("disk is full")))

	require.JSONEq(t, `{"release": "v1", "count": 9223372036854775809, "outcome": "failed", "error": "disk is full", "warnings": ["1 copies"]}`, stdout.String())
	require.Contains(t, stdout.String(), "9223372036854775809", "integers keep their precision")
	require.Equal(t, "Warning: 1 copies.\nnote", stderr.String())
}

func TestEveryOperatorCommandPrintsJSONOnFailure(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "missing")
	for _, command := range []string{
		"publish source --name v1", "activate v1", "rollback v1", "limit", "pause", "resume", "status", "status --watch", "releases", "report v1",
		"remove-node a", "rotate-key", "certificate revoke ab",
	} {
		t.Run(command, func(t *testing.T) {
			document, exitCode := runJSONCommand(t, append(strings.Fields(command), "--credentials", missing, "--tracker", "127.0.0.1:1")...)
			require.Equal(t, exitFailure, exitCode)
			require.EqualValues(t, outcomeFailed, document["outcome"])
			require.Contains(t, document["error"], missing)
		})
	}
}

func TestInvalidUsagePrintsJSON(t *testing.T) {
	document, exitCode := runJSONCommand(t, "rollback", "--no-such-flag")
	require.Equal(t, exitUsage, exitCode)
	require.EqualValues(t, outcomeFailed, document["outcome"])
	require.Contains(t, document["error"], "--no-such-flag")
}

func TestViewerCertificateIsIssuedRenewedAndCannotChangeFleet(t *testing.T) {
	directory := t.TempDir()
	operatorDirectory, viewerDirectory := filepath.Join(directory, "operator"), filepath.Join(directory, "on-call")
	runJSONCommand(t, "init", directory)
	issued, _ := runJSONCommand(t, "certificate", "issue", "on-call", "--viewer", "--credentials", operatorDirectory, "--output-dir", directory)
	require.Len(t, issued["certificates"], 1)
	runJSONCommand(t, "certificate", "renew", viewerDirectory, "--credentials", operatorDirectory)
	shown, _ := runJSONCommand(t, "certificate", "show", viewerDirectory)
	require.Subset(t, shown, map[string]any{"role": "viewer", "name": "on-call", "outcome": "succeeded"})

	refused, exitCode := runJSONCommand(t, "pause", "--credentials", viewerDirectory, "--tracker", "127.0.0.1:1")
	require.Equal(t, exitFailure, exitCode)
	require.Contains(t, refused["error"], "operator credentials are required")
}

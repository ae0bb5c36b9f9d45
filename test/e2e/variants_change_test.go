package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/credentials"
)

// triggerWriter calls onMatch during each write that contains text.
type triggerWriter struct {
	text    string
	onMatch func()
}

func (w triggerWriter) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(w.text)) {
		w.onMatch()
	}
	return len(data), nil
}

func TestChangeBetweenTwoVariantsFailsThePublication(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	loaded, err := credentials.Load(fleet.OperatorCredentials)
	require.NoError(t, err)
	modifiedAt := time.Unix(1e9, 1)
	for _, changedPath := range []string{"engines/a100/model.engine", "engines/a100/added", "tokenizer.model"} {
		for _, isDryRun := range []bool{false, true} {
			source := writeVariants(t, 1).source
			require.NoError(t, os.Chtimes(source+"/tokenizer.model", modifiedAt, modifiedAt))
			client, err := operator.New(operator.Config{
				Credentials: loaded, Trackers: []string{fleet.Trackers[0].Address},
				Progress: triggerWriter{"Variant gpu=h100 (2 of 2)", func() {
					assert.NoError(t, os.WriteFile(source+"/"+changedPath, GenerateBytes(9, tokenizerSize), 0o644))
					assert.NoError(t, os.Chtimes(source+"/"+changedPath, modifiedAt, modifiedAt))
				}},
			})
			require.NoError(t, err)
			request := operator.PublishRequest{Source: source, Name: "v1", VariantDirectories: map[string]string{"gpu=a100": "engines/a100", "gpu=h100": "engines/h100"}}
			if isDryRun {
				_, err = client.PlanPublication(t.Context(), request)
			} else {
				_, err = client.Publish(t.Context(), request)
			}
			client.Close()
			require.ErrorIs(t, err, chunking.ErrSourceChanged, "%s, dry run %t", changedPath, isDryRun)
		}
	}
}

func TestDryRunWithoutVariantsIsComparedWithEachActiveVariant(t *testing.T) {
	t.Parallel()
	fleet, first := startMixedFleet(t), writeVariants(t, 1)
	fleet.MustRun(first.buildArgs("publish", "v1", "--wait")...)
	var document struct {
		chunking.Changes

		UploadBytes int64    `json:"upload_bytes"`
		Warnings    []string `json:"warnings"`
	}
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("publish", first.h100, "--name", "v2", "--dry-run", "--json").Stdout), &document))
	require.Equal(t, chunking.Changes{AddedPaths: []string{}, ReplacedPaths: []string{"model.engine"}, RemovedPaths: []string{}}, document.Changes)
	require.Zero(t, document.UploadBytes)
	require.NotContains(t, strings.Join(document.Warnings, "\n"), "lacks the manifest")
}

func TestBaseRefusesAFileThatMayBelongToOneOfEqualVariants(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	first := variantRelease{source: WriteFiles(t, map[string][]byte{
		"engines/h100/config": []byte("old"), "engines/a100/config": []byte("old"), "engines/h100/engine": []byte("h100"), "engines/a100/engine": []byte("a100"),
	})}
	fleet.MustRun(first.buildArgs("publish", "v1")...)
	fix := WriteFiles(t, map[string][]byte{"engines/h100/config": []byte("new")})
	fleet.Run("publish", fix, "--name", "v2", "--base", "v1").RequireFailure(t, 1, `add --variant "gpu=h100:engines/h100"`)
	fleet.Run("publish", fix+"/engines/h100/config", "--name", "v2", "--base", "v1").RequireFailure(t, 1, "may belong to one")
	fleet.MustRun("publish", fix+"/engines/h100", "--name", "v2", "--base", "v1")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"engine": []byte("common")}), "--name", "v3", "--base", "v1", "--delete", "engine")
}

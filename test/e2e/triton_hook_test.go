package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mockTriton behaves as the model repository manager of Triton does in explicit mode:
//   - Loading an ensemble loads its steps, and a loaded model is reloaded only if a timestamp grew.
//   - unload_dependents unloads a step unless it was loaded by name or another ensemble uses it.
//   - An unload returns at once, and the model holds its GPU memory for a while.
//   - The index omits a model whose directory is gone.
//
// A model is a file NAME/1/model, which lists the steps of an ensemble after "steps:".
type mockTriton struct {
	mutex      sync.Mutex
	repository string
	models     map[string]*tritonModel
}

type tritonModel struct {
	Name   string `json:"name"`
	State  string `json:"state"`
	Reason string `json:"reason,omitempty"`

	content    string
	steps      []string
	modifiedAt time.Time
	isExplicit bool
	// inferenceCount restarts with each load.
	inferenceCount int
	// remainingPollCount is the number of index and load requests that an unload lasts.
	remainingPollCount int
}

func startTriton(t *testing.T, repository string) (*mockTriton, string) {
	t.Helper()
	triton := &mockTriton{repository: repository, models: map[string]*tritonModel{}}
	server := httptest.NewServer(triton)
	t.Cleanup(server.Close)
	return triton, server.URL
}

func (m *mockTriton) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var body struct {
		Parameters struct {
			UnloadsDependents bool `json:"unload_dependents"`
		}
	}
	_ = json.NewDecoder(request.Body).Decode(&body) // The body is optional.
	name := filepath.Base(filepath.Dir(request.URL.Path))
	var err error
	switch request.Method + " " + request.URL.Path {
	case "GET /v2/health/live":
	case "POST /v2/repository/index":
		err = json.NewEncoder(response).Encode(m.listModels())
	case "POST /v2/repository/models/" + name + "/unload":
		m.unloadModel(name, body.Parameters.UnloadsDependents)
	case "POST /v2/repository/models/" + name + "/load":
		m.advanceUnloads()
		err = m.loadModel(name, true)
	case "GET /v2/models/" + name + "/config":
		err = m.writeConfig(response, name)
	case "GET /v2/models/" + name + "/stats":
		if m.isReady(name) {
			fmt.Fprintf(response, `{"model_stats": [{"name": %q, "inference_count": %d}]}`, name, m.models[name].inferenceCount)
		} else {
			err = fmt.Errorf("requested model '%s' is not available", name)
		}
	case "GET /v2/models/" + name + "/ready":
		if !m.isReady(name) {
			response.WriteHeader(http.StatusBadRequest)
		}
	default:
		http.NotFound(response, request)
	}
	if err != nil {
		http.Error(response, fmt.Sprintf(`{"error":%q}`, err), http.StatusBadRequest)
	}
}

func (m *mockTriton) isReady(name string) bool {
	return m.models[name] != nil && m.models[name].State == "READY"
}

func (m *mockTriton) advanceUnloads() {
	for _, model := range m.models {
		if model.remainingPollCount--; model.State == "UNLOADING" && model.remainingPollCount < 0 {
			model.State, model.Reason = "UNAVAILABLE", "unloaded"
		}
	}
}

func (m *mockTriton) isInRepository(name string) bool {
	_, err := os.Stat(filepath.Join(m.repository, name))
	return err == nil
}

func (m *mockTriton) listModels() []any {
	m.advanceUnloads()
	index := []any{map[string]string{"name": "never-loaded"}}
	for _, name := range slices.Sorted(maps.Keys(m.models)) {
		if m.isInRepository(name) {
			index = append(index, m.models[name])
		}
	}
	return index
}

func (m *mockTriton) writeConfig(response http.ResponseWriter, name string) error {
	if !m.isReady(name) {
		return fmt.Errorf("request for unknown model: '%s' is not found", name)
	}
	var steps []any
	for _, step := range m.models[name].steps {
		steps = append(steps, map[string]any{"model_name": step, "model_version": -1})
	}
	return json.NewEncoder(response).Encode(map[string]any{"name": name, "ensemble_scheduling": map[string]any{"step": steps}})
}

func (m *mockTriton) unloadModel(name string, unloadsDependents bool) {
	if !m.isReady(name) {
		return
	}
	model := m.models[name]
	model.State, model.remainingPollCount = "UNLOADING", 1
	if !m.isInRepository(name) {
		model.remainingPollCount = 3 // it outlasts the models that the index shows
	}
	for _, step := range model.steps {
		isShared := false
		for _, other := range m.models {
			isShared = isShared || other.State == "READY" && slices.Contains(other.steps, step)
		}
		if unloadsDependents && !isShared && !m.models[step].isExplicit {
			m.unloadModel(step, true)
		}
	}
}

func (m *mockTriton) loadModel(name string, isExplicit bool) error {
	model := &tritonModel{Name: name, State: "READY", isExplicit: isExplicit}
	directory := os.DirFS(filepath.Join(m.repository, name))
	content, readErr := fs.ReadFile(directory, "1/model")
	info, statErr := fs.Stat(directory, "1/model")
	if errors.Join(readErr, statErr) != nil {
		return fmt.Errorf("failed to load '%s', failed to poll from model repository", name)
	}
	_, steps, _ := strings.Cut(string(content), "steps:")
	model.content, model.steps, model.modifiedAt = string(content), strings.Fields(steps), info.ModTime()
	for _, step := range model.steps {
		if err := m.loadModel(step, false); err != nil {
			return err
		}
	}
	if m.isReady(name) && !model.modifiedAt.After(m.models[name].modifiedAt) {
		return nil
	}
	for _, other := range m.models {
		if other.State == "UNLOADING" {
			model.Reason = "Internal: CUDA out of memory"
		}
	}
	if model.content == "corrupt" {
		model.Reason = `Internal: cannot parse {"name":"x"}`
	}
	if m.models[name] = model; model.Reason != "" {
		model.State = "UNAVAILABLE"
		return fmt.Errorf("load failed for model '%s': %s", name, model.Reason)
	}
	return nil
}

// listServedVersions returns the first word of each ready model, by name.
func (m *mockTriton) listServedVersions() map[string]string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	versions := map[string]string{}
	for name, model := range m.models {
		if m.isReady(name) {
			versions[name], _, _ = strings.Cut(model.content, " ")
		}
	}
	return versions
}

func buildTritonRelease(version string) map[string][]byte {
	return map[string][]byte{
		"transcribe/1/model":   []byte(version + " steps: encoder decoder"),
		"translate/1/model":    []byte(version + " steps: encoder"),
		"encoder/1/model":      []byte(version),
		"decoder/1/model":      []byte(version),
		"vad/1/model":          []byte(version),
		"never-loaded/1/model": []byte(version),
	}
}

func TestTritonHookReloadsAfterPublishAndRollback(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	triton, url := startTriton(t, filepath.Join(fleet.directory, "agent-1", "current"))
	fleet.StartAgent("ams", "r1", "--activation-hook", fmt.Sprintf("'%s' transcribe %s", findHook(t, "reload-triton"), url))

	for _, name := range []string{"v1", "v2"} {
		fleet.MustRun("publish", WriteFiles(t, buildTritonRelease(name)), "--name", name, "--wait")
		require.Equal(t, map[string]string{"transcribe": name, "encoder": name, "decoder": name}, triton.listServedVersions())
	}
	expected := map[string]string{"transcribe": "v1", "encoder": "v1", "decoder": "v1"}
	fleet.MustRun("rollback", "v1", "--wait")
	require.Equal(t, expected, triton.listServedVersions())

	fleet.Run("publish", WriteRelease(t, 3, smallSize), "--name", "no-model", "--wait").RequireFailure(t, 1, "failed to load 'transcribe'")
	fleet.MustRun("rollback", "v1", "--wait")
	require.Equal(t, expected, triton.listServedVersions())
}

func TestTritonHookRollsBackEveryLoadedModel(t *testing.T) {
	t.Parallel()
	tests := map[string]struct {
		hookModels, otherModels, expectedModels []string
		corruptPath                             string
	}{
		"several models":      {[]string{"translate", "vad"}, nil, []string{"translate", "encoder", "vad"}, ""},
		"step loaded by name": {[]string{"translate"}, []string{"encoder"}, []string{"translate", "encoder"}, ""},
		"shared step":         {[]string{"translate"}, []string{"transcribe"}, []string{"translate", "transcribe", "encoder", "decoder"}, ""},
		"other model failed":  {[]string{"translate"}, []string{"vad"}, []string{"translate", "encoder", "vad"}, "vad/1/model"},
		"named model failed":  {[]string{"translate"}, []string{"vad"}, []string{"translate", "encoder", "vad"}, "encoder/1/model"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newerFiles := buildTritonRelease("v2")
			if test.corruptPath != "" {
				newerFiles[test.corruptPath] = []byte("corrupt")
			}
			older, newer := WriteFiles(t, buildTritonRelease("v1")), WriteFiles(t, newerFiles)
			triton, url := startTriton(t, older)
			for _, model := range test.otherModels {
				require.NoError(t, triton.loadModel(model, true))
			}
			activateRelease := func(directory string) (string, error) {
				triton.mutex.Lock()
				triton.repository = directory
				triton.mutex.Unlock()
				return runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + directory}, slices.Concat(test.hookModels, []string{url})...)
			}

			output, err := activateRelease(newer)
			require.Equal(t, test.corruptPath != "", err != nil, output)
			output, err = activateRelease(older)
			require.NoError(t, err, output)
			expected := map[string]string{}
			for _, model := range test.expectedModels {
				expected[model] = "v1"
			}
			require.Equal(t, expected, triton.listServedVersions())
		})
	}
}

func TestTritonHookWaitsForTheMemoryOfRenamedStep(t *testing.T) {
	t.Parallel()
	for _, loadedModels := range [][]string{{"translate"}, {"encoder", "translate"}} {
		triton, url := startTriton(t, WriteFiles(t, buildTritonRelease("v1")))
		for _, model := range loadedModels {
			require.NoError(t, triton.loadModel(model, true))
		}
		triton.mutex.Lock()
		triton.repository = WriteFiles(t, map[string][]byte{"translate/1/model": []byte("v2 steps: conformer"), "conformer/1/model": []byte("v2")})
		triton.mutex.Unlock()
		output, err := runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + triton.repository}, "translate", url)
		require.NoError(t, err, output)
		require.Equal(t, map[string]string{"translate": "v2", "conformer": "v2"}, triton.listServedVersions())
	}
}

func TestTritonHookUnloadsTheStepsOfAFailedRelease(t *testing.T) {
	t.Parallel()
	older := WriteFiles(t, buildTritonRelease("v1"))
	newer := WriteFiles(t, map[string][]byte{"translate/1/model": []byte("v2 steps: conformer joiner"), "conformer/1/model": []byte("v2"), "joiner/1/model": []byte("corrupt")})
	triton, url := startTriton(t, older)
	for _, directory := range []string{older, newer, older} {
		triton.mutex.Lock()
		triton.repository = directory
		triton.mutex.Unlock()
		output, err := runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + directory}, "translate", url)
		require.Equal(t, directory == newer, err != nil, output)
	}
	require.Equal(t, map[string]string{"translate": "v1", "encoder": "v1"}, triton.listServedVersions())
}

func TestTritonHookRequiresNoModelThatOnlyAFailedReleaseUsed(t *testing.T) {
	t.Parallel()
	files, releasesDirectory := buildTritonRelease("v1"), t.TempDir()
	older, newer := filepath.Join(releasesDirectory, "v1"), filepath.Join(releasesDirectory, "v2")
	files["conformer/1/model"] = []byte("corrupt")
	require.NoError(t, os.Symlink(WriteFiles(t, files), older))
	files["translate/1/model"] = []byte("v2 steps: conformer")
	require.NoError(t, os.Symlink(WriteFiles(t, files), newer))
	triton, url := startTriton(t, older)
	for _, directory := range []string{older, newer, older, older} {
		triton.mutex.Lock()
		triton.repository = directory
		triton.mutex.Unlock()
		output, err := runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + directory}, "translate", url)
		require.Equal(t, directory == newer, err != nil, output)
	}
	require.Equal(t, map[string]string{"translate": "v1", "encoder": "v1"}, triton.listServedVersions())
}

func TestTritonHookRequiresNoStepThatTheReleaseDoesNotUse(t *testing.T) {
	t.Parallel()
	releasesDirectory := t.TempDir()
	triton, url := startTriton(t, releasesDirectory)
	for index, release := range []struct {
		steps, corruptModel string
		isFailureExpected   bool
	}{{"encoder", "decoder", false}, {"decoder", "encoder", false}, {"encoder vad", "vad", true}, {"decoder", "encoder", false}} {
		files, directory := buildTritonRelease("v1"), filepath.Join(releasesDirectory, fmt.Sprint("v", index))
		files["translate/1/model"], files[release.corruptModel+"/1/model"] = []byte("v1 steps: "+release.steps), []byte("corrupt")
		require.NoError(t, os.Symlink(WriteFiles(t, files), directory))
		triton.mutex.Lock()
		triton.repository = directory
		triton.mutex.Unlock()
		output, err := runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + directory}, "translate", url)
		require.Equal(t, release.isFailureExpected, err != nil, output)
	}
	require.Equal(t, map[string]string{"translate": "v1", "decoder": "v1"}, triton.listServedVersions())
}

// newTritonActivator returns a function that runs the hook on a release whose ensemble has steps, and whose corruptModel, if any, cannot load.
func newTritonActivator(t *testing.T) (activateRelease func(steps, corruptModel string) (string, error), _ *mockTriton) {
	t.Helper()
	releasesDirectory, releaseCount := t.TempDir(), 0
	triton, url := startTriton(t, releasesDirectory)
	return func(steps, corruptModel string) (string, error) {
		releaseCount++
		files, directory := buildTritonRelease("v1"), filepath.Join(releasesDirectory, fmt.Sprint("v", releaseCount))
		if files["translate/1/model"] = []byte("v1 steps: " + steps); corruptModel != "" {
			files[corruptModel+"/1/model"] = []byte("corrupt")
		}
		require.NoError(t, os.Symlink(WriteFiles(t, files), directory))
		triton.mutex.Lock()
		triton.repository = directory
		triton.mutex.Unlock()
		return runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + directory}, "translate", url)
	}, triton
}

func TestTritonHookReloadsAFormerStepAfterAFailedRun(t *testing.T) {
	t.Parallel()
	activateRelease, triton := newTritonActivator(t)
	output, err := activateRelease("encoder vad", "")
	require.NoError(t, err, output)
	_, err = activateRelease("encoder", "encoder")
	require.Error(t, err)
	output, err = activateRelease("encoder", "")
	require.NoError(t, err, output)
	require.Contains(t, triton.listServedVersions(), "vad")
}

func TestTritonHookRequiresNoStepOfAnOlderRelease(t *testing.T) {
	t.Parallel()
	activateRelease, _ := newTritonActivator(t)
	for _, steps := range []string{"encoder", "decoder", "decoder"} {
		output, err := activateRelease(steps, "")
		require.NoError(t, err, output)
	}
	output, err := activateRelease("decoder", "encoder")
	require.NoError(t, err, output)
}

func TestTritonHookRequiresAFormerStepThatClientsHaveCalled(t *testing.T) {
	t.Parallel()
	activateRelease, triton := newTritonActivator(t)
	for _, steps := range []string{"encoder", "decoder"} {
		output, err := activateRelease(steps, "")
		require.NoError(t, err, output)
	}
	triton.mutex.Lock()
	triton.models["encoder"].inferenceCount = 10
	triton.mutex.Unlock()
	output, err := activateRelease("decoder", "encoder")
	require.Error(t, err)
	require.Contains(t, output, "encoder/load")
}

// blockPendingList makes every write of the hook's list for the Triton at url fail, as on a full disk.
func blockPendingList(t *testing.T, releasesDirectory, url string) {
	t.Helper()
	name := ".reload-triton-default=" + strings.TrimPrefix(url, "http://")
	require.NoError(t, os.Symlink(filepath.Join("absent", "list"), filepath.Join(releasesDirectory, name)))
}

func TestTritonHookKeepsAModelThatItCannotRecord(t *testing.T) {
	t.Parallel()
	files, releasesDirectory := buildTritonRelease("v1"), t.TempDir()
	older, newer := filepath.Join(releasesDirectory, "v1"), filepath.Join(releasesDirectory, "v2")
	require.NoError(t, os.Symlink(WriteFiles(t, files), older))
	files["encoder/1/model"] = []byte("corrupt")
	require.NoError(t, os.Symlink(WriteFiles(t, files), newer))
	triton, url := startTriton(t, older)
	blockPendingList(t, releasesDirectory, url)
	require.NoError(t, triton.loadModel("vad", true))
	for _, directory := range []string{newer, older} {
		triton.mutex.Lock()
		triton.repository = directory
		triton.mutex.Unlock()
		output, err := runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + directory}, "translate", url)
		require.Equal(t, directory == newer, err != nil, output)
	}
	require.Equal(t, map[string]string{"translate": "v1", "encoder": "v1", "vad": "v1"}, triton.listServedVersions())
}

func TestKilledTritonHookKeepsAModelOnAFullDisk(t *testing.T) {
	t.Parallel()
	releasesDirectory := t.TempDir()
	directory := filepath.Join(releasesDirectory, "v1")
	require.NoError(t, os.Symlink(WriteFiles(t, buildTritonRelease("v1")), directory))
	triton, url := startTriton(t, directory)
	blockPendingList(t, releasesDirectory, url)
	require.NoError(t, triton.loadModel("vad", true))
	curlPath, err := exec.LookPath("curl")
	require.NoError(t, err)
	// The shell writes its ID, since the parent of curl may be a subshell.
	idPath := filepath.Join(t.TempDir(), "id")
	searchPath := buildSearchPath(t, map[string]string{"curl": `case "$*" in */load) read -r id <` + idPath + `; kill -KILL "$id"; exit 1;; esac; exec ` + curlPath + ` "$@"`})
	environment := []string{"RACKSWARM_RELEASE_PATH=" + directory}
	killed := exec.CommandContext(t.Context(), "/bin/sh", "-c", `echo $$ >"$0"; exec "$@"`, idPath, findHook(t, "reload-triton"), "translate", url)
	killed.Env = slices.Concat(searchPath, environment)
	require.ErrorContains(t, killed.Run(), "killed")
	require.NotContains(t, triton.listServedVersions(), "vad")
	markerPaths, err := filepath.Glob(filepath.Join(releasesDirectory, "*@*"))
	require.NoError(t, err)
	require.NotEmpty(t, markerPaths, "blockPendingList has missed the list")
	output, err := runHook(t, "reload-triton", environment, "translate", url)
	require.NoError(t, err, output)
	require.Contains(t, triton.listServedVersions(), "vad")
	markerPaths, err = filepath.Glob(filepath.Join(releasesDirectory, "*@*"))
	require.NoError(t, err)
	require.Empty(t, markerPaths)
}

func TestTritonHookRestoresAModelOnlyOnTheTritonThatHadIt(t *testing.T) {
	t.Parallel()
	files, releasesDirectory := buildTritonRelease("v1"), t.TempDir()
	older, newer := filepath.Join(releasesDirectory, "v1"), filepath.Join(releasesDirectory, "v2")
	require.NoError(t, os.Symlink(WriteFiles(t, files), older))
	files["encoder/1/model"] = []byte("corrupt")
	require.NoError(t, os.Symlink(WriteFiles(t, files), newer))
	first, firstURL := startTriton(t, older)
	second, secondURL := startTriton(t, older)
	require.NoError(t, second.loadModel("vad", true))
	for _, call := range []struct {
		triton         *mockTriton
		url, directory string
	}{{second, secondURL, newer}, {first, firstURL, older}, {second, secondURL, older}} {
		call.triton.mutex.Lock()
		call.triton.repository = call.directory
		call.triton.mutex.Unlock()
		output, err := runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + call.directory}, "translate", call.url)
		require.Equal(t, call.directory == newer, err != nil, output)
	}
	require.NotContains(t, first.listServedVersions(), "vad")
	require.Contains(t, second.listServedVersions(), "vad")
}

func TestTritonHookAdoptsTheListOfAnEarlierVersionOnce(t *testing.T) {
	t.Parallel()
	releasesDirectory := t.TempDir()
	directory := filepath.Join(releasesDirectory, "v1")
	require.NoError(t, os.Symlink(WriteFiles(t, buildTritonRelease("v1")), directory))
	require.NoError(t, os.WriteFile(filepath.Join(releasesDirectory, ".reload-triton-default"), []byte(" vad"), 0o600))
	for _, expected := range []string{"v1", ""} {
		triton, url := startTriton(t, directory)
		output, err := runHook(t, "reload-triton", []string{"RACKSWARM_RELEASE_PATH=" + directory}, "translate", url)
		require.NoError(t, err, output)
		require.Equal(t, expected, triton.listServedVersions()["vad"])
	}
}

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mockTriton follows Triton's documentation of explicit model control, for one
// model called whisper. It reloads a loaded model only if its file is newer.
type mockTriton struct {
	mutex      sync.Mutex
	repository string
	model      []byte // nil while unloaded
	modifiedAt time.Time
}

func (m *mockTriton) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var err error
	switch route := request.Method + " " + request.URL.Path; route {
	case "GET /v2/health/live":
	case "POST /v2/repository/models/whisper/unload":
		m.model = nil
	case "POST /v2/repository/models/whisper/load":
		err = m.loadModel()
	case "GET /v2/models/whisper/ready":
		if m.model == nil {
			response.WriteHeader(http.StatusBadRequest)
		}
	default:
		err = fmt.Errorf("unknown route %s", route)
	}
	if err != nil {
		http.Error(response, fmt.Sprintf(`{"error":%q}`, err), http.StatusBadRequest)
	}
}

func (m *mockTriton) loadModel() error {
	path := filepath.Join(m.repository, "whisper", "1", "model.onnx")
	info, err := os.Stat(path)
	if err != nil {
		return fmt.Errorf("failed to load 'whisper': %w", err)
	}
	if m.model == nil || info.ModTime().After(m.modifiedAt) {
		m.modifiedAt = info.ModTime()
		m.model, err = os.ReadFile(path)
	}
	return err
}

func (m *mockTriton) getModel() string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return string(m.model)
}

func TestTritonHookReloadsAfterPublishAndRollback(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the hook requires curl")
	}
	hookPath, err := filepath.Abs("../../packaging/hooks/reload-triton")
	require.NoError(t, err)
	fleet := StartFleet(t, 0)
	triton := &mockTriton{repository: filepath.Join(fleet.directory, "agent-1", "current")}
	server := httptest.NewServer(triton)
	defer server.Close()
	fleet.StartAgent("ams", "r1", "--activation-hook", fmt.Sprintf("'%s' whisper %s", hookPath, server.URL))

	for _, name := range []string{"v1", "v2"} {
		fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"whisper/1/model.onnx": []byte(name)}), "--name", name, "--wait")
		require.Equal(t, name, triton.getModel())
	}
	fleet.MustRun("rollback", "v1", "--wait")
	require.Equal(t, "v1", triton.getModel())

	fleet.Run("publish", WriteRelease(t, 3, smallSize), "--name", "no-model", "--wait").RequireFailure(t, 1, "failed to load 'whisper'")
	fleet.MustRun("rollback", "v1", "--wait")
	require.Equal(t, "v1", triton.getModel())
}

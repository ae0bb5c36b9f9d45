package cli

import (
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKubernetesTopologyReplacesOutputOnlyOnSuccess(t *testing.T) {
	for name, testCase := range map[string]struct{ body, expectedOutput, expectedError string }{
		"labels":       {body: `{"metadata":{"labels":{"s":"ams","r":"1.10"}}}`, expectedOutput: "rack = '1.10'\nsite = 'ams'\n"},
		"copied label": {body: `{"metadata":{"labels":{"r":"r1","nvidia.com/gpu.product":"H100"}}}`, expectedOutput: "label = ['gpu=H100']\nrack = 'r1'\nsite = 'main'\n"},
		"pod":          {body: `{"metadata":{"labels":{"p":"p2","r":"r1"}}}`, expectedOutput: "rack = 'p2/r1'\nsite = 'main'\n"},
		"default site": {body: `{"metadata":{"labels":{"r":"r1"}}}`, expectedOutput: "rack = 'r1'\nsite = 'main'\n"},
		"empty label":  {body: `{"metadata":{"labels":{"r":""}}}`, expectedOutput: "previous", expectedError: "--default-rack"},
		"truncated":    {body: `{"metadata":{"labels":{"r":"r1"`, expectedOutput: "previous", expectedError: "decode the response"},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, testCase.body) }))
			defer server.Close()
			host, port, err := net.SplitHostPort(server.Listener.Addr().String())
			require.NoError(t, err)
			t.Setenv("KUBERNETES_SERVICE_HOST", host)
			t.Setenv("KUBERNETES_SERVICE_PORT", port)
			directory := t.TempDir()
			authorityPEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
			for fileName, content := range map[string]string{"ca.crt": string(authorityPEM), "token": "dummy", "output": "previous"} {
				require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte(content), 0o600))
			}
			command := kubernetesTopologyCommand{
				NodeName: "node-1", OutputFile: filepath.Join(directory, "output"), SiteLabel: "s", RackLabel: "r", PodLabel: "p", DefaultSite: "main", ServiceAccountDir: directory,
				CopyLabel: []string{"gpu=nvidia.com/gpu.product"},
			}

			err = command.Run(t.Context(), &environment{stdout: io.Discard})

			if testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
			actual, err := os.ReadFile(command.OutputFile)
			require.NoError(t, err)
			require.Equal(t, testCase.expectedOutput, string(actual))
		})
	}
}

package remotesource

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOutputOfACredentialProcessIsNotQuoted(t *testing.T) {
	openTestBucket(t, newListingHandler(""), http.NotFound)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	const document = `{"Version": 1, "AccessKeyId": "key", "SecretAccessKey": "SECRET"%s}`
	for output, expectedText := range map[string]string{
		fmt.Sprintf(document, ""):                             "",
		"notice " + fmt.Sprintf(document, ""):                 "credential_process has not printed valid credentials",
		fmt.Sprintf(document, `, "Expiration": "2027-01-11"`): "credential_process has not printed valid credentials",
	} {
		path := writeFiles(t, map[string]string{"output": output}) + "/output"
		t.Setenv("AWS_CONFIG_FILE", writeFiles(t, map[string]string{"config": "[default]\ncredential_process = cat " + path})+"/config")
		_, err := openS3Bucket(t.Context(), "s3://models/run")
		if expectedText == "" {
			require.NoError(t, err)
			continue
		}
		require.ErrorContains(t, err, expectedText)
		require.NotContains(t, err.Error(), "SECRET")
	}
}

func TestCancellationEndsTheWaitForAChildOfACredentialHelper(t *testing.T) {
	address, directory := startServer(t, mockRegistry{}.ServeHTTP, nil), t.TempDir()
	pipePath := filepath.Join(directory, "pipe")
	require.NoError(t, unix.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "docker-credential-blocked"), []byte("#!/bin/sh\ncat "+pipePath+"\nexit 1\n"), 0o700))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
	t.Setenv("DOCKER_CONFIG", writeFiles(t, map[string]string{"config.json": fmt.Sprintf(`{"credHelpers": {%q: "blocked"}}`, address)}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := OpenBucket(ctx, "oci://"+address+"/speech:v1", Options{UsesPlainHTTP: true})
		result <- err
	}()
	pipe, err := os.OpenFile(pipePath, os.O_WRONLY, 0) // returns once the child has started
	require.NoError(t, err)
	defer pipe.Close()
	cancel()
	select {
	case err := <-result:
		require.ErrorIs(t, err, context.Canceled)
	case <-time.After(time.Minute):
		require.Fail(t, "OpenBucket has not returned after its cancellation")
	}
}

func TestResetWithinATokenResponseIsRepeated(t *testing.T) {
	registry := mockRegistry{}
	registry.addManifest("layers", registry.addBlob("", testWeights, map[string]string{ocispec.AnnotationTitle: "weights"}))
	var isReset atomic.Bool
	source := startRegistry(t, registry, "", func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path != "/token" || isReset.Swap(true) {
			next.ServeHTTP(writer, request)
			return
		}
		connection, _, err := http.NewResponseController(writer).Hijack()
		if assert.NoError(t, err) {
			// Linux delivers the queued headers before it reports the reset.
			fmt.Fprint(connection, "HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{")
			assert.NoError(t, connection.(*net.TCPConn).SetLinger(0))
			assert.NoError(t, connection.Close())
		}
	})
	requireFiles(t, source+":v1", Options{UsesPlainHTTP: true}, map[string]string{"weights": testWeights})
	require.True(t, isReset.Load())
}

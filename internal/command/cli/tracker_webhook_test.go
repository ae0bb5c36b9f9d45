package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWebhookTokenFromAPipeIsReadOnce(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.WriteString("token")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	_, err = webhookFlags{Webhook: "http://127.0.0.1:0", WebhookTokenFile: fmt.Sprint("/dev/fd/", reader.Fd())}.loadWebhook()
	require.NoError(t, err)
}

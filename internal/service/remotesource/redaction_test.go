package remotesource

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecretThatStartsLikeAPortIsRedacted(t *testing.T) {
	for argument, expected := range map[string]string{
		"s3://KEY:12/SECRET@bucket/prefix": "s3://bucket/prefix",
		"gs://KEY:12/SECRET@bucket/prefix": "gs://bucket/prefix",
		"oci://host:5000/model@sha256:ab":  "oci://host:5000/model@sha256:ab",
	} {
		require.Equal(t, expected, RedactArgument(argument))
	}
}

func TestPasswordThatStartsLikeAPortIsRedactedInAnHTTPSURL(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	closed := httptest.NewServer(http.NotFoundHandler())
	closed.Close()
	for _, source := range []string{"/SECRET@host/model.bin", "/SECRET?SECRET@host/model.bin", "/SECRET@SECRET@host/"} {
		require.Equal(t, "https://...", RedactArgument("https://user:12"+source))
		require.Equal(t, "oci://...", RedactArgument("oci://user:12"+source))
		_, err := openDownload(t.Context(), server.URL+source, strings.Repeat("0", 64))
		require.Error(t, err)
		require.NotContains(t, err.Error(), "SECRET")
		_, err = closed.Client().Get(closed.URL + source) //nolint:bodyclose // There is no response.
		require.NotContains(t, redactedError{err}.Error(), "SECRET")
	}
}

package remotesource

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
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
	actual := RedactArgument("https://user:12/SECRET@host/model.bin")
	knownissue.ExpectFailure(t, "an unescaped password of digits, a slash and more is printed as a port and a path", strings.Contains(actual, "SECRET"))
}

package remotesource

import (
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

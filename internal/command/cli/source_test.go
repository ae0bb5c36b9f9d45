package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsageErrorHidesTheCredentialsOfAURL(t *testing.T) {
	var output strings.Builder
	exitCode := runCommand(t.Context(), []string{"publish", "--json", "v1", "https://ci:secret@localhost/model?signature=secret"}, &output, &output)
	require.Equal(t, exitUsage, exitCode)
	require.Contains(t, output.String(), "https://localhost/model")
	require.NotContains(t, output.String(), "secret")
}

func TestMalformedURLIsNotPrinted(t *testing.T) {
	flags := []string{"--name", "v1", "--credentials", "absent", "--tracker", "localhost:1"}
	for _, source := range []string{"https:/ci:secret@localhost/model", " s3://key:secret@models/v1", `https://ci:a"secret@localhost/a?b="secret#secret`, "s3://key:a/secret@models/v1"} {
		for _, args := range [][]string{{"publish", source}, {"publish", "v1", source}, {"publish", "v1", "--timeout=" + source}} {
			var output strings.Builder
			exitCode := runCommand(t.Context(), append(args, flags...), &output, &output)
			require.NotContains(t, output.String(), "secret", args)
			require.True(t, exitCode == exitUsage || strings.HasPrefix(source, "s3:"), "%q: %s", args, &output)
		}
	}
}

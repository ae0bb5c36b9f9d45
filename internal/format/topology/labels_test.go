package topology

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseLabelsReturnsCanonicalSet(t *testing.T) {
	actual, err := ParseLabels(" nvidia.com/gpu.product = H100-SXM ,cuda=12.4", "cuda=12.4")
	require.NoError(t, err)
	require.Equal(t, Labels("cuda=12.4,nvidia.com/gpu.product=H100-SXM"), actual)
}

func TestParseLabelsRejectsInvalidText(t *testing.T) {
	for text, expected := range map[string]string{
		"": "expected KEY=VALUE", "gpu": "expected KEY=VALUE", "gpu=": "expected KEY=VALUE", "gpu=a b": "expected KEY=VALUE", "a=b,": "expected KEY=VALUE",
		"gpu=a,gpu=b": "two values", "a=" + strings.Repeat("b", MaxLabelsSize): "exceed the limit",
	} {
		_, err := ParseLabels(text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestIncludesComparesWholePairs(t *testing.T) {
	for subset, expected := range map[Labels]bool{"": true, "gpu=h100": true, "cuda=12,gpu=h100": true, "gpu=h10": false, "pu=h100": false, "cuda=11,gpu=h100": false} {
		require.Equal(t, expected, Labels("cuda=12,gpu=h100").Includes(subset), subset)
	}
}

func FuzzParseLabels(f *testing.F) {
	f.Add("gpu=h100, cuda=12")
	f.Fuzz(func(t *testing.T, text string) {
		expected, _ := ParseLabels(text) // empty after an error
		require.NoError(t, expected.Validate())
		encoded, err := json.Marshal(expected)
		require.NoError(t, err)
		var actual Labels
		require.NoError(t, json.Unmarshal(encoded, &actual))
		require.Equal(t, expected, actual)
	})
}

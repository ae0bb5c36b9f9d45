package scenario

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMixesAreReproducibleAndCoverEveryCondition(t *testing.T) {
	var descriptions string
	for seed := range 60 {
		name := MixPrefix + strconv.Itoa(seed)
		loaded, err := Load(name, "")
		require.NoError(t, err)
		again, err := Load(name, "")
		require.NoError(t, err)
		require.Equal(t, loaded, again)
		limit := loaded.Steps[len(loaded.Steps)-1].Max["path_bounds"]
		require.GreaterOrEqual(t, limit, plainShare*mixCleanTarget, name)
		require.Less(t, limit, 2.0, name)
		descriptions += loaded.Description
	}
	for expected := range strings.SplitSeq("spine,150ms,1% loss,jitter,undeclared,one rack,own rack,labeled as,hidden,mixed ports,slow ports,NAT,dials out,1 MiB,late,delta", ",") {
		require.Contains(t, descriptions, expected)
	}
}

package objectstore

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

func TestListingOutlastsAResponseThatEndsWithinACharacter(t *testing.T) {
	var requestCount atomic.Int32
	_, err := listObjects(t, openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if index := requestCount.Add(1) - 1; index > 0 && index <= maxListAttemptCount { // The first request is that of OpenBucket.
			fmt.Fprint(writer, "<ListBucketResult><Contents><Key>run/\xc3")
			return
		}
		newListingHandler("<Contents><Key>run/ü</Key></Contents>")(writer, request)
	}, http.NotFound))
	if err != nil {
		require.ErrorContains(t, err, "invalid UTF-8")
	}
	knownissue.ExpectFailure(t, "a listing that ends within a UTF-8 character is not repeated", err != nil)
}

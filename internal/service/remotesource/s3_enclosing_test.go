package remotesource

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
)

func TestUnlistedParentOfAPrefixIsNoError(t *testing.T) {
	for name, serveParent := range map[string]http.HandlerFunc{
		"denied":           func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) },
		"without elements": newListingHandler(""),
		"longer key":       newListingHandler("<Contents><Key>marker.old</Key><Size>1</Size></Contents>"),
	} {
		bucket := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Get("prefix") == "marker" {
				serveParent(writer, request)
			} else {
				newListingHandler("<KeyCount>0</KeyCount>")(writer, request)
			}
		}, http.NotFound)
		objects, err := bucket.ListEnclosingObjects(t.Context(), "marker")
		require.NoError(t, err, name)
		require.Empty(t, objects, name)
	}
}

func TestUnreadableCheckpointMetadataAboveAPrefixIsNoError(t *testing.T) {
	bucket := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		key := request.URL.Query().Get("prefix")
		if key == "run/" {
			key += "model"
		}
		newListingHandler("<Contents><Key>"+key+`</Key><Size>10000</Size><ETag>"v1"</ETag></Contents>`)(writer, request)
	}, newObjectHandler(testContent, `"v1"`, ""))
	_, err := chunking.ListBucket(t.Context(), bucket, chunking.ListOptions{})
	require.NoError(t, err)
}

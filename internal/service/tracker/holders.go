package tracker

import (
	"context"
	"fmt"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/trackerpb"
)

// listHolders includes the servers that are down.
func (t *Tracker) listHolders(_ context.Context, request *trackerpb.HoldersRequest) (*trackerpb.Holders, error) {
	if size := len(request.GetManifestDigest()); size != len(manifest.Digest{}) {
		return nil, fmt.Errorf("manifest_digest has %d bytes, expected %d", size, len(manifest.Digest{}))
	}
	response := &trackerpb.Holders{}
	for _, server := range t.GetSnapshot().ListServers(request.GetChannel()) {
		if server.IsHolder(request.GetChannel(), manifest.Digest(request.GetManifestDigest())) {
			response.NodeNames = append(response.NodeNames, server.Name)
		}
	}
	return response, nil
}

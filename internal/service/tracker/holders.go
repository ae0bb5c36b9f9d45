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
	response, snapshot, digest := &trackerpb.Holders{}, t.GetSnapshot(), manifest.Digest(request.GetManifestDigest())
	if request.GetSelectsOrigins() {
		for index := range snapshot.Nodes {
			if node := &snapshot.Nodes[index]; node.IsOrigin && node.IsReachable && node.Report.IsReady && node.IsHolder("", digest) {
				response.NodeNames = append(response.NodeNames, node.Name)
			}
		}
		return response, nil
	}
	for _, server := range snapshot.ListServers(request.GetChannel()) {
		if request.GetFindsDownloader() && !snapshot.IsAbsent(server) && server.IsDownloading(request.GetChannel(), digest) {
			return &trackerpb.Holders{NodeNames: []string{server.Name}}, nil
		}
		if !request.GetFindsDownloader() && server.IsHolder(request.GetChannel(), digest) {
			response.NodeNames = append(response.NodeNames, server.Name)
		}
	}
	return response, nil
}

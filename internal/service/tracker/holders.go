package tracker

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/trackerpb"
	holders "rackswarm/internal/service/replica"
)

// listHolders includes the servers that are down.
func (t *Tracker) listHolders(ctx context.Context, request *trackerpb.HoldersRequest) (*trackerpb.Holders, error) {
	if size := len(request.GetManifestDigest()); size != len(manifest.Digest{}) {
		return nil, fmt.Errorf("manifest_digest has %d bytes, expected %d", size, len(manifest.Digest{}))
	}
	response, snapshot, digest := &trackerpb.Holders{}, t.GetSnapshot(), manifest.Digest(request.GetManifestDigest())
	if request.GetSelectsOrigins() {
		return t.rereadOrigins(ctx, snapshot, digest), nil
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

// rereadOrigins answers for the origins that a server cannot dial. Their reports do not suffice, since a copy may have rotted.
func (t *Tracker) rereadOrigins(ctx context.Context, snapshot *fleetstatus.Snapshot, digest manifest.Digest) *trackerpb.Holders {
	ctx, cancel := context.WithTimeout(ctx, holders.MaxRereadWait)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	response := &trackerpb.Holders{}
	for index := range snapshot.Nodes {
		node := &snapshot.Nodes[index]
		if !node.IsOrigin || !node.Report.IsReady || !node.IsHolder("", digest) {
			continue
		}
		requests.Go(func() {
			isIntact, err := t.requestReread(ctx, node.Name, &trackerpb.Reread{ManifestDigest: digest[:], PrecedesDeletion: true})
			mutex.Lock()
			defer mutex.Unlock()
			if isIntact {
				response.NodeNames = append(response.NodeNames, node.Name)
			} else if errors.Is(err, context.DeadlineExceeded) {
				response.RereadingNames = append(response.RereadingNames, node.Name)
			}
		})
	}
	requests.Wait()
	return response
}

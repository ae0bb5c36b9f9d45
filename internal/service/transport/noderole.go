package transport

import (
	"context"
	"net/http"
)

// CheckPeerIsNode returns status 403 if the client of the request of ctx has other than node credentials.
// Every handler that takes a record in its request as committed must call it.
func CheckPeerIsNode(ctx context.Context) error {
	if err := GetPeer(ctx).CheckNodeRole(); err != nil {
		return NewStatusError(http.StatusForbidden, "%v", err)
	}
	return nil
}

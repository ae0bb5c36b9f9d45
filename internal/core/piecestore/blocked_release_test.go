package piecestore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/test/knownissue"
)

func TestMeasuredSpaceOmitsThatOfAPinnedReleaseWhichDoesNotFitYet(t *testing.T) {
	o, consent := newFullOrigin(t), retention.EvictionConsent{IsGranted: true}
	pinned := newSizedRelease(100, 30)
	totalBytes := o.MeasureUploadSpace(consent)
	require.Greater(t, totalBytes, pinned.GetSizeBytes())
	o.addEntry(pinned, retention.ClassPinned)
	require.ErrorIs(t, o.openTestView(pinned.Manifest).Reserve(), syscall.ENOSPC)
	knownissue.ExpectFailure(t, "the space for an upload includes what a pinned release takes after the upload's first eviction",
		o.MeasureUploadSpace(consent) > totalBytes-pinned.GetSizeBytes()/2)
}

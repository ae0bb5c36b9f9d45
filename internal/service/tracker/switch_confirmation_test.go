package tracker

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/trackerpb"
)

func TestSwitchIsConfirmedOnlyByAReadThatFollowsItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, readResults := newFixture(t), make(chan error)
		server := f.startFleet(1)[0]
		go f.runSwitchConfirmations(t.Context(), func(context.Context, []*trackerpb.Member) error { return <-readResults })
		sendRequest := func(number uint64) {
			require.NoError(t, f.handleMessage(server.session, &trackerpb.NodeMessage{ConfirmationNumber: number}, time.Now()))
			synctest.Wait()
		}
		finishRead := func(result error) *trackerpb.TrackerMessage {
			readResults <- result
			synctest.Wait()
			message, err := f.takeMessage(server.session)
			require.NoError(t, err)
			return message
		}
		sendRequest(1)
		require.Zero(t, finishRead(context.DeadlineExceeded).GetConfirmationNumber(), "the tracker has no leader")
		sendRequest(1)
		sendRequest(2)
		f.publish("v1")
		answer := finishRead(nil)
		require.EqualValues(t, 1, answer.GetConfirmationNumber())
		require.NotEmpty(t, slices.Concat(answer.GetCompressedEnvelope(), answer.GetRecordPatch()))
		require.EqualValues(t, 2, finishRead(nil).GetConfirmationNumber())
	})
}

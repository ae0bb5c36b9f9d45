package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestSlowLeaderConfirmsFrequentReleases(t *testing.T) {
	const slowDelay = firstMaxAnswerDelay + 200*time.Millisecond
	var confirmer fakeConfirmer
	var confirmation switchConfirmation
	now := time.Now()
	for index, release := range []struct {
		interval, answerDelay time.Duration
		expected              bool
	}{
		{0, slowDelay, false},
		{3 * time.Second, slowDelay, true},
		{3 * time.Second, slowDelay, true},
		{3 * time.Second, time.Second, true},
		{3 * time.Second, slowDelay, false},  // A timely answer has restored the first bound.
		{2 * maxAnswerAge, slowDelay, false}, // An increased bound expires.
	} {
		position := record.Position{Sequence: uint64(index + 1)}
		now = now.Add(release.interval)
		confirmer.isCutOff.Store(true)
		require.False(t, confirmation.checkSwitch(&confirmer, position, now), "release %d", index)
		now = now.Add(release.answerDelay)
		confirmer.isCutOff.Store(false)
		require.Equal(t, release.expected, confirmation.checkSwitch(&confirmer, position, now), "release %d", index)
	}
}

func TestCanceledRequestConfirmsNoSwitch(t *testing.T) {
	var confirmer fakeConfirmer
	var confirmation switchConfirmation
	position, now := record.Position{Sequence: 1}, time.Now()
	require.True(t, confirmation.checkSwitch(&confirmer, position, now))
	confirmation.request.isCanceled = true
	confirmer.isCutOff.Store(true)
	require.False(t, confirmation.checkSwitch(&confirmer, position, now))
	require.EqualValues(t, 2, confirmer.requestCount.Load())
}

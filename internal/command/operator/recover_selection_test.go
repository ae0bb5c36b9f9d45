package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func publishToDefault(name string) stateChange { return commitTo(record.DefaultChannel, name, false) }

func TestSelectHistory(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, publishToDefault("v1"))
	backup := signer.applyChanges(common, setLimits(record.Limits{IsPaused: true}))
	majority, onlyRecovered := signer.applyChanges(backup, publishToDefault("v2")), signer.recoverHistories(common)
	fixed := signer.applyChanges(onlyRecovered, publishToDefault("fix"))
	reverted := signer.applyChanges(onlyRecovered, setLimits(record.Limits{IsPaused: true}), setLimits(record.Limits{}))
	_, unrelated := newTestSigner(t)
	for name, test := range map[string]struct {
		other, expected *record.Record
		options         RecoveryOptions
		expectedError   string
	}{
		"the highest":                        {other: fixed, expected: fixed},
		"a recovery alone loses":             {other: onlyRecovered, expected: majority},
		"commands that cancel still count":   {other: reverted, expected: reverted},
		"by release":                         {other: fixed, expected: majority, options: RecoveryOptions{Releases: []string{"default=v2"}}},
		"by backup":                          {other: fixed, expected: majority, options: RecoveryOptions{Backup: backup}},
		"a release that is no longer active": {other: fixed, options: RecoveryOptions{Releases: []string{"v1"}}, expectedError: "no history has"},
		"release and backup contradict":      {other: fixed, options: RecoveryOptions{Backup: backup, Releases: []string{"fix"}}, expectedError: "no history has"},
		"another fleet":                      {other: unrelated, expectedError: "began separately"},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := selectHistory(record.ListHeads(majority, test.other), *signer.records, test.options)
			if require.Same(t, test.expected, actual); test.expected == nil {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

func TestRecoveryTakesOnlyRetentionFromADiscardedHistory(t *testing.T) {
	signer, common := newTestSigner(t)
	common = signer.applyChanges(common, publishToDefault("v1"))
	selected := signer.applyChanges(common, publishToDefault("v2"))
	discarded := signer.applyChanges(signer.recoverHistories(common), setLimits(record.Limits{IsPaused: true}, "x"), publishToDefault("fix"), commitTo("new", "n1", false))
	actual := signer.recoverHistories(selected, discarded).State

	require.True(t, actual.HasSettingsOf(selected.State))
	require.Equal(t, selected.State.Names, actual.Names)
	channel := actual.GetChannel(record.DefaultChannel)
	require.Equal(t, "fix", channel.Retained[2].Name)
	channel.Retained = channel.Retained[:2]
	require.Equal(t, selected.State.GetChannel(record.DefaultChannel), channel)
	require.Nil(t, getTarget(actual.GetChannel("new")))
	require.NotNil(t, actual.GetChannel("new").FindCommittedRelease("n1"))
	require.Equal(t, map[string]string{record.DefaultChannel: "fix", "new": "n1"}, listLaterReleases(selected, []*record.Record{discarded, selected}))
	require.Empty(t, listLaterReleases(discarded, []*record.Record{discarded, selected}))
}

package eventlog

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
)

// newPinnedService returns a service with a webhook, whose tracker has --fleet fleetName unless that is empty.
func newPinnedService(t *testing.T, fleetName string, members ...consensus.Member) *Service {
	t.Helper()
	ledger, err := record.OpenLedger(t.TempDir(), credentialstest.NewFleet(t).Node)
	require.NoError(t, err)
	require.NoError(t, ledger.PinFleet(fleetName))
	service, err := NewService(Config{
		StateDirectory: t.TempDir(), Ledger: ledger, Webhook: &Webhook{}, Logger: slog.New(slog.DiscardHandler),
		ListMembers: func() []consensus.Member { return members }, OnCheckpoint: func() {},
	})
	require.NoError(t, err)
	return service
}

func requestPage(t *testing.T, service *Service) (page Page) {
	t.Helper()
	response := httptest.NewRecorder()
	service.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path, nil))
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &page))
	return page
}

func TestPageOfAnotherFleetIsRefused(t *testing.T) {
	t.Parallel()
	for fleetName, expectedIDs := range map[string][]string{"production": {"a"}, "": {"a"}, "staging": nil} {
		source, member := newPinnedService(t, fleetName), newPinnedService(t, "production")
		source.log.mergeEntries(entry{Event: newFailureEvent("a", "", 10)})
		err := member.mergePage(requestPage(t, source))
		require.Equal(t, expectedIDs == nil, err != nil, fleetName)
		require.Equal(t, expectedIDs, listIDs(member.log), fleetName)
	}
}

func TestTrackerOutsideAGroupLeavesTheWebhookToAMember(t *testing.T) {
	t.Parallel()
	outsider, member := newPinnedService(t, ""), newPinnedService(t, "", consensus.Member{IsSelf: true})
	outsider.copyEntries(t.Context())
	member.copyEntries(t.Context())
	require.False(t, requestPage(t, outsider).HasWebhook)
	require.True(t, requestPage(t, member).HasWebhook)
}

func TestLeaderOfAnotherFleetCutsNoMemberOff(t *testing.T) {
	t.Parallel()
	refusal := newPinnedService(t, "production").mergePage(Page{FleetName: "staging"})
	members := []consensus.Member{{Role: consensus.RoleLeader}, {IsSelf: true}, {Role: consensus.RoleLeader}}
	require.False(t, isCutOff(members, []error{refusal, nil, nil}))
	require.True(t, isCutOff(members[:2], []error{refusal, nil}), "it is no part of a majority")
}

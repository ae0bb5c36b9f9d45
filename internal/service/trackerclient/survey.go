package trackerclient

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// surveyAttemptTimeout is how long a survey waits for an address that gives no answer.
	surveyAttemptTimeout = 2 * time.Second
	// surveyTimeout is how long it waits for a tracker that is catching up.
	surveyTimeout = 7 * time.Second
	// maxSurveyedCount bounds the addresses that a survey dials.
	maxSurveyedCount = 64
)

// SurveyedTracker is one tracker process, or one address at which none answers.
type SurveyedTracker struct {
	// Addresses lead to the tracker, in the order in which they were found.
	Addresses []string
	// Err is why it gave no answer. The other fields are set only if it is nil.
	Err  error
	Head *Head
	// Pending is a child of Head.Newest that may be committed, or nil.
	Pending *record.Record
	// Competitor is the highest record of another history that the tracker has seen, or nil.
	Competitor *record.Record
	// These many servers have Head.Newest, and Competitor, as their newest record.
	NewestServerCount, CompetitorServerCount int

	survey *trackerpb.Survey
}

// SurveyTrackers returns every tracker that the client's addresses lead to, and
// every one that those know of: from the group, or from the nodes' --tracker flags.
func (c *Client) SurveyTrackers(ctx context.Context) []*SurveyedTracker {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var trackers []*SurveyedTracker
	var dialed, ownAddresses []string
	for found := c.addresses; len(found) > 0; {
		start := len(dialed)
		for _, address := range found {
			if !slices.Contains(dialed, address) && len(dialed) < maxSurveyedCount {
				dialed = append(dialed, address)
			}
		}
		found = nil
		for _, answer := range c.surveyAddresses(ctx, dialed[start:]) {
			trackers = addSurveyed(trackers, answer)
			if answer.Err == nil {
				found = slices.Concat(found, answer.Head.Newest.GetState().Trackers.Addresses, answer.survey.GetConfiguredAddresses())
				ownAddresses = append(ownAddresses, answer.survey.GetOwnAddresses()...)
			}
		}
	}
	// Nodes may reach a tracker at an address that this host cannot.
	return slices.DeleteFunc(trackers, func(tracker *SurveyedTracker) bool {
		return tracker.Err != nil && slices.Contains(ownAddresses, tracker.Addresses[0])
	})
}

func addSurveyed(trackers []*SurveyedTracker, added *SurveyedTracker) []*SurveyedTracker {
	for _, known := range trackers {
		if known.Err == nil && added.Err == nil && known.survey.GetProcessId() == added.survey.GetProcessId() {
			known.Addresses = append(known.Addresses, added.Addresses...)
			return trackers
		}
	}
	return append(trackers, added)
}

func (c *Client) surveyAddresses(ctx context.Context, addresses []string) []*SurveyedTracker {
	answers := make([]*SurveyedTracker, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			answers[index] = c.surveyAddress(ctx, address)
		})
	}
	calls.Wait()
	return answers
}

// surveyAddress allows for a tracker that is just starting, and waits for one that is catching up.
func (c *Client) surveyAddress(ctx context.Context, address string) *SurveyedTracker {
	tracker, startedAt := &SurveyedTracker{Addresses: []string{address}}, time.Now()
	for {
		err := c.requestSurvey(ctx, tracker)
		if err == nil {
			return tracker
		}
		isLate := time.Since(startedAt) >= surveyAttemptTimeout && !transport.HasStatus(err, http.StatusServiceUnavailable)
		if isLate || isPermanent(err) || !wakeup.Sleep(ctx, retryDelay) {
			tracker.Err = explainFailure(address, time.Since(startedAt), err)
			return tracker
		}
	}
}

func (c *Client) requestSurvey(ctx context.Context, tracker *SurveyedTracker) (err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyAttemptTimeout)
	defer cancel()
	tracker.survey = &trackerpb.Survey{}
	if err := c.call(ctx, tracker.Addresses[0], trackerpb.PathSurvey, &trackerpb.Empty{}, tracker.survey); err != nil {
		return err
	}
	if tracker.Head, err = c.decodeHead(tracker.survey.GetHead()); err != nil {
		return err
	}
	if tracker.Competitor, err = c.verifyRecord(tracker.survey.GetCompetitorEnvelope()); err != nil {
		return err
	}
	tracker.NewestServerCount, tracker.CompetitorServerCount = int(tracker.survey.GetNewestServerCount()), int(tracker.survey.GetCompetitorServerCount())
	tracker.Pending, err = c.verifyRecord(tracker.survey.GetPendingEnvelope())
	return err
}

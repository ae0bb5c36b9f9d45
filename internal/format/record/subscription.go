package record

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// A subscription is the name of a channel, or a pattern: a name in which each "*" stands for any characters.

// IsChannelPattern reports whether subscription is a pattern.
func IsChannelPattern(subscription string) bool { return strings.Contains(subscription, "*") }

// ValidateSubscription returns an error unless subscription is a channel's name or a pattern.
func ValidateSubscription(subscription string) error {
	err := ValidateChannelName(subscription)
	if !IsChannelPattern(subscription) {
		return err
	}
	if ValidateChannelName(strings.ReplaceAll(subscription, "*", "a")) != nil {
		return fmt.Errorf(`%w; in a pattern, "*" stands for any of them`, err)
	}
	return nil
}

// MatchesChannel reports whether one of subscriptions, which are valid, selects the channel called name.
func MatchesChannel(subscriptions []string, name string) bool {
	return slices.ContainsFunc(subscriptions, func(subscription string) bool {
		isMatch, _ := path.Match(subscription, name) // A valid subscription is a valid pattern.
		return isMatch
	})
}

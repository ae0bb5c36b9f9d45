package record

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Limits of a record.
const (
	MaxEnvelopeSize = 12 << 20
	MaxChannelCount = 1000
	MaxDeltaMapSize = 64 << 20
	MaxTrackerCount = 9
	MaxNameCount    = 32768
	MaxRecentCount  = 8
	MaxCanaryCount  = 1000
	MaxNameLength   = 255 // bytes
)

// ValidateReleaseName accepts any single line of text of up to MaxNameLength bytes.
func ValidateReleaseName(name string) error {
	if name == "" {
		return errors.New("release name is empty")
	}
	return validateText("release name", name)
}

// validateText keeps escape sequences out of terminals and NUL out of hook environments.
func validateText(field, text string) error {
	if len(text) > MaxNameLength {
		return fmt.Errorf("%s of %d bytes exceeds the limit of %d", field, len(text), MaxNameLength)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%s %q contains a control character or invalid UTF-8", field, text)
	}
	return nil
}

// channelNamePattern admits only names that are safe as a directory name and a metric label.
var channelNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// ValidateChannelName returns an error unless name matches channelNamePattern.
func ValidateChannelName(name string) error { return validateIdentifier("channel name", name) }

func validateIdentifier(field, name string) error {
	if !channelNamePattern.MatchString(name) {
		return fmt.Errorf(`%s %.100q is invalid: expected 1 to 63 lower-case letters, digits, ".", "_" or "-", starting with a letter or digit`, field, name)
	}
	return nil
}

// validateFleet checks all but the contents of the channels.
func (s State) validateFleet() error {
	switch {
	case s.Position.Sequence == 0:
		return errors.New("sequence number is 0, expected at least 1")
	case len(s.Channels) > MaxChannelCount:
		return fmt.Errorf("%d channels exceed the limit of %d; use an existing channel, or run `rackswarm remove-channel`", len(s.Channels), MaxChannelCount)
	case min(s.Limits.RackIngressBitsPerSecond, s.Limits.RackEgressBitsPerSecond, s.Limits.SiteLinkBitsPerSecond) < 0:
		return fmt.Errorf("bandwidth limits %+v include a negative rate", s.Limits)
	}
	problems := []error{
		validateText("action", string(s.Action)),
		validateText("channel of the action", s.ActionChannel),
		validateText("operator", s.Operator),
		s.Names.validate(),
		s.Trackers.validate(),
		s.Lineage.validate(s.Position),
		validateCordons(s.CordonedNames),
		s.Voters.validate(),
		s.PreviousVoters.validate(),
		validateRemovedNames(s.RemovedNames), validateRemovedNames(s.DeletedNames),
	}
	if s.FleetName != "" {
		problems = append(problems, ValidateFleetName(s.FleetName))
	}
	return errors.Join(problems...)
}

func (s State) validateChannels() error {
	var problems []error
	for _, name := range s.ListChannelNames() {
		problems = append(problems, ValidateChannelName(name), s.Channels[name].validate(s.Position))
	}
	return errors.Join(problems...)
}

func (g TrackerGroup) validate() error {
	if len(g.Addresses) > MaxTrackerCount {
		return fmt.Errorf("%d trackers exceed the limit of %d", len(g.Addresses), MaxTrackerCount)
	}
	for index, address := range g.Addresses {
		_, _, err := net.SplitHostPort(address)
		if err := errors.Join(err, validateText("tracker address", address)); err != nil {
			return err
		}
		if index > 0 && address <= g.Addresses[index-1] {
			return fmt.Errorf("tracker addresses %q are not distinct and in ascending order", g.Addresses)
		}
	}
	return nil
}

package record

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"rackswarm/internal/format/manifest"
)

// Limits of a record.
const (
	MaxEnvelopeSize = 256 << 10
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

func (s State) validate() error {
	switch {
	case s.Position.Sequence == 0:
		return errors.New("sequence number is 0, expected at least 1")
	case len(s.Recent) > MaxRecentCount:
		return fmt.Errorf("%d recent releases exceed the limit of %d", len(s.Recent), MaxRecentCount)
	case len(s.Canaries) > MaxCanaryCount:
		return fmt.Errorf("%d canary selectors exceed the limit of %d", len(s.Canaries), MaxCanaryCount)
	case min(s.Limits.RackIngressBitsPerSecond, s.Limits.RackEgressBitsPerSecond, s.Limits.SiteLinkBitsPerSecond) < 0:
		return fmt.Errorf("bandwidth limits %+v include a negative rate", s.Limits)
	}
	problems := []error{
		validateText("action", string(s.Action)),
		validateText("operator", s.Operator),
		s.Active.validate(s.Position),
		s.Staged.validate(s.Position),
		s.Uploading.validate(s.Position),
	}
	for _, release := range s.Recent {
		problems = append(problems, release.validate(s.Position))
	}
	for _, canary := range s.Canaries {
		problems = append(problems, canary.validate())
	}
	return errors.Join(problems...)
}

// validate accepts a nil release.
func (r *Release) validate(recordPosition Position) error {
	switch {
	case r == nil:
		return nil
	case r.ManifestSize <= 0 || r.ManifestSize > manifest.MaxEncodedSize:
		return fmt.Errorf("release %q has a manifest of %d bytes, expected 1 to %d", r.Name, r.ManifestSize, manifest.MaxEncodedSize)
	case r.SizeBytes < 0 || r.PieceSize < 0 || r.PieceSize > manifest.MaxPieceSize:
		return fmt.Errorf("release %q has invalid size %d or piece size %d", r.Name, r.SizeBytes, r.PieceSize)
	case r.Position.Compare(recordPosition) > 0:
		// Otherwise a stolen key could activate a release that no later one can follow.
		return fmt.Errorf("release %q has position %s, above its record's position %s", r.Name, r.Position, recordPosition)
	default:
		return ValidateReleaseName(r.Name)
	}
}

func (s Selector) validate() error {
	if s.Percent < 0 || s.Percent > 100 {
		return fmt.Errorf("canary percentage %d is outside 1 to 100", s.Percent)
	}
	return errors.Join(validateText("canary site", s.Site), validateText("canary rack", s.Rack), validateText("canary server", s.Server))
}

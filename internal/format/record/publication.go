package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// MaxPublicationCount limits Channel.Publications.
const MaxPublicationCount = 32

// Publication is the lease of a running publish command, and its rank in the order of its channel.
// The command is superseded once a record no longer lists it.
type Publication struct {
	ReleaseName string
	// Position identifies the publication. It is that of the reservation: the record
	// that the command wrote before it read its source.
	Position Position
	// InheritedRank is the rank of the earlier attempt that the command repeats, or zero.
	InheritedRank Position
	// IsRankVerified is set once the command is known to have the files of the attempt that reserved InheritedRank.
	IsRankVerified bool
	// IsInterrupted ends the lease at once. Like any lapsed publication, it keeps its rank for a repetition.
	IsInterrupted bool
	// RenewedPosition is that of the last record that renewed the lease.
	RenewedPosition Position
	// Upload is nil until it is announced. Servers may download it but never activate it.
	// It has the Position of the publication.
	Upload *Release
}

// GetRank returns the position by which p is ordered among the publications of its channel.
func (p Publication) GetRank() Position { return cmp.Or(p.InheritedRank, p.Position) }

// ListUploads returns the announced uploads, oldest first. Of the publications with one
// name, which repeat one command, only the newest counts.
func (c Channel) ListUploads() (uploads []*Release) {
	for _, publication := range c.Publications {
		if publication.IsInterrupted {
			continue
		}
		uploads = slices.DeleteFunc(uploads, func(earlier *Release) bool { return earlier.Name == publication.ReleaseName })
		if publication.Upload != nil {
			uploads = append(uploads, publication.Upload)
		}
	}
	return uploads
}

// GetNewestUpload returns the last of ListUploads, or nil.
func (c Channel) GetNewestUpload() *Release {
	if uploads := c.ListUploads(); len(uploads) > 0 {
		return uploads[len(uploads)-1]
	}
	return nil
}

// IsEmpty reports whether the channel has neither a release nor a publication. A state does not list such a channel.
func (c Channel) IsEmpty() bool {
	return c.Active == nil && c.Staged == nil && len(c.Publications) == 0 && len(c.Retained) == 0
}

// OmitPublications returns s without the publications at positions, and without the channels that this empties.
func (s State) OmitPublications(positions []Position) State {
	if len(positions) == 0 {
		return s
	}
	s = s.Clone()
	for name, channel := range s.Channels {
		channel.Publications = slices.DeleteFunc(channel.Publications, func(publication Publication) bool {
			return slices.Contains(positions, publication.Position)
		})
		if s.Channels[name] = channel; channel.IsEmpty() {
			delete(s.Channels, name)
		}
	}
	return s
}

func (p Publication) validate(recordPosition Position) error {
	if p.Position.Compare(recordPosition) > 0 || p.RenewedPosition.Compare(recordPosition) > 0 {
		return fmt.Errorf("publication %s or its renewal %s is above its record's position %s", p.Position, p.RenewedPosition, recordPosition)
	}
	if p.InheritedRank.Compare(p.Position) > 0 {
		return fmt.Errorf("publication %s inherits the higher rank %s", p.Position, p.InheritedRank)
	}
	return errors.Join(ValidateReleaseName(p.ReleaseName), p.Upload.validate(recordPosition))
}

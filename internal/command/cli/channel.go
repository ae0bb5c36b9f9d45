package cli

import (
	"fmt"

	"github.com/alecthomas/kong"

	"rackswarm/internal/format/record"
)

// singleTag marks a flag that selects what a command acts on, and so must not be repeated.
const singleTag = "single"

// channelFlags are embedded by commands that concern the releases of one channel.
type channelFlags struct {
	Channel channelName `default:"default" help:"Channel of the release. Default: ${default}." placeholder:"NAME" single:""`
}

// channelName is a valid channel name.
type channelName string

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *channelName) UnmarshalText(text []byte) error {
	*n = channelName(text)
	return record.ValidateChannelName(string(text))
}

// BeforeApply is the kong hook that refuses a repeated flag with singleTag, of which kong would keep the last value.
func (r *rootCommand) BeforeApply(command *kong.Context) error {
	isSeen := map[*kong.Flag]bool{}
	for _, element := range command.Path {
		if flag := element.Flag; flag != nil && flag.Tag.Has(singleTag) {
			if isSeen[flag] {
				return fmt.Errorf("--%s is repeated, but takes one value", flag.Name)
			}
			isSeen[flag] = true
		}
	}
	return nil
}

package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBitRateParsing(t *testing.T) {
	for text, expected := range map[string]bitRate{
		"500Mbit": 500e6, "500 mbit/s": 500e6, "1.5GBIT": 1.5e9, "64kbits": 64e3, "8000bit": 8000, " Unlimited ": 0,
	} {
		actual := bitRate(1)
		require.NoError(t, actual.UnmarshalText([]byte(text)), text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "500", "0", "0Mbit", "-1Mbit", "50MB", "50Mbps", "1,5Gbit", "1e3Mbit", "9999999Tbit"} {
		require.ErrorContains(t, new(bitRate).UnmarshalText([]byte(text)), "rate \""+text+"\"")
	}
}

func TestByteSizeParsing(t *testing.T) {
	for text, expected := range map[string]byteSize{"64KiB": 64 << 10, "1 mib": 1 << 20, "1.5GB": 1.5e9, "4096": 4096} {
		var actual byteSize
		require.NoError(t, actual.UnmarshalText([]byte(text)), text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "-1", "1,5MiB", "64 apples", "10EiB"} {
		require.ErrorContains(t, new(byteSize).UnmarshalText([]byte(text)), "invalid size")
	}
}

func FuzzBitRate(f *testing.F) {
	f.Add("1.5Gbit")
	f.Add("unlimited")
	f.Fuzz(func(t *testing.T, text string) {
		var rate, reparsed bitRate
		if rate.UnmarshalText([]byte(text)) != nil {
			return
		}
		require.NoError(t, reparsed.UnmarshalText([]byte(rate.String())))
		require.InDelta(t, float64(rate), float64(reparsed), float64(rate)*1e-5)
	})
}

func TestSpaceReserveIsASizeOrAPercentage(t *testing.T) {
	for text, expected := range map[string]spaceReserve{"64KiB": {size: 64 << 10}, "0": {}, "20%": {percent: 20}, "5 %": {percent: 5}} {
		var actual spaceReserve
		require.NoError(t, actual.UnmarshalText([]byte(text)))
		require.Equal(t, expected, actual)
	}
	for _, text := range []string{"%", "-1%", "100%", "1.5%", "much"} {
		require.ErrorContains(t, new(spaceReserve).UnmarshalText([]byte(text)), "invalid")
	}
}

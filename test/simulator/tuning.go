package simulator

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/chunking"
	"rackswarm/test/lab/scenario"
)

// ParseTuning returns the default parameters with settings applied, each of
// which is NAME=VALUE, such as "MinTimeout=1s" or "PathGain=1.5".
func ParseTuning(settings ...string) (*tuning.Parameters, error) {
	parameters := tuning.GetDefaults()
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		if duration, err := time.ParseDuration(value); err == nil {
			value = strconv.FormatInt(int64(duration), 10)
		}
		decoder := json.NewDecoder(strings.NewReader(fmt.Sprintf("{%q: %s}", name, value)))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(parameters); err != nil {
			return nil, fmt.Errorf("tuning %q: %w", setting, err)
		}
	}
	return parameters, nil
}

// scaleTuning keeps the rate below which a port counts as congested. MinRequestCount scaled pieces can exceed MaxRequestedBytes,
// and take longer by that factor. Every port would then count as congested, which disables the rule that helps a lagging server.
func scaleTuning(parameters tuning.Parameters, description *scenario.Scenario, pieceScale int) *tuning.Parameters {
	pieceBytes, _ := chunking.SelectPieceSize(int64(description.Release.Size), int(description.Release.PieceSize)) // publishRelease reports the error
	realBytes := float64(parameters.MinRequestCount * pieceBytes)
	factor := realBytes * float64(pieceScale) / max(realBytes, float64(parameters.MaxRequestedBytes))
	parameters.CongestedLatency = tuning.ScaleDuration(parameters.CongestedLatency, max(factor, 1))
	return &parameters
}

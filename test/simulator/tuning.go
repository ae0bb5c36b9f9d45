package simulator

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"rackswarm/internal/core/swarm/tuning"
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

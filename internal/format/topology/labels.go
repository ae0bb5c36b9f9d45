package topology

import (
	"encoding/json"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// MaxLabelsSize limits a Labels value, in bytes.
const MaxLabelsSize = 255

// labelPattern admits every Kubernetes label with a value.
var labelPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._/-]*=[A-Za-z0-9][A-Za-z0-9._-]*$`)

// Labels is a set of KEY=VALUE pairs with distinct keys, sorted and joined by commas, so that equal sets compare equal.
type Labels string

// ParseLabels returns the set of the pairs in lists, each of which separates them with commas.
func ParseLabels(lists ...string) (Labels, error) {
	var pairs []string
	values := map[string]string{}
	for _, list := range lists {
		for field := range strings.SplitSeq(list, ",") {
			key, value, _ := strings.Cut(field, "=")
			key, value = strings.TrimSpace(key), strings.TrimSpace(value)
			if !labelPattern.MatchString(key + "=" + value) {
				return "", fmt.Errorf(`label %.100q is invalid: expected KEY=VALUE of letters, digits, ".", "_" and "-", and "/" in KEY`, field)
			}
			if previous, isSet := values[key]; !isSet {
				pairs, values[key] = append(pairs, key+"="+value), value
			} else if previous != value {
				return "", fmt.Errorf("label %q has two values, %q and %q", key, previous, value)
			}
		}
	}
	slices.Sort(pairs)
	labels := Labels(strings.Join(pairs, ","))
	if len(labels) > MaxLabelsSize {
		return "", fmt.Errorf("labels of %d bytes exceed the limit of %d", len(labels), MaxLabelsSize)
	}
	return labels, nil
}

// Validate returns an error unless l is a result of ParseLabels.
func (l Labels) Validate() error {
	if l == "" {
		return nil
	}
	parsed, err := ParseLabels(string(l))
	if err == nil && parsed != l {
		return fmt.Errorf("labels %.255q are not canonical, expected %q", l, parsed)
	}
	return err
}

func (l Labels) iteratePairs() iter.Seq[string] {
	return strings.FieldsFuncSeq(string(l), func(character rune) bool { return character == ',' })
}

// Includes reports whether l has every pair of subset.
func (l Labels) Includes(subset Labels) bool {
	for pair := range subset.iteratePairs() {
		if !strings.Contains(","+string(l)+",", ","+pair+",") {
			return false
		}
	}
	return true
}

// MarshalJSON returns an object.
func (l Labels) MarshalJSON() ([]byte, error) {
	values := map[string]string{}
	for pair := range l.iteratePairs() {
		key, value, _ := strings.Cut(pair, "=")
		values[key] = value
	}
	return json.Marshal(values)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (l *Labels) UnmarshalJSON(encoded []byte) (err error) {
	var values map[string]string
	if err := json.Unmarshal(encoded, &values); err != nil {
		return err
	}
	pairs := make([]string, 0, len(values))
	for key, value := range values {
		pairs = append(pairs, key+"="+value)
	}
	*l, err = ParseLabels(pairs...)
	return err
}

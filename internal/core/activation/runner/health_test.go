package runner

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestServiceHasTheHookTimeoutToLoad(t *testing.T) {
	const timeout = time.Minute
	for name, test := range map[string]struct {
		followsStart bool
		events       []string
		expected     bool
	}{
		"running service":                         {false, nil, false},
		"after the start":                         {true, []string{"fail"}, true},
		"timeout after the start":                 {true, []string{"fail", "sleep"}, false},
		"after the first success":                 {true, []string{"pass"}, false},
		"during a hook of another channel":        {false, []string{"begin", "pass", "fail"}, true},
		"after that hook":                         {false, []string{"begin", "pass", "end"}, true},
		"success after that hook":                 {false, []string{"begin", "end", "pass"}, false},
		"timeout after that hook":                 {false, []string{"begin", "fail", "end", "sleep"}, false},
		"failure from before the hook of another": {false, []string{"fail", "begin"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			period := loadingPeriod{host: NewHost(1), timeout: timeout, followsStart: test.followsStart}
			failCheck := func() bool {
				isLoading, _ := period.runCheck(func() error { return errors.New("connection refused") })
				return isLoading
			}
			var endHook func()
			for _, event := range test.events {
				map[string]func(){
					"pass":  func() { _, _ = period.runCheck(func() error { return nil }) },
					"fail":  func() { failCheck() },
					"begin": func() { endHook = period.host.beginHook() },
					"end":   func() { endHook() },
					"sleep": func() { time.Sleep(timeout) },
				}[event]()
			}
			require.Equal(t, test.expected, failCheck(), name)
		})
	}
}

package platform

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyAProcessThatIsKeptFromItsCoresWaitsForThem(t *testing.T) {
	const ms = time.Millisecond
	type sample struct{ length, spent time.Duration }
	prompt := sample{11 * ms, 2 * ms}
	for name, c := range map[string]struct {
		naps        []sample
		least, most time.Duration
	}{
		"idle":                  {[]sample{prompt}, 0, 0},
		"saturated":             {[]sample{{80 * ms, 78 * ms}}, 0, 50 * ms},
		"a quarter of the time": {[]sample{prompt, prompt, {78 * ms, 3 * ms}}, 1700 * ms, 3 * time.Second},
		"a twentieth":           {[]sample{{100 * ms, 5 * ms}}, 7 * time.Second, 19 * time.Second},
		"paused now and then":   {append(slices.Repeat([]sample{prompt}, 150), sample{time.Minute, 0}), 0, 120 * ms},
	} {
		var w cpuWatch
		for _, n := range slices.Repeat(c.naps, 200) {
			if w.note(n.length, n.spent); w.wait(time.Second) > c.most {
				t.Fatalf("%s: a second's work waits as long as %v", name, w.wait(time.Second))
			}
		}
		if got := w.wait(time.Second); got < c.least {
			t.Errorf("%s: a second's work waits only %v", name, got)
		}
	}
}

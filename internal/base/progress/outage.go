package progress

import (
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// A Timekeeper divides a clock's time into uptime and outages. Each step of the clock is
// wholly one or the other, so Uptime never falls and never gains on the clock.
//
// After an outage, sources have backlogs that the log has not seen. So a pause follows,
// as long as the outage was, in which the log draws no conclusion from what it lacks.
type Timekeeper struct {
	// Clock is the last reading, or 0 before the first.
	Clock hop.Time
	// Paused is the uptime that is left of the pause.
	Uptime, Paused time.Duration
}

// Outages says what a Timekeeper takes for an outage, and what follows one.
type Outages struct {
	// Gap is the longest time between readings that is no outage.
	Gap time.Duration
	// MaxPause bounds the pause, also if it is lowered during one.
	MaxPause time.Duration
}

// Pass takes the next reading. Down says that requests were refused, or could not be
// taken, at some time since the last. A clock that was set back is followed, since waiting
// for it to return would leave closing without its delay.
func (k *Timekeeper) Pass(clock hop.Time, down bool, o Outages) {
	elapsed := time.Duration(max(0, clock-k.Clock))
	switch {
	case k.Clock == 0:
	case down || elapsed > o.Gap:
		k.Paused = min(k.Paused+elapsed, o.MaxPause)
	default:
		k.Uptime += elapsed
		k.Paused = max(0, min(k.Paused, o.MaxPause)-elapsed)
	}
	k.Clock = clock
}

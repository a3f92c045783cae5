package hop

import (
	"math"
	"time"
)

// Time is event time in nanoseconds since the Unix epoch. It is never negative,
// and zero stands for a watermark that has not started.
type Time int64

// Forever is later than every event.
const Forever Time = math.MaxInt64

// WindowLength is the grain at which flows are counted.
const WindowLength = 10 * time.Second

// A Window is the event times in [Start, End), numbered from the Unix epoch.
type Window int64

// At converts t, clamping it to the range of Time.
func At(t time.Time) Time { return Time(max(0, t.Sub(time.Unix(0, 0)))) }

// UTC converts t for display.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Window returns the window that holds t.
func (t Time) Window() Window { return Window(t / Time(WindowLength)) }

// Floor returns the start of the window that holds t.
func (t Time) Floor() Time { return t.Window().Start() }

// Start is the window's first instant.
func (w Window) Start() Time { return Time(w) * Time(WindowLength) }

// End is the first instant after the window.
func (w Window) End() Time { return (w + 1).Start() }

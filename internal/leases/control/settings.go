package control

import (
	"cmp"
	"time"
)

// Settings are the durations behind the watermarks. Those of the control leader
// are logged, so every node uses the same.
type Settings struct {
	// Slack is how far inferred progress stays behind a source's newest time.
	Slack time.Duration
	// CloseDelay is how far closing stays behind the clock.
	CloseDelay time.Duration
	// Silence is how long a stuck flow source holds windows.
	Silence time.Duration
	// MassSilence replaces Silence while over 1% of the sources are stuck.
	MassSilence time.Duration
	// OutagePause is the longest pause after an outage.
	OutagePause time.Duration
	// FutureLimit is how far ahead of the clock a record may be.
	FutureLimit time.Duration
	// ClockTolerance is how far off a source's clock may be without a notice.
	ClockTolerance time.Duration
	// DuplicateMemory is how long a batch's name is remembered.
	DuplicateMemory time.Duration
	// Retention is how far history reaches back from FinalBefore.
	Retention time.Duration
	// FineRetention is how much of it keeps single windows.
	FineRetention time.Duration
}

// WithDefaults returns s with the default in place of each zero.
func (s Settings) WithDefaults() Settings {
	return Settings{
		Slack:           cmp.Or(s.Slack, 100*time.Second),
		CloseDelay:      cmp.Or(s.CloseDelay, 30*time.Second),
		Silence:         cmp.Or(s.Silence, 5*time.Minute),
		MassSilence:     cmp.Or(s.MassSilence, time.Hour),
		OutagePause:     cmp.Or(s.OutagePause, 5*time.Minute),
		FutureLimit:     cmp.Or(s.FutureLimit, time.Minute),
		ClockTolerance:  cmp.Or(s.ClockTolerance, time.Second),
		DuplicateMemory: cmp.Or(s.DuplicateMemory, 25*time.Hour),
		Retention:       cmp.Or(s.Retention, 30*24*time.Hour),
		FineRetention:   cmp.Or(s.FineRetention, 24*time.Hour),
	}
}

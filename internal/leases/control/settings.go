package control

import (
	"cmp"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// defaultHistoryBudget is what 30 days of the Kestrel load are promised to fit in.
const defaultHistoryBudget = 20e9

// Settings decide results or delete data, so they are replicated state. The first leader's
// flags seed them, and after that only a SettingChange in the log alters one.
type Settings struct {
	// Slack is how far inferred progress stays behind a source's newest time.
	Slack time.Duration
	// PassOver is how far behind the furthest a lease source is passed over.
	PassOver time.Duration `cbor:",omitempty"`
	// CloseDelay is how far closing stays behind the clock.
	CloseDelay time.Duration
	// Silence is how long a stuck flow source holds windows.
	Silence time.Duration
	// MassSilence replaces Silence in a shared fault. It is also how long a source that
	// was passed over marks windows before it is retired.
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
	// HistoryBudget bounds the bytes of one copy of all history. It is 0, which bounds
	// nothing, in a cluster from a release that left it to each node's flag.
	HistoryBudget int64 `cbor:",omitempty"`
	// ParkBudget bounds the bytes of one copy of all parked flows, and ParkOverflow says what happens beyond it.
	ParkBudget   int64    `cbor:",omitempty"`
	ParkOverflow Overflow `cbor:",omitempty"`
	// DeletedBefore and SummedBefore are where history and its single windows began as a
	// setting was last changed. What a shorter retention deleted does not come back.
	DeletedBefore, SummedBefore hop.Time `cbor:",omitempty"`
	// HeldFrom keeps single windows beyond FineRetention, until their outages have been judged.
	HeldFrom hop.Cap `cbor:",omitempty"`
}

// WithDefaults returns s with the default in place of each zero duration.
func (s Settings) WithDefaults() Settings {
	return Settings{
		Slack:           cmp.Or(s.Slack, 100*time.Second),
		PassOver:        cmp.Or(s.PassOver, 3*time.Minute),
		CloseDelay:      cmp.Or(s.CloseDelay, 30*time.Second),
		Silence:         cmp.Or(s.Silence, 5*time.Minute),
		MassSilence:     cmp.Or(s.MassSilence, time.Hour),
		OutagePause:     cmp.Or(s.OutagePause, 5*time.Minute),
		FutureLimit:     cmp.Or(s.FutureLimit, time.Minute),
		ClockTolerance:  cmp.Or(s.ClockTolerance, time.Second),
		DuplicateMemory: cmp.Or(s.DuplicateMemory, 25*time.Hour),
		Retention:       cmp.Or(s.Retention, 30*24*time.Hour),
		FineRetention:   cmp.Or(s.FineRetention, 24*time.Hour),
		HistoryBudget:   s.HistoryBudget,
		ParkBudget:      cmp.Or(s.ParkBudget, firstParkBudget),
		ParkOverflow:    cmp.Or(s.ParkOverflow, Refuse),
		DeletedBefore:   s.DeletedBefore,
		SummedBefore:    s.SummedBefore,
		HeldFrom:        s.HeldFrom,
	}
}

// DefaultSettings are those of a new cluster whose nodes have no flags.
func DefaultSettings() Settings { return Settings{}.seeded() }

func (s Settings) seeded() Settings {
	s.HistoryBudget, s.ParkBudget = cmp.Or(s.HistoryBudget, defaultHistoryBudget), cmp.Or(s.ParkBudget, byTheDisks)
	return s.WithDefaults()
}

// ExpiredBefore returns the time before which history is gone, or 0, given the final watermark.
func (s Settings) ExpiredBefore(final hop.Time) hop.Time {
	return max(s.DeletedBefore, final.Add(-s.Retention)).Floor()
}

// CoarseBefore returns the time before which history has only whole hours, or 0.
func (s Settings) CoarseBefore(final hop.Time) hop.Time {
	return max(s.SummedBefore, s.HeldFrom.On(final.Add(-s.FineRetention)))
}

// holdRollUp changes HeldFrom. What has been rolled up does not come back.
func (c *core) holdRollUp(from *hop.Cap) {
	if from != nil {
		c.Settings.SummedBefore, c.Settings.HeldFrom = c.Settings.CoarseBefore(c.publishedFinal()), *from
	}
}

// seed returns what a leader with these flags puts in a tick. That is nil unless the
// cluster is new: a restored one has its backup's settings.
func (s *state) seed(flags Settings) *Settings {
	if s.started() || s.Restored {
		return nil
	}
	return new(flags.seeded())
}

// A SettingChange gives a setting the value To, if it still has the value From. So
// nobody deletes more than the value that they saw would let them.
type SettingChange struct {
	_        struct{} `cbor:",toarray"`
	Name     string
	From, To int64
}

func (c *core) changeSetting(change SettingChange) *api.Error {
	setting, refusal := FindSetting(change.Name)
	if refusal != nil {
		return refusal
	}
	value := setting.In(&c.Settings)
	if *value != change.From && *value != change.To {
		return api.Errorf(api.CodeConflict, "%s has just been changed to %s", change.Name, setting.Format(*value))
	}
	c.Settings.DeletedBefore = c.Settings.ExpiredBefore(c.publishedFinal())
	c.Settings.SummedBefore = c.Settings.CoarseBefore(c.publishedFinal())
	*value = change.To
	return nil
}

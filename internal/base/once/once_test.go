package once

import (
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

// A log applies admin commands, and passes its record through a snapshot after each.
type log struct {
	t      *testing.T
	record Record
	index  uint64
	clock  hop.Time
}

func (l *log) idempotencyKey() *IdempotencyKey {
	l.index++
	return &IdempotencyKey{Index: l.index, Expires: l.clock.Add(Life)}
}

// give applies a copy of an admin command, which gets the outcome verdict if it is carried out.
func (l *log) give(t *IdempotencyKey, subject string, verdict *api.Error, wantRun bool, want api.Code) {
	l.t.Helper()
	l.index++
	ran := false
	record, refusal := l.record.Once(Entry{Ticket: t, Index: l.index, Clock: l.clock, Subject: subject}, func() *api.Error { ran = true; return verdict })
	if l.record = (Record{}); codec.Decode(codec.Append(nil, record), &l.record) != nil {
		l.t.Fatal("the book can't be read back")
	}
	if ran != wantRun || (refusal == nil) != (want == "") || refusal != nil && refusal.Code != want {
		l.t.Errorf("carried out: %v, with %v; want %v, with %q", ran, refusal, wantRun, want)
	}
}

func TestEveryCopyGetsTheFirstOnesOutcome(t *testing.T) {
	l := &log{t: t}
	done, refused, unconfirmed := l.idempotencyKey(), l.idempotencyKey(), l.idempotencyKey()
	l.give(done, "a", nil, true, "")
	l.give(refused, "b", api.Errorf(api.CodeNotFound, "no b"), true, api.CodeNotFound)
	l.give(&IdempotencyKey{Index: unconfirmed.Index, Refusal: api.Errorf(api.CodeConflict, "needs yes")}, "c", nil, false, api.CodeConflict)
	l.give(l.idempotencyKey(), "a", nil, true, "")
	l.give(refused, "b", nil, false, api.CodeNotFound)
	l.give(unconfirmed, "c", nil, false, api.CodeConflict)
	l.clock = l.clock.Add(time.Hour)
	l.give(done, "a", nil, false, "")
}

func TestAnOrderIsRefusedOnceOvertakenOrOld(t *testing.T) {
	l := &log{t: t}
	overtaken, other, old, forgotten := l.idempotencyKey(), l.idempotencyKey(), l.idempotencyKey(), l.idempotencyKey()
	l.give(forgotten, "d", nil, true, "")
	l.give(l.idempotencyKey(), "a", nil, true, "")
	l.give(overtaken, "a", nil, false, api.CodeConflict)
	l.give(other, "b", nil, true, "")
	l.clock = l.clock.Add(Life + 1)
	l.give(old, "c", nil, false, api.CodeConflict)
	l.give(&IdempotencyKey{Index: l.index + 5, Expires: hop.Forever}, "c", nil, false, api.CodeInvalid)

	l.clock = 0 // Even if the clock is set back.
	for range maxRecords {
		l.give(l.idempotencyKey(), "e", nil, true, "")
	}
	l.give(forgotten, "d", nil, false, api.CodeConflict)
	if len(l.record.Records) != maxRecords {
		t.Errorf("the book has %d records", len(l.record.Records))
	}
}

func TestAnOrderLeavesASourceThatCameBackOrEnded(t *testing.T) {
	const now = time.Minute
	active := func(at time.Duration) *progress.Source {
		return &progress.Source{State: api.SourceActive, AdvancedAt: at}
	}
	ended := &progress.Source{State: api.SourceEnded, AdvancedAt: now}
	for name, c := range map[string]struct {
		action   api.SourceAction
		saw, is  *progress.Source
		accepted bool
	}{
		"still quiet":     {api.Retire, active(0), active(0), true},
		"back":            {api.Retire, active(0), active(now + 1), false},
		"new":             {api.Retire, nil, active(now + 1), false},
		"at work anyway":  {api.Retire, active(now), active(now + 1), true},
		"ended meanwhile": {api.Retire, active(0), ended, true},
		"came and went":   {api.Declare, nil, ended, false},
		"began":           {api.Declare, nil, active(now + 1), true},
		"had ended":       {api.Declare, ended, ended, true},
	} {
		idempotencyKey := IdempotencyKey{Source: StandingOf(c.saw, now)}
		if refusal := idempotencyKey.CheckSource(api.SourceChange{Action: c.action}, c.is); (refusal == nil) != c.accepted {
			t.Errorf("%s: %s gave %v", name, c.action, refusal)
		}
	}
}

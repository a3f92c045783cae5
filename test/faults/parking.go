package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// With -pass-over, any fault may have one of these before its name.
const (
	whileParked    = "parked:"    // It strikes while a lease source is passed over, and windows have settled without it.
	whileReturning = "returning:" // The same, but a silent source comes back about as it strikes.
)

// A silence is a lease source that sends nothing, since a time.
type silence struct {
	source *scheduler
	since  time.Time
}

// inSilence gives the fault that a name with a prefix stands for.
func inSilence(name string, f fault) fault {
	return fault{name: name, inject: func(t *trial, n *node) {
		if !t.park() {
			return
		}
		var returned sync.WaitGroup
		defer returned.Wait()
		if strings.HasPrefix(name, whileReturning) {
			back := t.silences[0]
			t.silences = t.silences[1:]
			lead := rand.N(2 * leasesEvery) // Its request, the corrections and the seals follow within this.
			delay := pick([]time.Duration{0, 0, lead + rand.N(t.shortest)})
			returned.Go(func() { time.Sleep(delay); t.endSilence(back) })
			time.Sleep(lead)
		}
		f.inject(t, n)
	}}
}

func plainName(name string) string {
	return strings.TrimPrefix(strings.TrimPrefix(name, whileParked), whileReturning)
}

// park keeps two lease sources silent, and waits until a window has been fixed without the older.
// The annex is always one of them. So silences overlap, and end at different times.
func (t *trial) park() bool {
	for len(t.silences) < 2 {
		free := slices.DeleteFunc(slices.Clone(t.work.sources), func(s *scheduler) bool { return s.name == steadySource || s.silent.Load() })
		s := free[len(free)-1]
		if s.name != annexSource {
			s = pick(free)
		}
		s.silent.Store(true)
		t.silences = append(t.silences, silence{s, now()})
		t.log.fault("  %s falls silent", s.name)
	}
	oldest := t.silences[0]
	from := windowOf(oldest.since)
	return t.await("settling without "+oldest.source.name, func() (bool, string) {
		e := t.ask(t.anyNode(), question{Path: "edges", Callee: t.work.Prefix + "db", From: from, To: from.Add(windowLength)})
		t.log.add(e)
		return e.Reply.fixedBefore().After(oldest.since), fmt.Sprint(e.Status, e.Reply.Parking, e.Reply.Warnings)
	})
}

func (t *trial) endSilence(s silence) {
	t.log.add(entry{Sent: s.since, Done: now(), Silenced: t.work.Prefix + s.source.name})
	s.source.silent.Store(false)
	t.log.fault("  %s returns", s.source.name)
}

func (t *trial) endSilences() {
	for _, s := range t.silences {
		t.endSilence(s)
	}
	t.silences = nil
}

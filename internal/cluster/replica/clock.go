package replica

import (
	"fmt"
	"time"

	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/clock"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// confirmTimeout is how long a request waits for the voters' word on the time.
	confirmTimeout = loop.Second
	// skewNote has how far this node's clock was ahead of the cluster's. It is saved when that has changed by skewStep.
	skewNote = "skew"
	skewStep = 500 * time.Millisecond
)

// confirmations are the calls of ConfirmClock that wait. One round of greetings serves all that came before it.
type confirmations struct {
	asked, next []func(bool)
	round       int
	since       loop.Tick
	failed      bool // And too few voters have answered since.
	// agreed has those that have borne out this node's clock in the round, or since the failure.
	agreed map[roster.StoreID]bool
}

// ConfirmClock reports whether most of the roster's voters have borne out Clock since the call. Until then it may be
// behind, since a machine that is suspended can't tell. Done is called on any executor, and must not block.
func (h *Host) ConfirmClock(done func(confirmed bool)) {
	h.loop.Post(func() {
		c := &h.confirmations
		if c.next = append(c.next, done); c.asked == nil {
			h.confirm()
		}
	})
}

// confirm begins a round.
func (h *Host) confirm() {
	c := &h.confirmations
	c.asked, c.next, c.since = c.next, nil, h.loop.Now
	if _, known := h.Clock(); !known || c.failed || h.loop.Stage != loop.Running {
		h.endRound(false)
	} else {
		c.agreed = map[roster.StoreID]bool{}
		h.askTheTime()
	}
}

func (h *Host) askTheTime() {
	round := h.confirmations.round
	for _, m := range h.rosterVoters() {
		if p := h.peers.Get(m.Store); m.ID != h.loop.Self && !h.peers.Suspect(p) {
			h.greet(p, p.Addr, greeting{}, func(w *welcome) {
				if h.confirmations.round == round && h.mostAgree(w) {
					h.endRound(true)
				}
			})
		}
	}
}

// mostAgree counts a welcome unless its time is ahead of this node's. One voter is not enough, since it may have been suspended too.
func (h *Host) mostAgree(w *welcome) bool {
	agreed, voters, count := h.confirmations.agreed, h.rosterVoters(), 0
	now, known := h.Clock()
	agreed[w.Member.Store] = known && w.Cluster != 0 && time.Unix(0, w.Cluster).Sub(now) <= clock.Agreement
	for _, m := range voters {
		if m.ID == h.loop.Self || agreed[m.Store] {
			count++
		}
	}
	return count > len(voters)/2
}

// tickRound asks again, since a frame may be lost, and in the end gives up.
func (h *Host) tickRound() {
	switch c := &h.confirmations; {
	case c.asked == nil:
	case h.loop.Now-c.since >= confirmTimeout || h.loop.Stage != loop.Running:
		clear(c.agreed)
		h.setUnconfirmed(true)
		h.endRound(false)
	case h.loop.Now-c.since > 1:
		h.askTheTime()
	}
}

func (h *Host) endRound(confirmed bool) {
	c := &h.confirmations
	c.round++
	for _, done := range c.asked {
		done(confirmed)
	}
	if c.asked = nil; c.next != nil {
		h.confirm()
	}
}

func (h *Host) setUnconfirmed(failed bool) {
	if c := &h.confirmations; c.failed != failed {
		c.failed = failed
		h.publish()
	}
}

// noteClock takes the clocks in a welcome, whose greeting was sent at the given uptime.
func (h *Host) noteClock(w *welcome, sent time.Duration) {
	l, before := h.loop, h.clock.Resumptions()
	h.clock.Note(w.Member.Store, clock.Reading{Own: w.Clock, Cluster: w.Cluster, Skew: w.Skew, Ran: w.Ran, Sent: sent, Received: l.Env.Uptime()})
	h.clock.Update(h.rosterVoters(), l.Name, h.booted(), h.savedSkew())
	if now, known := h.Clock(); known {
		h.witness.Note(now, l.Env.Now(), time.Unix(0, w.Clock), h.ran())
	}
	if h.clock.Resumptions() != before {
		l.Log.Warn("this machine's clocks have stood still, as when it is suspended")
		h.publish()
	}
	if h.confirmations.failed && h.mostAgree(w) {
		h.setUnconfirmed(false)
	}
}

// ran returns how long this node has run, by its count of ticks.
func (h *Host) ran() time.Duration { return time.Duration(h.loop.Now) * loop.TickEvery }

func (h *Host) savedSkew() (skew time.Duration) {
	if note := h.Note(skewNote); note != nil {
		_ = codec.Decode(note, &skew) // Without it, the clock is taken as it is.
	}
	return skew
}

func (h *Host) saveSkew() {
	now, known := h.Clock()
	if skew := h.loop.Env.Now().Sub(now); known && h.loop.Every(loop.Second) && (skew-h.savedSkew()).Abs() > skewStep {
		h.SaveNote(skewNote, codec.Append(nil, skew), func() {})
	}
}

// clockProblems names the peers whose clocks may be why the cluster's is unknown.
func (h *Host) clockProblems(s *Status) (problems []string) {
	_, known := h.Clock()
	for _, p := range s.Peers {
		if off := p.ClockOffset.Abs(); !known && off > clock.Agreement {
			problems = append(problems, fmt.Sprintf("the clocks of nodes %s and %s differ by %v, and too few others answer to tell which is right", s.Name, p.Name, off.Round(time.Second)))
		}
	}
	return problems
}

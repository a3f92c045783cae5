package flowlog

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// clocked is a batch whose clock was so many milliseconds ahead as it arrived.
func (c *incident) clocked(seq, ahead int) wire.Header {
	h := batch("a", uint64(seq))
	h.Clock = ClockOffset(int64(at(c.clock).Add(time.Duration(ahead)*time.Millisecond)), at(c.clock))
	return h
}

// probe sends a batch a second, each with a flow of that second, and lets a minute pass.
// Its seqs fall, so that none contradicts an earlier one, and only the offsets can tell.
func (c *incident) probe(refusing bool, ahead ...int) {
	for i, ms := range ahead {
		c.send(c.clocked(len(ahead)-i, ms), saved, c.clock)
		c.pass(1, refusing)
	}
	c.pass(60, false)
}

// soundProbe is like probe, but its clock is right: its seqs rise in the order of sending, and each flow is of that second.
func (c *incident) soundProbe(refusing bool, ahead ...int) {
	sent := make([]int, len(ahead))
	for i, ms := range ahead {
		sent[i] = (c.clock+i)*1000 + ms
	}
	order := slices.Sorted(slices.Values(sent))
	for i, ms := range ahead {
		place := slices.Index(order, sent[i])
		order[place] = -1
		c.send(c.clocked(place+1, ms), saved, sent[i]/1000)
		c.pass(1, refusing)
	}
	c.pass(60, false)
}

func (c *incident) wantSkew(want string) {
	c.Helper()
	got := ""
	for _, n := range c.Notices {
		if n.Code == control.ClockSkew && n.Source == "a" {
			got += fmt.Sprintf("%d-%d", (n.From-at(0))/1e9, (n.To-at(0))/1e9)
		}
	}
	if got != want {
		c.Fatalf("the windows with a notice are %q, want %q", got, want)
	}
}

func TestDelaysDoNotPassForASlowClock(t *testing.T) {
	inTime := []int{-3}
	for name, c := range map[string]struct {
		refusing bool
		ahead    []int
	}{
		"a queue fills and drains":    {false, []int{-3, -1200, -2600, -4100, -2900, -1400, -200}},
		"a queue just over the limit": {false, []int{-3, -1010, -1020, -1015, -1005, -990}},
		"the first batches are held":  {false, []int{-3100, -2100, -1100, -100}},
		"a last batch is held":        {false, []int{-3, -9000}},
		"a start behind a long queue": {false, []int{-2100, -3500, -5200, -8000, -12000, -11000, -9400, -7000, -4100, -1900, -300}},
		"a queue that lasts a minute": {false, slices.Concat(inTime, slices.Repeat([]int{-1300, -2400, -4000}, 20), inTime)},
		"a queue that pauses":         {false, []int{-3, -1300, -2200, -3000, -3010, -3020, -3000, -1700, -3}},
		"the last batches are held":   {false, []int{-3, -3100, -2100, -1100}},
		"a long overload":             {true, slices.Concat(inTime, slices.Repeat([]int{-2000}, 90), inTime)},
		"a start in an overload":      {true, slices.Concat(slices.Repeat([]int{-2000}, 90), inTime)},
	} {
		t.Run(name, func(t *testing.T) {
			for _, probe := range []func(*incident, bool, ...int){(*incident).probe, (*incident).soundProbe} {
				log := newIncident(t, 0)
				probe(log, c.refusing, c.ahead...)
				log.wantSkew("")
			}
		})
	}
}

func TestAWrongClockMarksAllItsWindows(t *testing.T) {
	inTime := slices.Repeat([]int{-3}, 18) // Up to second 1018.
	for name, c := range map[string]struct {
		refusing bool
		ahead    []int
		want     string
	}{
		"fast, once":          {false, slices.Concat(inTime, []int{1100}, inTime), "1010-1020"},
		"slow, and only once": {false, []int{-1100}, "1000-1010"},
		"slow from the start": {false, slices.Repeat([]int{-1100}, 25), "1000-1030"},
		"slow in an overload": {true, slices.Repeat([]int{-1100}, 25), "1000-1030"},
		"set back":            {false, slices.Concat(inTime, []int{-5000, -5000}), "1010-1030"},
		"slow on a bad link":  {false, slices.Concat(inTime, slices.Repeat([]int{-1100, -1900}, 155), inTime[:1]), "1010-1330"},
		"set back, put right": {false, slices.Concat(inTime, []int{-5003, -5001, -5004}, inTime), "1010-1030"},
	} {
		t.Run(name, func(t *testing.T) {
			log := newIncident(t, 0)
			log.probe(c.refusing, c.ahead...)
			log.wantSkew(c.want)
		})
	}
}

func TestARepeatInTimeClearsItsDelayedOriginal(t *testing.T) {
	c := newIncident(t, 0)
	c.send(c.clocked(1, -4000), saved, 1000)
	c.send(c.clocked(1, -2), duplicate, 1000)
	c.send(c.clocked(1, -9000), duplicate, 1000)
	c.send(c.clocked(1, -9000), duplicate, 1000)
	c.pass(60, false)
	c.wantSkew("")
}

func TestAReplayFromASlowClockIsMarkedAsItsWindowsClose(t *testing.T) {
	c := newIncident(t, 0)
	c.send(stating(c.clocked(1, -5000), 20), saved, 5)
	c.closeTo(20, 20)
	c.wantSkew("0-10")
}

func TestAFewDelayedRequestsDoNotHideASlowClock(t *testing.T) {
	for name, c := range map[string]struct {
		ahead []int
		want  string
	}{
		"the first":           {slices.Concat([]int{-3500}, slices.Repeat([]int{-3000}, 12), []int{-3}), "1000-1020"},
		"one in five":         {slices.Concat(slices.Repeat([]int{-3000, -3400, -3010, -3020, -3000}, 3), []int{-3}), "1000-1020"},
		"near the tolerance":  {slices.Concat([]int{-1200, -1900}, slices.Repeat([]int{-1200}, 40), []int{-3}), "1000-1050"},
		"a queue that pauses": {[]int{-3, -1300, -2200, -3000, -3010, -3020, -3000, -1700, -3}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			log := newIncident(t, 0)
			log.probe(false, c.ahead...)
			log.wantSkew(c.want)
		})
	}
}

func TestAStalledNodeNeitherHidesASlowClockNorBlamesARightOne(t *testing.T) {
	for ahead, want := range map[int]string{-3000: "1000-10101060-1070", -3: ""} {
		c := newIncident(t, 0)
		c.probe(false, ahead, ahead, ahead)
		for seq := range uint64(4) {
			h := batch("a", 4+seq)
			h.Clock = HeldUpClock
			c.send(h, saved, c.clock)
			c.pass(1, false)
		}
		c.pass(60, false)
		c.wantSkew(want)
	}
}

func TestAClockThatItsSenderFoundSlowIsMarkedHoweverUnevenTheDelays(t *testing.T) {
	c := newIncident(t, 0)
	for i, ms := range slices.Concat(slices.Repeat([]int{-3}, 8), []int{-3010, -3400, -3900, -3150}, slices.Repeat([]int{-3}, 12)) {
		h := c.clocked(24-i, ms)
		h.ClockSlow = i >= 9 // The sender learns of it late, and is late to learn that it has ended.
		c.send(h, saved, c.clock)
		c.pass(1, false)
	}
	c.wantSkew("1000-1020")
}

func TestARequestInTimeDoesNotClearTheSlowOnesThatItOvertook(t *testing.T) {
	c := newIncident(t, 0)
	c.pass(9, false)
	c.send(c.clocked(1, -3), saved, 1009)
	c.send(c.clocked(2, -3000), saved, 1006) // The clock has been set back.
	c.pass(5, false)
	c.send(c.clocked(4, -3), saved, 1014)
	c.send(c.clocked(3, -3500), saved, 1010)
	c.pass(10, false)
	c.send(c.clocked(5, -3500), saved, 1020) // This one was only delayed.
	c.send(c.clocked(6, -3), saved, 1024)
	c.pass(60, false)
	c.wantSkew("1000-1020")
}

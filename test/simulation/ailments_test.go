package simulation

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
)

const (
	// These are added to a schedule that has a trial, or lasting faults in its storm.
	trialTime, lastingTime = 25 * time.Second, 40 * time.Second
	// The cluster must get over one fault within recoverWithin, and stay so for recoveredFor.
	recoverWithin, recoveredFor = 15 * time.Second, 5 * time.Second
)

// An ailment leaves a node running, but slow or half connected.
type ailment struct {
	name string
	// begin is told how long it may last, since a hung call can't be cut short.
	begin func(longest time.Duration)
	end   func()
	// sick is the node that need not serve, if there is one.
	sick *member
}

func (s *schedule) ailment(m *member) ailment {
	setting := func(name string, set func(time.Duration), values ...time.Duration) ailment {
		value := pick(s.Rand, values...)
		return ailment{fmt.Sprintf("%s of %v on %s", name, value, m.Addr), func(time.Duration) { set(value) }, func() { set(0) }, m}
	}
	loss, other := pick(s.Rand, 0.05, 0.05, 0.3), s.others(m)[0]
	return pick(s.Rand,
		setting("syncs", func(d time.Duration) { m.Disk.SetSyncDelay(d) }, 100*time.Millisecond, 500*time.Millisecond, 2*time.Second),
		setting("a CPU wait", m.SetWorkTime, 4*time.Millisecond, 20*time.Millisecond, 100*time.Millisecond),
		setting("a delay", m.SetDelay, 100*time.Millisecond, 700*time.Millisecond, 2*time.Second),
		ailment{"a hung disk on " + m.Addr, m.HangDisk, func() { m.HangDisk(0) }, m},
		ailment{fmt.Sprint("a loss of ", loss, " on ", m.Addr), func(time.Duration) { m.SetLoss(loss) }, func() { m.SetLoss(0) }, m},
		s.brokenLink(m, other, true), s.brokenLink(m, other, false), s.brokenLink(other, m, false),
	)
}

func (s *schedule) brokenLink(from, to *member, bothWays bool) ailment {
	each := func(do func(from, to string)) {
		if do(from.Addr, to.Addr); bothWays {
			do(to.Addr, from.Addr)
		}
	}
	return ailment{
		name:  fmt.Sprintf("a cut from %s to %s (both ways: %v)", from.Addr, to.Addr, bothWays),
		begin: func(time.Duration) { each(s.Cut) }, end: func() { each(s.Mend) },
	}
}

// ail gives a node an ailment, and often leaves the cluster time to act on it.
func (s *schedule) ail(m *member) {
	a := s.ailment(m)
	s.logf("%s", a.name)
	a.begin(s.Between(0, 20*time.Second))
	s.linger(s.Between(0, pick(s.Rand, 0, 8*time.Second)))
}

// flap has an ailment come and go until the next repair.
func (s *schedule) flap(m *member) {
	a, period, repairs := s.ailment(m), s.Between(time.Second/2, pick(s.Rand, 2*time.Second, 10*time.Second)), s.repairs
	s.logf("%s, on and off every %v", a.name, period)
	var turn func(on bool)
	turn = func(on bool) {
		switch {
		case s.repairs != repairs:
			return
		case on:
			a.begin(period)
		default:
			a.end()
		}
		s.After(period, func() { turn(!on) })
	}
	turn(true)
	s.linger(s.Between(0, 3*period))
}

// succession has a hiccup followed closely by an ailment, often on another node.
func (s *schedule) succession(m *member) {
	name := pick(s.Rand, slices.Sorted(maps.Keys(hiccups))...)
	s.logf("%s on %s", name, m.Addr)
	lasts, _ := hiccups[name](s, m)
	s.Run(lasts)
	s.Heal()
	s.Run(s.Between(0, pick(s.Rand, time.Second, pairGap)))
	s.ail(s.target())
}

// trial plants one lasting fault in a healthy cluster. The other nodes must then serve
// again by themselves, while it lasts.
func (s *schedule) trial() {
	s.await(time.Second, s.trouble)
	s.Run(s.Between(0, 5*time.Second))
	a := s.ailment(s.target())
	if s.Chance(0.25) {
		a = s.restartAlone(s.target())
	}
	s.logf("trial: %s", a.name)
	a.begin(recoverWithin + recoveredFor)
	s.Run(freshness) // Until then, answers are fresh whatever has happened.
	s.awaitWith(a.name, recoverWithin-freshness, recoveredFor, func() string { return s.unserved(a.sick) })
	s.repair(nil)
}

// restartAlone restarts a node once another has been gone for 20 s.
func (s *schedule) restartAlone(gone *member) ailment {
	m := s.others(gone)[0]
	return ailment{name: fmt.Sprintf("%s gone and %s restarted", gone.Addr, m.Addr), sick: gone, begin: func(time.Duration) {
		gone.Kill()
		s.Run(20 * time.Second)
		pick(s.Rand, m.Crash, m.Kill)()
		s.start(m)
	}}
}

// unserved asks one of the sound nodes, and says what its answer lacks, or "".
func (s *schedule) unserved(sick *member) string {
	m := s.others(sick)[0]
	got, answered := s.askAndWait(m, query.Filter{Range: query.Range{From: s.eventTime().Add(-time.Second), To: s.eventTime()}}, true)
	refusing := slices.ContainsFunc(got.Warnings, func(w api.Warning) bool { return w.Code == api.WarnIngestRefusing })
	return unless(answered && !got.Stale && !got.Partial && !refusing, fmt.Sprintf("%s answers %+v", m.Addr, got.Warnings))
}

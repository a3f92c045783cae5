package simulation

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const maxMembers = 6

var errSyncFailed = errors.New("planted sync failure")

// storm plants faults until the given time. They overlap, except that only one node
// at a time has a disk that forgot something.
func (s *schedule) storm(until time.Duration, lasting bool) {
	all := []func(*member){
		s.crash, s.crash, s.stop, s.powerCut, s.pause, s.partition, s.badNetwork, s.slowDisk, s.fullDisk, s.failSync,
		s.skewClock, s.backUp, s.damageDisk, s.damageDisk, s.oldDiskTrap, s.rot, s.join, s.join, s.drain, s.lose,
	}
	if lasting {
		all = append(all, s.ail, s.ail, s.ail, s.flap, s.flap, s.longGone, s.longGone, s.longGone, s.succession, s.succession)
	}
	// Each schedule leaves some kinds out, so that the others come thicker.
	faults := append(slices.DeleteFunc(all, func(func(*member)) bool { return s.Chance(0.3) }), s.crash)
	for s.Elapsed() < until {
		pick(s.Rand, faults...)(s.target())
		s.linger(s.Between(0, pick(s.Rand, 50*time.Millisecond, time.Second, 5*time.Second)))
		if s.Chance(0.4) {
			s.repair(nil)
			s.linger(s.Between(0, 8*time.Second))
		}
		if s.victim != nil && !s.rotten && s.Chance(0.2) {
			s.repair(nil)
			s.await(2*time.Second, s.trouble)
			s.victim = nil
		}
	}
}

// linger lets d pass, but often cuts it short in the middle of a slot move.
func (s *schedule) linger(d time.Duration) {
	const every = 40 * time.Millisecond
	for end := s.Elapsed() + d; s.Elapsed() < end; {
		s.Run(min(every, end-s.Elapsed()))
		if v := s.view(); len(v.Moving) > 0 && v.LastMove > s.movesHit && s.Chance(0.2) {
			s.movesHit = v.LastMove
			pick(s.Rand, s.crash, s.pause, s.partition, s.powerCut, s.badNetwork)(s.target())
		}
	}
}

// target returns a node, which half the time is the leader of some group.
func (s *schedule) target() *member {
	if v := s.roster(); len(v.Groups) > 0 && s.Chance(0.5) {
		leader, _ := v.Member(pick(s.Rand, v.Groups...).Leader)
		for _, m := range s.present() {
			if m.Addr == leader.Name {
				return m
			}
		}
	}
	return pick(s.Rand, s.present()...)
}

// others returns the other nodes, in a random order.
func (s *schedule) others(m *member) []*member {
	others := slices.DeleteFunc(s.present(), func(other *member) bool { return other == m })
	s.Rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// repair ends every fault, apart from what a disk has lost.
func (s *schedule) repair(*member) {
	s.logf("repair")
	s.repairs++
	s.Heal()
	s.SetLink(sim.Link{Delay: 200 * time.Microsecond, Jitter: 200 * time.Microsecond})
	for _, m := range s.present() {
		m.Resume()
		m.SetDelay(0)
		m.SetLoss(0)
		m.SetWorkTime(0)
		m.HangDisk(0)
		m.Disk.SetSyncDelay(0)
		m.Disk.SetCapacity(0)
		m.Disk.FailSyncs(nil)
		m.Disk.CrashAfter(1 << 60)
		s.start(m)
	}
}

func (s *schedule) restartSoon(m *member) {
	s.After(s.Between(0, pick(s.Rand, 100*time.Millisecond, 10*time.Second)), func() { s.start(m) })
}

func (s *schedule) crash(m *member) {
	s.logf("crash %s", m.Addr)
	pick(s.Rand, m.Crash, m.Kill, func() { m.Disk.CrashAfter(s.Rand.IntN(30)) })()
	s.restartSoon(m)
}

func (s *schedule) stop(m *member) {
	if m.Up() {
		s.logf("stop %s", m.Addr)
		stopped := false
		m.node.Stop(func() { stopped = true })
		s.RunUntil(5*time.Second, func() bool { return stopped })
		m.Kill()
		s.restartSoon(m)
	}
}

func (s *schedule) powerCut(*member) {
	s.logf("power cut")
	for _, m := range s.present() {
		m.Crash()
		s.restartSoon(m)
	}
}

func (s *schedule) pause(m *member) {
	s.logf("pause %s", m.Addr)
	m.Pause()
	s.After(s.Between(0, 10*time.Second), m.Resume)
}

func (s *schedule) partition(m *member) {
	out, in, all := s.Chance(0.7), s.Chance(0.7), s.Chance(0.6)
	for _, other := range s.present() {
		if other == m || !all && s.Chance(0.5) {
			continue
		}
		if out {
			s.cut(m, other)
		}
		if in {
			s.cut(other, m)
		}
	}
}

func (s *schedule) cut(from, to *member) {
	s.logf("cut %s to %s", from.Addr, to.Addr)
	s.Cut(from.Addr, to.Addr)
}

func (s *schedule) badNetwork(*member) {
	s.logf("bad network")
	s.SetLink(sim.Link{
		Delay: s.Between(0, 20*time.Millisecond), Jitter: 5 * time.Millisecond,
		Loss: 0.05, Duplicate: 0.05, Reorder: 0.1, Hold: pick(s.Rand, 50*time.Millisecond, 500*time.Millisecond, 3*time.Second),
	})
}

func (s *schedule) slowDisk(m *member) {
	s.logf("slow disk %s", m.Addr)
	m.Disk.SetSyncDelay(s.Between(0, pick(s.Rand, 30*time.Millisecond, 2*time.Second)))
}

func (s *schedule) fullDisk(m *member) {
	s.logf("full disk %s", m.Addr)
	m.Disk.SetCapacity(m.Disk.Used() + s.Rand.Int64N(pick[int64](s.Rand, 1, 1<<18)) + 1)
}

func (s *schedule) failSync(m *member) {
	s.logf("syncs fail on %s", m.Addr)
	m.Disk.FailSyncs(errSyncFailed)
}

// skewClock sets one clock wrong, and always the same node's.
func (s *schedule) skewClock(m *member) {
	if s.skewed == nil {
		s.skewed = m
	}
	skew := pick(s.Rand, -2*time.Minute, -3*time.Second, 0, 3*time.Second, 2*time.Minute)
	s.logf("clock of %s is off by %v", s.skewed.Addr, skew)
	s.skewed.SetClockSkew(skew)
}

func (s *schedule) backUp(m *member) { m.backups = append(m.backups, m.Disk.Clone()) }

func (s *schedule) chooseVictim(m *member) *member {
	if s.victim == nil {
		s.victim = m
	}
	return s.victim
}

// damageDisk restarts a node on an old or empty disk, perhaps during a power cut.
func (s *schedule) damageDisk(m *member) {
	m = s.chooseVictim(m)
	s.backUp(m)
	s.Run(s.Between(0, time.Second))
	m.Kill()
	if s.Chance(0.3) {
		s.powerCut(nil)
	}
	if s.Chance(0.3) {
		s.logf("empty disk %s", m.Addr)
		m.SetDisk(sim.NewSeededDisk(s.Rand.Uint64()))
	} else {
		s.logf("old disk %s", m.Addr)
		m.SetDisk(pick(s.Rand, m.backups...).Clone())
	}
	s.restartSoon(m)
}

// oldDiskTrap is how plain Raft loses data: two nodes save something, one of them
// forgets it, and then forms a majority with a third that never had it.
func (s *schedule) oldDiskTrap(m *member) {
	m = s.chooseVictim(m)
	others := s.others(m)
	behind, witness := others[0], others[1]
	s.repair(nil)
	s.logf("old disk %s, with %s behind and then %s away", m.Addr, behind.Addr, witness.Addr)
	behind.Kill()
	old := m.Disk.Clone()
	s.Run(s.Between(2*time.Second, 5*time.Second))
	witness.Kill()
	m.Kill()
	m.SetDisk(old)
	s.start(m)
	s.start(behind)
	s.Run(s.Between(2*time.Second, 5*time.Second))
	s.start(witness)
}

// longGone restarts a node while another has been gone for long enough to be recorded as
// out. One of the two may have an old disk. The worst case is oldDiskTrap's, with the
// node that was out as the only witness: it returns just before or after the third one goes.
func (s *schedule) longGone(m *member) {
	victim := s.chooseVictim(m)
	others := s.others(victim)
	restarted, gone, third := victim, others[0], others[1]
	if s.Chance(0.15) {
		restarted, gone = gone, restarted
	}
	s.repair(nil)
	s.logf("restart %s, with %s long gone and %s as the third", restarted.Addr, gone.Addr, third.Addr)
	s.Run(s.Between(0, 3*time.Second))
	s.backUp(victim)
	gone.Kill()
	s.Run(s.Between(5*time.Second, 12*time.Second))
	s.backUp(victim)
	if s.Chance(0.7) {
		if s.Chance(0.5) {
			s.start(gone)
			s.Run(s.Between(0, 3*time.Second))
		}
		third.Kill()
		s.backUp(victim)
		s.start(gone)
		s.Run(s.Between(2*time.Second, 6*time.Second))
		gone.Kill()
	}
	restarted.Kill()
	if s.Chance(0.85) {
		victim.Kill()
		victim.SetDisk(victim.backups[len(victim.backups)-pick(s.Rand, 1, 1, 1, 2)].Clone())
	}
	s.start(restarted)
	for _, next := range pick(s.Rand, []*member{third, gone}, []*member{third, gone}, []*member{gone, third}) {
		s.start(next)
		s.Run(s.Between(time.Second, 5*time.Second))
	}
}

// rot flips a bit in a file. It may lie unread for any time, so its node stays the victim.
func (s *schedule) rot(m *member) {
	m = s.chooseVictim(m)
	files := m.Disk.Files()
	kind := pick(s.Rand, ".hist", ".hist", "leases-", "")
	if s.silences {
		kind = pick(s.Rand, kind, ".draft", ".parked")
	}
	if some := slices.DeleteFunc(slices.Clone(files), func(name string) bool { return !strings.Contains(name, kind) }); len(some) > 0 {
		files = some
	}
	if len(files) == 0 {
		return
	}
	name := pick(s.Rand, files...)
	s.logf("corrupt %s on %s", name, m.Addr)
	s.rotten = true
	m.Disk.Corrupt(name, s.Rand.Uint64())
	if s.Chance(0.5) {
		s.crash(m)
	}
}

func (s *schedule) join(*member) {
	if len(s.members) < maxMembers {
		s.start(s.addMember())
	}
}

func (s *schedule) draining(m *member) bool {
	listed, _ := s.roster().Named(m.Addr)
	return listed.State == roster.Draining
}

// drain starts to move a node's copies away, or undoes that.
func (s *schedule) drain(m *member) {
	if s.draining(m) {
		s.logf("resume %s", m.Addr)
		s.viaAny(func(via *member) { via.node.Host().Resume(m.Addr, func(error) {}) })
	} else {
		s.logf("drain %s", m.Addr)
		s.viaAny(func(via *member) { via.node.Host().Drain(m.Addr, func(error) {}) })
	}
}

// lose destroys a node for good, drained or not, and has it removed. The first node
// is spared, so that others can join through it.
func (s *schedule) lose(m *member) {
	active := 0
	for _, other := range s.present() {
		if listed, named := s.roster().Named(other.Addr); named && listed.State == roster.Active && other != m {
			active++
		}
	}
	if _, named := s.roster().Named(m.Addr); !named || active < roster.Copies || m == s.members[0] || s.victim != nil {
		return
	}
	s.logf("lose %s", m.Addr)
	m.Kill()
	s.victim, m.removed = m, true
	s.repair(nil)
	s.await(0, func() string {
		s.viaAny(func(via *member) {
			via.node.Host().Remove(m.Addr, func(error) {})
			// A node that restarted can't have its disk confirmed, so the operator vouches for it.
			if slices.Equal(via.node.Host().Status().WaitingFor, []string{m.Addr}) {
				s.logf("override %s", via.Addr)
				via.node.Host().Override(m.Addr, func(error) {})
			}
			// A drain that was on its way may have left too few nodes.
			if other := pick(s.Rand, s.present()...); s.draining(other) {
				s.drain(other)
			}
		})
		listed, named := s.roster().Named(m.Addr)
		return unless(len(s.roster().Members) > 0 && (!named || listed.State == roster.Removed), m.Addr+" is a member")
	})
}

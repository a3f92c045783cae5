package simulation

import (
	"fmt"
	"hash"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/testkit/inittest"
)

const (
	// playFrom leaves time to found the cluster and declare the sources.
	playFrom = 5 * time.Second
	// foundersListen is how long empty founders wait for a cluster that may still have them.
	foundersListen = 5 * time.Second
	// clientTimeout is how long a sender waits for an answer.
	clientTimeout = 6 * time.Second
)

// A plan says what one schedule is made of.
type plan struct {
	// fleetSeed decides what happened, and seed how the cluster comes to hear of it.
	fleetSeed, seed uint64
	// calm leaves out the faults, and all that may keep a record from counting.
	calm bool
	// listens has the first founders wait for a cluster that may still have them, as on real machines.
	listens bool
	// silences has lease sources fall silent, and be passed over.
	silences bool
	// incidents has a service fail again and again.
	incidents bool
	// script, if set, plants faults of its own in three nodes that run in real time.
	script func(*canaries)
}

// begins returns when the fleet starts to run.
func (p plan) begins() time.Duration {
	if p.listens {
		return playFrom + foundersListen
	}
	return playFrom
}

// A schedule is one run of a cluster, its clients and its faults.
type schedule struct {
	*sim.World
	plan
	t     *testing.T
	trace hash.Hash64

	config  node.Config
	members []*member
	newest  *control.View
	// victim is the node whose disk may have forgotten something, and rotten says
	// that it may not have noticed. skewed is the node whose clock may be wrong.
	victim, skewed *member
	rotten         bool
	movesHit       uint64
	// repairs counts the times that every fault was ended.
	repairs int

	fleet *fleet
	// playFor is how long the fleet runs, and the faults with it.
	playFor time.Duration
	// speed is how much faster than the clock event time runs, as in a replay of old data.
	speed      time.Duration
	probes     []*probe
	schedulers []*scheduler
	record
	silenceRecord
	outageRecord
}

// play runs a schedule to its end, and checks all that its clients were told.
func play(t *testing.T, p plan) *schedule {
	t.Helper()
	cryptotest.SetGlobalRandom(t, p.seed) // Raft draws its timeouts from crypto/rand.
	s := &schedule{World: sim.NewWorld(p.seed), plan: p, t: t, trace: fnv.New64a(), newest: &control.View{}, record: newRecord()}
	if *showLogs {
		s.Logs = os.Stdout
	}
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("seed %d: panic at %v: %v\n%s", p.seed, s.Elapsed(), cause, debug.Stack())
		}
	}()
	r := rand.New(rand.NewPCG(p.fleetSeed, 2))
	s.playFor = pick[time.Duration](r, 20, 20, 30, 70) * time.Second
	// Lasting faults get time of their own, so that they don't crowd out the quick ones.
	trial, lasting := r.IntN(4) == 0, r.IntN(2) == 0
	if trial {
		s.playFor += trialTime
	}
	if lasting {
		s.playFor += lastingTime
	}
	// The faster ones reach the lease archive, and then the roll-ups of history.
	s.speed = pick[time.Duration](r, 1, 1, 1, 4, 20, 200)
	if p.silences {
		s.speed = pick[time.Duration](r, 1, 4, 20, 20, 200)
	}
	if p.script != nil {
		s.playFor, s.speed = 50*time.Second, 1
	}
	s.fleet = newFleet(r, sim.Start.Add(s.begins()+s.playFor-s.speed*s.playFor), s.speed*s.playFor)
	if p.incidents {
		s.planIncidents(r)
	}
	s.found()
	var timer *canaries
	if p.script != nil {
		timer = newCanaries(s)
	}
	s.hireSenders()
	s.watch()
	s.watchOutages()
	if p.script != nil {
		p.script(timer)
	}
	if !p.calm {
		if trial {
			s.trial()
		}
		s.storm(s.begins()+s.playFor, lasting)
	}
	s.repair(nil)
	s.await(0, s.unfinished)
	s.await(time.Second, s.trouble)
	s.audit()
	s.auditOutages()
	return s
}

func (s *schedule) found() {
	s.config = node.Config{
		Shards: pick(s.Rand, 1, 1, 2, 3, 5),
		Replica: replica.Config{
			SegmentBytes: 64 << 10, SnapshotBytes: pick[int64](s.Rand, 2<<10, 8<<10, 32<<10), DiskBudget: pick[int64](s.Rand, 1, 256<<10),
			RebuildAfter: pick(s.Rand, 6*time.Second, time.Minute),
		},
		Settings: control.Settings{
			Slack: 6 * time.Second * s.speed, CloseDelay: 2 * time.Second, OutagePause: pick(s.Rand, time.Second, 4*time.Second),
			Silence: 10 * time.Second, MassSilence: 20 * time.Second, FineRetention: pick(s.Rand, 10*time.Minute, 24*time.Hour),
		},
	}
	if s.seed%4 >= 2 { // Each node that joins brings shards, and they soon get windows.
		s.config.ShardsFor = func(nodes int) int { return s.config.Shards + 2*max(0, nodes-3) }
		s.config.Settings.FutureLimit = 2 * time.Second
	}
	if s.seed%2 == 1 { // Each probe is then a heavy load, and its slot moves with every change of leader.
		s.config.FlowWeight = 20_000
	}
	if s.calm {
		s.config.Settings.Silence, s.config.Settings.MassSilence, s.config.Settings.FineRetention = 0, 0, 0
	}
	if s.silences {
		s.config.Settings.PassOver = 8 * time.Second * s.speed
	}
	nodes := pick(s.Rand, 3, 3, 3, 3, 4, 5)
	if s.script != nil {
		nodes, s.config.Replica.RebuildAfter = 3, time.Minute
	} else if s.seed%3 == 0 {
		s.slowCounts()
	}
	for range nodes {
		s.config.Replica.Peers = append(s.config.Replica.Peers, s.addMember().Addr)
	}
	s.repair(nil)
	inittest.Start(s.World, s.members[0].node.Host())
	s.await(0, s.trouble)
}

// slowCounts makes stage 1 take so much CPU that one worker can't keep up, and others start.
func (s *schedule) slowCounts() {
	s.ExecutorCost = func(executor string) time.Duration {
		if executor != "join" {
			return 0
		}
		return s.Between(0, 600*time.Millisecond)
	}
}

func (s *schedule) hireSenders() {
	watched := slices.DeleteFunc(slices.Clone(sites), func(site *api.Scope) bool { return !slices.Contains(s.fleet.sources, site) })
	for i := range max(len(watched), 1+s.Rand.IntN(6)) {
		p := &probe{
			schedule: s, site: watched[i%len(watched)], name: fmt.Sprintf("probe-%d-%d", i, s.Rand.IntN(1000)), states: s.Chance(0.6),
			declared: s.calm || s.Chance(0.8), abandons: !s.calm && s.Chance(0.3),
		}
		// Without statements, only "last" can finish the newest windows.
		if p.ends = !p.states || s.Chance(0.5); p.declared {
			s.declare(api.FlowSource, p.name)
		}
		s.probes = append(s.probes, p)
	}
	posts := slices.Clone(s.fleet.sources)
	for len(posts) < 2 && s.silences {
		posts = append(posts, posts[0])
	}
	for range s.Rand.IntN(2) {
		posts = append(posts, pick(s.Rand, posts...))
	}
	for i, site := range posts {
		c := &scheduler{schedule: s, name: fmt.Sprint("scheduler-", i), site: site, states: s.Chance(0.6) || s.silences, ends: s.speed > 1 || s.Chance(0.5)}
		s.declare(api.LeaseSource, c.name)
		s.schedulers = append(s.schedulers, c)
	}
	s.schedulers[0].submit(&report{events: s.fleet.fixtures, punctual: true})
	s.await(0, func() string { return unless(len(s.effective) > 0, "the first leases are not acknowledged") })
	// Until a log counts with those leases, even the anchors' flows may need correcting.
	leased := s.view().Position
	s.await(0, func() string {
		return unless(s.view().Fleet.OldestPosition >= leased, "a log lacks the first leases")
	})

	for _, f := range s.fleet.flows {
		p := pick(s.Rand, slices.DeleteFunc(slices.Clone(s.probes), func(p *probe) bool { return p.site != f.site })...)
		p.feed.waiting = append(p.feed.waiting, delay(s, f.Flow, f.Time, 0.02))
	}
	for _, e := range s.fleet.events {
		for range pick(s.Rand, 1, 1, 1, 2-s.onlyOnce()) {
			c := s.schedulers[e.source]
			if other := pick(s.Rand, s.schedulers...); !e.contested && other.site == c.site {
				c = other
			}
			c.feed.waiting = append(c.feed.waiting, delay(s, e, e.Time, 0.1))
		}
	}
	if s.silences {
		s.planSilences()
	}
	for _, p := range s.probes {
		s.After(s.Between(0, pick(s.Rand, time.Second, time.Second, 20*time.Second)), p.tick)
	}
	for _, c := range s.schedulers {
		c.tick()
	}
}

// delay decides when a record reaches its sender. Only a tardy one takes longer than the slack.
func delay[T any](s *schedule, record T, at time.Time, tardiness float64) arrival[T] {
	longest, tardy := s.config.Settings.Slack-1, !s.calm && s.Chance(tardiness)
	if tardy {
		longest = s.speed * s.playFor
	}
	return arrival[T]{record: record, time: at, arrives: earlier(at.Add(s.Between(0, longest)), s.fleet.end), tardy: tardy}
}

func (s *schedule) declare(kind api.SourceKind, name string) {
	declared := false
	s.await(0, func() string {
		if !declared {
			s.viaAny(func(m *member) {
				m.node.ChangeSource(api.SourceChange{Name: name, Kind: kind, Action: api.Declare}, func(refusal *api.Error) { declared = declared || refusal == nil })
			})
		}
		return unless(declared, name+" is not declared")
	})
}

// eventTime is the fleet's own clock. A replay's slows down once it has caught up.
func (s *schedule) eventTime() time.Time {
	if late := s.Elapsed() - s.begins() - s.playFor; late > 0 {
		return s.fleet.end.Add(late)
	}
	return s.fleet.start.Add((s.Elapsed() - s.begins()) * s.speed)
}

// request runs send on a random node, and calls then once: on the answer or the timeout.
func (s *schedule) request(then func(), send func(m *member, done func())) {
	finished := false
	finish := func() {
		if !finished {
			finished = true
			then()
		}
	}
	wait := clientTimeout
	if !s.viaAny(func(m *member) { send(m, func() { s.After(0, finish) }) }) {
		wait = time.Millisecond
	}
	s.After(wait, finish)
}

// unfinished says what keeps the fleet's windows from all being final, or "".
func (s *schedule) unfinished() string {
	switch {
	case slices.ContainsFunc(s.probes, func(p *probe) bool { return !p.feed.exhausted() || len(p.unacked) > 0 }):
		return "flows are not acknowledged"
	case slices.ContainsFunc(s.schedulers, func(c *scheduler) bool { return !c.feed.exhausted() || len(c.unacked) > 0 }):
		return "lease events are not acknowledged"
	}
	return unless(s.view().PublishedFinal().UTC().After(s.newestStored()), "windows are not final")
}

func unless(ok bool, obstacle string) string {
	if ok {
		return ""
	}
	return obstacle
}

// logf adds to the trace, which a replay must repeat.
func (s *schedule) logf(format string, args ...any) {
	line := fmt.Appendf(fmt.Appendf(nil, "== %v ", s.Elapsed()), format+"\n", args...)
	if _, _ = s.trace.Write(line); *showLogs {
		_, _ = os.Stdout.Write(line)
	}
}

func (s *schedule) failf(format string, args ...any) {
	s.t.Helper()
	s.t.Fatalf("seed %d: at %v: %s\n%s", s.seed, s.Elapsed(), fmt.Sprintf(format, args...), s.describe())
}

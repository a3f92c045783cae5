package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/query"
)

// A member is a simulated machine, and the process that last ran on it.
type member struct {
	*sim.Node
	node    *node.Node
	engine  *query.Engine
	clients platform.Executor // Requests run here, so that they wait out a pause.
	backups []*sim.Disk
	removed bool
}

func (s *schedule) addMember() *member {
	m := &member{Node: s.Node(fmt.Sprint("node-", len(s.members)))}
	s.members = append(s.members, m)
	return m
}

func (s *schedule) start(m *member) {
	if m.Up() || m.removed {
		return
	}
	s.checkStop(m, m.Failure())
	s.logf("start %s", m.Addr)
	env, net := m.Boot()
	cfg := s.config
	cfg.Replica.Name = m.Addr
	cfg.Replica.Unclaimed = s.Elapsed() == 0 && !s.listens
	n, err := node.Start(env, net, cfg)
	if err != nil {
		m.Kill()
		s.checkStop(m, err)
		return
	}
	m.node, m.clients = n, env.NewExecutor("clients")
	m.engine = query.New(query.Config{Node: n, Host: n.Host(), Now: env.Now, Resume: m.clients.Do})
}

// checkStop fails if a node stopped for anything but a fault that was planted.
func (s *schedule) checkStop(m *member, why error) {
	if why != nil && !errors.Is(why, sim.ErrPowerCut) && !errors.Is(why, platform.ErrNoSpace) && !errors.Is(why, errSyncFailed) {
		s.failf("%s stopped: %v", m.Addr, why)
	}
}

func (s *schedule) present() []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.removed })
}

func (s *schedule) running() []*member {
	return slices.DeleteFunc(s.present(), func(m *member) bool { return !m.Up() })
}

// viaAny runs a request on a random node, and reports whether that one was up.
func (s *schedule) viaAny(request func(*member)) bool {
	m := pick(s.Rand, s.present()...)
	if m.Up() {
		m.clients.After(s.Between(0, 2*time.Millisecond), func() { request(m) })
	}
	return m.Up()
}

// roster returns the newest that a running node has.
func (s *schedule) roster() *roster.View {
	newest := &roster.View{}
	for _, m := range s.running() {
		if v := m.node.Host().Roster(); v != nil && v.Index >= newest.Index {
			newest = v
		}
	}
	return newest
}

// view returns the newest control state that a running node has, or had.
func (s *schedule) view() *control.View {
	for _, m := range s.running() {
		if v := m.node.View(); v != nil && v.Position > s.newest.Position {
			s.newest = v
		}
	}
	return s.newest
}

// trouble says what keeps the cluster from being healthy and at rest, or "".
func (s *schedule) trouble() string {
	v := s.roster()
	for _, m := range s.present() {
		if !m.Up() {
			return m.Addr + " is down"
		}
		if h := m.node.Host(); len(h.Health()) > 0 || h.Roster() == nil || h.Roster().Index != v.Index || m.node.View() == nil {
			return fmt.Sprintf("%s: %q", m.Addr, h.Health())
		}
	}
	for _, p := range v.Groups {
		if !v.Settled(p) || len(p.Learners) > 0 {
			return fmt.Sprintf("%s is moving: %+v", v.Name(p.ID), p)
		}
	}
	return ""
}

// patience is how long anything may take once no fault is left.
const patience = 4 * time.Minute

// await runs until obstacle has had nothing to report for steady.
func (s *schedule) await(steady time.Duration, obstacle func() string) {
	s.awaitWith("no fault", patience, steady, obstacle)
}

// awaitWith fails if obstacle has anything to report after limit.
func (s *schedule) awaitWith(fault string, limit, steady time.Duration, obstacle func() string) {
	const every = 100 * time.Millisecond
	for end, since := s.Elapsed()+limit, s.Elapsed(); ; s.Run(every) {
		why := obstacle()
		switch {
		case why == "" && s.Elapsed() >= since+steady:
			return
		case why != "" && s.Elapsed() > end:
			s.failf("with %s for %v, still %s", fault, limit, why)
		case why != "":
			since = s.Elapsed() + every
		}
	}
}

func (s *schedule) describe() string {
	var b strings.Builder
	for _, m := range s.present() {
		if !m.Up() {
			fmt.Fprintf(&b, "%s is down: %v\n", m.Addr, m.Failure())
			continue
		}
		status := m.node.Host().Status()
		fmt.Fprintf(&b, "%s %q %+v\n", m.Addr, status.Waiting, status.Disk)
		for _, g := range status.Groups {
			fmt.Fprintf(&b, "  %+v\n", g)
		}
	}
	v := s.view()
	fmt.Fprintf(&b, "at %d: fixed %v, settled %v, close %v, final %v, move %v, paused %v\n%+v\n", v.Position,
		v.FixedBefore.UTC(), v.SettledBefore.UTC(), v.CloseBefore.UTC(), v.FinalBefore.UTC(), v.Moving, v.PausedFor, v.LeaseSources)
	fmt.Fprintf(&b, "active %v, mute %v, %+v\n", v.Active, v.Mute, v.Fleet)
	return b.String()
}

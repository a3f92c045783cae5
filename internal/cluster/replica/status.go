package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// published is what the loop's executor shows to other goroutines. It is immutable.
type published struct {
	view     *roster.View
	wal      *wal.Log
	leaders  map[GroupID]NodeID
	pressure error // From other nodes.
	status   Status
	// back names a member that answers, but is not counted until the awaited ones do.
	back    string
	awaited []string
	// skipped has a problem for each peer that this node started without, until the roster has it as silent.
	skipped []string
	// twin is why a running node refuses a peer for its lineage.
	twin error
}

// heldOut is what a peer last said of why it does not count this node.
type heldOut struct {
	awaited []string
	at      loop.Tick
}

// Roster returns the newest view. It is nil until the node has first become ready.
func (h *Host) Roster() *roster.View { return h.published.Load().view }

// Clock returns the cluster's clock: the median of those of the roster's voters. It
// is false while that is unknown.
func (h *Host) Clock() (time.Time, bool) { return h.clock.Now(h.loop.Env.Uptime()) }

// Leader returns who leads a group, as far as this node knows.
func (h *Host) Leader(g GroupID) (NodeID, bool) {
	id := h.published.Load().leaders[g]
	return id, id != 0
}

// Current reports whether this node has a replica of the group that has caught up
// with a leader since it started. Until then its machine must not be asked anything.
func (h *Host) Current(g GroupID) bool {
	for _, s := range h.published.Load().status.Groups {
		if s.ID == g {
			return s.Current
		}
	}
	return false
}

// Pressure is non-nil, and says why, while bulk writes should be refused: this node's
// disk is nearly full or behind, or so are most of those of a group that it leads.
func (h *Host) Pressure() error {
	p := h.published.Load()
	if p.wal != nil {
		if err := p.wal.Pressure(); err != nil {
			return err
		}
	}
	return p.pressure
}

// Status describes this node as of at most half a second ago.
func (h *Host) Status() Status { return h.published.Load().status }

// Health lists the whole cluster's problems, as far as this node knows them.
func (h *Host) Health() []string {
	p := h.published.Load()
	var problems []string
	if p.status.Waiting != "" {
		problems = append(problems, fmt.Sprintf("node %s is %s", p.status.Name, p.status.Waiting))
	}
	if !p.status.Ready {
		return problems
	}
	if p.status.Disk.Pressure != "" {
		problems = append(problems, fmt.Sprintf("node %s: %s", p.status.Name, p.status.Disk.Pressure))
	}
	if p.twin != nil {
		problems = append(problems, fmt.Sprintf("node %s is %v", p.status.Name, p.twin))
	}
	// So a roll that waits for each node's health leaves the roster with every node's true build.
	if me, _ := p.view.Member(p.status.Node); me.Build != h.cfg.Build {
		problems = append(problems, fmt.Sprintf("node %s has yet to tell the cluster of its build", p.status.Name))
	}
	problems = append(problems, h.clockProblems(&p.status)...)
	known := p.view.Problems()
	if p.back != "" { // The roster may be unable to record that.
		is := "node " + p.back + " is "
		known = slices.DeleteFunc(known, func(problem string) bool { return problem == is+"not answering" || problem == is+"down" })
		problems = append(problems, is+"back, and counts once "+strings.Join(p.awaited, ", ")+" has recorded that")
	}
	problems = slices.Concat(problems, known, p.skipped)
	for _, g := range p.status.Groups {
		if leaderless := g.Name + " has no leader"; g.Leader == 0 && !slices.Contains(problems, leaderless) {
			problems = append(problems, leaderless)
		} else if g.Stalled {
			problems = append(problems, g.Name+" can't save writes on most of its nodes' disks")
		} else if g.Leader != 0 && !g.Current {
			problems = append(problems, fmt.Sprintf("%s is catching up on node %s", g.Name, p.status.Name))
		}
	}
	return problems
}

func (h *Host) publish() {
	l := h.loop
	p := &published{status: Status{Node: l.Self, Name: l.Name, Ready: l.Stage == loop.Running, Slow: h.gauge.slow}}
	p.status.ClockUnconfirmed, p.status.Resumptions = h.confirmations.failed, h.clock.Resumptions()
	p.status.WaitingFor, p.status.Waiting = h.check.Waiting()
	p.status.Waiting = cmp.Or(p.status.Waiting, h.member.Waiting())
	if l.Stage == loop.Joining || l.Stage == loop.Checking {
		if others := h.peers.OtherReleases(); len(others) > 0 {
			p.status.Waiting = "waiting for peers of its own release, and another runs at " + strings.Join(others, ", ") +
				"; stop all nodes, and start them with the same release"
		} else if err := h.peers.Twin(); err != nil {
			p.status.Waiting = err.Error()
		}
	} else {
		p.twin = h.peers.Twin()
	}
	if err := h.member.Dispute(); err != nil {
		p.status.Waiting = err.Error()
	}
	if old := h.published.Load(); old != nil {
		if p.view = old.view; p.status.Waiting != old.status.Waiting && p.status.Waiting != "" {
			l.Log.Info("this node is " + p.status.Waiting)
		}
	} else if l.View == nil {
		l.Log.Info("this node is " + p.status.Waiting)
	}
	if l.Store != nil {
		p.wal = l.Store.WAL
		stats := p.wal.Stats()
		free, total := h.driver.Space()
		p.status.Disk = DiskStatus{Free: free, Total: total, Room: h.driver.Room(), LogBytes: stats.DiskBytes, WrittenBytes: stats.WrittenBytes}
		if err := p.wal.Pressure(); err != nil {
			p.status.Disk.Pressure = err.Error()
		}
	}
	if l.Stage == loop.Running {
		h.describeCluster(p)
	}
	h.published.Store(p)
}

func (h *Host) describeCluster(p *published) {
	p.view = h.loop.View
	p.leaders = make(map[GroupID]NodeID, len(p.view.Groups))
	for _, g := range p.view.Groups {
		p.leaders[g.ID] = h.router.Leader(g.ID)
	}
	p.status.Groups, p.pressure = h.driver.Status(), h.driver.Pressure()
	if p.awaited = h.check.AwaitedKeepers(); len(p.awaited) > 0 && h.peers.Get(h.check.Out()).Answers(h.loop.Now) {
		out, _ := p.view.Holder(h.check.Out())
		p.back = out.Name
	} else if h.heldOut.at != 0 && h.loop.Now-h.heldOut.at < health.GoneAfter && (!h.driver.InTouch() || !h.Current(roster.Group)) {
		p.back, p.awaited = h.loop.Name, h.heldOut.awaited
	}
	_, doubted := p.view.ClockDoubter()
	p.status.ClockInDoubt = doubted || h.witness.Doubts(false)
	booted := h.booted()
	for _, m := range p.view.Members {
		if m.ID == h.loop.Self {
			p.status.Unheard, p.status.Trails = m.Silent, h.gauge.trails
		} else if m.State != roster.Removed {
			peer := h.peers.Get(m.Store)
			up := !m.Silent && !h.peers.Suspect(peer)
			if !m.Silent && peer.HeardAt == 0 && h.check.Overridden(m.Store) {
				up, p.skipped = false, append(p.skipped, fmt.Sprintf("node %s is not answering", m.Name))
			}
			p.status.Peers = append(p.status.Peers, PeerStatus{Node: m.ID, Name: m.Name, Up: up, ClockOffset: h.clock.Offset(m.Store, booted)})
		}
	}
}

package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/wal"
)

// published is what the host's lane shows to other goroutines. It is immutable.
type published struct {
	view     *roster.View
	wal      *wal.Log
	leaders  map[GroupID]NodeID
	pressure error // From other nodes.
	status   Status
}

// Roster returns the newest view. It is nil until the node has first become ready.
func (h *Host) Roster() *roster.View { return h.published.Load().view }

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
	problems = append(problems, p.view.Problems()...)
	for _, g := range p.status.Groups {
		if leaderless := g.Name + " has no leader"; g.Leader == 0 && !slices.Contains(problems, leaderless) {
			problems = append(problems, leaderless)
		} else if g.Leader != 0 && !g.Current {
			problems = append(problems, fmt.Sprintf("%s is catching up on node %s", g.Name, p.status.Name))
		}
	}
	return problems
}

func (h *Host) publish() {
	p := &published{status: Status{Node: h.self, Name: h.cfg.Name, Ready: h.stage == running, Waiting: h.waiting(), Slow: h.gauge.judge.Slow()}}
	for _, m := range h.silentKeepers() {
		p.status.WaitingFor = append(p.status.WaitingFor, m.Name)
	}
	for _, w := range h.silentWitnesses() {
		p.status.WaitingFor = append(p.status.WaitingFor, w.Name)
	}
	if old := h.published.Load(); old != nil {
		if p.view = old.view; p.status.Waiting != old.status.Waiting && p.status.Waiting != "" {
			h.log.Info("this node is " + p.status.Waiting)
		}
	}
	if h.store != nil {
		p.wal = h.store.wal
		stats := p.wal.Stats()
		p.status.Disk = DiskStatus{Free: h.disk.free, Total: h.disk.total, LogBytes: stats.DiskBytes, WrittenBytes: stats.WrittenBytes}
		if err := p.wal.Pressure(); err != nil {
			p.status.Disk.Pressure = err.Error()
		}
	}
	if h.stage == running {
		h.describeCluster(p)
	}
	h.published.Store(p)
}

func (h *Host) describeCluster(p *published) {
	p.view, p.leaders = h.view, make(map[GroupID]NodeID, len(h.view.Groups))
	for _, g := range h.view.Groups {
		p.leaders[g.ID] = h.leader(g.ID)
	}
	for _, r := range h.replicas {
		p.status.Groups = append(p.status.Groups, r.status())
		if r.squeezed() {
			p.pressure = fmt.Errorf("the other nodes that hold %s are short of disk", h.view.Name(r.id))
		}
	}
	for _, m := range h.view.Members {
		if m.ID == h.self || m.State == roster.Removed {
			continue
		}
		peer := h.peer(m.Store)
		s := PeerStatus{Node: m.ID, Name: m.Name, Up: !m.Silent && !h.suspect(peer)}
		if peer.clock.own != 0 {
			s.ClockOffset = time.Duration(peer.clock.own - h.ownClock())
		}
		p.status.Peers = append(p.status.Peers, s)
	}
}

func (r *replica) status() GroupStatus {
	s := GroupStatus{
		ID: r.id, Name: r.host.view.Name(r.id), Role: "follower", Leader: r.host.leader(r.id), Current: r.current,
		Term: r.hard.term, Commit: r.hard.commit, Applied: r.applied, Voters: len(r.conf.Voters),
	}
	switch {
	case r.lead != nil:
		s.Role, s.Copies = "leader", len(r.conf.Voters)-len(r.lagging())
	case !slices.Contains(r.conf.Voters, r.host.store.id):
		s.Role = "learner"
	case r.leader == 0 && r.host.belowFloor(r):
		s.Role = "waiting"
	case r.state != raft.StateFollower:
		s.Role = "candidate"
	}
	return s
}

// waiting says what keeps this node from serving, to follow "the node is", or "".
func (h *Host) waiting() string {
	var names []string
	for _, w := range h.silentWitnesses() {
		names = append(names, w.Name)
	}
	keepers := h.silentKeepers()
	switch {
	case len(names) > 0:
		return "waiting for " + strings.Join(names, ", ") + " to confirm that its disk is current"
	case len(keepers) > 0:
		back, _ := h.view.Holder(h.fencing.out)
		return "waiting for " + keepers[0].Name + " to record that " + back.Name + " is back"
	case h.stage == running:
		return ""
	case h.stage == removed:
		return "removed from the cluster"
	case h.stage == joining && h.join.refusal != nil:
		return "unable to join: " + h.join.refusal.Error()
	case h.stage == joining && h.view == nil && h.cfg.Create:
		return strings.TrimSuffix("waiting for the founders to create the cluster: "+strings.Join(h.missingFounders(), ", "), ": ") +
			"; if it exists and they have left it, restart this node without --create and with --peers naming a current member"
	case h.stage == joining && h.view == nil:
		return "waiting to hear of the cluster from " + strings.Join(h.cfg.Peers, ", ") +
			"; if they have left it, restart this node with --peers naming a current member"
	case h.retiredFor != nil:
		return "rejoining with a new store, because " + h.retiredFor.Error()
	case h.stage == joining:
		return "waiting for the cluster to admit it"
	}
	return "starting"
}

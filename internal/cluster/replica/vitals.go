package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// neighbours is how many peers a node compares itself with.
	neighbours = 3
	// reportLife is how long a neighbour's report counts.
	reportLife = 2 * second
	// silentTicks is how long a peer may owe an answer before another way to it is sought.
	silentTicks = 2
)

// A gauge measures this node for its judge.
type gauge struct {
	judge health.Judge
	// neighbours are chosen anew for each view.
	neighbours []*peer
	view       uint64
	// samples has the last second's ticks, in a ring.
	samples   [second]cpuSample
	reporting bool
}

type cpuSample struct{ uptime, cpu time.Duration }

// A peerHealth is a neighbour's last report, and how long that took to get.
type peerHealth struct {
	health.Report
	roundTrip time.Duration
	at        tick
}

// Slow returns why this node has given up its leads, or "".
func (h *Host) Slow() health.Cause { return h.published.Load().status.Slow }

func (h *Host) slow() bool { return h.gauge.judge.Slow() != "" }

func (h *Host) isSlow(id NodeID) bool {
	m, _ := h.view.Member(id)
	return m.Trouble.Slow != "" || id == h.self && h.slow()
}

// checkHealth gives the judge this tick's measurements.
func (h *Host) checkHealth() {
	g, now := &h.gauge, h.env.Uptime()
	var v health.Vitals
	v.CPU, v.Timer = g.sample(h.now, cpuSample{now, h.env.CPU()})
	for _, r := range h.replicas {
		commit, backlog := r.waits(now)
		v.Sync, v.Commit, v.Backlog = max(v.Sync, oldest(r.writing, now)), max(v.Commit, commit), max(v.Backlog, backlog)
	}
	var peers []health.Report
	for _, p := range h.chooseNeighbours() {
		h.ping(p)
		if p.health.at == 0 || h.now-p.health.at >= reportLife {
			continue
		}
		if len(peers) == 0 || p.health.roundTrip < v.RoundTrip {
			v.RoundTrip = p.health.roundTrip
		}
		peers = append(peers, p.health.Report)
	}
	was := g.judge.Slow()
	g.judge.Observe(now, v, peers)
	slow := g.judge.Slow()
	if slow == was {
		return
	}
	if slow == "" {
		h.log.Info("this node is no longer slow, and takes work again")
	} else {
		h.log.Warn("this node is slower than its peers, and gives up its leads", "cause", slow, "vitals", fmt.Sprintf("%+v", v))
		h.cfg.OnSlow()
	}
	h.publish()
}

// sample returns the CPU time a second, and how late the ticks were on average.
func (g *gauge) sample(now tick, s cpuSample) (cpu, late time.Duration) {
	old := g.samples[now%second]
	g.samples[now%second] = s
	if old.uptime == 0 {
		return 0, 0
	}
	elapsed := s.uptime - old.uptime
	return time.Duration(float64(s.cpu-old.cpu) / elapsed.Seconds()), elapsed/time.Duration(second) - tickEvery
}

// waits returns how long a group that this node leads has kept its oldest entry waiting:
// for a quorum, and for the machine. A group that has lost a voter may be slow through no
// fault of its leader's.
func (r *replica) waits(now time.Duration) (commit, backlog time.Duration) {
	if r.lead == nil || !r.lead.settled {
		return 0, 0
	}
	if len(r.proposals.pending) > 0 && len(r.successors()) == len(r.conf.Voters)-1 {
		commit = now - r.proposals.pending[0].since
	}
	return commit, max(oldest(r.applying, now), time.Duration(r.group.backlog.Load()))
}

func oldest(began []time.Duration, now time.Duration) time.Duration {
	if len(began) == 0 {
		return 0
	}
	return now - began[0]
}

// chooseNeighbours prefers the peers that would inherit this node's work.
func (h *Host) chooseNeighbours() []*peer {
	g := &h.gauge
	if g.view == h.view.Index {
		return g.neighbours
	}
	var ids []NodeID
	for _, p := range slices.Backward(h.view.Groups) {
		if slices.Contains(p.Replicas, h.self) {
			ids = append(ids, p.Replicas...)
		}
	}
	g.view, g.neighbours = h.view.Index, nil
	for _, id := range ids {
		m, _ := h.view.Member(id)
		p := h.peer(m.Store)
		if id != h.self && !m.Silent && len(g.neighbours) < neighbours && !slices.Contains(g.neighbours, p) {
			g.neighbours = append(g.neighbours, p)
		}
	}
	return g.neighbours
}

// checkLinks has detours sought to the peers that owe an answer.
func (h *Host) checkLinks() {
	if h.view == nil {
		return
	}
	var members, relays, silent []string
	for _, m := range h.view.Members {
		if m.State == roster.Removed || m.Name == h.cfg.Name {
			continue
		}
		p := h.peer(m.Store)
		members = append(members, p.addr)
		if p.askedAt != 0 && h.now-p.askedAt > silentTicks && h.now-p.pingedAt < second {
			silent = append(silent, p.addr)
		} else if !m.Silent && m.Trouble.Slow == "" {
			relays = append(relays, p.addr)
		}
	}
	for _, addr := range h.net.Tick(members, relays, silent) {
		h.log.Warn("changing the way to a peer", "peer", addr, "detours", h.net.Detours())
		h.failCallsTo(addr)
	}
}

// reportTrouble keeps the roster's record of this node up to date.
func (h *Host) reportTrouble() {
	now := roster.Trouble{Slow: string(h.gauge.judge.Slow())}
	detours := h.net.Detours()
	for _, m := range h.view.Members {
		if m.State != roster.Removed && !m.Silent && slices.Contains(detours, m.PeerAddr) {
			now.Detours = append(now.Detours, m.ID)
		}
	}
	me, _ := h.view.Member(h.self)
	if h.gauge.reporting || now.Equal(me.Trouble) {
		return
	}
	h.gauge.reporting = true
	h.command(roster.Command{Trouble: &roster.TroubleReport{Store: h.store.id, Trouble: now}}, func(error) {
		h.lane.After(time.Second, func() { h.gauge.reporting = false })
	})
}

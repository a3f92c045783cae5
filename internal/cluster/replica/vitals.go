package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/calls"
	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

const (
	// neighbours is how many peers a node compares itself with.
	neighbours = 3
	// reportLife is how long a neighbour's report counts.
	reportLife = 2 * loop.Second
)

// A gauge measures this node for its judge.
type gauge struct {
	judge health.Judge
	// neighbours are chosen anew for each view.
	neighbours []*calls.Peer
	view       uint64
	heard      map[roster.StoreID]peerHealth
	// samples has the last second's ticks, in a ring.
	samples [loop.Second]cpuSample
	// cores is the most that the process has had, since a quota that is cut takes some away.
	cores     int
	reporting bool
}

type cpuSample struct{ uptime, cpu time.Duration }

// A peerHealth is a neighbour's last report, and how long that took to get.
type peerHealth struct {
	health.Report
	roundTrip time.Duration
	at        loop.Tick
}

func (g *gauge) hear(from roster.StoreID, report peerHealth) {
	if g.heard == nil {
		g.heard = map[roster.StoreID]peerHealth{}
	}
	g.heard[from] = report
}

// Slow returns why this node has given up its leads, or "".
func (h *Host) Slow() health.Cause { return h.published.Load().status.Slow }

// checkHealth gives the judge this tick's measurements.
func (h *Host) checkHealth() {
	g, now := &h.gauge, h.loop.Env.Uptime()
	v := h.driver.Waits()
	g.cores = max(g.cores, h.loop.Env.Cores())
	v.CPU, v.Timer = g.sample(h.loop.Now, cpuSample{now, h.loop.Env.CPU()})
	var peers []health.Report
	for _, p := range h.chooseNeighbours() {
		h.peers.Ping(p)
		heard := g.heard[p.Store]
		if heard.at == 0 || h.loop.Now-heard.at >= reportLife {
			continue
		}
		if len(peers) == 0 || heard.roundTrip < v.RoundTrip {
			v.RoundTrip = heard.roundTrip
		}
		peers = append(peers, heard.Report)
	}
	was := g.judge.Slow()
	g.judge.Observe(now, v, peers)
	slow := g.judge.Slow()
	if slow == was {
		return
	}
	if slow == "" {
		h.loop.Log.Info("this node is no longer slow, and takes work again")
	} else {
		h.loop.Log.Warn("this node is slower than its peers, and gives up its leads", "cause", slow, "vitals", fmt.Sprintf("%+v", v))
		h.cfg.OnSlow()
	}
	h.publish()
}

// sample returns the share of the cores that was used, and how late the ticks were on average.
func (g *gauge) sample(now loop.Tick, s cpuSample) (share float64, late time.Duration) {
	old := g.samples[now%loop.Second]
	g.samples[now%loop.Second] = s
	if old.uptime == 0 {
		return 0, 0
	}
	elapsed := s.uptime - old.uptime
	return float64(s.cpu-old.cpu) / float64(elapsed) / float64(g.cores), elapsed/time.Duration(loop.Second) - loop.TickEvery
}

// chooseNeighbours prefers the peers that would inherit this node's work.
func (h *Host) chooseNeighbours() []*calls.Peer {
	g := &h.gauge
	if g.view == h.loop.View.Index {
		return g.neighbours
	}
	var ids []NodeID
	for _, p := range slices.Backward(h.loop.View.Groups) {
		if slices.Contains(p.Replicas, h.loop.Self) {
			ids = append(ids, p.Replicas...)
		}
	}
	g.view, g.neighbours = h.loop.View.Index, nil
	for _, id := range ids {
		m, _ := h.loop.View.Member(id)
		p := h.peers.Get(m.Store)
		if id != h.loop.Self && !m.Silent && len(g.neighbours) < neighbours && !slices.Contains(g.neighbours, p) {
			g.neighbours = append(g.neighbours, p)
		}
	}
	return g.neighbours
}

// reportTrouble keeps the roster's record of this node up to date.
func (h *Host) reportTrouble() {
	now := roster.Trouble{Slow: string(h.gauge.judge.Slow())}
	detours := h.peers.Detours()
	for _, m := range h.loop.View.Members {
		if m.State != roster.Removed && !m.Silent && slices.Contains(detours, m.PeerAddr) {
			now.Detours = append(now.Detours, m.ID)
		}
	}
	me, _ := h.loop.View.Member(h.loop.Self)
	if h.gauge.reporting || now.Equal(me.Trouble) {
		return
	}
	h.gauge.reporting = true
	h.command(roster.Command{Trouble: &roster.TroubleReport{Store: h.loop.Store.ID, Trouble: now}}, func(error) {
		h.loop.Lane.After(time.Second, func() { h.gauge.reporting = false })
	})
}

package replica

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// A gauge follows what this node's peers think of it. That moves no lead: it only sends
// clients elsewhere, and tells the person on call.
type gauge struct {
	slow      health.Cause
	reporting bool
	// trails is set while this node lags and most do not. That does move its leads.
	trails bool
	// turnFor is how long it has been this node's turn to give up its damaged store.
	turnFor loop.Tick
}

// Slow returns why this node is much slower than its peers just now, or "".
func (h *Host) Slow() health.Cause { return h.published.Load().status.Slow }

// stepWork is the most time that a busy flow log has for a step.
const stepWork = 500 * time.Millisecond

func (h *Host) checkHealth() {
	g, l, uptime := &h.gauge, h.loop, h.loop.Env.Uptime()
	// The ticks themselves fall into step with a CPU quota, whose period is the same.
	if l.Every(2) {
		l.Executor.After(loop.TickEvery/2, func() { h.peers.Health.NoteTimer(l.Env.Uptime() - uptime - loop.TickEvery/2) })
	}
	h.peers.Health.NoteStep(l.Now, l.Env.CPUWait(stepWork), l.Store.WAL.ReadWait())
	h.peers.Health.NoteHung(h.cfg.HungRead(loop.TickEvery))
	h.peers.Health.Tick(l.Now)
	for _, m := range l.View.Members {
		if m.Trouble.Lag.Far() && m.ID != l.Self && !m.Silent && m.State != roster.Removed && l.View.MostKeepUp(m.ID) {
			h.peers.Get(m.Store).NoteTrailing(l.Now)
		}
	}
	slow := h.peers.Health.Verdict(l.Now, uptime)
	// A spell keeps its first cause, since the peers' word outlasts the symptom.
	if (slow == "") == (g.slow == "") {
		return
	}
	if g.slow = slow; slow == "" {
		l.Log.Info("this node is no longer slow")
	} else {
		l.Log.Warn("this node is much slower than its peers, which take its leads", "cause", slow)
		h.cfg.OnSlow()
	}
	h.publish()
}

// turnLasts is how long a turn must last before a damaged store is given up. By then the roster
// shows a node that has just failed, or has taken its own turn.
const turnLasts = health.GoneAfter + 2*loop.Second

// retireIfDamaged gives up a damaged store, but never while a group needs its vote or its copy.
func (h *Host) retireIfDamaged() {
	_, err := h.driver.Damage()
	if err == nil || h.loop.View.NextToRebuild() != h.loop.Self || !h.driver.InTouch() {
		h.gauge.turnFor = 0
	} else if h.gauge.turnFor++; h.gauge.turnFor >= turnLasts {
		h.gauge.turnFor = 0
		h.member.Retire(err)
	}
}

// reportTrouble keeps the roster's record of this node up to date.
func (h *Host) reportTrouble() {
	now := roster.Trouble{Slow: string(h.gauge.slow), Disk: h.driver.DiskLevel(), Lacks: h.driver.Lacks(), Lag: h.cfg.Lag()}
	h.gauge.trails = now.Lag.Far() && h.loop.View.MostKeepUp(h.loop.Self)
	if groups, err := h.driver.Damage(); err != nil {
		now.Damage, now.Damaged = err.Error(), groups
	}
	detours := h.peers.Detours()
	for _, m := range h.loop.View.Members {
		if m.State != roster.Removed && !m.Silent && slices.Contains(detours, m.PeerAddr) {
			now.Detours = append(now.Detours, m.ID)
		}
	}
	me, _ := h.loop.View.Member(h.loop.Self)
	now.Unwritable, now.TimeLost = h.cfg.Unwritable(), h.witness.Doubts(me.Trouble.TimeLost)
	if h.gauge.reporting || now.Equal(me.Trouble) {
		return
	}
	h.gauge.reporting = true
	h.command(roster.Command{Trouble: &roster.TroubleReport{Store: h.loop.Store.ID, Trouble: now}}, func(error) {
		h.loop.Executor.After(time.Second, func() { h.gauge.reporting = false })
	})
}

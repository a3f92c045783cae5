package calls

import (
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// silentTicks is how long a peer may owe an answer before another way to it is sought.
const silentTicks = 2

// CheckLinks has detours sought to the peers that owe an answer.
func (ps *Peers) CheckLinks() {
	if ps.View == nil {
		return
	}
	var members, relays, silent []string
	for _, m := range ps.View.Members {
		if m.State == roster.Removed || m.Name == ps.Name {
			continue
		}
		p := ps.Get(m.Store)
		members = append(members, p.Addr)
		if p.askedAt != 0 && ps.Now-p.askedAt > silentTicks && ps.Now-p.pingedAt < loop.Second {
			silent = append(silent, p.Addr)
		} else if !m.Silent && m.Trouble.Slow == "" {
			relays = append(relays, p.Addr)
		}
	}
	for _, addr := range ps.net.Tick(members, relays, silent) {
		ps.Log.Warn("changing the way to a peer", "peer", addr, "detours", ps.net.Detours())
		ps.failCallsTo(addr)
	}
}

// Detours returns the addresses of the peers that are reached through another.
func (ps *Peers) Detours() []string { return ps.net.Detours() }

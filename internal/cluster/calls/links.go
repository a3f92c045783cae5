package calls

import "github.com/leasemap/leasemap/internal/cluster/roster"

// CheckLinks has detours sought to the peers that owe an answer. Any other may relay.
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
		if members = append(members, p.Addr); p.Missed(ps.Now) {
			silent = append(silent, p.Addr)
		} else {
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

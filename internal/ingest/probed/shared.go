package probed

import (
	"net/netip"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A passage says that a probe has counted some calls that then went on to machines with no probe.
type passage struct {
	source string
	span
	// The calls were sent to socket, which is in network, if the probe has said so.
	socket  netip.AddrPort
	network string
}

// passages has for each name of such calls the two that end last, of which one is not the asker's.
type passages map[netRange][2]passage

func newPassages(probes []Probe) passages {
	all := passages{}
	for _, p := range probes {
		this := passage{source: p.Source, span: span{p.Since, hop.Forever}}
		if !p.speaks() { // A dead router's callers go by another.
			this.until = max(p.Since, p.Reached)
		}
		for r := range p.Machine.Ranges() {
			if !r.Passing {
				continue
			}
			name := rangeOf(p.Machine, r)
			if r.Port != 0 {
				this.socket, this.network = netip.AddrPortFrom(r.Prefix.Addr(), r.Port), name.network
				continue
			}
			switch last := all[name]; {
			case this.source == last[0].source:
			case this.until > last[0].until:
				all[name] = [2]passage{this, last[0]}
			case this.until > last[1].until:
				all[name] = [2]passage{last[0], this}
			}
		}
	}
	return all
}

// shared lists the first of a query's Unshared names that another probe has stated.
func (t *Table) shared(q *wire.ProbedQuery, scope api.Scope) (list []api.ProbedAddress) {
	for a := range q.Unshared.All() {
		for _, p := range t.passages()[netRange{scope.NetworkOf(api.Range(a)), api.Range(a)}] {
			if p.source != "" && p.source != q.Source && len(list) < api.MaxProbedExceptions {
				e := p.of(a)
				if p.socket.IsValid() && scope.NetworkOf(api.Range(p.socket.Addr())) == p.network {
					e.Balancer = p.socket
				}
				list = append(list, e)
				break
			}
		}
	}
	return list
}

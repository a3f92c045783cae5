package probed

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A claim says that a probe reports the calls of one address, as its machine's own or as they pass through.
type claim struct {
	source string
	span
}

// claims has for each address the two that end last, of which one is not the asker's.
type claims map[netRange][2]claim

func newClaims(probes []Probe) claims {
	all := make(claims, len(probes))
	for _, p := range probes {
		for r := range p.Machine.Ranges() {
			if !r.Own && !r.Passing {
				continue
			}
			// One that is only quiet may yet report its own machine's backlog. A dead router's callers go by another.
			c := claim{p.Source, span{p.Since, hop.Forever}}
			if p.Stopped || p.Quiet && r.Passing {
				c.until = max(p.Since, p.Reached)
			}
			a := netRange{prefix: r.Prefix}
			if r.Local {
				a.network = p.Machine.Network()
			}
			switch last := all[a]; {
			case c.source == last[0].source:
			case c.until > last[0].until:
				all[a] = [2]claim{c, last[0]}
			case c.until > last[1].until:
				all[a] = [2]claim{last[0], c}
			}
		}
	}
	return all
}

// shared lists the first of a query's Unshared addresses that another probe claims.
func (t *Table) shared(q *wire.ProbedQuery, scope api.Scope) (list []api.ProbedAddress) {
	for a := range q.Unshared.All() {
		for _, c := range t.claims()[netRange{scope.NetworkOf(api.Range(a)), api.Range(a)}] {
			if c.source != "" && c.source != q.Source && len(list) < api.MaxProbedExceptions {
				list = append(list, c.of(a))
				break
			}
		}
	}
	return list
}

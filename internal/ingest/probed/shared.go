package probed

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A passage says that a probe has stated the name of some datagrams.
type passage struct {
	source string
	span
}

// passages has for each name of such calls the two that end last, of which one is not the asker's.
type passages map[netRange][2]passage

func newPassages(probes []Probe) passages {
	all := passages{}
	for _, p := range probes {
		this := passage{source: p.Source, span: span{p.Since, hop.Forever}}
		if !p.speaks() {
			this.until = max(p.Since, p.Reached)
		}
		for r := range p.Machine.Ranges() {
			if !r.Passing || r.DeclaredAt != 0 {
				continue
			}
			name := rangeOf(p.Machine, r)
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
				list = append(list, p.of(a))
				break
			}
		}
	}
	return list
}

package node

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/ingest/probed"
)

// probesReturnWithin is how long probes may take to describe their machines to a cluster that has started or come back.
const probesReturnWithin = 30 * time.Second

// A RegionAsker adds to a probe's answer what other regions say of their addresses, and then calls done. It does not wait for one that is out of reach.
type RegionAsker func(q probed.RegionQuery, answer *api.ProbedAnswer, done func())

// AskRegionsWith gives the node its way to the other regions' tables of probes.
func (n *Node) AskRegionsWith(ask RegionAsker) { n.probes.askRegions.Store(&ask) }

func (n *Node) askRegions(q probed.RegionQuery, answer *api.ProbedAnswer, done func()) {
	if ask := n.probes.askRegions.Load(); ask != nil && !q.IsEmpty() {
		(*ask)(q, answer, done)
		return
	} else if !q.IsEmpty() {
		probed.RegionAnswer{}.AddTo(answer, q)
	}
	done()
}

// ProbedForRegion answers another region from memory.
func (n *Node) ProbedForRegion(q probed.RegionQuery) (probed.RegionAnswer, *api.Error) {
	known := n.probes.gathered.Load()
	if known == nil || known.isStale(n.env.Uptime()) {
		return probed.RegionAnswer{}, errStarting
	}
	answer := known.AnswerRegion(q)
	answer.Age, answer.Whole = n.env.Uptime()-known.at, known.at-known.freshSince >= probesReturnWithin
	return answer, nil
}

func (g *gathered) isStale(uptime time.Duration) bool {
	return uptime-g.at > gatherMisses*probed.Round(g.every)
}

// freshAt returns freshSince for a reading that follows this one, which may be nil.
func (g *gathered) freshAt(uptime time.Duration) time.Duration {
	if g == nil || g.isStale(uptime) {
		return uptime
	}
	return g.freshSince
}

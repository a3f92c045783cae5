package importer

import (
	"context"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// Two exports of one log may differ in precision. The rounded one then has calls at times that the other does not cover.

type fileAndImport struct {
	file *records.File
	name string
}

// mayBeRounded reports whether only one of a log and an import has nothing but whole seconds, and they may share a call.
func (p *planner) mayBeRounded(c *piece, other *api.Import) bool {
	fractions := other.Origin.Fractions || other.First.Nanosecond() != 0 || other.Last.Nanosecond() != 0
	return c.file.LastSeen == 0 && c.file.Fractions != fractions && !p.unlike[fileAndImport{c.file, other.Name}]
}

// compareLoneRows fills in unlike. A file of one row falls on a whole second by chance, but its origin has that row's sum.
func (p *planner) compareLoneRows(ctx context.Context, c *piece) error {
	for n := range p.imports {
		other := &p.imports[n]
		second := span{other.First.UnixNano(), other.First.Add(time.Second - 1).UnixNano()}
		if other.Origin.Rows != 1 || other.Network+c.Network != "" || !c.SameObserver(other) || !c.file.Fractions || !p.mayBeRounded(c, other) || !second.meets(timesOf(&c.Import)) {
			continue
		}
		like := false
		if err := p.set.EachFlow(ctx, c.file, func(flow *wire.Flow, _ wire.Scope) {
			like = like || time.Duration(flow.Time-second.first).Abs() < time.Second && mayRoundTo(*flow, other)
		}); err != nil {
			return err
		}
		p.unlike[fileAndImport{c.file, other.Name}] = !like
	}
	return nil
}

// mayRoundTo reports whether a flow may be an import's only row but for its time, its outcome, and a source port that either lacks.
func mayRoundTo(flow wire.Flow, lone *api.Import) bool {
	flow.Time = lone.First.UnixNano()
	may := flow.SrcPort == 0
	for _, flow.SrcPort = range []uint16{flow.SrcPort, 0} {
		for _, flow.Failed = range []bool{false, true} {
			may = may || lone.Origin.Sum == sumText(records.Position{}.Sum(&flow), "")
		}
	}
	return may
}

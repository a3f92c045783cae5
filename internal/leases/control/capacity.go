package control

import (
	"github.com/leasemap/leasemap/internal/base/hop"
)

// The lease table's limits are in percent of the memory for data of the node that took the request.
// A table takes up to twice its weight while it grows or is cut.
const (
	// farShare is for a source that is awaitedLead ahead of settling, or whose records a silent one would keep in memory.
	// CommonShare is for all but those that settling waits for.
	farShare, commonShare = 25, 30
	// Routes that are only said again are thinned once they have grown by restatedShare.
	restatedShare = 4
)

// pressure is what control notes while the lease table is near its limits.
type pressure struct {
	// Archive and Thin say that all that can leave memory is to, as soon as there is any.
	Archive, Thin bool `cbor:",omitempty"`
	// Restated is the weight that the last thinning left, as FixedBefore was ThinnedAt.
	Restated  int64    `cbor:",omitempty"`
	ThinnedAt hop.Time `cbor:",omitempty"`
}

// checkCapacity returns the answer to a request whose news the table has no room for, or else nil.
//
// Invariant: no request is refused that has no news, or that settling waits for, since only settling makes room. For the
// addresses of a source that is passed over, that is the one furthest behind. So they leave the other sources room.
func (c *core) checkCapacity(r *leaseRequest, memory int64) *result {
	if memory == 0 {
		return nil
	}
	p, percent, restated := &c.Pressure, memory/100, c.table.Restated()
	p.Restated = min(p.Restated, restated)
	p.Thin = p.Thin || restated > p.Restated+restatedShare*percent
	held := c.table.Weight()
	if held.All+r.Batch.MostWeight() <= farShare*percent {
		return nil
	}
	news := c.table.Weigh(&r.Batch, c.FixedBefore)
	if news.All == 0 {
		return nil
	}
	all := held.All + news.All
	crowded := all > commonShare*percent
	p.Archive, p.Thin = p.Archive || crowded, p.Thin || crowded && restated > 0
	holds := c.holdOf(r.Source)
	own, unthinned := c.table.Doubts().FixedFor(r.Source, c.FixedBefore), restated > p.Restated+restatedShare*percent
	if all > farShare*percent && !r.EventsOnly && c.table.PinsBatch(&r.Batch, own, unthinned) {
		return c.refuse(&leaseRequest{Source: r.Source, Instance: r.Instance, Refused: pinnedReason})
	}
	ahead := crowded && holds >= c.SettledBefore.Window().End() || all > farShare*percent && holds >= c.SettledBefore.Add(awaitedLead)
	if !ahead || r.EventsOnly { // An import holds settling, whatever source its events name.
		return nil
	}
	return c.refuse(&leaseRequest{Source: r.Source, Instance: r.Instance, Refused: "memory for lease events is full, and this source is ahead of settling; see /v1/status"})
}

// holdOf returns how far settling can go with no more events of a source. It is 0 for one that has stopped, which may be an import's.
func (c *core) holdOf(source string) hop.Time {
	i, known := c.findSource(source)
	if !known || c.Sources[i].Stopped() || c.Sources[i].stale() {
		return 0
	}
	s := &c.Sources[i]
	return min(s.Progress, s.Unconfirmed.holdsFrom(), c.owedFrom(s))
}

// relieve frees memory as soon as it can, once a request has found too little.
func (c *core) relieve() {
	p := &c.Pressure
	if fixed := c.oldestFixed(); p.Thin && fixed > p.ThinnedAt {
		c.table.Thin(fixed)
		p.Thin, p.ThinnedAt, p.Restated = false, fixed, c.table.Restated()
	}
	if p.Archive && c.SettledBefore > c.table.Horizon() {
		c.table.Archive(c.SettledBefore, c.oldestPosition())
		p.Archive, c.ArchivedAt = false, c.Uptime
	}
}

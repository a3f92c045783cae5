package control

import (
	"maps"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// The lease table's limits are in percent of the memory for data of the node that took the request.
// A table takes up to twice its weight while it grows or is cut.
const (
	// farShare is for a source that is awaitedLead ahead of settling, and commonShare for all but those that settling waits for.
	farShare, commonShare = 25, 30
	// Those may go on towards fullShare. In one window each may take as much as it leaves, so that none shuts out the next.
	fullShare = 40
	// A source's lasting records may take lastingRatio times what all sources' leave of commonShare. That is 24% for a lone one.
	lastingRatio = 4
	// Routes that are only said again are thinned once they have grown by restatedShare.
	restatedShare = 4
)

// pressure is what control notes while the lease table is near its limits.
type pressure struct {
	// Taken has what each source has added beyond commonShare, while SettledBefore was TakenAt. Snapshots share it.
	Taken   map[string]int64 `cbor:",omitempty"`
	TakenAt hop.Time         `cbor:",omitempty"`
	// Archive and Thin say that all that can leave memory is to, as soon as there is any.
	Archive, Thin bool `cbor:",omitempty"`
	// Restated is the weight that the last thinning left, as FixedBefore was ThinnedAt.
	Restated  int64    `cbor:",omitempty"`
	ThinnedAt hop.Time `cbor:",omitempty"`
}

// checkCapacity returns the answer to a request whose news the table has no room for, or else nil.
//
// Invariant: no request takes the table past fullShare. None with no news is refused, and none that settling waits for gets 429.
func (c *core) checkCapacity(r *leaseRequest, memory int64) *result {
	if memory == 0 {
		return nil
	}
	p, percent, restated := &c.Pressure, memory/100, c.table.Restated()
	p.Restated = min(p.Restated, restated)
	p.Thin = p.Thin || restated > p.Restated+restatedShare*percent
	held, own := c.table.Weight(r.Source)
	if held.All+r.Batch.MostWeight() <= commonShare*percent*lastingRatio/(lastingRatio+1) {
		return nil
	}
	news := c.table.Weigh(&r.Batch, c.FixedBefore)
	if news.All == 0 {
		return nil
	}
	all := held.All + news.All
	crowded := all > commonShare*percent
	p.Archive, p.Thin = p.Archive || crowded, p.Thin || crowded && restated > 0
	if p.TakenAt != c.SettledBefore {
		p.Taken, p.TakenAt = nil, 0
	}
	holds := c.holdOf(r.Source)
	switch {
	case news.Lasting > 0 && own+news.Lasting > lastingRatio*(commonShare*percent-held.Lasting-news.Lasting):
		return c.refuseForGood(r, "the routes and readiness of source %q have reached their limit on a node with %d MiB for data, and stay for the whole retention; "+
			"lower the setting retention, or give the nodes more memory", memory)
	case crowded && holds >= c.SettledBefore.Window().End(), all > farShare*percent && holds >= c.SettledBefore.Add(awaitedLead):
		return c.refuse(&leaseRequest{Source: r.Source, Instance: r.Instance, Refused: "memory for lease events is full, and this source is ahead of settling; see /v1/status"})
	case !crowded:
		return nil
	}
	taken := p.Taken[r.Source] + news.All
	if all+taken > fullShare*percent && (all+news.All > fullShare*percent || !c.completesWindow(r)) {
		return c.refuseForGood(r, "the leases that hold or have yet to settle leave no room for this request of source %q on a node with %d MiB for data; "+
			"send fewer at once and state progress, or give the nodes more memory", memory)
	}
	next := map[string]int64{}
	maps.Copy(next, p.Taken)
	next[r.Source], p.Taken, p.TakenAt = taken, next, c.SettledBefore
	return nil
}

// refuseForGood is refuse for what no wait would make room for. The format takes the source and the memory.
func (c *core) refuseForGood(r *leaseRequest, format string, memory int64) *result {
	answer := c.refuse(r)
	if answer.Refusal.Code == api.CodeOverloaded {
		answer.Refusal = api.Errorf(api.CodeInvalid, format, r.Source, memory>>20)
	}
	return answer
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

// completesWindow reports whether a request takes its source's progress past the next window to settle.
func (c *core) completesWindow(r *leaseRequest) bool {
	i, known := c.findSource(r.Source)
	if !known || c.Sources[i].Stopped() {
		return false
	}
	s, reach, end := &c.Sources[i], r.CompleteBefore, c.SettledBefore.Window().End()
	if newest, _ := c.checkTimes(r); reach == 0 && s.Stated == 0 {
		reach = newest.Add(-c.Settings.Slack)
	}
	return s.Progress < end && (reach >= end || r.Last)
}

// relieve frees memory as soon as it can, once a request has found too little.
func (c *core) relieve() {
	p := &c.Pressure
	if p.Thin && c.FixedBefore > p.ThinnedAt {
		c.table.Thin(c.FixedBefore)
		p.Thin, p.ThinnedAt, p.Restated = false, c.FixedBefore, c.table.Restated()
	}
	if p.Archive && c.SettledBefore > c.table.Horizon() {
		c.table.Archive(c.SettledBefore, c.oldestPosition())
		p.Archive, c.ArchivedAt = false, c.Uptime
	}
}

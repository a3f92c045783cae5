package control

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// An entry that goes through the whole lease table, as a retirement or a resync's end does, pauses after each turn of some
// 30 ms, and goes on with later entries. So does a cut. Other sources' leases are taken in between.
//
// Invariant: the outcome is that of some order of whole entries. While one is paused no time is fixed, no source is added, and
// a request is taken only if the paused entry's work commutes with it. Each address sees that request either before or after.

// A longEntry is one that has paused.
type longEntry struct {
	at     lease.Position
	source string
	// ownBefore is View.OwnLeasesBefore from before it, since its source may seem to be further than its leases are.
	ownBefore hop.Time
	// done says that only conclude is left, which returns the entry's result.
	done     bool
	conclude func() []byte
}

// A lateResult is that of a long entry, by the position at which it began.
type lateResult struct {
	at     lease.Position
	result []byte
}

// keptResults bounds those that a node has for its own requests. They are no part of the state.
const keptResults = 16

// pendingMark begins the result of an entry that has paused, as it begins no CBOR.
const pendingMark = 0xff

// Pending reports whether an entry's result only says that View.Result will have it, and under which position.
func Pending(result []byte) (lease.Position, bool) {
	if len(result) != 9 || result[0] != pendingMark {
		return 0, false
	}
	return lease.Position(binary.BigEndian.Uint64(result[1:])), true
}

// Result returns that of an entry that had paused, or nil. A replica that has been restored since never has it.
func (v *View) Result(at lease.Position) []byte {
	if i := slices.IndexFunc(v.results, func(r lateResult) bool { return r.at == at }); i >= 0 {
		return v.results[i].result
	}
	return nil
}

// endedSource returns the lease source that an entry may end, list again or doubt, or "".
func (e *entry) endedSource() string {
	switch {
	case e.Leases != nil:
		return e.Leases.Source
	case e.Source != nil:
		return e.Source.Name
	case e.Region != nil && e.Region.Action != MarkRegion:
		return e.Region.Peer.Source()
	}
	return ""
}

// inTurns applies an entry whose result conclude returns once carryOut has.
func (c *core) inTurns(e *entry, carryOut func(), conclude func() []byte) (result []byte) {
	if source := e.endedSource(); c.long == nil && source != "" {
		l := &longEntry{at: c.Position, source: source, ownBefore: c.ownLeasesBefore(), conclude: conclude}
		if c.table.Begin(c.Position, carryOut) {
			return conclude()
		}
		c.long, c.sourceList = l, nil
		return binary.BigEndian.AppendUint64([]byte{pendingMark}, uint64(c.Position))
	}
	carryOut()
	result = conclude()
	if l := c.long; l != nil && (l.done || e.Resume || e.tick() != nil) {
		if c.sourceList = nil; l.done || c.table.Continue(c.Position) {
			c.long = nil
			c.results = append(slices.Clip(c.results[max(0, len(c.results)+1-keptResults):]), lateResult{l.at, l.conclude()})
		}
	} else if e.Resume && c.table.IsCutting() {
		c.continueCut()
	}
	return result
}

// finishLong is for a request that turns out not to commute with the paused entry, and so has to come after all of it.
func (c *core) finishLong() {
	for l := c.long; l != nil && !l.done && c.table.IsPaused(); {
		l.done = c.table.Continue(c.Position)
	}
}

// waitsForLong returns the answer to an entry that can't be applied while another is paused, or nil.
func (c *core) waitsForLong(e *entry) *result {
	if c.long == nil {
		return nil
	}
	why := "the leases of source " + c.long.source + " are being revised, which takes a few seconds; send it again"
	switch r := e.Leases; {
	case r != nil && !c.commutes(r):
		return c.refuse(&leaseRequest{Source: r.Source, Instance: r.Instance, Refused: why})
	case r == nil && (e.endedSource() != "" || e.Setting != nil || e.ExpectedFailure != nil):
		return &result{Refusal: api.Errorf(api.CodeOverloaded, "%s", why)}
	}
	return nil
}

// commutes reports whether a request only adds to what another source has sent, and neither begins nor ends a resync.
// A copy of the paused source's acquire does not, since it decides whether that ends.
func (c *core) commutes(r *leaseRequest) bool {
	i, known := c.findSource(r.Source)
	if !known || r.Source == c.long.source {
		return false
	}
	s := &c.Sources[i]
	isFresh := r.Fresh && !r.inEpoch() && !slices.ContainsFunc(s.Order.Runs, func(run leaseRun) bool { return run.Name == r.Run })
	begins := isFresh || r.Relist || r.Stray || s.Unlisted || s.Epoch.isEndedBy(r)
	ends := c.endsResync(s, r) || s.Epoch.Listed != nil && (r.CompleteBefore != 0 || r.Last)
	return !begins && !ends && r.Unwatched.Empty() && len(r.Unreported) == 0 && !c.table.SharesAcquires(&r.Batch, c.long.source)
}

// IsMidEntry reports whether an entry is paused, in which state no snapshot can be taken. It is for the group's executor.
func (m *Machine) IsMidEntry() bool { return m.core.long != nil }

const (
	// A turn is followed by a rest as long, so that a replica with half the leader's speed keeps up.
	shortestRest, longestRest = 5 * time.Millisecond, tickInterval
	// unseenTurns bounds those with changes that a flow log has yet to take in, each of which costs it about 1 MB. Ticks take turns regardless.
	unseenTurns = 48
)

// resume logs the next turn of a paused entry or a cut, if there is one.
func (l *leader) resume() {
	c, env := l.m.core, l.m.config.Env
	l.turns = slices.DeleteFunc(l.turns, func(at lease.Position) bool { return at < c.oldestPosition() })
	if l.m.leader != l || l.resuming || c.long == nil && !c.table.IsCutting() || c.long != nil && len(l.turns) >= unseenTurns {
		return
	}
	began, before := env.Uptime(), c.Position
	l.resuming = true
	l.m.group.Propose(entry{Resume: true}.encode(), func([]byte, error) {
		if c.long != nil && c.table.Changed(before, c.Position) {
			l.turns = append(l.turns, before)
		}
		l.m.group.Executor().After(min(max(env.Uptime()-began, shortestRest), longestRest), func() {
			l.resuming = false
			l.resume()
		})
	})
}

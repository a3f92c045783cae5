package lease

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/bulk"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// forgetGrace keeps expired history a while longer, for a late batch or a lagging
// shard that was admitted just before it expired. Shards expire by whole hours, so
// one of the two is for them.
const forgetGrace = 2 * time.Hour

// Expire refuses new events from before the given time. Archive and Reclaim forget the old ones.
func (t *Table) Expire(before hop.Time) {
	if before > t.expired {
		t.mu.Lock()
		t.expired = before
		t.mu.Unlock()
	}
}

// Archive moves out of memory the events that no time from horizon on needs, at any
// position from oldest on. The horizon must not be past any later fixedBefore. An address that is
// in doubt is taken only as far as its own fixed time. What
// moves depends on the log alone, so replicas' archives are alike. It writes no file:
// the events wait in memory, packed, for a Chore.
func (t *Table) Archive(horizon hop.Time, oldest Position) {
	if horizon > t.horizon {
		t.ArchiveSome(horizon, oldest, math.MaxInt)
	}
}

// Leftovers say why a cut has left events in memory that another at the same horizon may take.
type Leftovers struct {
	// OverLimit says that it stopped early, and Unseen that a flow log had yet to take some in.
	OverLimit, Unseen bool `cbor:",omitempty"`
}

// ArchiveSome is Archive for a horizon that may have been cut before. It stops once it has packed limit bytes, most of which it compresses.
func (t *Table) ArchiveSome(horizon hop.Time, oldest Position, limit int) Leftovers {
	for t.BeginCut(horizon, limit); ; {
		if left, done := t.Cut(oldest, nil); done {
			return left
		}
	}
}

// cutting is the state of a cut between its steps, and zero if there is none.
//
// Invariant: until it ends, its records are the last segment, which is numbered after contents.cuts and is not written.
type cutting struct {
	// Next is the least address that it has yet to judge.
	Next          address.Address
	Horizon       hop.Time
	Packed, Limit int
	Left          Leftovers
}

// BeginCut prepares ArchiveSome in steps. No other cut may be under way.
func (t *Table) BeginCut(horizon hop.Time, limit int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cutting = cutting{Horizon: horizon, Limit: max(limit, 1)}
}

// IsCutting reports whether a cut is under way. It is for the writer.
func (t *Table) IsCutting() bool { return t.cutting.Limit > 0 }

// Cut takes the cut through a few more partitions, and reports whether it has ended. While there are doubts it strikes
// what leaves memory from listed, which would otherwise grow for as long as a stale source is passed over.
func (t *Table) Cut(oldest Position, listed Resync) (_ Leftovers, done bool) {
	next := t.contents
	next.horizon, next.listedAfter = t.cutting.Horizon, max(next.listedAfter, oldest)
	if next.archivedRoles = nil; t.doubts != nil {
		next.archivedRoles = archivedRoles{}
		maps.Copy(next.archivedRoles, t.archivedRoles)
	}
	c := cut{cutting: t.cutting, names: &t.dictionary, roles: next.archivedRoles, until: hourAfter(next.horizon), oldest: oldest}
	if c.plainBytes = c.Limit / 32; c.Packed > 0 {
		c.plainBytes = -1
	}
	list, i := slices.Clone(t.store.list), t.store.indexOf(c.Next)
	for work := 0; i < len(list) && work < t.PartitionEvents*rewriteWork && !c.Left.OverLimit; i++ {
		had := c.Packed
		if work += len(list[i].events)*lookWork + c.judgeAll(list[i], next.horizonOf); c.Packed > had {
			work += len(list[i].events) * rewriteWork / 4
			next.taken.Position = max(next.taken.Position, c.newestTaken())
			if t.doubts != nil {
				c.strike(listed)
			}
			list[i] = c.remainder(next.horizonOf)
			list[i].cutAt = t.moves + 1
		}
	}
	c.squeeze()
	for i := 0; t.BeforeTurns && i < len(c.squeezed); i++ {
		c.squeezed[i] = squeezed{Data: c.squeezed[i].Data}
	}
	if c.Packed > t.cutting.Packed {
		info := segmentInfo{cutRange{t.cuts + 1, t.cuts + 1}, next.horizon, c.packed, c.squeezed}
		if last := len(t.segments) - 1; t.cutting.Packed > 0 {
			info.Packed, info.Squeezed, next.segments = t.segments[last].Packed, slices.Concat(t.segments[last].Squeezed, c.squeezed), t.segments[:last]
		} else {
			next.taken.Cuts++
		}
		next.moves, next.firstHorizon, next.store = t.moves+1, cmp.Or(next.firstHorizon, next.horizon), newPartitions(list)
		next.segments = append(slices.Clip(next.segments), &segment{segmentInfo: info})
	}
	if done = i == len(list) || c.Left.OverLimit; done {
		next.cuts, next.cutting = next.cuts+uint64(bit(c.Packed > 0)), cutting{}
		next.forget(next.expired.Add(-forgetGrace), t.Replaying)
	} else {
		next.cutting = c.cutting
		next.cutting.Next = list[i].first
	}
	t.mu.Lock()
	t.replace(next)
	t.mu.Unlock()
	return c.Left, done
}

// judgeAll decides the fates of a store's events, and returns the work that it took.
func (c *cut) judgeAll(s *store, horizonOf func(address.Address) hop.Time) (work int) {
	c.store, c.horizon, c.fates = s, c.Horizon, make([]fate, len(s.events))
	for _, newest := range c.candidates() {
		if c.Left.OverLimit = c.Packed >= c.Limit; c.Left.OverLimit {
			break
		}
		c.horizon = horizonOf(s.event(newest).addr)
		c.judge(newest)
		work += (len(c.old) + len(c.young)) * rewriteWork
	}
	return work
}

// forget drops history that no time from before on needs. Segments go here only in the
// runs that make up the largest files, which no replica merges any further.
func (c *contents) forget(before hop.Time, replaying bool) {
	c.routes, c.readiness = c.routes.without(before), c.readiness.without(before, replaying)
	for i, s := range slices.Backward(c.segments) {
		if s.Last%largestFile == 0 && s.Horizon <= before {
			c.forgotten, c.segments = max(c.forgotten, s.Horizon), slices.Clone(c.segments[i+1:])
			return
		}
	}
}

// A fate is what a cut does with an event.
type fate struct {
	marks flags
	// An event that is archived leaves memory, unless it gets the mark recalled.
	archived bool
}

// A cut divides events between memory and the archive, one store at a time.
type cut struct {
	cutting
	store *store
	names *dictionary
	roles archivedRoles
	// horizon is that of the address that is being judged, and until the hour after the cut's own.
	horizon hop.Time
	until   hour
	oldest  Position
	fates   []fate
	// The archived records are in order. packed has the first plainBytes, and the rest go through block to squeezed.
	packed, block []byte
	squeezed      []squeezed
	// inBlock has the bounds of block.
	inBlock    squeezed
	plainBytes int
	// old and young are scratch space for judge.
	old, young []record
}

// candidates returns, in order, the newest event of each address but those that have
// only a lease that still holds.
func (c *cut) candidates() []ref {
	type candidate struct {
		addr   address.Address
		newest ref
	}
	var refs []ref
	for i, followed := range c.store.followed() {
		if !followed && c.store.events[i].addr.Compare(c.Next) >= 0 && (c.store.events[i].previous != 0 || c.mayHaveEnded(ref(i+1))) {
			refs = append(refs, ref(i+1))
		}
	}
	all := make([]candidate, len(refs))
	for i, newest := range refs {
		all[i] = candidate{c.store.event(newest).addr, newest}
	}
	slices.SortFunc(all, func(a, b candidate) int { return a.addr.Compare(b.addr) })
	for i := range all {
		refs[i] = all[i].newest
	}
	return refs
}

// mayHaveEnded reports whether an address's only record may be needless from the horizon on.
func (c *cut) mayHaveEnded(i ref) bool {
	e := c.store.event(i)
	return e.is(isRelease|superseded|ended) || c.store.tombstoneOver(e, newest) != nil || e.is(isClaim|hasEnd) && new(c.store.record(i)).end() <= c.horizon
}

// judge decides the fates of one address's records, given the newest. Of those that count
// from before the horizon, only the acquires and claims that still hold there stay.
func (c *cut) judge(newest ref) {
	c.old, c.young = c.old[:0], c.young[:0]
	for i := newest; i != 0; i = c.store.event(i).previous {
		switch e := c.store.event(i); {
		case e.from < c.horizon && e.at > c.oldest:
			c.Left.Unseen = true
			return // A flow log may still ask how things stood without it.
		case e.from < c.horizon && e.is(sighted) && new(c.store.record(i)).end() >= c.horizon:
			return // What ends its other copies, present or future, must stay with it.
		case e.from < c.horizon || e.is(isClaim):
			c.old = append(c.old, c.store.record(i))
		default:
			c.young = append(c.young, c.store.record(i))
		}
	}
	if len(c.old) == 0 {
		return
	}
	stored := len(c.old)
	c.old = c.store.appendEnds(c.old, 0, math.MaxUint64)
	for _, r := range c.old[stored:] {
		if r.from >= c.horizon || r.end() > c.horizon {
			return // A tombstone's revision leaves with the one that it follows.
		}
		if c.store.tombstoneOver(c.store.event(r.ref), c.oldest) == nil {
			c.Left.Unseen = true
			return
		}
	}
	slices.SortFunc(c.old, record.compare)
	slices.SortFunc(c.young, record.compare)
	tenures := appendTenures(make([]tenure, 0, usualEvents), c.old)
	ending, overlaps := newEnding(c.old, c.horizon), newOverlaps(c.old, tenures)
	events, revisions := revisionsOf(c.old)
	for i, holds := range stillHolding(events, tenures, c.horizon) {
		r := &c.old[i]
		f := fate{marks: overlaps.marks(r), archived: !holds}
		if holds && ending.marks(r) != 0 {
			f.marks = contested
		}
		if f.archived {
			r.flags |= f.marks // It is contested at most, which no other record depends on.
			c.archive(r)
			if _, ok := slices.BinarySearchFunc(c.young, *r, func(a, b record) int { return compareEvents(&a, &b) }); ok {
				f.marks |= recalled | ending.marks(r)
			}
		}
		c.fates[r.ref-1] = f
	}
	for i := range c.young {
		r := &c.young[i]
		c.fates[r.ref-1].marks = ending.marks(r) | overlaps.marks(r)
	}
	for _, v := range revisions {
		r := &c.old[v.record]
		c.fates[r.ref-1] = c.judgeRevision(r, v, ending.marks(r)&^r.flags)
	}
}

// judgeRevision returns the fate of a revision that the archive earns some new marks. Those are true only from the
// horizon on, so an older revision is archived up to there, and stays as a stand-in for the rest.
func (c *cut) judgeRevision(r *record, v revision, marks flags) fate {
	f := fate{marks: marks, archived: v.isOver(c.horizon)}
	if !f.archived && marks != 0 && v.from < c.horizon {
		f = fate{marks: marks | recalled, archived: true}
	}
	if f.archived {
		v.Replaced = min(v.until, c.horizon)
		c.archive(new(r.withTerms(v.terms)))
	}
	return f
}

func (c *cut) archive(r *record) {
	r.flags &^= imposed // A file has no room for a release's flags, and this one matters only until its time is fixed.
	c.names.noteArchived(r, c.until)
	c.roles.note(r)
	to := &c.packed
	if len(c.packed) > c.plainBytes {
		if to, c.inBlock.Last = &c.block, r.addr; len(c.block) == 0 {
			c.inBlock.First = r.addr
		}
	}
	before := len(*to)
	*to = r.append(bulk.Grow(*to, maxRecordBytes))
	if c.Packed += len(*to) - before; len(c.block) >= blockBytes {
		c.squeeze()
	}
}

func (c *cut) squeeze() {
	if len(c.block) > 0 {
		c.inBlock.Data = slices.Clone(compressor().EncodeAll(c.block, nil))
		c.squeezed, c.block = append(c.squeezed, c.inBlock), c.block[:0]
	}
}

// overlaps has, in the order of their acquires' times, how long the tenures that are until
// released last: each until is the greatest so far.
type overlaps []struct{ acquired, until hop.Time }

func newOverlaps(records []record, tenures []tenure) (all overlaps) {
	for _, c := range tenures {
		if c.promised {
			all = append(all, overlaps{{records[c.first].time, c.until}}...)
		}
	}
	sort.Slice(all, func(i, j int) bool { return all[i].acquired < all[j].acquired })
	for i := 1; i < len(all); i++ {
		all[i].until = max(all[i].until, all[i-1].until)
	}
	return all
}

// marks returns contested if an earlier lease that is until released outlasted r's start.
func (all overlaps) marks(r *record) flags {
	earlier := sort.Search(len(all), func(i int) bool { return all[i].acquired >= r.time })
	if r.is(isRelease) || earlier == 0 || all[earlier-1].until <= r.time {
		return 0
	}
	return contested
}

// newestTaken returns the greatest position of an archived record, or of a tombstone over one.
func (c *cut) newestTaken() (at Position) {
	for i, f := range c.fates {
		if e := &c.store.events[i]; f.archived {
			at = max(at, e.at)
			if b := c.store.tombstoneOver(e, newest); b != nil {
				at = max(at, b.At)
			}
		}
	}
	return at
}

// strike removes the acquires that leave memory. All the copies of one do so together.
func (c *cut) strike(listed Resync) {
	for i := 0; i < len(c.fates) && len(listed) > 0; i++ {
		if f := c.fates[i]; f.archived && f.marks&recalled == 0 && !c.store.events[i].is(isRelease|isClaim) {
			r := c.store.record(ref(i + 1))
			delete(listed, r.fingerprint())
			delete(listed, r.copyFingerprint())
		}
	}
}

// remainder returns a new store of the events that stay.
func (c *cut) remainder(horizonOf func(address.Address) hop.Time) *store {
	staying := 0
	for _, f := range c.fates {
		staying += int(bit(!f.archived || f.marks&recalled != 0))
	}
	return c.store.filter(staying, func(i int, e *event) bool {
		f := c.fates[i]
		e.flags |= f.marks
		if f.marks&recalled != 0 {
			e.from = horizonOf(e.addr) // The marks are true only from there on.
			return true
		}
		return !f.archived
	})
}

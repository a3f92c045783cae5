package flowlog

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/wire"
)

// A run remembers which batches of one run of a source are stored.
type run struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// Stored has the seq of every stored batch, and Late of those with flows in the late ledger.
	Stored, Late stretches
	// Pages has the checksums of the batches whose windows may not be final, and of as many others as there is room
	// for, by rising First. The batches of the pages that releases up to 0.5.0 dropped had no flow after Forgotten,
	// which the upgrade clears.
	Pages     []page
	Forgotten hop.Time
	// LastSeq is the seq of the batch that said "last", if any.
	LastSeq uint64
	// Through is a seq up to which none is awaited, though some may be passed over or forgotten.
	Through uint64
	Watch   watch
	// CheckLag is its source's, as of the last request that the run sent itself.
	CheckLag time.Duration
	Heard    hearing
	// Vacant has the stored seqs that the sender has given up. Their own batches may still take their place.
	Vacant vacancies
}

// A vacancy is the seqs from First to Last, both included.
type vacancy struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
	// Reached is a time up to which the run had reported before them, or 0.
	Reached hop.Time
}

// vacancies are in the order of their first use. Snapshots share them.
type vacancies []vacancy

// maxVacant is as many as the Go client gives up at once. Beyond it the oldest range is forgotten.
const maxVacant = 1024

func (v vacancies) find(seq uint64) int {
	return slices.IndexFunc(v, func(r vacancy) bool { return r.First <= seq && seq <= r.Last })
}

func (v vacancies) with(seq uint64, reached hop.Time) vacancies {
	i := slices.IndexFunc(v, func(r vacancy) bool { return r.Last == seq-1 || r.First-1 == seq })
	if i < 0 {
		return slices.Concat(v[max(0, len(v)-maxVacant+1):], vacancies{{First: seq, Last: seq, Reached: reached}})
	}
	v = slices.Clone(v)
	v[i] = vacancy{First: min(v[i].First, seq), Last: max(v[i].Last, seq), Reached: min(v[i].Reached, reached)}
	return v
}

func (v vacancies) without(seq uint64) vacancies {
	i := v.find(seq)
	if i < 0 {
		return v
	}
	var rest vacancies
	if v[i].First < seq {
		rest = append(rest, vacancy{First: v[i].First, Last: seq - 1, Reached: v[i].Reached})
	}
	if seq < v[i].Last {
		rest = append(rest, vacancy{First: seq + 1, Last: v[i].Last, Reached: v[i].Reached})
	}
	return slices.Concat(v[:i], rest, v[i+1:])
}

// vacate notes a new batch that has nothing but its name, given how far the run has reported. It returns
// how far that was before the batch, which for a vacant seq is before it was given up.
func (r *run) vacate(b *wire.Batch, reached hop.Time) hop.Time {
	if i := r.Vacant.find(b.Seq); i >= 0 {
		return earliest(reached, cmp.Or(r.Vacant[i].Reached, earliest(r.Watch.Said, hop.Time(b.WatchingSince))))
	}
	bare := b.Flows == 0 && b.CompleteBefore == 0 && b.WatchingSince == 0 && b.Lost == 0 && !b.Last
	if bare && !r.Stored.has(b.Seq) {
		r.Vacant = r.Vacant.with(b.Seq, reached)
	}
	return reached
}

// isNew reports whether a batch is the first under its seq, or the first with flows or a loss under a vacant one.
func (r *run) isNew(b *wire.Batch) bool {
	return !r.Stored.has(b.Seq) || (b.Flows > 0 || b.Lost > 0) && r.Vacant.find(b.Seq) >= 0
}

// pageSeqs makes a batch cost under 5 bytes. An hour of 20,000 batches a second,
// held short of final, takes 350 MB over all logs.
const pageSeqs = 32

type page struct {
	_      struct{} `cbor:",toarray"`
	First  uint64   // A multiple of pageSeqs.
	Have   uint32   // A bit for each seq that has its sum.
	Latest hop.Time
	Sums   [pageSeqs]uint32
	// StoredAt is the log's uptime when it last grew, or 0 if that was before version 6.
	StoredAt time.Duration
}

const (
	// finalPages is how many pages of final batches a log's runs share: half a million batches, in 2.5 MB.
	finalPages = 1 << 14
	// leastFinalPages is each run's least share.
	leastFinalPages = 3
)

// A seqInterval is the seqs from First to Last, both included.
type seqInterval struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
	Latest      hop.Time      // Of its batches' flows.
	StoredAt    time.Duration // The log's uptime when it last grew.

	// In Stored, the seqs missing before First have been awaited since the uptime AwaitedAt,
	// and their flows lie in Doubtful.
	AwaitedAt time.Duration
	Doubtful  progress.Span
	// In Late, Closed is the time before which the batches' flows were late. It is 0 or
	// hop.Forever for those of version 1.
	Closed hop.Time
}

// stretches is a set of seqs, in order. Neighbours have a gap between them, or differ in Closed.
type stretches []seqInterval

// search returns the index of the first stretch that does not end before seq.
func (s stretches) search(seq uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Last >= seq })
}

func (s stretches) has(seq uint64) bool {
	i := s.search(seq)
	return i < len(s) && s[i].First <= seq
}

// latestBefore returns the latest flow of the last stretch that has any and ends before seq, or 0.
func (s stretches) latestBefore(seq uint64) hop.Time {
	for i := s.search(seq) - 1; i >= 0; i-- {
		if s[i].Latest != 0 {
			return s[i].Latest
		}
	}
	return 0
}

// with returns s with a stretch of one seq added, which must be new and not zero. A seq that
// narrows a gap shows that the rest may yet come, so the wait for those starts again. So does
// the wait for the next gap when one closes: a backlog that live batches have overtaken lies
// in many gaps, and drains one after the other.
func (s stretches) with(one seqInterval) stretches {
	i := s.search(one.First)
	if i < len(s) {
		s[i].AwaitedAt = one.AwaitedAt
		one.Doubtful.From = min(one.Doubtful.From, s[i].Doubtful.From)
	}
	closes := i < len(s) && s[i].First == one.Last+1 && (one.First == 1 || i > 0 && s[i-1].Last+1 == one.First)
	if closes && i+1 < len(s) {
		s[i+1].AwaitedAt = one.AwaitedAt
	}
	if i > 0 && s[i-1].join(one) {
		i--
	} else {
		s = slices.Insert(s, i, one)
	}
	if i+1 < len(s) && s[i].join(s[i+1]) {
		return slices.Delete(s, i+1, i+2)
	}
	return s
}

// join extends s by next, if that follows it directly and is alike.
func (s *seqInterval) join(next seqInterval) bool {
	if s.Last+1 != next.First || s.Closed != next.Closed {
		return false
	}
	s.Last, s.Latest, s.StoredAt = next.Last, max(s.Latest, next.Latest), max(s.StoredAt, next.StoredAt)
	return true
}

// unbroken returns the stretch that ends at the first seq that is awaited.
func (r *run) unbroken() seqInterval {
	i := r.Stored.search(r.Through)
	if i < len(r.Stored) && r.Stored[i].First-1 <= r.Through {
		return r.Stored[i]
	}
	return seqInterval{Last: r.Through}
}

// broken reports whether a seq is awaited that a stored one comes after.
func (r *run) broken() bool {
	return len(r.Stored) > 0 && r.Stored[len(r.Stored)-1].Last > r.unbroken().Last
}

// passOver stops awaiting the first missing seqs, if they have been awaited since the uptime
// deadline, and returns the stretch after them.
func (r *run) passOver(deadline time.Duration) (next seqInterval, overdue bool) {
	r.Through = r.unbroken().Last
	after := r.afterGap()
	if after == nil || after.AwaitedAt > deadline {
		return seqInterval{}, false
	}
	r.Through = after.Last
	return *after, true
}

// afterGap returns the stretch that follows the first awaited seqs, or nil.
func (r *run) afterGap() *seqInterval {
	if i := r.Stored.search(r.unbroken().Last + 1); r.broken() {
		return &r.Stored[i]
	}
	return nil
}

func (r *run) findPage(seq uint64) (int, bool) {
	first := seq - seq%pageSeqs
	if n := len(r.Pages); n > 0 && r.Pages[n-1].First == first {
		return n - 1, true
	}
	i := sort.Search(len(r.Pages), func(i int) bool { return r.Pages[i].First >= first })
	return i, i < len(r.Pages) && r.Pages[i].First == first
}

// repeated gives the fate of a batch whose name is already stored. One that can't be compared is refused, since its flows may be nowhere.
func (r *run) repeated(b *wire.Batch, sum uint32) fate {
	same := hop.Time(b.Latest) <= r.Forgotten
	if i, ok := r.findPage(b.Seq); ok && r.Pages[i].Have>>(b.Seq%pageSeqs)&1 == 1 {
		same = r.Pages[i].Sums[b.Seq%pageSeqs] == sum
	}
	switch {
	case !same:
		return fate{verdict: conflict}
	case !r.Late.has(b.Seq):
		return fate{verdict: duplicate}
	}
	closed := cmp.Or(r.Late[r.Late.search(b.Seq)].Closed, hop.Forever)
	if closed == hop.Forever { // All of it was late.
		closed = hop.Time(b.Latest).Window().End()
	}
	return fate{verdict: lateAgain, closed: closed}
}

func (r *run) store(b *wire.Batch, sum uint32, f fate, doubtful progress.Span, now time.Duration) {
	latest := hop.Time(b.Latest)
	if len(r.Vacant) > 0 && r.Stored.has(b.Seq) {
		s := &r.Stored[r.Stored.search(b.Seq)]
		s.Latest, s.StoredAt = max(s.Latest, latest), now
	} else {
		r.Stored = r.Stored.with(seqInterval{First: b.Seq, Last: b.Seq, Latest: latest, StoredAt: now, AwaitedAt: now, Doubtful: doubtful})
	}
	if len(r.Vacant) > 0 && (b.Flows > 0 || b.Lost > 0) {
		r.Vacant = r.Vacant.without(b.Seq)
	}
	if f.verdict == late {
		r.Late = r.Late.with(seqInterval{First: b.Seq, Last: b.Seq, Closed: f.closed})
	}
	if b.Last {
		r.LastSeq = b.Seq
	}
	i, ok := r.findPage(b.Seq)
	if !ok {
		r.Pages = slices.Insert(r.Pages, i, page{First: b.Seq - b.Seq%pageSeqs})
	}
	p := &r.Pages[i]
	p.Have |= 1 << (b.Seq % pageSeqs)
	p.Sums[b.Seq%pageSeqs], p.Latest = sum, max(p.Latest, latest)
}

// touch records that the page of a stored seq has grown. If that has opened the run's first gap, its wait starts again.
func (r *run) touch(seq uint64, wasBroken bool, now time.Duration) {
	i, _ := r.findPage(seq)
	r.Pages[i].StoredAt = now
	if r.broken() && !wasBroken {
		r.Heard.AdvancedAt = now
	}
}

// pageShare returns how many pages each run may keep, given those of the runs with more than their least. What one
// does not use goes to the others, so none is dropped until finalPages are taken.
func pageShare(pages []int) int {
	slices.Sort(pages)
	room := finalPages
	for i, n := range pages {
		if share := room / (len(pages) - i); n > share {
			return max(share, leastFinalPages)
		}
		room -= n
	}
	return finalPages
}

// dropSums keeps only so many pages of final batches: those that grew last, whose answers may have been lost.
// An import keeps all, since its file may be imported again.
func (r *run) dropSums(final hop.Time, keep int) {
	if len(r.Pages) <= keep || r.Name == api.ImportRun {
		return
	}
	var old []*page
	for i := range r.Pages {
		if r.Pages[i].Latest < final {
			old = append(old, &r.Pages[i])
		}
	}
	slices.SortStableFunc(old, func(a, b *page) int { return cmp.Compare(a.StoredAt, b.StoredAt) })
	for _, p := range old[:max(0, len(old)-keep)] {
		p.Have = 0
	}
	r.Pages = slices.DeleteFunc(r.Pages, func(p page) bool { return p.Have == 0 })
}

// dropSumsV5 drops the checksums of all final batches, apart from the newest page.
func (r *run) dropSumsV5(final hop.Time) {
	if n := len(r.Pages); n > 1 {
		newest := r.Pages[n-1].First
		r.Pages = slices.DeleteFunc(r.Pages, func(p page) bool {
			if p.Latest >= final || p.First == newest {
				return false
			}
			r.Forgotten = max(r.Forgotten, p.Latest)
			return true
		})
	}
}

// forget drops the names of final batches stored before storedBefore, except that a run that
// has ended keeps them until they expire, so a file can be imported again at any time.
func (r *run) forget(final, expired hop.Time, storedBefore time.Duration) {
	if r.LastSeq != 0 {
		final = expired
	}
	old := func(s seqInterval) bool { return s.Latest < final && s.StoredAt < storedBefore }
	r.Stored = slices.DeleteFunc(r.Stored, old)
	r.Late = slices.DeleteFunc(r.Late, func(s seqInterval) bool { return !r.Stored.has(s.First) })
	r.Stored, r.Pages = shrunk(r.Stored), shrunk(r.Pages)
}

// shrunk gives back the memory of a list that was far longer while finality was held.
func shrunk[S ~[]E, E any](list S) S {
	const usualRoom = 8
	if cap(list) > 2*len(list)+usualRoom {
		return append(make(S, 0, len(list)+1), list...)
	}
	return list
}

func (r run) clone() run {
	r.Stored, r.Late, r.Pages = slices.Clone(r.Stored), slices.Clone(r.Late), slices.Clone(r.Pages)
	return r
}

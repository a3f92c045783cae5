package flowlog

import (
	"slices"
	"sort"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A run remembers which batches of one run of a source are stored.
type run struct {
	_    struct{} `cbor:",toarray"`
	Name string
	// Stored has the seq of every stored batch, and Late of those in the late ledger.
	Stored, Late stretches
	// Pages has the checksums of the batches whose windows may not be final, by
	// rising First. The batches of dropped pages had no flow after Forgotten.
	Pages     []page
	Forgotten hop.Time
	// LastSeq is the seq of the batch that said "last", if any.
	LastSeq uint64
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
}

// A stretch is the seqs from First to Last, both included.
type stretch struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
	Latest      hop.Time      // Of its batches' flows.
	StoredAt    time.Duration // The log's uptime when it last grew.
}

// stretches is a set of seqs, in order and with a gap between neighbours.
type stretches []stretch

// search returns the index of the first stretch that does not end before seq.
func (s stretches) search(seq uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Last >= seq })
}

func (s stretches) has(seq uint64) bool {
	i := s.search(seq)
	return i < len(s) && s[i].First <= seq
}

// with returns s with seq added, which must be new and not zero.
func (s stretches) with(seq uint64, latest hop.Time, now time.Duration) stretches {
	i := s.search(seq - 1)
	if i == len(s) || s[i].First-1 > seq {
		return slices.Insert(s, i, stretch{First: seq, Last: seq, Latest: latest, StoredAt: now})
	}
	at := &s[i]
	at.First, at.Last, at.Latest, at.StoredAt = min(at.First, seq), max(at.Last, seq), max(at.Latest, latest), now
	if i+1 < len(s) && s[i+1].First-1 == seq {
		at.Last, at.Latest = s[i+1].Last, max(at.Latest, s[i+1].Latest)
		return slices.Delete(s, i+1, i+2)
	}
	return s
}

// unbroken returns the stretch up to the first missing seq.
func (r *run) unbroken() stretch {
	if len(r.Stored) > 0 && r.Stored[0].First == 1 {
		return r.Stored[0]
	}
	return stretch{}
}

func (r *run) findPage(seq uint64) (int, bool) {
	first := seq - seq%pageSeqs
	if n := len(r.Pages); n > 0 && r.Pages[n-1].First == first {
		return n - 1, true
	}
	i := sort.Search(len(r.Pages), func(i int) bool { return r.Pages[i].First >= first })
	return i, i < len(r.Pages) && r.Pages[i].First == first
}

// repeated gives the verdict on a batch whose name is already stored.
func (r *run) repeated(b *wire.Batch) verdict {
	same := hop.Time(b.Latest) <= r.Forgotten
	if i, ok := r.findPage(b.Seq); ok && r.Pages[i].Have>>(b.Seq%pageSeqs)&1 == 1 {
		same = r.Pages[i].Sums[b.Seq%pageSeqs] == b.Checksum()
	}
	switch {
	case !same:
		return conflict
	case r.Late.has(b.Seq):
		return lateAgain
	}
	return duplicate
}

func (r *run) store(b *wire.Batch, isLate bool, now time.Duration) {
	latest := hop.Time(b.Latest)
	r.Stored = r.Stored.with(b.Seq, latest, now)
	if isLate {
		r.Late = r.Late.with(b.Seq, latest, now)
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
	p.Sums[b.Seq%pageSeqs], p.Latest = b.Checksum(), max(p.Latest, latest)
}

// forget drops the checksums of final batches, apart from the newest page. It drops
// the names of final batches stored before storedBefore too, except that a run that
// has ended keeps them until they expire, so a file can be imported again at any time.
func (r *run) forget(final, expired hop.Time, storedBefore time.Duration) {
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
	if r.LastSeq != 0 {
		final = expired
	}
	old := func(s stretch) bool { return s.Latest < final && s.StoredAt < storedBefore }
	r.Stored = slices.DeleteFunc(r.Stored, old)
	r.Late = slices.DeleteFunc(r.Late, func(s stretch) bool { return !r.Stored.has(s.First) })
}

func (r run) clone() run {
	r.Stored, r.Late, r.Pages = slices.Clone(r.Stored), slices.Clone(r.Late), slices.Clone(r.Pages)
	return r
}

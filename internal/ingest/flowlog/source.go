package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/wire"
)

// A source is what a log knows of one sender of flows.
type source struct {
	Name string
	progress.Source
	Runs []run
	// Accounted has the times that need no more notice of a gap between runs: those that
	// have one, and those watched by runs that are forgotten or have no name.
	Accounted progress.Spans `cbor:",omitempty"`
	// Blind is the reason in its newest request.
	Blind string `cbor:",omitempty"`
	// Machine is what it last said of its machine, and ProbedSince when it began to watch that.
	Machine     wire.Machine `cbor:",omitempty"`
	ProbedSince hop.Time     `cbor:",omitempty"`
}

// run finds or adds a run. The result is valid until the next call.
func (s *source) run(name []byte) *run {
	for i := len(s.Runs) - 1; i >= 0; i-- {
		if s.Runs[i].Name == string(name) {
			return &s.Runs[i]
		}
	}
	s.Runs = append(s.Runs, run{Name: string(name)})
	return &s.Runs[len(s.Runs)-1]
}

// take decides the fate of a batch of run r with a checksum, and learns from it how far the source has
// come. A flow before closed is late. If seqs before the batch are missing, their flows
// are taken to lie in doubtful.
func (s *source) take(r *run, b *wire.Batch, sum uint32, closed hop.Time, doubtful progress.Span, now time.Duration) fate {
	request := progress.Request{Novelty: progress.FirstCopy, CompleteBefore: hop.Time(b.CompleteBefore), Newest: hop.Time(b.Latest)}
	f := fate{verdict: saved}
	if r.Stored.has(b.Seq) {
		f, request.Novelty = r.repeated(b, sum), progress.Repeat
		if f.verdict == conflict {
			return f
		}
	} else {
		if hasFlowBefore(b, closed) {
			f = fate{verdict: late, closed: closed}
		}
		r.store(b, sum, f, doubtful, now)
		s.awaitBehind(r, b, now)
	}
	r.Watch.learn(b)
	request.Unbroken, request.Last = r.unbroken().Latest, b.Seq <= r.LastSeq && s.endedBy(r)
	s.Hear(request, now)
	return f
}

// awaitBehind starts again the wait for other runs' missing seqs, if they come after a new
// batch of run r. A spool drains oldest first, so they are in line behind it.
func (s *source) awaitBehind(r *run, b *wire.Batch, now time.Duration) {
	for i := range s.Runs {
		if other := &s.Runs[i]; other != r && b.Flows > 0 {
			if after := other.afterGap(); after != nil && hop.Time(b.Latest) < after.Latest {
				after.AwaitedAt = now
			}
		}
	}
}

// endedBy reports whether a run ends the source. Batches arrive in any order, so "last"
// waits for those numbered before it, and says nothing of a run that began later.
func (s *source) endedBy(r *run) bool {
	return r.LastSeq != 0 && r.unbroken().Last >= r.LastSeq && !s.outlives(r)
}

func (s *source) outlives(r *run) bool {
	since := r.Watch.since()
	return since != 0 && slices.ContainsFunc(s.Runs, func(later run) bool { return later.Watch.since() > since && !later.Watch.Ended })
}

// heartbeat takes a request without a seq, of run r unless that is nil.
func (s *source) heartbeat(r *run, b *wire.Batch, now time.Duration) {
	request := progress.Request{CompleteBefore: hop.Time(b.CompleteBefore), Last: b.Last}
	if r != nil {
		r.Watch.learn(b)
		request.Last = b.Last && !s.outlives(r)
	}
	if s.Stopped() && request.CompleteBefore <= s.Newest {
		request.Novelty = progress.Repeat // It may well be older than the batch that stopped the source.
	}
	s.Hear(request, now)
}

// reached returns the time up to which the source has reported, or 0.
func (s *source) reached() hop.Time { return cmp.Or(s.Stated, s.Newest) }

// shift makes all that the source has done seem later by some uptime.
func (s *source) shift(d time.Duration) {
	s.Shift(d)
	for _, r := range s.Runs {
		for i := range r.Stored {
			r.Stored[i].StoredAt += d
			r.Stored[i].AwaitedAt += d
		}
	}
}

func (s *source) clone() *source {
	c := *s
	c.Runs = slices.Clone(s.Runs)
	for i, r := range c.Runs {
		c.Runs[i] = r.clone()
	}
	return &c
}

package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/wire"
)

// A source is what a log knows of one sender of flows.
type source struct {
	Name string
	progress.Source
	// Runs are in the order in which they were first heard.
	Runs []run
	// CheckLag is how far its checks may trail its progress.
	CheckLag time.Duration `cbor:",omitempty"`
	// Unordered is set once a request of version 6 names a run. Until then, when runs were heard counts for more; see follows.
	Unordered bool `cbor:",omitempty"`
	// Ending says that a "last" waits for missing seqs.
	Ending bool `cbor:",omitempty"`
	// Accounted has the times that need no more notice of a gap between runs: those that
	// have one, and those watched by runs that are forgotten or have no name.
	Accounted progress.Spans `cbor:",omitempty"`
	// Foretold is the latest of its flows that came before their time, and so say nothing of its clock.
	Foretold hop.Time `cbor:",omitempty"`
	// ExpectedSince is that of the latest announcement of the source.
	ExpectedSince hop.Time `cbor:",omitempty"`
	// Ahead has the last announced times that were in the future as they came, and Timely is the latest other. Snapshots share Ahead.
	Ahead  []hop.Time `cbor:",omitempty"`
	Timely hop.Time   `cbor:",omitempty"`
	// ExpectedOn is the machine that it was announced with, if any.
	ExpectedOn wire.Machine `cbor:",omitempty"`
	// Due says that the announced run has yet to report, and DueAt is the uptime of its announcement.
	Due   bool          `cbor:",omitempty"`
	DueAt time.Duration `cbor:",omitempty"`
	// DueFrom is the time of the earliest announced run that may have yet to report.
	DueFrom hop.Time `cbor:",omitempty"`
	// RanAt is the cluster's start, if the source was announced as at work before that, until its runs reach back so far.
	RanAt hop.Time `cbor:",omitempty"`
	// CutBy names the nodes whose going gave it its Grace. Sources share it.
	CutBy []string `cbor:",omitempty"`
	// Zone is the one that it was announced with.
	Zone string `cbor:",omitempty"`
	// Logs is set once it has sent a batch of requests, even an empty one, and Probes once it has sent any other record.
	Logs, Probes bool `cbor:",omitempty"`
	// Blind is the reason in its newest request.
	Blind string `cbor:",omitempty"`
	// Machine is what it last said of its machine, and ProbedSince when it began to watch that.
	Machine     wire.Machine `cbor:",omitempty"`
	ProbedSince hop.Time     `cbor:",omitempty"`
	Described   revision     `cbor:",omitzero"`
	// Replaced has the run whose description the present run's replaced, and the Number of its descriptions that have come since.
	Replaced revision `cbor:",omitzero"`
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

// warm brings some sources, of which any may be nil, into the processor's cache with their newest runs. It
// passes those to more. Each miss gives the next one's address, and a loop for each overlaps those of many sources.
func warm(sources []*source, more func(*run)) {
	for _, src := range sources {
		if src != nil {
			platform.PrefetchValue(src)
		}
	}
	for _, src := range sources {
		if src != nil && len(src.Runs) > 0 {
			platform.PrefetchValue(&src.Runs[len(src.Runs)-1])
		}
	}
	for _, src := range sources {
		if src != nil && len(src.Runs) > 0 {
			r := &src.Runs[len(src.Runs)-1]
			platform.PrefetchStart(r.Stored[max(0, len(r.Stored)-1):])
			more(r)
		}
	}
}

// take decides the fate of a batch of run r with a checksum. A flow before closed is late. If seqs
// before the batch are missing, their flows are taken to lie in doubtful.
func (s *source) take(r *run, b *wire.Batch, sum uint32, closed hop.Time, doubtful progress.Span, now time.Duration) fate {
	f := fate{verdict: saved}
	if !r.isNew(b) {
		return r.repeated(b, sum)
	}
	if hasFlowBefore(b, closed) {
		f = fate{verdict: late, closed: closed}
	}
	r.store(b, sum, f, doubtful, now)
	s.awaitBehind(r, b, now)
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

// keepAwaiting starts again the wait for every missing seq, if no batch at all has come since
// the uptime quietFrom. Whatever keeps the source away keeps those away too.
func (s *source) keepAwaiting(quietFrom, now time.Duration) {
	for i := range s.Runs {
		if slices.ContainsFunc(s.Runs[i].Stored, func(st seqInterval) bool { return st.StoredAt > quietFrom }) {
			return
		}
	}
	for _, r := range s.Runs {
		for i := range r.Stored {
			r.Stored[i].AwaitedAt = now
		}
	}
}

// reached returns the time up to which the source has reported, or 0.
func (s *source) reached() hop.Time { return cmp.Or(s.Stated, s.Newest) }

// shift makes all that the source has done seem later by some uptime.
func (s *source) shift(d time.Duration) {
	s.Shift(d)
	if s.Due {
		s.DueAt += d
	}
	for n, r := range s.Runs {
		if r.Heard.FirstOn != 0 {
			s.Runs[n].Heard.AdvancedAt += d
			for i := range r.Pages {
				r.Pages[i].StoredAt += d
			}
		}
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

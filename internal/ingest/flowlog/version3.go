package flowlog

import (
	"cmp"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/wire"
)

// Releases 0.3.0 and 0.4.0 wrote versions 2 and 3, which share their rules. Senders have had
// the verdicts of those entries, so they are replayed by those rules.
const version3 = 3

// meet moves on to the rules of an entry's kind, before the entry is applied.
func (s *state) meet(kind byte) {
	if kind >= batchesEntryV2 {
		s.upgrade()
	}
	if kind >= commandEntryV5 && s.replaying() {
		s.adoptRules()
	}
	if kind >= commandEntryV5 {
		s.Version = max(s.Version, version5)
	}
	if kind >= commandEntryV6 && s.Version < version6 {
		s.Version = version6
		s.resumeExpected()
		s.doubtUncompared()
	}
	if kind >= commandEntry && s.Version < version7 {
		s.Version = version7
		for _, src := range s.Sources { // No earlier version took access logs.
			src.Probes = src.Newest > 0
		}
		if s.lastStep().Number > 0 { // Whatever was counted as late is earlier.
			s.PortsFrom = s.Closed
		}
		for i := range s.Blocks {
			if k := &s.Blocks[i]; k.Flows > 0 {
				s.PortsFrom = max(s.PortsFrom, k.Latest.Window().End())
			}
		}
	}
}

// portsFrom is PortsFrom, also for a state that has yet to meet this version.
func (s *state) portsFrom() hop.Time {
	if s.Version < version7 {
		return hop.Forever
	}
	return s.PortsFrom
}

// beginIPs sets IPsFrom past every record that an earlier count can have had, so that no move takes back a row that was never added.
func (s *state) beginIPs(c *countCommand) {
	if s.IPsFrom = 1; s.lastStep().Number == 0 {
		return
	}
	latest := max(s.Clock, c.Clock).Add(max(s.Settings.FutureLimit, c.Settings.FutureLimit))
	for i := range s.Blocks {
		latest = max(latest, s.Blocks[i].Latest)
	}
	s.IPsFrom = latest.Window().End()
}

// doubtUncompared ends the trust in repeats of the batches whose checksums earlier versions dropped, since their flows may be others.
func (s *state) doubtUncompared() {
	for _, src := range s.Sources {
		for i := range src.Runs {
			src.Runs[i].Forgotten = 0
		}
	}
}

const (
	// version4 is release 0.4.1's. Release 0.5.0's only adds parts to its entries, so both are applied by the same rules.
	version4, version5 = 4, 5
	// version6 is release 0.5.1's. Version 7 adds parking, access logs and rows by port.
	version6, version7 = 6, 7
	// version8 is that of cluster version 9. It takes a clock that contradicts its own flows for slow,
	// and flow sources hold and mark all windows that still take flows.
	version8 = 8
)

// replaying reports whether the entry that is being applied is from before version 4.
func (s *state) replaying() bool { return s.Version < version4 }

// adoptRules ends the replay. Replicas began it at different snapshots, so whatever
// version 3 did not store is worked out here from what it did, alike on all of them.
func (s *state) adoptRules() {
	s.Version = version4
	for _, src := range s.Sources {
		for i := range src.Runs {
			r := &src.Runs[i]
			if src.Liveness(s.Uptime, s.patience()) < progress.PassedOver {
				src.noticeImport(r)
			}
			if r.Watch.Said > s.Clock.Add(s.Settings.FutureLimit) {
				r.Watch.Said = cmp.Or(r.Watch.First, s.Clock)
			}
			src.Ending = src.Ending || r.broken() && r.LastSeq == r.Stored[len(r.Stored)-1].Last && !src.outlivesV3(r)
		}
	}
}

// In these versions each run was judged alone, and runs were ordered by when they began to watch.

func (s *source) hearBatchV3(r *run, b *wire.Batch, isNew bool, now time.Duration) {
	request := progress.Request{Novelty: progress.Repeat, CompleteBefore: hop.Time(b.CompleteBefore), Newest: hop.Time(b.Latest)}
	if isNew {
		request.Novelty = progress.FirstCopy
	}
	r.Watch.learn(b)
	request.Unbroken, request.Last = r.unbroken().Latest, b.Seq <= r.LastSeq && s.endedByV3(r)
	s.HearAsBefore(request, now)
}

func (s *source) hearHeartbeatV3(r *run, b *wire.Batch, now time.Duration) {
	request := progress.Request{CompleteBefore: hop.Time(b.CompleteBefore), Last: b.Last}
	if r != nil {
		r.Watch.learn(b)
		request.Last = b.Last && !s.outlivesV3(r)
	}
	if s.Stopped() && request.CompleteBefore <= s.Newest {
		request.Novelty = progress.Repeat
	}
	s.HearAsBefore(request, now)
}

func (s *source) hearPassedOverV3(r *run, next seqInterval) {
	s.HearAsBefore(progress.Request{Unbroken: next.Latest, Last: s.endedByV3(r)}, next.StoredAt)
}

func (s *source) endedByV3(r *run) bool {
	return r.LastSeq != 0 && r.unbroken().Last >= r.LastSeq && !s.outlivesV3(r)
}

func (s *source) outlivesV3(r *run) bool {
	since := r.Watch.since()
	return since != 0 && slices.ContainsFunc(s.Runs, func(later run) bool { return later.Watch.since() > since && !later.Watch.Ended })
}

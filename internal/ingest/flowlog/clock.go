package flowlog

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// A batch that was held up on its way looks like one from a slow clock, and never like
// one from a fast clock. So a source that seems slow is only doubted, until one of its
// batches comes in time or the doubt has lasted too long. Time in which ingest was down
// or refusing does not count.
const (
	// doubtFor outlasts a node's stall and the backlog after it.
	doubtFor = 30 * time.Second
	// doubtStrangerFor is for a source whose clock is not known to have been right.
	doubtStrangerFor = 5 * time.Second

	// A queue's delay varies and a clock's error does not. A doubt over steadyBatches
	// and steadyFor, with offsets within steadyWithin, was of a clock.
	steadyBatches = 3
	steadyFor     = 2 * time.Second
	steadyWithin  = 25 * time.Millisecond

	// zeroOffset is the stored clock of a sender that agrees with the cluster. Stored
	// offsets are negative, which no sender's own clock may be.
	zeroOffset = -1 << 62
	maxOffset  = 100 * 365 * 24 * time.Hour
)

// ClockOffset returns what is stored in place of a batch's clock: its offset from the
// cluster's clock as the batch reached its first node. No later wait can change that.
func ClockOffset(clock int64, arrived hop.Time) int64 {
	if clock == 0 {
		return 0
	}
	return zeroOffset + int64(min(time.Duration(hop.Time(clock)-arrived), maxOffset))
}

// A clockCheck is what a log knows of a source's clock.
type clockCheck struct {
	_ struct{} `cbor:",toarray"`
	// InTime says that the clock agreed with the cluster's before any present doubt.
	InTime bool
	Doubt  *doubt // Immutable, or nil.
}

// A doubt covers a source's last batches, which all seemed to be from a slow clock.
type doubt struct {
	_           struct{} `cbor:",toarray"`
	Batches     int
	Least, Most time.Duration // Of their offsets.
	Age         time.Duration // In uptime.
	// From and To are their earliest and latest flows, unless they had none.
	HasFlows bool
	From, To hop.Time
}

// UnmarshalCBOR also reads the lone InTime that release 0.1.0 stored.
func (c *clockCheck) UnmarshalCBOR(data []byte) error {
	if len(data) == 1 {
		return cbor.Unmarshal(data, &c.InTime)
	}
	type fields clockCheck
	return cbor.Unmarshal(data, (*fields)(c))
}

// judgeClock learns from a batch's clock. One that was not stored now is a repeat, which
// may have been on its way for any time, so it can only clear its source.
func (s *state) judgeClock(src *source, b *wire.Batch, stored bool, entryClock hop.Time) {
	c, tolerance := &src.Clock, s.Settings.ClockTolerance
	offset, off := time.Duration(b.Clock-zeroOffset), false
	switch {
	case b.Clock == 0:
	case b.Clock > 0:
		off = stored && c.offAsReleased(time.Duration(hop.Time(b.Clock)-entryClock), tolerance)
	case offset >= -tolerance:
		if d := c.Doubt; d != nil && d.steady() && offset-d.Most > tolerance/2 { // The clock has been set.
			s.noteDoubt(src)
		}
		*c = clockCheck{InTime: offset <= tolerance}
		off = stored && !c.InTime
	case stored:
		c.Doubt = c.Doubt.with(b, offset)
	}
	if off && b.Flows > 0 {
		s.note(control.ClockSkew, b.Source, hop.Time(b.Earliest), hop.Time(b.Latest))
	}
}

// offAsReleased judges the entries of release 0.1.0, which hold the sender's own clock.
func (c *clockCheck) offAsReleased(ahead, tolerance time.Duration) bool {
	wasInTime := c.InTime
	c.InTime = ahead.Abs() <= tolerance
	return !c.InTime && (ahead > 0 || !wasInTime)
}

// with returns d, which may be nil, with one more batch.
func (d *doubt) with(b *wire.Batch, offset time.Duration) *doubt {
	next := doubt{Least: offset, Most: offset, From: hop.Forever}
	if d != nil {
		next = *d
	}
	next.Batches, next.Least, next.Most = next.Batches+1, min(next.Least, offset), max(next.Most, offset)
	if b.Flows > 0 {
		next.HasFlows, next.From, next.To = true, min(next.From, hop.Time(b.Earliest)), max(next.To, hop.Time(b.Latest))
	}
	return &next
}

func (d *doubt) steady() bool {
	return d.Batches >= steadyBatches && d.Age >= steadyFor && d.Most-d.Least <= steadyWithin
}

// ageDoubts adds some uptime to every doubt, and turns those that are due into notices.
func (s *state) ageDoubts(by time.Duration) {
	for _, src := range s.Sources {
		if src.Clock.Doubt == nil {
			continue
		}
		older := *src.Clock.Doubt
		older.Age += by
		if src.Clock.Doubt = &older; s.doubtIsDue(src.Clock) {
			s.noteDoubt(src)
			src.Clock = clockCheck{}
		}
	}
}

// doubtIsDue reports whether to stop waiting for a batch in time. A stranger's notice comes
// before its windows are final, and any other while the log still reports such notices.
func (s *state) doubtIsDue(c clockCheck) bool {
	d := c.Doubt
	if !c.InTime {
		return d.Age >= doubtStrangerFor || d.From < s.Closed
	}
	return d.Batches > 1 && (d.Age >= doubtFor || d.HasFlows && d.To.Add(s.Settings.Slack) < s.Closed)
}

func (s *state) noteDoubt(src *source) {
	if d := src.Clock.Doubt; d.HasFlows {
		s.note(control.ClockSkew, []byte(src.Name), d.From, d.To)
	}
}

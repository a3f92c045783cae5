package flowlog

import (
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/wire"
)

// This file reads the snapshots of releases 0.1.0 and 0.2.0, and replays their entries.
// Verdicts are decided as an entry is applied, and the senders have had them, so those
// entries must close exactly the windows that they did. In version 1 a late batch was late
// as a whole, no seq or source was passed over for good, and runs watched nothing.

// upgrade ends the replay, at the first entry of a later release. Replicas began it at
// different snapshots, so what version 1 did not store is worked out again here from what
// it did, alike on all of them. Notices may differ, and decide nothing.
func (s *state) upgrade() {
	if s.Version > 0 {
		return
	}
	s.Version = version3
	for _, src := range s.Sources {
		src.Progress = s.progressV1(src)
		if src.Stopped() {
			src.AdvancedAt = s.Uptime
		}
		// The shards show what was watched until now; see control.Config.Survey.
		until := max(src.Stated, src.Newest)
		since := min(until, max(1, src.Progress.Add(-hop.WindowLength)))
		for i := range src.Runs {
			r := &src.Runs[i]
			r.Watch = watch{Said: since, Newest: until, Ended: src.Stopped() || r.LastSeq != 0}
			for j := range r.Stored {
				r.Stored[j].AwaitedAt = s.Uptime
				r.Stored[j].Doubtful = progress.Span{From: max(src.Progress, s.Closed), To: r.Stored[j].Latest + 1}
			}
		}
	}
}

func (s *state) progressV1(src *source) hop.Time {
	switch {
	case src.State == api.SourceEnded && src.Newest > 0:
		return max(src.Stated, src.Newest.Window().End())
	case src.Stated > 0:
		return src.Stated
	}
	return max(0, min(src.Unbroken, s.Clock).Add(-s.Settings.Slack))
}

func (s *state) applyBatchV1(src *source, b *wire.Batch, sum uint32, clock hop.Time) fate {
	f, reached := fate{verdict: saved}, src.reached()
	if b.Last && b.Seq == 0 {
		src.State = api.SourceEnded
	}
	if b.Seq == 0 {
		src.hearHeartbeatV3(nil, b, s.Uptime)
	} else {
		closed := s.Closed
		if hop.Time(b.Earliest) < closed {
			closed = hop.Forever
		}
		r := src.run(b.Run)
		if f = src.take(r, b, sum, closed, progress.Span{}, s.Uptime); f.verdict != conflict {
			src.hearBatchV3(r, b, f.isNew(), s.Uptime)
		}
		r.Watch = watch{}
	}
	if b.Clock > 0 && f.isNew() {
		s.readClockV1(src, b, time.Duration(hop.Time(b.Clock)-clock))
	}
	s.readClock(src, b, f, 0, false)
	if f.isNew() {
		s.noteMissed(src, b, reached, clock)
	}
	return f
}

// readClockV1 judges the entries of release 0.1.0, which hold the sender's own clock.
func (s *state) readClockV1(src *source, b *wire.Batch, ahead time.Duration) {
	wasRight := src.Skew.Right
	src.Skew = progress.Skew{Right: ahead.Abs() <= s.Settings.ClockTolerance}
	if !src.Skew.Right && (ahead > 0 || !wasRight) {
		s.note(control.NewNotice(control.ClockSkew, src.Name, records(b)))
	}
}

func (s *state) followV1(c *countCommand) {
	if s.mayClose(c) {
		s.Closed = max(s.Closed, min(c.CloseBefore, s.hold(c.SkipSilent, s.progressV1)))
	}
}

// declareV1 awaits a stopped source again, and keeps its progress.
func (s *state) declareV1(src *source) {
	if src.Stopped() {
		src.State, src.AdvancedAt = api.SourceDeclared, s.Uptime
	}
}

type sourceV1 struct {
	_                        struct{} `cbor:",toarray"`
	Name                     string
	State                    api.SourceState
	Stated, Newest, Unbroken hop.Time
	AdvancedAt               time.Duration
	Clock                    clockV1
	Runs                     []run
}

type clockV1 struct {
	_      struct{} `cbor:",toarray"`
	InTime bool
	Doubt  *struct {
		_                struct{} `cbor:",toarray"`
		Batches          int
		Least, Most, Age time.Duration
		HasFlows         bool
		From, To         hop.Time
	}
}

// UnmarshalCBOR also reads the lone InTime that release 0.1.0 stored.
func (c *clockV1) UnmarshalCBOR(data []byte) error {
	if !codec.IsArray(data) {
		return codec.DecodeValue(data, &c.InTime)
	}
	type fields clockV1
	return codec.DecodeValue(data, (*fields)(c))
}

// UnmarshalCBOR also reads the array that version 1 stored.
func (s *source) UnmarshalCBOR(data []byte) error {
	if !codec.IsArray(data) {
		type fields source
		return codec.DecodeValue(data, (*fields)(s))
	}
	var old sourceV1
	err := codec.DecodeValue(data, &old)
	*s = source{Name: old.Name, Runs: old.Runs, Source: progress.Source{
		State: old.State, Stated: old.Stated, Newest: old.Newest, Unbroken: old.Unbroken, AdvancedAt: old.AdvancedAt,
	}}
	s.Skew.Right = old.Clock.InTime
	if d := old.Clock.Doubt; d != nil && d.HasFlows {
		s.Skew.Doubt = progress.Doubt{
			Requests: d.Batches, Least: d.Least, Most: d.Most, FirstAt: old.AdvancedAt, LastAt: old.AdvancedAt,
			Records: progress.Span{From: d.From, To: d.To + 1},
		}
	}
	return err
}

// These types have gained fields since version 1.

func (r *run) UnmarshalCBOR(data []byte) error {
	type fields run
	return codec.DecodeGrown(data, (*fields)(r))
}

func (p *page) UnmarshalCBOR(data []byte) error {
	type fields page
	return codec.DecodeGrown(data, (*fields)(p))
}

func (s *seqInterval) UnmarshalCBOR(data []byte) error {
	type fields seqInterval
	return codec.DecodeGrown(data, (*fields)(s))
}

func (k *block) UnmarshalCBOR(data []byte) error {
	type fields block
	return codec.DecodeGrown(data, (*fields)(k))
}

func (l *lateBatch) UnmarshalCBOR(data []byte) error {
	type fields lateBatch
	return codec.DecodeGrown(data, (*fields)(l))
}

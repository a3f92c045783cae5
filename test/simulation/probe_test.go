package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// A probe sends its share of one site's flows.
type probe struct {
	*schedule
	name string
	site *api.Scope
	feed feed[api.Flow]
	// A declared probe is awaited from the start. One that abandons gives some batches up.
	declared, states, abandons, ends bool

	run     int
	seq     uint64
	unacked []*batch
	ended   bool
}

// A batch is what was sent under one name, and what became of it.
type batch struct {
	header wire.Header
	site   *api.Scope
	flows  []api.Flow
	// punctual says that its source never claimed to be past it.
	punctual bool

	verdict api.Verdict // Saved, Late or not yet known.
	// closedBefore goes with Late. The flows from then on are saved.
	closedBefore time.Time
	storedAt     time.Time
	sawSaved     bool
	inDoubt      int // Attempts that were not firmly refused.
}

func (b *batch) String() string {
	return fmt.Sprintf("batch %s/%s/%d", b.header.Source, b.header.Run, b.header.Seq)
}

// fate says where one of the batch's flows went: Saved, Late or not yet known.
func (b *batch) fate(f api.Flow) api.Verdict {
	if b.verdict == api.Late && !f.Time.Before(b.closedBefore) {
		return api.Saved
	}
	return b.verdict
}

func (b *batch) span() (earliest, latest time.Time) {
	byTime := func(a, b api.Flow) int { return a.Time.Compare(b.Time) }
	return slices.MinFunc(b.flows, byTime).Time, slices.MaxFunc(b.flows, byTime).Time
}

func (p *probe) tick() {
	p.After(p.Between(0, 1500*time.Millisecond), p.tick)
	punctual, tardy := p.feed.take(p.eventTime())
	last := p.ends && !p.ended && p.feed.exhausted()
	if len(punctual) > 0 {
		p.newBatch(punctual, true)
	}
	if len(tardy) > 0 {
		p.newBatch(tardy, false)
	}
	// "Last" waits for every earlier seq, so a probe that leaves gaps says it in a heartbeat.
	if last && !p.abandons {
		if len(punctual)+len(tardy) == 0 {
			p.newBatch(nil, true)
		}
		p.ended, p.unacked[len(p.unacked)-1].header.Last = true, true
	}
	beat := wire.Header{Source: p.name, CompleteBefore: p.completeBefore(nil), Last: last && len(p.unacked) == 0}
	if len(punctual) == 0 && !p.ended && (p.states || beat.Last) {
		p.viaAny(func(m *member) { m.node.Ingest(encode(beat, nil), func(wire.Reply) {}) })
	}
}

func (p *probe) newBatch(flows []api.Flow, punctual bool) {
	p.seq++
	b := &batch{header: wire.Header{Source: p.name, Run: fmt.Sprint("run-", p.run), Seq: p.seq, Scope: wire.ScopeFrom(*p.site)}, site: p.site, flows: flows}
	b.punctual = punctual && p.declared && (p.states || !p.abandons)
	p.unacked, p.batches = append(p.unacked, b), append(p.batches, b)
	p.After(0, func() { p.send(b) })
}

// completeBefore is what the probe may state in a request that carries b.
func (p *probe) completeBefore(b *batch) int64 {
	if !p.states {
		return 0
	}
	t := p.feed.completeBefore(p.eventTime())
	for _, other := range p.unacked {
		if other != b && len(other.flows) > 0 {
			earliest, _ := other.span()
			t = earlier(t, earliest)
		}
	}
	return t.UnixNano()
}

func (p *probe) send(b *batch) {
	b.header.CompleteBefore = p.completeBefore(b)
	p.attempt(b, func() {
		if b.verdict == "" && (!p.abandons || p.Chance(0.7)) {
			p.After(p.Between(0, time.Second), func() { p.send(b) })
			return
		}
		p.unacked = slices.DeleteFunc(p.unacked, func(other *batch) bool { return other == b })
		switch {
		case b.verdict == "":
			p.logf("abandon %v", b)
			b.punctual, p.run, p.seq = false, p.run+1, 0
		case p.Chance(0.15):
			p.After(p.Between(0, 30*time.Second), func() { p.attempt(b, func() {}) })
		case p.Chance(0.05) && len(b.flows) > 0:
			p.After(p.Between(0, 20*time.Second), func() { p.impersonate(b) })
		}
	})
}

// attempt sends b once. An answer that comes after the timeout is still believed.
func (s *schedule) attempt(b *batch, then func()) {
	data := encode(b.header, b.flows)
	s.request(then, func(m *member, done func()) {
		b.inDoubt++
		m.node.Ingest(data, func(r wire.Reply) {
			s.logf("%v via %s: %s %v", b, m.Addr, r.Status, r.Err)
			s.sawReply(b, r)
			done()
		})
	})
}

func (s *schedule) sawReply(b *batch, r wire.Reply) {
	if r.Err != nil {
		if s.checkRefusal(b, r.Err); r.Err.Code != api.CodeUnavailable {
			b.inDoubt--
		}
		return
	}
	verdict := r.Status
	if verdict == api.Duplicate {
		verdict = api.Saved
	}
	if b.verdict != "" && b.verdict != verdict || b.sawSaved && r.Status == api.Saved {
		s.failf("%v was %s, and is now %s", b, b.verdict, r.Status)
	}
	b.sawSaved = b.sawSaved || r.Status == api.Saved
	if verdict == api.Late {
		s.sawLate(b, hop.Time(r.ClosedBefore))
	}
	if b.verdict == "" {
		b.verdict, b.storedAt = verdict, s.Now()
	}
}

// sawLate checks the time that divides a late batch.
func (s *schedule) sawLate(b *batch, closed hop.Time) {
	earliest, _ := b.span()
	switch {
	case b.verdict != "" && !b.closedBefore.Equal(closed.UTC()):
		s.failf("%v was late before %v, and is now before %v", b, b.closedBefore, closed.UTC())
	case closed != closed.Floor() || !earliest.Before(closed.UTC()):
		s.failf("%v, from %v on, is late before %v", b, earliest, closed.UTC())
	}
	b.closedBefore = closed.UTC()
}

// impersonate sends other flows under a stored batch's name.
func (s *schedule) impersonate(b *batch) {
	data := encode(b.header, append(slices.Clone(b.flows), b.flows[0]))
	s.viaAny(func(m *member) {
		m.node.Ingest(data, func(r wire.Reply) {
			_, latest := b.span()
			if r.Err == nil && (r.Status == api.Saved || !latest.Before(s.view().FinalBefore.UTC())) {
				s.failf("other flows under the name of %v were answered %s", b, r.Status)
			}
		})
	})
}

func encode(h wire.Header, flows []api.Flow) []byte {
	converted := make([]wire.Flow, len(flows))
	for i, f := range flows {
		converted[i] = wire.FlowFrom(f)
	}
	return new(wire.Encoder).Append(nil, h, converted)
}

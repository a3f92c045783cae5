package probe

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

// A model of TCP plays one connection through the gates. Its callee may go at some time, and its opener then sends again with backoff.
func TestOnlyAConnectionWhoseCalleeHasGoneStallsAndSinceBeforeThat(t *testing.T) {
	out := ends{protoTCP, netip.MustParseAddrPort("10.0.0.7:40000"), netip.MustParseAddrPort("10.0.0.9:80")}
	tracked := func(ends) (entry, bool) { return entry{out, out.reversed(), true}, true }
	const step, steps = 100 * time.Millisecond, 3000
	for seed := range uint64(300) {
		r, began := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
		var f findings
		rs, shut := newRepeats(&f, tracked, DefaultSweep), map[ends]time.Time{}
		f.stalls.open(&call{protocol: protoTCP, opener: out.src, dialled: out.dst, nanos: began.UnixNano()})
		send := func(now time.Time, e ends, seq, data uint32) {
			if !now.Before(shut[e]) {
				shut[e] = now.Add(DefaultSweep)
				rs.sample(&packet{kind: sample, at: now, after: now, ends: e, seq: seq, data: data})
			}
		}
		// Some send over 2 GB in a sweep, so that their numbers seem to go back.
		seq, size, every, goes := r.Uint32(), uint32(1)<<r.IntN(29), 1+r.IntN(1<<r.IntN(10)), r.IntN(2*steps)
		next, wait, unansweredAt := 1, 0, steps
		for i := range steps {
			now := began.Add(time.Duration(i) * step)
			if rs.expire(now); i < next {
				continue
			}
			if send(now, out, seq, size); i >= goes || wait < 4 && r.IntN(20) == 0 { // A sound path loses some too.
				if wait = max(2, 2*wait); i >= goes {
					unansweredAt = min(unansweredAt, i)
				}
				next = i + wait
				continue
			}
			send(now, out.reversed(), 0, 1)
			seq, next, wait = seq+size, i+every, 0
		}
		went := began.Add(time.Duration(goes) * step)
		for _, s := range f.stalls.found {
			if s.time().Before(went) || s.time().Add(-s.silence).After(went) {
				t.Fatalf("seed %d: the callee goes at %v, and there is a stall at %v for %v", seed, went, s.time(), s.silence)
			}
		}
		if unansweredAt < steps-600 && len(f.stalls.found) == 0 {
			t.Fatalf("seed %d: a minute of unanswered data is no stall", seed)
		}
	}
}

func TestStallGoesWhereItsConnectionsPublishedPortLed(t *testing.T) {
	var ss stalls
	r := reporter{audit: settledAudit(), stalls: &ss, witnesses: witnesses{sweep: DefaultSweep}}
	at := func(second int64) *call {
		return &call{protocol: protoTCP, opener: socket("10.0.0.7:40000"), dialled: socket(published), callee: socket(published), nanos: second * 1e9}
	}
	wantStallAt := func(second int64, backend netip.AddrPort) {
		t.Helper()
		ss.sample(at(second), &packet{data: 1})
		ss.sample(at(second+5), &packet{data: 1})
		if len(ss.found) != 1 || ss.found[0].record().Backend != backend {
			t.Errorf("the stalls are %+v; want one at %s", ss.found, backend)
		}
		ss.found = nil
	}
	backend := socket("172.17.0.2")
	ss.open(at(100))
	r.appendFollowed(nil, &followedCall{*at(100), backend})
	ss.repeat(at(105))
	wantStallAt(110, backend)

	ss.open(at(200)) // Its ends are used again, and a call of the first is released late.
	r.appendFollowed(nil, &followedCall{*at(105), backend})
	wantStallAt(210, socket(published))
}

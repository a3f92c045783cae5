package probe

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

func synAt(at time.Time, seq uint32, to string) *packet {
	return &packet{at: at, after: at, link: 2, seq: seq, flags: flagSYN, ends: ends{protoTCP, netip.MustParseAddrPort("10.0.0.7:40000"), socket(to)}}
}

func answerTo(syn *packet, flags uint8) *packet {
	return &packet{at: syn.at, after: syn.at, link: 3, ack: syn.seq + 1, flags: flags | flagACK, ends: syn.reversed()}
}

func TestCallHasTheTimeOfTheSYNThatFoundItsCallee(t *testing.T) {
	for name, c := range map[string]struct {
		first    string
		answered bool
	}{
		"a Service gets a pod":         {"10.96.0.1", true},
		"it gets one that hangs":       {"10.96.0.1", false},
		"an address gets a new tenant": {"10.0.0.9", true},
	} {
		var found findings
		hs, began := newHandshakes(&found), time.Now()
		resent := began.Add(2 * time.Second)
		hs.open(synAt(began, 1, c.first))
		hs.translate(synAt(began, 1, c.first))
		hs.open(synAt(resent, 1, c.first))
		hs.translate(synAt(resent, 1, "10.0.0.9"))
		if c.answered {
			hs.answer(answerTo(synAt(resent, 1, "10.0.0.9"), flagSYN))
		}
		hs.expire(began.Add(handshakeWait + 1))
		if len(found.calls) != 1 || !found.calls[0].time().Equal(resent) || found.calls[0].failed == c.answered {
			t.Errorf("%s: got %+v", name, found.calls)
		}
	}
}

func TestHangingCallCountsOnceOrHasANotice(t *testing.T) {
	for _, refused := range []bool{true, false} {
		var found findings
		hs, now := newHandshakes(&found), time.Now()
		wait := func() {
			now = now.Add(handshakeWait + time.Second)
			hs.expire(now)
		}
		hs.open(synAt(now, 0, "10.0.0.9"))
		wait()
		for seq := range uint32(2 * maxRemembered) {
			syn := synAt(now, 1+seq, "10.0.0.8")
			if hs.open(syn); refused {
				hs.answer(answerTo(syn, flagRST))
			}
		}
		wait()
		found.calls = nil
		hs.open(synAt(now, 0, "10.0.0.9"))
		wait()
		if doubt := found.doubt.reason; (len(found.calls) == 0) != refused || strings.Contains(doubt, "count twice") == refused {
			t.Errorf("beside a flood that is refused (%v), the SYN that was sent again gave %d calls and %q", refused, len(found.calls), doubt)
		}
	}
}

func TestAnsweredHandshakeIsGoodUnlessItIsRepeatedInVain(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		repeated, acknowledged time.Duration
		failed                 bool
	}{
		"it is acknowledged":                  {never, 0, false},
		"its opener resets it":                {never, never, false},
		"a bridge shows its answer twice":     {time.Millisecond, never, false},
		"its second answer gets through":      {time.Second, time.Second, false},
		"no answer gets through":              {time.Second, never, true},
		"one does so late, as the probe lags": {time.Second, 7 * time.Second, true},
	} {
		var found findings
		hs, began := newHandshakes(&found), time.Now()
		syn := synAt(began, 1, "10.0.0.9")
		hs.open(syn)
		hs.translate(syn)
		hs.exit(syn)
		hs.answer(answerTo(syn, flagSYN))
		if c.repeated != never {
			hs.answer(answerTo(synAt(began.Add(c.repeated), 1, "10.0.0.9"), flagSYN))
		}
		if c.acknowledged != never {
			hs.confirm(synAt(began.Add(c.acknowledged), 2, "10.0.0.9"))
		}
		hs.expire(began.Add(time.Minute))
		if len(found.calls) != 1 || found.calls[0].failed != c.failed || found.calls[0].confirmed || !found.calls[0].time().Equal(began) {
			t.Errorf("%s: got %+v", name, found.calls)
		}
	}
}

// A packet with no stamp has the time of its reading, which may follow the drop of its answer.
func TestCallWhoseAnswerTheKernelMayHaveDroppedHasNotFailed(t *testing.T) {
	sent := time.Now()
	found := findings{doubtBefore: sent.Add(maxDoubt / 4)}
	hs, ds := newHandshakes(&found), newDatagrams(&found, func(ends) (entry, bool) { return entry{}, false }, DefaultSweep)
	read := sent.Add(maxDoubt / 2)
	hs.open(&packet{at: read, after: sent, ends: ends{protoTCP, socket("10.0.0.7:40000"), socket("10.0.0.9")}})
	ds.arrive(&packet{at: read, after: sent, query: true, ends: ends{protoUDP, socket("10.0.0.7:40000"), socket("10.0.0.9:53")}})
	hs.expire(sent.Add(time.Minute))
	ds.expire(sent.Add(time.Minute))
	if len(found.calls) > 0 || found.lost != 2 {
		t.Errorf("got %+v, and %d lost", found.calls, found.lost)
	}
}

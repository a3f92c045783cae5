package probe

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

func prefixes(list string) (ps []netip.Prefix) {
	for text := range strings.FieldsSeq(list) {
		ps = append(ps, netip.MustParsePrefix(text))
	}
	return ps
}

func socket(address string) netip.AddrPort {
	if s, err := netip.ParseAddrPort(address); err == nil {
		return s
	}
	return netip.AddrPortFrom(netip.MustParseAddr(address), 80)
}

func TestWhoReportsACall(t *testing.T) {
	const guest, uplink = 2, 1
	m := &machine{own: prefixes("192.168.0.1/32"), guests: prefixes("10.244.1.0/24 172.17.0.0/16"), foreignLinks: map[uint32]bool{uplink: true}}
	for _, c := range []struct {
		name string
		link uint32
		// call has the opener, what it dialled, the callee, the opener's address as it leaves, and any of "udp" and "failed".
		call, want string
	}{
		{"a pod's", guest, "10.244.1.7 10.96.0.1 10.244.2.9 10.244.1.7", "10.244.1.7>10.244.2.9 states 10.244.1.0/24"},
		{"a masqueraded container's", guest, "172.17.0.2 10.96.0.1 10.244.2.9 192.168.0.1", "172.17.0.2>10.244.2.9"},
		{"one from a pod that has gone", 99, "10.244.7.7 10.244.2.9 10.244.2.9 10.244.7.7", "10.244.7.7>10.244.2.9 states 10.244.7.7/32"},
		{"another probe's", uplink, "10.244.2.9 10.244.1.7 10.244.1.7 10.244.2.9", " leaves 10.244.2.9"},
		{"one that no guest answers", uplink, "10.244.2.9 10.244.1.7 10.244.1.7 10.244.2.9 failed", " leaves 10.244.2.9"},
		{"an outsider's", uplink, "172.17.5.5 10.244.1.7 10.244.1.7 172.17.5.5", "172.17.5.5>10.244.1.7 states 10.244.1.0/24"},
		{"one from an unprobed range", uplink, "192.168.0.9 192.168.0.1 192.168.0.1 192.168.0.9", "192.168.0.9>192.168.0.1"},
		{"an outsider's that passes through", uplink, "203.0.113.1 10.244.2.9 10.244.2.9 203.0.113.1", " leaves 10.244.2.9"},
		{"one that is masqueraded on its way", uplink, "203.0.113.1 192.168.0.1 10.244.2.9 192.168.0.1", "203.0.113.1>10.244.2.9"},

		{"a masqueraded one to another machine", guest, "10.244.1.7 192.168.0.2 192.168.0.2 192.168.0.1", " holds it"},
		{"this machine's own to another", 0, "192.168.0.1 192.168.0.2 192.168.0.2 192.168.0.1", " holds it"},
		{"one to a new port", guest, "10.244.1.7 10.244.2.9:81 10.244.2.9:81 10.244.1.7", " states 10.244.1.0/24 holds it"},
		{"one to a machine with no probe", guest, "10.244.1.7 192.168.0.9:30080 192.168.0.9:30080 192.168.0.1", "10.244.1.7>192.168.0.9"},
		{"one to this machine's published port", guest, "10.244.1.7 192.168.0.1:30080 10.244.2.9 192.168.0.1", "10.244.1.7>10.244.2.9"},
		{"one to a neighbour's new port", guest, "10.244.1.7 10.244.1.8:30080 10.244.1.8:30080 10.244.1.7", "10.244.1.7>10.244.1.8"},
		{"another probe's, to a published port", uplink, "10.244.2.9 192.168.0.1:30080 172.17.0.2 10.244.2.9", " leaves 10.244.2.9 publishes 172.17.0.2:80"},
		{"one that the backend refuses", uplink, "10.244.2.9 192.168.0.1:30080 172.17.0.2 10.244.2.9 failed", " leaves 10.244.2.9 publishes 172.17.0.2:80"},
		{"a datagram that is forwarded", uplink, "10.244.2.9 192.168.0.1:30080 172.17.0.2 10.244.2.9 udp", " leaves 10.244.2.9 publishes 172.17.0.2:80"},
		{"one that this machine rejects", uplink, "10.244.2.9 192.168.0.1:30080 192.168.0.1:30080 10.244.2.9 failed", " leaves 10.244.2.9"},
		{"one that passes through", uplink, "10.244.2.9 192.168.0.3:30080 192.168.0.3:30080 10.244.2.9", " leaves 10.244.2.9"},
		{"one to a container's address that leads to another", uplink, "10.244.2.9 10.244.1.7 10.244.1.8 10.244.2.9", " leaves 10.244.2.9 publishes 10.244.1.8:80 says calls to 10.244.1.7:80 can't be followed to a container: " + notOwn},
		{"one to an address that is not this machine's", uplink, "10.244.2.9 198.51.100.1:30080 172.17.0.2 10.244.2.9", " leaves 10.244.2.9 says calls to 198.51.100.1:30080 can't be followed to a container: it is forwarded here, but is not this machine's own address in --probed"},
	} {
		parts := strings.Fields(c.call)
		a := newAudit(Config{}, time.Now())
		a.setOwn(m.own)
		a.follower.ports[80] = &port{known: true}
		r := reporter{fleet: Fleet{prefixes("10.0.0.0/8 192.168.0.0/24"), prefixes("192.168.0.8/29")}, audit: a, lookup: func(e ends) (entry, bool) {
			return entry{e, ends{e.protocol, socket(parts[2]), socket(parts[3])}, true}, true
		}}
		made := call{opener: socket(parts[0]), dialled: socket(parts[1]), callee: socket(parts[2]), link: c.link, nanos: 1, protocol: protoTCP, failed: slices.Contains(parts, "failed")}
		if slices.Contains(parts, "udp") {
			made.protocol = protoUDP
		}
		var got string
		for _, f := range r.appendFlow(nil, &made, m) {
			got += fmt.Sprint(f.Src.Addr(), ">", f.Dst.Addr())
		}
		for p := range a.stated {
			got += " states " + p.String()
		}
		for address := range a.unasked.left {
			got += " leaves " + address.addr().String()
		}
		if len(a.follower.held) > 0 {
			got += " holds it"
		}
		for _, w := range a.publisher.list() {
			got += " publishes " + w.Backend.String()
		}
		if reason := r.hidden.at(time.Now()); reason != "" {
			got += " says " + reason
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
		if reason := r.hidden.at(time.Now().Add(2 * hiddenFor)); reason != "" {
			t.Errorf("%s: long afterwards it says %q", c.name, reason)
		}
	}
}

func TestReasonsFitWithTheLongestAddresses(t *testing.T) {
	var h hidden
	h.note(socket("[fd00"+strings.Repeat(":abcd", 7)+"]:30080"), notOwn)
	if err := api.CheckBlind(h.reason); err != nil {
		t.Error(err)
	}
}

// A fakeCluster answers from what some probes had stated a while ago.
type fakeCluster struct {
	probes []probed.Probe
	age    time.Duration
	err    error
}

func (c fakeCluster) Probed(_ context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	answer := probed.NewTable(c.probes, 0).Answer(q, api.Scope{})
	answer.AgeSeconds = c.age.Seconds()
	return answer, c.err
}

func (c fakeCluster) Forwards(_ context.Context, q *api.ForwardsQuery) (api.ForwardsAnswer, error) {
	return probed.NewForwards(c.probes).Answer(q), c.err
}

func TestAuditHoldsProgressUntilItKnows(t *testing.T) {
	now := time.Now()
	ago := func(seconds time.Duration) time.Time { return now.Add(-seconds * time.Second) }
	watched := func(since, until time.Duration) []probed.Probe {
		machine := wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix("10.0.0.0/24")}})
		return []probed.Probe{{Source: "other", Machine: machine, Since: hop.At(ago(since)), Reached: hop.At(ago(until)), Stopped: until > 0}}
	}
	for name, c := range map[string]struct {
		cluster      fakeCluster
		justAnswered bool
		held, missed bool
	}{
		"it has a probe":                   {cluster: fakeCluster{probes: watched(60, 0)}},
		"its probe ended after the call":   {cluster: fakeCluster{probes: watched(60, 5)}},
		"its probe ended before the call":  {cluster: fakeCluster{probes: watched(60, 30)}, missed: true},
		"its probe began after the call":   {cluster: fakeCluster{probes: watched(5, 0)}, missed: true},
		"it has none":                      {missed: true},
		"its probe may yet state it":       {cluster: fakeCluster{age: 18 * time.Second}, held: true},
		"its probe may have ended since":   {cluster: fakeCluster{probes: watched(60, 0), age: 25 * time.Second}, held: true},
		"the cluster has only just got up": {justAnswered: true, held: true},
		"the cluster is away":              {cluster: fakeCluster{err: errors.New("away")}, held: true},
	} {
		a := newAudit(Config{Source: "this"}, ago(100))
		if !c.justAnswered {
			a.answeredSince = ago(100)
		}
		a.leave(netip.MustParseAddr("10.0.0.7"), ago(20).UnixNano())
		if _, checked := a.take(now); !checked.Equal(ago(20)) {
			t.Errorf("%s: it has checked up to %v before it asks", name, checked)
		}
		_ = a.ask(t.Context(), c.cluster, false)
		v, checked := a.take(now)
		if checked.Equal(ago(20)) != c.held || checked.Equal(now) == c.held || v.missed > 0 != c.missed || strings.Contains(v.wrong, "10.0.0.7") != c.missed {
			t.Errorf("%s: got %+v, and progress %v behind", name, v, now.Sub(checked))
		}
	}
}

func TestAuditWaitsForTheOthersAfterAnOutageButNotAfterOneDeadNode(t *testing.T) {
	dead, cutOff, sound := fakeCluster{err: errors.New("away")}, fakeCluster{age: 2 * time.Minute}, fakeCluster{}
	for name, c := range map[string]struct {
		before []fakeCluster
		waits  bool
	}{
		"one node was dead":          {before: []fakeCluster{dead}},
		"one was dead now and then":  {before: []fakeCluster{dead, sound, dead}},
		"the cluster was away":       {before: []fakeCluster{dead, dead}, waits: true},
		"a node had lost the others": {before: []fakeCluster{cutOff}, waits: true},
	} {
		a := newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
		a.answeredSince = a.since
		for _, cluster := range c.before {
			_ = a.ask(t.Context(), cluster, false)
		}
		a.leave(netip.MustParseAddr("10.0.0.7"), time.Now().Add(-time.Minute).UnixNano())
		_ = a.ask(t.Context(), sound, false)
		if v, _ := a.take(time.Now()); (v.missed == 0) != c.waits {
			t.Errorf("%s: got %+v", name, v)
		}
	}
}

func TestAuditBeginsItsWaitAgainIfAQueryFailsMeanwhile(t *testing.T) {
	a := newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
	a.answeredSince = time.Now().Add(-returnWithin / 2)
	if _ = a.ask(t.Context(), fakeCluster{err: errors.New("busy")}, false); !a.answeredSince.IsZero() {
		t.Errorf("it still counts from %v", a.answeredSince)
	}
}

func TestAuditMissesNoAddressBehindAFullAnswer(t *testing.T) {
	now, a := time.Now(), newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
	a.answeredSince = a.since
	ended := fakeCluster{probes: []probed.Probe{{
		Source: "other", Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix("10.0.0.0/16")}}), Since: 1, Reached: hop.At(now), Stopped: true,
	}}}
	for i := range api.MaxProbedExceptions {
		a.leave(netip.AddrFrom4([4]byte{10, 0, byte(i), 1}), now.Add(-time.Minute).UnixNano())
	}
	a.leave(netip.MustParseAddr("10.9.0.1"), now.Add(-time.Minute).UnixNano())
	for range 2 {
		if err := a.ask(t.Context(), ended, false); err != nil {
			t.Fatal(err)
		}
	}
	if v, _ := a.take(now); v.missed != 1 || !strings.Contains(v.wrong, "10.9.0.1") {
		t.Errorf("got %+v", v)
	}
}

func TestAuditOfALargeFleetAddsItsNoticesAfterwards(t *testing.T) {
	now, a := time.Now(), newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
	a.answeredSince, a.every = a.since, probed.Every(20_000, 100*time.Second)
	called := now.Add(-time.Minute).UnixNano()
	a.leave(netip.MustParseAddr("10.0.0.7"), called)
	if _, progress := a.take(now); !progress.Equal(now) {
		t.Errorf("progress waits at %v", progress)
	}
	if err := a.ask(t.Context(), fakeCluster{}, false); err != nil || len(a.changed) == 0 {
		t.Fatalf("got %v, or the next query waits", err)
	}
	_ = a.ask(t.Context(), fakeCluster{err: errors.New("away")}, false)
	if q := a.query(); q.MissedFrom != called || q.MissedUntil != called+1 {
		t.Errorf("got %+v", q)
	}
	if every := probed.Every(20_000, 35*time.Second); every > 15*time.Second {
		t.Errorf("windows are final after 35 s, and probes ask each %v", every)
	}
}

func TestAuditOfALargeFleetMarksTheWindowsOfDoubledCalls(t *testing.T) {
	now, a := time.Now(), newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
	a.answeredSince, a.every = a.since, probed.MaxEvery
	first, last := now.Add(-time.Minute).UnixNano(), now.Add(-time.Second).UnixNano()
	a.report(netip.MustParseAddr("203.0.113.8"), first)
	a.report(netip.MustParseAddr("203.0.113.7"), last)
	a.report(netip.MustParseAddr("198.51.100.1"), first-1) // It has no probe.
	other := probed.Probe{Source: "other", Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix("203.0.113.0/24")}}), Since: 1}
	if err := a.ask(t.Context(), fakeCluster{probes: []probed.Probe{other}}, false); err != nil || len(a.changed) == 0 {
		t.Fatalf("got %v, or the next query waits", err)
	}
	if q := a.query(); q.MissedFrom != first || q.MissedUntil != last+1 {
		t.Errorf("got %+v", q)
	}
}

func TestAuditGetsPastTheAddressesOfANewMachine(t *testing.T) {
	now, a := time.Now(), newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
	a.answeredSince = a.since
	probe := func(source, prefix string, since time.Time) probed.Probe {
		return probed.Probe{Source: source, Machine: wire.NewMachine("", []wire.MachineRange{{Prefix: netip.MustParsePrefix(prefix)}}), Since: hop.At(since)}
	}
	cluster := fakeCluster{probes: []probed.Probe{probe("new", "10.0.0.0/16", now.Add(-50*time.Second)), probe("old", "10.9.0.0/16", a.since)}}
	a.leave(netip.MustParseAddr("10.9.0.1"), now.Add(-time.Minute).UnixNano())
	for round := range 4 {
		for i := range 2*api.MaxProbedExceptions + 1 {
			a.leave(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), now.Add(time.Duration(round-40)*time.Second).UnixNano())
		}
		if err := a.ask(t.Context(), cluster, false); err != nil {
			t.Fatal(err)
		}
	}
	if v, progress := a.take(now); v != (verdict{}) || !progress.Equal(now) {
		t.Errorf("got %+v, and progress %v behind", v, now.Sub(progress))
	}
}

func TestAuditFindsTheCallsOfAnAddressThatHasLeftItsProbe(t *testing.T) {
	pod := prefixes("10.1.0.5/32")
	for name, c := range map[string]struct {
		calledAfter  time.Duration
		back, missed bool
	}{
		"its last call":       {calledAfter: skew},
		"its next tenant's":   {calledAfter: 20 * time.Second, missed: true},
		"one after it's back": {calledAfter: 20 * time.Second, back: true},
	} {
		began, gone := time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)
		host, callee := newAudit(Config{Source: "host"}, began), newAudit(Config{Source: "callee"}, began)
		host.setGuests(pod)
		host.state(pod[0])
		host.query()
		if host.setGuests(nil); len(host.changed) == 0 {
			t.Errorf("%s: the news waits", name)
		}
		if host.stated[pod[0]], host.departed[pod[0]] = gone.Add(-time.Second), gone; c.back {
			host.setGuests(pod)
		}
		callee.answeredSince = began
		callee.leave(pod[0].Addr(), gone.Add(c.calledAfter).UnixNano())
		if err := callee.ask(t.Context(), fakeCluster{probes: []probed.Probe{{Source: "host", Machine: host.query().Machine, Since: hop.At(began)}}}, false); err != nil {
			t.Fatal(err)
		}
		if v, _ := callee.take(time.Now()); v.missed > 0 != c.missed {
			t.Errorf("%s: got %+v", name, v)
		}
	}
}

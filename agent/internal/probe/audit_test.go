package probe

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/ingest/probed"
	"github.com/leasemap/leasemap/wire"
)

// A fakeCluster answers from what some probes had stated a while ago.
type fakeCluster struct {
	probes     []probed.Probe
	age, every time.Duration
	// settled is how far leases have let windows settle.
	settled time.Time
	// routed says that a probed machine routes the addresses that have no probe.
	routed bool
	err    error
}

func (c fakeCluster) Probed(_ context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	parsed, err := wire.ParseProbedQuery(q.Append(nil))
	if err != nil {
		panic(err)
	}
	answer := probed.NewTable(c.probes, 0).Answer(&parsed, api.Scope{})
	for i, e := range answer.Left {
		if e.Since.IsZero() {
			answer.Left[i].Until, answer.Left[i].Routed = c.settled, c.routed
		}
	}
	answer.AgeSeconds, answer.EverySeconds = c.age.Seconds(), c.every.Seconds()
	return answer, c.err
}

func (fakeCluster) IsFinalized(context.Context) bool { return true }

func (c fakeCluster) Forwards(_ context.Context, q *api.ForwardsQuery) (api.ForwardsAnswer, error) {
	return probed.NewForwards(c.probes).Answer(q), c.err
}

var away = fakeCluster{err: errors.New("away")}

func ago(seconds time.Duration) time.Time { return time.Now().Add(-seconds * time.Second) }

// watched is a probe that stated a range some seconds ago. It has stopped unless until is 0.
func watched(r string, since, until time.Duration) probed.Probe {
	prefix := netip.MustParsePrefix(r)
	machine := wire.NewMachine("", []wire.MachineRange{{Prefix: prefix, Own: prefix.IsSingleIP()}})
	return probed.Probe{Source: r, Machine: machine, Since: hop.At(ago(since)), Reached: hop.At(ago(until)), Stopped: until > 0}
}

func clusterOf(probes ...probed.Probe) fakeCluster { return fakeCluster{probes: probes} }

func settledAudit() *audit {
	a := newAudit(Config{Source: "this", Log: slog.New(slog.DiscardHandler)}, time.Now().Add(-time.Hour))
	a.answeredSince = a.since
	return a
}

func (a *audit) assumeAt(what assumption, address string, at time.Time) {
	a.assume(what, netip.MustParseAddr(address), at.UnixNano())
}

// after asks each cluster in turn, and returns the notice that the next query would carry.
func (a *audit) after(clusters ...fakeCluster) notice {
	for _, c := range clusters {
		_ = a.ask(context.Background(), c, false)
	}
	return a.unsent
}

// holdsAt reports whether progress is kept from passing a time.
func (a *audit) holdsAt(at time.Time) bool { return !a.checkedBefore(at.Add(time.Hour)).After(at) }

func (a *audit) probe() probed.Probe {
	return probed.Probe{Source: "host", Machine: a.ranges.describe(api.Scope{}, a.declaredRanges()...), Since: hop.At(a.since)}
}

func wantNotice(t *testing.T, name string, got notice, at time.Time, words string) {
	t.Helper()
	if want := (interval{at.UnixNano(), at.UnixNano()}); words == "" && got != (notice{}) || words != "" && (got.calls != want || !strings.Contains(got.reason, words)) {
		t.Errorf("%s: got %+v, want %q for %v", name, got, words, want)
	}
}

func TestAuditJudgesACallOnceItKnows(t *testing.T) {
	const pods, pod = "10.0.0.0/24", "10.0.0.7"
	for name, c := range map[string]struct {
		cluster      fakeCluster
		justAnswered bool
		young        bool
		kept         bool
		missed       string
	}{
		"it has a probe":                   {cluster: clusterOf(watched(pods, 60, 0))},
		"its probe ended after the call":   {cluster: clusterOf(watched(pods, 60, 5))},
		"its probe ended before the call":  {cluster: clusterOf(watched(pods, 60, 30)), missed: pod},
		"its probe began after the call":   {cluster: clusterOf(watched(pods, 5, 0)), missed: pod},
		"it has none":                      {missed: pod},
		"its probe may yet state it":       {cluster: fakeCluster{age: 18 * time.Second}, kept: true},
		"its probe may have ended since":   {cluster: fakeCluster{probes: []probed.Probe{watched(pods, 60, 0)}, age: 25 * time.Second}, kept: true},
		"the cluster has only just got up": {justAnswered: true, kept: true},
		"the cluster is away":              {cluster: away, kept: true},
		"leases keep its window open":      {cluster: fakeCluster{settled: ago(21), routed: true}, kept: true},
		"they do so as the fleet starts":   {cluster: fakeCluster{settled: ago(21)}, young: true, kept: true},
		"they do so, and no probe is due":  {cluster: fakeCluster{settled: ago(21)}, missed: pod},
		"they do so in a large fleet":      {cluster: fakeCluster{settled: ago(21), every: probed.MaxEvery}, young: true, kept: true},
		"leases have passed it":            {cluster: fakeCluster{settled: ago(10), routed: true}, missed: pod},
	} {
		a, called := settledAudit(), ago(20)
		if c.justAnswered {
			a.answeredSince = time.Time{}
		} else if c.young {
			a.answeredSince = ago(60)
		}
		if a.assumeAt(hasProbe, pod, called); !a.holdsAt(called) {
			t.Errorf("%s: progress passes the call before it asks", name)
		}
		wantNotice(t, name, a.after(c.cluster), called, c.missed)
		if kept := len(a.unjudged[hasProbe]) > 0; kept != c.kept || (a.blindness() != "") != (c.missed != "") {
			t.Errorf("%s: it keeps the call: %v, and says %q", name, kept, a.blindness())
		}
		if held := c.kept || c.missed != ""; a.holdsAt(called) != held {
			t.Errorf("%s: progress waits: %v", name, !held)
		}
		// This query stores any notice.
		wantNotice(t, name+", and then its probe speaks", a.after(clusterOf(watched(pods, 60, 0))), called, "")
		if a.holdsAt(time.Now()) {
			t.Errorf("%s: progress still waits", name)
		}
	}
}

func TestAuditWaitsForALateProbeOnlyWhileLeasesWillKeepItsWindowOpen(t *testing.T) {
	a, called := settledAudit(), ago(110)
	a.assumeAt(hasProbe, "10.0.0.7", called)
	stalled := fakeCluster{settled: called.Add(-5 * time.Second), routed: true}
	wantNotice(t, "leases stand still", a.after(stalled, stalled, stalled), called, "")
	if a.publisher.advance(called.Add(time.Minute)); !a.holdsAt(called) {
		t.Error("progress passes the call, so leases or a kill could make it final with no notice")
	}
	if a.after(stalled); a.publisher.through != called.Add(time.Minute).UnixNano() {
		t.Error("calls to this machine wait too")
	}
	stalled.settled = called.Add(-time.Second)
	wantNotice(t, "they move on", a.after(stalled), called, "10.0.0.7")
}

func TestAuditStopsWaitingBeforeItsProbeWouldCountAsStuck(t *testing.T) {
	a, called := settledAudit(), time.Now().Add(-lateWithin-time.Second)
	a.assumeAt(hasProbe, "10.0.0.7", called)
	wantNotice(t, "leases stand still", a.after(fakeCluster{settled: ago(600), routed: true}), called, "10.0.0.7")
}

func TestOnlyTheCallsBeforeAProbeBeganAreMarked(t *testing.T) {
	a, first, last, late := settledAudit(), ago(60), ago(1), watched("10.0.0.0/24", 59, 0)
	a.assumeAt(hasProbe, "10.0.0.7", first)
	a.assumeAt(hasProbe, "10.0.0.7", last)
	got := a.after(fakeCluster{probes: []probed.Probe{late}, age: 2 * time.Second})
	if got.calls != (interval{first.UnixNano(), int64(late.Since)}) || a.blindness() != "" {
		t.Errorf("got %+v, and of the present it says %q", got, a.blindness())
	}
	late.Stopped, late.Reached = true, hop.At(ago(2))
	if got = a.after(clusterOf(late)); len(a.unjudged[hasProbe]) == 0 && got.calls.last != last.UnixNano() {
		t.Errorf("a call after the node's reading went unchecked: %+v", got)
	}
}

func TestCallsThatWereMissedLongAgoMarkOnlyTheirOwnTime(t *testing.T) {
	for _, callers := range []int{1, 2*api.MaxProbedExceptions + 9} {
		for _, stops := range []bool{false, true} {
			name, a, called := fmt.Sprint(callers, " callers, stops: ", stops), settledAudit(), ago(80)
			for i, address := 0, netip.MustParseAddr("10.0.0.1"); i < callers; i, address = i+1, address.Next() {
				a.assume(hasProbe, address, called.UnixNano())
			}
			cluster := fakeCluster{settled: called.Add(-time.Second), routed: true}
			if wantNotice(t, name, a.after(cluster, cluster, cluster), called, ""); !a.holdsAt(called) {
				t.Errorf("%s: progress passes the calls", name)
			}
			if !stops {
				cluster.settled = time.Now()
			}
			_ = a.ask(t.Context(), cluster, stops)
			if wantNotice(t, name, a.after(away), called, "10.0.0.1"); a.blindness() != "" || len(a.unjudged[hasProbe]) > 0 {
				t.Errorf("%s: of the present it says %q, and %d are unjudged", name, a.blindness(), len(a.unjudged[hasProbe]))
			}
			if q, _, _ := a.query(); q.MissedFrom != called.UnixNano() || q.MissedUntil != q.MissedFrom+1 || q.Reason == "" {
				t.Errorf("%s: got %+v", name, q)
			}
		}
	}
}

func TestAuditWaitsForTheOthersAfterAnOutageButNotAfterOneDeadNode(t *testing.T) {
	cutOff, sound := fakeCluster{age: 2 * time.Minute}, fakeCluster{}
	for name, c := range map[string]struct {
		before []fakeCluster
		missed string
	}{
		"one node was dead":          {[]fakeCluster{away}, "10.0.0.7"},
		"one was dead now and then":  {[]fakeCluster{away, sound, away}, "10.0.0.7"},
		"the cluster was away":       {before: []fakeCluster{away, away}},
		"a node had lost the others": {before: []fakeCluster{cutOff}},
	} {
		a, called := settledAudit(), ago(60)
		a.after(c.before...)
		a.assumeAt(hasProbe, "10.0.0.7", called)
		if wantNotice(t, name, a.after(sound), called, c.missed); c.missed != "" && len(a.changed) == 0 {
			t.Errorf("%s: the notice waits", name)
		}
	}
}

func TestAuditBeginsItsWaitAgainIfAQueryFailsMeanwhile(t *testing.T) {
	a := settledAudit()
	a.answeredSince = time.Now().Add(-returnWithin / 2)
	if a.after(away); !a.answeredSince.IsZero() {
		t.Errorf("it still counts from %v", a.answeredSince)
	}
}

func TestAuditMissesNoAddressBehindAFullAnswer(t *testing.T) {
	a, called, ended := settledAudit(), ago(60), clusterOf(watched("10.0.0.0/16", 600, 1))
	for i := range api.MaxProbedExceptions {
		a.assumeAt(hasProbe, fmt.Sprintf("10.0.%d.1", i), called)
	}
	a.assumeAt(hasProbe, "10.9.0.1", called)
	wantNotice(t, "the second page", a.after(ended, ended), called, "10.9.0.1")
}

func TestAuditGetsPastTheAddressesOfANewMachine(t *testing.T) {
	a, cluster := settledAudit(), clusterOf(watched("10.0.0.0/16", 50, 0), watched("10.9.0.0/16", 3600, 0))
	a.assumeAt(hasProbe, "10.9.0.1", ago(60))
	for round := range time.Duration(4) {
		for i := range 2*api.MaxProbedExceptions + 1 {
			a.assumeAt(hasProbe, fmt.Sprintf("10.0.%d.%d", i>>8, i&255), ago(40-round))
		}
		wantNotice(t, "a page", a.after(cluster), time.Time{}, "")
	}
	if left := len(a.unjudged[hasProbe]); left > 0 {
		t.Errorf("%d addresses are unjudged", left)
	}
}

func TestProgressWaitsUntilANoticeIsStored(t *testing.T) {
	a, called, other := settledAudit(), ago(20), clusterOf(watched("203.0.113.0/24", 600, 0))
	a.assumeAt(hasNoProbe, "203.0.113.7", called)
	for i, cluster := range []fakeCluster{away, {age: 18 * time.Second}, other, away} {
		if a.after(cluster); !a.holdsAt(called) {
			t.Errorf("progress passes the call after query %d", i)
		}
	}
	wantNotice(t, "the cluster is away", a.unsent, called, "203.0.113.7 count twice")
	if a.after(other); a.holdsAt(time.Now()) {
		t.Error("progress still waits")
	}
}

func TestProgressWaitsForOneAnswerAboutAGuest(t *testing.T) {
	s, called := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), time.Now()
	s.audit.answeredSince = time.Time{} // It has just started.
	s.see(guestLink, "10.1.0.2", "192.0.2.1", "192.0.2.1", "10.1.0.2", called)
	for i, cluster := range []fakeCluster{away, {age: time.Minute}, {}} {
		if !s.audit.holdsAt(called) {
			t.Errorf("progress passes the call before query %d", i)
		}
		s.audit.after(cluster)
	}
	if s.audit.holdsAt(called) {
		t.Error("progress still waits")
	}
}

func TestCallsToAMachineDoNotWaitWithItsProgress(t *testing.T) {
	for name, wait := range map[string]func(*seat){
		"for a late probe": func(s *seat) { s.audit.assumeAt(hasProbe, "10.0.0.7", ago(25)) },
		"for its audit":    func(s *seat) { s.see(uplink, "10.0.0.7", "10.0.0.1", "10.0.0.1", "10.0.0.7", time.Now()) },
	} {
		s, now := newSeat("10.0.0.1/32", "", ""), time.Now()
		s.audit.after(fakeCluster{})
		wait(s)
		s.audit.publisher.advance(now)
		if q, _, _ := s.audit.query(); q.Machine.Forwarding().Through != now.UnixNano() {
			t.Errorf("while it waits %s, it states %+v", name, q.Machine.Forwarding())
		}
	}
}

func TestProgressOfALargeFleetWaitsForNoQuery(t *testing.T) {
	a, large := settledAudit(), fakeCluster{every: probed.Every(20_000, 100*time.Second)}
	a.after(large, large)
	if a.assumeAt(hasProbe, "10.0.0.7", ago(60)); a.holdsAt(time.Now()) {
		t.Error("it waits")
	}
}

func TestAuditFindsTheCallsOfABridgedGuestThatHasMoved(t *testing.T) {
	for stays, missed := range map[bool]string{true: "", false: "10.1.0.5"} {
		host, callee, called := newSeat("10.0.0.1/32", "", ""), settledAudit(), ago(40)
		host.audit.ranges.setMachine(&machine{bridgeOf: map[uint32]uint32{guestLink: 9}})
		host.see(guestLink, "10.1.0.5", "192.0.2.1", "192.0.2.1", "10.1.0.5", ago(60))
		ranges, guest := &host.audit.ranges, prefixes("10.1.0.5/32")[0]
		if ranges.used[guest] = ago(60); !stays {
			ranges.setMachine(&machine{})
		}
		for p := range ranges.departed {
			ranges.departed[p] = ago(59)
		}
		callee.assumeAt(hasProbe, "10.1.0.5", called)
		wantNotice(t, fmt.Sprint("it stays: ", stays), callee.after(clusterOf(host.audit.probe())), called, missed)
	}
}

func TestLargeFleetAsksBeforeWindowsAreFinal(t *testing.T) {
	if every := probed.Every(20_000, 35*time.Second); every > 15*time.Second {
		t.Errorf("windows are final after 35 s, and probes ask each %v", every)
	}
}

func TestAuditMarksTheWindowsOfDoubledCalls(t *testing.T) {
	a, first, last := settledAudit(), ago(60), ago(1)
	a.assumeAt(hasNoProbe, "203.0.113.8", first)
	a.assumeAt(hasNoProbe, "203.0.113.7", last)
	a.assumeAt(hasNoProbe, "198.51.100.1", ago(70))
	// The first answer is from before their probe had stated them.
	got := a.after(fakeCluster{age: 70 * time.Second}, clusterOf(watched("203.0.113.0/24", 600, 0)))
	if got.calls != (interval{first.UnixNano(), last.UnixNano()}) || !strings.Contains(got.reason, "203.0.113.7 count twice") || len(a.changed) == 0 {
		t.Errorf("got %+v", got)
	}
}

func TestAuditFindsADoubledCallerInACrowd(t *testing.T) {
	for crowd, want := range map[int]string{5000: "203.0.113.7 count twice", maxAudited: "than it could check"} {
		a, called := settledAudit(), ago(60)
		for i := range crowd {
			a.assumeAt(hasNoProbe, fmt.Sprintf("198.18.%d.%d", i>>8, i&255), called)
		}
		a.assumeAt(hasNoProbe, "203.0.113.7", called)
		atOnce := a.unsent
		wantNotice(t, want, atOnce.with(a.after(clusterOf(watched("203.0.113.0/24", 600, 0)))), called, want)
	}
}

func TestAuditFindsTheCallsOfAnAddressThatHasLeftItsProbe(t *testing.T) {
	pod := prefixes("10.1.0.5/32")
	for name, c := range map[string]struct {
		calledAfter time.Duration
		back        bool
		missed      string
	}{
		"its last call":       {calledAfter: skew},
		"its next tenant's":   {calledAfter: 20 * time.Second, missed: "10.1.0.5"},
		"one after it's back": {calledAfter: 20 * time.Second, back: true},
	} {
		gone, host, callee := ago(60), settledAudit(), settledAudit()
		host.ranges.setMachine(&machine{guests: pod})
		host.ranges.state(pod[0])
		host.query()
		if host.ranges.setMachine(&machine{}); len(host.changed) == 0 {
			t.Errorf("%s: the news waits", name)
		}
		if host.ranges.used[pod[0]], host.ranges.departed[pod[0]] = gone.Add(-time.Second), gone; c.back {
			host.ranges.setMachine(&machine{guests: pod})
		}
		callee.assumeAt(hasProbe, "10.1.0.5", gone.Add(c.calledAfter))
		wantNotice(t, name, callee.after(clusterOf(host.probe())), gone.Add(c.calledAfter), c.missed)
	}
}

func TestCallToAMachineWhoseProbeHasStoppedIsNoticedUntilItsAddressIsAGuests(t *testing.T) {
	routing := func(m machine) probed.Probe {
		host := settledAudit()
		host.ranges.setMachine(&m)
		return host.probe()
	}
	stopped := watched("10.0.0.2/32", 600, 60)
	for name, c := range map[string]struct {
		cluster fakeCluster
		want    string
	}{
		"it runs":                      {cluster: clusterOf(watched("10.0.0.2/32", 600, 0))},
		"it stopped after the call":    {cluster: clusterOf(watched("10.0.0.2/32", 600, 5))},
		"it stopped before":            {clusterOf(stopped), "10.0.0.2 can't be followed"},
		"a pod that only serves":       {cluster: clusterOf(stopped, routing(machine{guests: prefixes("10.0.0.0/28")}))},
		"a pod's address behind a hop": {cluster: clusterOf(stopped, routing(machine{behindGuests: prefixes("10.0.0.2/32")}))},
	} {
		a, called := settledAudit(), ago(20)
		a.assumeAt(isNoStoppedMachine, "10.0.0.2", called)
		wantNotice(t, name, a.after(c.cluster), called, c.want)
	}
}

func TestHostLeavesAGuestsCallsToItsOwnProbeWhileThatRuns(t *testing.T) {
	s, running := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), watched("10.1.0.2/32", 600, 0)
	quiet := running
	quiet.Quiet = true
	called := ago(20)
	for _, step := range []struct {
		name    string
		guest   probed.Probe
		counted bool
		doubled string
	}{
		{"its probe runs", running, false, ""},
		{"it is dead, and a pod may have its address", quiet, true, ""},
		{"that goes on", quiet, true, ""},
		{"it was only paused", running, false, "10.1.0.2 may count twice"},
		{"it has stopped", watched("10.1.0.2/32", 600, 1), true, ""},
	} {
		wantNotice(t, step.name, s.audit.after(clusterOf(step.guest)), called, step.doubled)
		for _, c := range []*call{
			{opener: socket("10.1.0.2"), callee: socket("192.0.2.1"), link: guestLink}, {opener: socket("192.0.2.1"), callee: socket("10.1.0.2"), link: uplink},
		} {
			if c.dialled, c.nanos = c.callee, called.UnixNano(); s.counts(c, s.machine) != step.counted {
				t.Errorf("%s: wrong about the call from %v", step.name, c.opener)
			}
		}
		if !s.counts(&call{opener: socket("10.1.0.3"), callee: socket("192.0.2.1"), link: guestLink, nanos: 1}, s.machine) {
			t.Errorf("%s: its neighbour's call does not count", step.name)
		}
	}
}

func TestCallsBeforeAHostHearsThatAGuestsProbeStoppedAreNoticed(t *testing.T) {
	const guest = "10.1.0.2"
	for link, ends := range map[uint32][2]string{uplink: {"10.0.0.9", guest}, guestLink: {guest, "192.0.2.1"}} {
		s, called := newSeat("10.0.0.1/32", "10.1.0.0/24", ""), ago(20)
		running := clusterOf(watched(guest+"/32", 600, 0), watched("10.0.0.9/32", 600, 0))
		s.audit.after(running)
		s.see(link, ends[0], ends[1], ends[1], ends[0], called)
		running.age = 25 * time.Second
		if wantNotice(t, "an answer from before the call", s.audit.after(running), called, ""); !s.audit.holdsAt(called) {
			t.Errorf("progress passes the call from %s", ends[0])
		}
		wantNotice(t, ends[0], s.audit.after(clusterOf(watched(guest+"/32", 600, 22), running.probes[1])), called, guest+" can't be followed")
	}
}

func TestReasonsFitWithTheLongestAddresses(t *testing.T) {
	var h hidden
	longest := socket("[fd00" + strings.Repeat(":abcd", 7) + "]:30080")
	h.note(longest, notOwn)
	err := errors.Join(api.CheckBlind(h.reason), api.CheckBlind(fmt.Sprintf(notGranted, longest)))
	for _, format := range []string{leftToNobody, outsideProbed, guestHasProbe, calleeStopped, sameTenant, secondRouter, guestStopped, deadNeighbour} {
		err = errors.Join(err, api.CheckBlind(fmt.Sprintf(format, longest.Addr())))
	}
	if err != nil {
		t.Error(err)
	}
}

func TestProgressGoesOnThoughTheLinkKeepsFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAudit(Config{Source: "this"}, time.Now())
		for cycle := range 10 {
			// It is away for 20 s in every 45 s, and has an outside caller and one whose probe is missing.
			for _, cluster := range []fakeCluster{away, away, {}, {}, {}} {
				time.Sleep(9 * time.Second)
				a.assumeAt(hasNoProbe, "203.0.113.7", time.Now())
				a.assumeAt(hasProbe, "10.0.0.7", time.Now())
				a.after(cluster)
			}
			if lag := time.Since(a.checkedBefore(time.Now())); lag > lateWithin {
				t.Fatalf("after cycle %d progress trails by %v", cycle, lag)
			}
		}
	})
}

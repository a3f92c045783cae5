package probe

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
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
	err     error
}

func (c fakeCluster) Probed(_ context.Context, q *wire.ProbedQuery) (api.ProbedAnswer, error) {
	parsed, err := wire.ParseProbedQuery(q.Append(nil))
	if err != nil {
		panic(err)
	}
	answer := probed.NewTable(c.probes, 0).Answer(&parsed, api.Scope{})
	for i, e := range answer.Left {
		if e.Since.IsZero() {
			answer.Left[i].Until = c.settled
		}
	}
	answer.AgeSeconds, answer.EverySeconds = c.age.Seconds(), c.every.Seconds()
	return answer, c.err
}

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
	a := newAudit(Config{Source: "this"}, time.Now().Add(-time.Hour))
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

func (a *audit) probe() probed.Probe {
	return probed.Probe{Source: "host", Machine: a.ranges.describe(api.Scope{}), Since: hop.At(a.since)}
}

func wantNotice(t *testing.T, name string, got notice, at time.Time, words string) {
	t.Helper()
	if want := (period{at.UnixNano(), at.UnixNano()}); words == "" && got != (notice{}) || words != "" && (got.calls != want || !strings.Contains(got.reason, words)) {
		t.Errorf("%s: got %+v, want %q for %v", name, got, words, want)
	}
}

func TestAuditJudgesACallOnceItKnows(t *testing.T) {
	const pods, pod = "10.0.0.0/24", "10.0.0.7"
	for name, c := range map[string]struct {
		cluster      fakeCluster
		justAnswered bool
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
		"leases keep its window open":      {cluster: fakeCluster{settled: ago(21)}, kept: true},
		"they do so in a large fleet":      {cluster: fakeCluster{settled: ago(21), every: probed.MaxEvery}, kept: true},
		"leases have passed it":            {cluster: fakeCluster{settled: ago(10)}, missed: pod},
	} {
		a, called := settledAudit(), ago(20)
		if c.justAnswered {
			a.answeredSince = time.Time{}
		}
		a.assumeAt(hasProbe, pod, called)
		wantNotice(t, name, a.after(c.cluster), called, c.missed)
		if kept := len(a.unjudged[hasProbe]) > 0; kept != c.kept || (a.blindness() != "") != (c.missed != "") {
			t.Errorf("%s: it keeps the call: %v, and says %q", name, kept, a.blindness())
		}
		if c.kept {
			wantNotice(t, name+", and then its probe speaks", a.after(clusterOf(watched(pods, 60, 0))), called, "")
		}
	}
}

func TestAuditWaitsForALateProbeOnlyWhileLeasesWillKeepItsWindowOpen(t *testing.T) {
	a, called := settledAudit(), ago(200)
	a.assumeAt(hasProbe, "10.0.0.7", called)
	stalled := fakeCluster{settled: called.Add(-5 * time.Second)}
	wantNotice(t, "leases stand still", a.after(stalled, stalled, stalled), called, "")
	wantNotice(t, "they move on", a.after(fakeCluster{settled: called.Add(-time.Second)}), called, "10.0.0.7")
}

func TestCallsThatWereMissedLongAgoMarkOnlyTheirOwnTime(t *testing.T) {
	for _, callers := range []int{1, 2*api.MaxProbedExceptions + 9} {
		for _, stops := range []bool{false, true} {
			name, a, called := fmt.Sprint(callers, " callers, stops: ", stops), settledAudit(), ago(80)
			for i, address := 0, netip.MustParseAddr("10.0.0.1"); i < callers; i, address = i+1, address.Next() {
				a.assume(hasProbe, address, called.UnixNano())
			}
			cluster := fakeCluster{settled: called.Add(-time.Second)}
			if wantNotice(t, name, a.after(cluster, cluster, cluster), called, ""); !stops {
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
	if got.calls != (period{first.UnixNano(), last.UnixNano()}) || !strings.Contains(got.reason, "203.0.113.7 count twice") || len(a.changed) == 0 {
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

func TestReasonsFitWithTheLongestAddresses(t *testing.T) {
	var h hidden
	longest := socket("[fd00" + strings.Repeat(":abcd", 7) + "]:30080")
	h.note(longest, notOwn)
	err := api.CheckBlind(h.reason)
	for _, format := range []string{leftToNobody, outsideProbed, guestHasProbe, calleeStopped, sameTenant} {
		err = errors.Join(err, api.CheckBlind(fmt.Sprintf(format, longest.Addr())))
	}
	if err != nil {
		t.Error(err)
	}
}

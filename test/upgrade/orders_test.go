package upgrade

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/local"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// A story is a generated history. One scheduler tells it in events and another in claims, in front of a file's lines.
type story struct {
	start  time.Time
	events []api.Event
	pods   []api.Claim
	lines  []api.Claim
	flows  []api.Flow
}

// A story is told in steps. Each record is sent in its own step or one of the storyLag after it.
const (
	storySteps, storyLag = 20, 3
	storyStep            = 30 * time.Second
	storyHosts           = 8
)

func storyHost(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 9, 0, byte(n)}) }

func (s *story) at(step int) time.Time { return s.start.Add(time.Duration(step) * storyStep) }

func newStory(rng *rand.Rand) *story {
	s := &story{start: time.Now().Add(-time.Hour).Truncate(time.Minute)}
	always, gateway := api.Period{From: s.start}, storyHost(storyHosts)
	s.lines = []api.Claim{
		{Address: netip.PrefixFrom(storyHost(0), 24), Workload: "office", Service: "office", Sure: always},
		{Address: api.Range(gateway), Workload: "door", Service: "door", Role: api.RoleGateway, Sure: always},
		{Service: "door", Port: 80, Backend: "service-0", Sure: always},
	}
	seconds := func(most int) time.Duration { return time.Duration(rng.IntN(most)) * time.Second }
	for n := range storyHosts {
		if n%2 == 0 {
			s.lines = append(s.lines, api.Claim{Address: api.Range(storyHost(n)), Workload: "spare", Service: "spare", Sure: always, Yields: api.YieldMeanwhile})
		}
		for from := s.start.Add(time.Second + seconds(30)); from.Before(s.at(storySteps - 4)); {
			until := from.Add(time.Second + seconds(90))
			s.addTenancy(rng, storyHost(n), from, until)
			from = until.Add(time.Duration(rng.IntN(2)) * seconds(40))
		}
	}
	for i := range 3000 {
		s.flows = append(s.flows, api.Flow{
			Time: s.at(rng.IntN(storySteps)).Add(seconds(30)), Failed: rng.IntN(20) == 0,
			Src: netip.AddrPortFrom(storyHost(rng.IntN(storyHosts)), uint16(30000+i)), Dst: netip.AddrPortFrom(storyHost(rng.IntN(storyHosts+1)), 80),
		})
	}
	return s
}

func (s *story) addTenancy(rng *rand.Rand, host netip.Addr, from, until time.Time) {
	workload, service := fmt.Sprint("pod-", len(s.events), "-", len(s.pods)), fmt.Sprint("service-", rng.IntN(12))
	if rng.IntN(2) == 0 {
		s.events = append(s.events,
			api.Event{Kind: api.Acquire, Time: from, Address: host, Workload: workload, Service: service, UntilReleased: rng.IntN(2) == 0},
			api.Event{Kind: api.Release, Time: until, Address: host, Workload: workload})
		return
	}
	s.pods = append(s.pods, api.Claim{
		Address: api.Range(host), Workload: workload, Service: service, Since: from,
		Sure: api.Period{From: from, Until: until}, Possible: api.Period{From: from, Until: until.Add(time.Duration(rng.IntN(3)) * time.Second)},
	})
}

// recompute knows only how the story ends, and nothing of how it was told.
func (s *story) recompute() recompute.Result {
	m := recompute.New()
	for _, e := range s.events {
		m.AddEventFrom("events", api.Scope{}, e, time.Time{})
	}
	for source, claims := range map[string][]api.Claim{"pods": s.pods, "lines": s.lines} {
		for _, c := range claims {
			m.AddClaimFrom(source, api.Scope{}, c, time.Time{})
		}
	}
	for _, f := range s.flows {
		m.AddFlow(f)
	}
	return m.Result()
}

// A telling sends a story in one order. Its senders keep everything, and can send it again.
type telling struct {
	*story
	c     *cluster
	order uint64
	// run changes at the restore, after which the flows from resendFrom on are sent again.
	run        string
	resendFrom time.Time
	seq        uint64
	epochs     map[string]uint64
}

// arrivesIn reports whether the ith record of a kind, which has a time, is first sent within some steps.
func (t *telling) arrivesIn(first, last, i int, at time.Time) bool {
	step := int(at.Sub(t.start)/storyStep) + rand.New(rand.NewPCG(t.order, uint64(i))).IntN(storyLag+1)
	return first <= step && step <= last
}

// tell sends what arrives within some steps, and the progress after them.
func (t *telling) tell(rng *rand.Rand, first, last int) {
	var events []api.Event
	var pods []api.Claim
	flows, progress := []api.Flow{}, t.at(last+1-storyLag)
	for _, i := range rng.Perm(len(t.events)) {
		if t.arrivesIn(first, last, i, t.events[i].Time) {
			events = append(events, t.events[i])
		}
	}
	for i, c := range t.pods {
		if t.arrivesIn(first, last, i, c.Sure.Until) {
			pods = append(pods, c)
		} else if t.arrivesIn(first, last, i, c.Since) {
			c.Sure.Until, c.Possible = time.Time{}, api.Period{}
			pods = append(pods, c)
		}
	}
	for i, f := range t.flows {
		if t.arrivesIn(first, last, i, f.Time) && !f.Time.Before(t.resendFrom) {
			flows = append(flows, f)
		}
	}
	t.seq++
	senders := []func(){
		func() { t.sendEvents(events, progress) },
		func() { t.sendClaims("pods", pods, progress) },
		func() { t.sendClaims("lines", t.lines, progress) },
		func() {
			t.c.check(t.c.post("/v1/flows", api.FlowRequest{Source: "probe", Run: t.run, Seq: t.seq, CompleteBefore: progress, Flows: flows}, nil))
		},
	}
	for _, i := range rng.Perm(len(senders)) {
		senders[i]()
	}
}

func (t *telling) sendEvents(events []api.Event, progress time.Time) {
	req := api.LeaseRequest{Source: "events", Events: events, CompleteBefore: progress}
	if answer := t.c.sendLeases(req); answer.MustList {
		req.Listed, req.CompleteBefore = answer.RestoredAt, answer.Progress
		t.c.sendLeases(req)
	}
}

func (t *telling) sendClaims(source string, claims []api.Claim, progress time.Time) {
	req := api.LeaseRequest{Source: source, Epoch: t.epochs[source], Revision: t.seq, Claims: claims, CompleteBefore: progress}
	if req.Epoch == 0 {
		req.Open, req.Run, req.Forgotten = true, t.run, api.Period{From: t.at(-storyLag), Until: t.at(-storyLag)}
	}
	t.epochs[source] = t.c.sendLeases(req).Epoch
}

func storyCluster(t *testing.T, binary string, port int) *cluster {
	return openCluster(t, local.Options{Dir: t.TempDir(), Binary: binary, Port: port, Settings: map[string]string{"outage-pause": "1s"}}, &record{Port: port})
}

// play tells the story to a cluster that is killed and started as today's program, and later lost and restored.
func (t *telling) play(test *testing.T, rng *rand.Rand) {
	upgradeAt, backUpAt, restoreAt := 4+rng.IntN(8), 4+rng.IntN(8), 14+rng.IntN(4)
	archive := filepath.Join(test.TempDir(), backupFile)
	for step := range storySteps + storyLag {
		first := step
		if step == upgradeAt {
			t.c.crash()
			t.c.options.Binary = today()
			t.c.Cluster = must(local.Open(t.c.options))
			t.c.up()
		}
		switch step {
		case backUpAt:
			t.c.awaitWatermarks(t.at(step-storyLag), t.at(step-storyLag))
			t.c.run("backup", archive, "--to", t.c.Addr(0))
		case restoreAt:
			t.c.crash()
			t.c = storyCluster(test, today(), t.c.Port+storyPorts/2)
			t.c.restore(archive)
			t.c.up()
			first, t.run, t.seq, t.epochs, t.resendFrom = 0, "second", 0, map[string]uint64{}, t.at(backUpAt-storyLag)
		}
		t.tell(rng, first, step)
	}
}

// Each order has storyPorts of its own, clear of those of the fixtures.
const firstStoryPort, storyPorts = 17600, 400

// The cluster begins as the program that $LEASEMAP_OLD names, or else as today's.
func TestOneHistoryOfFlowsEventsAndClaimsHasTheSameFinalWindowsInAnyOrder(t *testing.T) {
	t.Parallel()
	s := newStory(rand.New(rand.NewPCG(1, 0)))
	want := s.recompute()
	for order := range uint64(3) {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			c := storyCluster(t, cmp.Or(os.Getenv("LEASEMAP_OLD"), today()), firstStoryPort+storyPorts*int(order))
			c.up()
			for _, name := range []string{"events", "pods", "lines"} {
				c.check(c.post("/v1/sources", api.SourceChange{Name: name, Kind: api.LeaseSource, Action: api.Declare}, nil))
			}
			told := &telling{story: s, c: c, order: order, run: "first", epochs: map[string]uint64{}}
			told.play(t, rand.New(rand.NewPCG(order, 1)))
			told.c.awaitWatermarks(s.at(storySteps), s.at(storySteps))
			for _, addr := range told.c.Addrs() {
				got := must(want.Compare(told.c.ctx(), told.c.connect(addr)))
				if got.Err() != nil || got.Compared != len(want) {
					t.Fatalf("%d of %d windows were compared: %v\n%s", got.Compared, len(want), got.Err(), strings.Join(got.Differences, "\n"))
				}
			}
		})
	}
}

package finality

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

var twins = flag.Uint64("twins", 3, "how many histories to play to twin clusters")

// A backlogEnd is what becomes of a probe that comes with a backlog.
type backlogEnd int

const (
	catchesUp backlogEnd = iota
	losesABatch
	diesMidway
	backlogEnds
)

// A siteHistory has a prompt lease source and probe, and a site that is cut off with its scheduler and its probe. Times are seconds.
type siteHistory struct {
	// delay is how far the site's scheduler always trails.
	delay time.Duration
	// The site is cut off at cutAt. Its probe is first heard at probeAt, and its scheduler is back at backAt.
	cutAt, probeAt, backAt int
	end                    backlogEnd
}

func drawSiteHistory(seed uint64) siteHistory {
	rng := rand.New(rand.NewPCG(seed, 76))
	h := siteHistory{delay: time.Duration(60+rng.IntN(90)) * time.Second, cutAt: 200, end: backlogEnd(seed) % backlogEnds}
	h.backAt = h.cutAt + 400 + rng.IntN(100)
	h.probeAt = h.backAt - 5 - rng.IntN(30)
	return h
}

var (
	officeAddress = netip.MustParseAddr("10.0.0.1")
	siteAddress   = netip.MustParseAddr("10.1.0.1")
)

// startSchedulers gives the site's address a new tenant every 40 s.
func (h siteHistory) startSchedulers(c *cluster) {
	start := func(name string, address netip.Addr, delay time.Duration, isCut func() bool, events []api.Event) {
		s := c.sender(name)
		s.every(2*time.Second, func() {
			if isCut() {
				return
			}
			req := api.LeaseRequest{Source: name, CompleteBefore: c.Now().Add(-delay), LeaseScope: api.LeaseScope{Prefixes: []netip.Prefix{api.Range(address)}}}
			req.Events = slices.DeleteFunc(slices.Clone(events), func(e api.Event) bool { return !e.Time.Before(req.CompleteBefore) })
			s.deliver(func() { c.nodes[0].SubmitLeases(req, func(api.LeaseResponse, *api.Error) {}) })
		})
	}
	tenant := func(address netip.Addr, name string, second int) api.Event {
		return api.Event{Kind: api.Acquire, Time: at(second), Address: address, Workload: name, Service: name}
	}
	var pods []api.Event
	for second := 0; second < h.backAt; second += 40 {
		pods = append(pods, tenant(siteAddress, fmt.Sprint("pod-", second), second))
	}
	start("site", siteAddress, h.delay, func() bool { return c.Now().After(at(h.cutAt)) && c.Now().Before(at(h.backAt)) }, pods)
	start("office", officeAddress, 0, func() bool { return false }, []api.Event{tenant(officeAddress, "db", 0)})
}

func siteFlowAt(t time.Time) []wire.Flow {
	return []wire.Flow{wire.FlowFrom(api.Flow{Time: t, Src: netip.AddrPortFrom(siteAddress, 40000), Dst: netip.AddrPortFrom(officeAddress, 80)})}
}

// startOfficeProbe has it killed in the silence. Its successor later repeats the last batch of that run.
func (h siteHistory) startOfficeProbe(c *cluster) {
	p := c.sender("office-probe")
	var repeat func()
	p.every(2*time.Second, func() {
		header, flows := p.next(), siteFlowAt(c.Now())
		send := func() { p.send(header, flows, func(wire.Reply) {}) }
		if send(); p.run == "first" && c.Now().After(at(h.cutAt)) {
			p.run, p.seq, repeat = "second", 0, send
		}
	})
	c.After(at(h.probeAt).Sub(c.Now()), func() { repeat() })
}

// startSiteProbe has it send a window of its backlog every 2 s.
func (h siteHistory) startSiteProbe(c *cluster) {
	const mishapAt = 20
	p, sent := c.sender("site-probe"), at(h.cutAt)
	p.every(2*time.Second, func() {
		if sent.Add(hop.WindowLength).After(c.Now()) {
			return
		}
		header, flows := p.next(), siteFlowAt(sent)
		sent = sent.Add(hop.WindowLength)
		header.CompleteBefore, p.stopped = sent.UnixNano(), h.end == diesMidway && p.seq == mishapAt
		if h.end != losesABatch || p.seq != mishapAt {
			p.send(header, flows, func(wire.Reply) {})
		}
	})
}

// play returns what the windows up to the scheduler's return finally hold, and their notices.
func (h siteHistory) play(t *testing.T, passesOver bool) (windows []string) {
	settings := control.Settings{DuplicateMemory: time.Minute, PassOver: time.Hour}
	if passesOver {
		settings.PassOver = 0
	}
	c := startWith(t, nil, settings)
	h.startSchedulers(c)
	h.startOfficeProbe(c)
	if c.waitUntil(h.probeAt); (c.view().Doubts != nil) != passesOver {
		t.Fatalf("the awaited are %+v", c.view().Awaited)
	}
	h.startSiteProbe(c)
	if !c.RunUntil(15*time.Minute, func() bool { return c.view().PublishedFinal() > hop.At(at(h.backAt+120)) }) {
		t.Fatalf("windows are final only before %v", c.view().PublishedFinal().UTC())
	}
	if c.wait(10 * time.Second); c.view().Doubts != nil {
		t.Errorf("the site keeps up with its delay of %v, and is still passed over", h.delay)
	}
	for second := 0; second < h.backAt; second += 10 {
		windows = append(windows, c.describeFinal(second))
	}
	return windows
}

func (c *cluster) describeFinal(second int) (text string) {
	engine := query.New(query.Config{Node: c.nodes[0], Host: c.nodes[0].Host(), Now: c.Now, Resume: c.endpoints[0].Do})
	c.endpoints[0].Do(func() {
		engine.Edges(query.EdgeFilter{Filter: query.Filter{Range: query.Range{From: at(second), To: at(second + 10)}}}, func(a *api.EdgesAnswer, refusal *api.Error) {
			if refusal != nil || !a.IsFinal() {
				c.Errorf("the window at %d s is answered %+v, %v", second, a, refusal)
				return
			}
			text = fmt.Sprintf("at %d s, lost: %v, silent: %v", second, c.marked(second, control.FlowsLost), c.marked(second, control.SourcesSilent))
			for _, edge := range a.Edges {
				text += fmt.Sprintf(", %s > %s %d", edge.Caller, edge.Callee, edge.Flows)
			}
		})
	})
	c.RunUntil(time.Minute, func() bool { return text != "" })
	return text
}

func TestPassingOverChangesNoFinalWindow(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *twins {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := drawSiteHistory(seed)
			waited, passed := h.play(t, false), h.play(t, true)
			for i := range waited {
				if waited[i] != passed[i] {
					t.Errorf("the cluster that waited has the window\n%s\nand its twin\n%s", waited[i], passed[i])
				}
			}
		})
	}
}

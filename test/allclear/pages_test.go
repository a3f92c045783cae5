package allclear

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// A proxy restarts, and then checks a dead spare. Its client connects once, and makes no flow after that.
func TestAPooledClientThatWasRefusedRecoversOnceItIsServedAgain(t *testing.T) {
	c := startChain(t)
	serve := func(seconds int, spare bool) {
		c.connect(false, "web", "lb")
		for range seconds {
			c.connect(false, "lb", "pay")
			c.connect(spare, "lb", "pay")
			c.logLine(api.Request{Src: chainEnd("web"), Dst: chainEnd("lb"), Backend: chainEnd("pay"), Status: 200, Upstream: "pool"})
			c.Run(time.Second)
		}
	}
	serve(180, false)
	for range 20 {
		c.connect(true, "web", "lb")
		c.Run(time.Second / 5)
	}
	serve(120, true)
	if got := victims(&c.edges(query.Filter{}).Failures); len(got) > 0 {
		t.Errorf("the victims are %q", got)
	}
	refused := 0
	for _, o := range (&shop{loggedHistory: c.loggedHistory}).outages() {
		for _, v := range o.Victims {
			if v.Caller != "web" {
				continue
			}
			if refused++; v.Until.Sub(v.Since) != 10*time.Second || v.Calls != 21 || *v.Failed != 20 {
				t.Errorf("%s has the victim %+v", o.Service, v)
			}
		}
	}
	if refused != 2 {
		t.Errorf("web is a victim of %d outages", refused)
	}
}

// The proxy has no log, so its client stays behind the failing relay. Its own failures are over.
func TestARefusedClientRecoversThoughItsProxysChecksGoOnFailing(t *testing.T) {
	c := startChain(t)
	for i := range 5 * 300 {
		if c.Run(time.Second / 5); i >= 900 && i < 920 {
			c.connect(true, "web", "lb")
			continue
		}
		if c.connect(false, "web", "lb", "pay"); i >= 900 && i%5 == 0 {
			c.connect(true, "lb", "pay")
		}
	}
	if got := victims(&c.edges(query.Filter{}).Failures); len(got) > 0 {
		t.Errorf("the victims are %q", got)
	}
	var got []string
	for _, v := range (&shop{loggedHistory: c.loggedHistory}).outages()[0].Victims {
		got = append(got, fmt.Sprint(v.Caller, " ", v.Failed != nil, " ", v.Until.IsZero()))
	}
	if want := "[lb true true web true false web false true]"; fmt.Sprint(got) != want {
		t.Errorf("the victims, whether they have failures, and whether they go on: %v, want %s", got, want)
	}
}

// db moves to a new address, and mail gets its old one. web goes on to dial one of mail's, at db's port.
func TestCallsToAnOldAddressPageThoughAnotherServiceHoldsIt(t *testing.T) {
	slowtest.SkipIfShort(t)
	const old, caller, job, mail, moved = 0, 1, 2, 3, 4
	for name, story := range map[string]struct {
		dialled     int
		unowned     time.Duration
		getsThrough bool
		want        string
		gone        bool
	}{
		"it passes at once":             {old, 0, false, "[db: web]", false},
		"db is gone":                    {old, 0, false, "[db: web]", true},
		"it is unowned at first":        {old, time.Minute, false, "[db: web]", false},
		"web dials the new address too": {old, 0, true, "[]", false},
		"db never had the address":      {mail, 0, false, "[]", false},
	} {
		h := startLogged(t, 1, []api.Event{{Service: "web"}, {Service: "web"}, {Service: "job"}, {Service: "mail"}})
		h.Run(time.Second)
		h.send(api.Event{Kind: api.Acquire, Time: h.Now(), Address: address(old), Workload: "db-0", Service: "db"}, 0)
		call := func(from, to int, port uint16, failed bool) {
			h.probes[0].seen = append(h.probes[0].seen, wire.FlowFrom(api.Flow{
				Time: h.Now(), Src: netip.AddrPortFrom(address(from), 40000), Dst: netip.AddrPortFrom(address(to), port), Failed: failed,
			}))
		}
		for range 119 {
			h.Run(time.Second)
			call(caller, old, 5432, false)
			call(job, old, 5432, false)
			call(job, mail, 25, false)
		}
		h.Run(time.Second)
		since := h.Now()
		h.send(api.Event{Kind: api.Release, Time: since, Address: address(old), Workload: "db-0"}, 0)
		if story.gone { // mail may be its successor, and has a minute to start.
			since = since.Add(time.Minute)
		} else {
			h.lease(moved, api.Event{Service: "db"}, 0)
		}
		h.After(story.unowned, func() { h.lease(old, api.Event{Service: "mail"}, 0) })
		for range 300 {
			h.Run(time.Second)
			call(caller, story.dialled, 5432, true)
			call(job, moved, 5432, story.gone)
			if call(job, mail, 25, false); story.getsThrough {
				call(caller, moved, 5432, false)
			}
		}
		var pages []string
		for _, o := range (&shop{loggedHistory: h}).outages() {
			if !o.Pages {
				continue
			}
			if pages = append(pages, o.Service+": "+o.Victims[0].Caller); !o.Released || o.Since.Sub(since).Abs() > 20*time.Second {
				t.Errorf("%s: the outage of %v is %+v", name, since, o)
			}
		}
		if got := fmt.Sprint(pages); got != story.want {
			t.Errorf("%s: the pages are %s", name, got)
		}
		if slices.Contains(victims(&h.edges(query.Filter{Callee: "db"}).Failures), "web>db false []") != (len(pages) > 0) {
			t.Errorf("%s: db's rows are %+v", name, h.edges(query.Filter{Callee: "db"}).Failing)
		}
	}
}

func (s *shop) outages() []api.Outage {
	f := query.OutageFilter{Filter: query.Filter{Range: query.Range{From: s.Now().Add(-time.Hour), To: s.Now()}}}
	return answer(s.cluster, func(e *query.Engine, done func(*api.OutagesAnswer, *api.Error)) { e.Outages(f, done) }).Outages
}

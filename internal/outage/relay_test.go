package outage_test

import (
	"testing"

	"github.com/leasemap/leasemap/internal/outage"
)

// balanced returns a window in which some of a balancer's 50 attempts fail. Its client makes so many logged requests.
func balanced(failed, requests, errors int64) outage.Window {
	relay, logged := row("lb", 50, failed), row("web", requests, errors)
	if relay.Relay, logged.Via = true, "lb"; requests == 0 {
		return outage.Window{Flows: signal(relay)}
	}
	relay.Behind = []outage.Entry{{Path: logged.Path, Calls: requests}}
	return outage.Window{Flows: signal(relay), Errors: signal(logged)}
}

func TestARelayWithACopyDownPagesOnlyWhileItsLogDoesNotShowItsClientsServed(t *testing.T) {
	copyDown := func() *scene { return new(scene).repeat(20, balanced(0, 50, 0)).repeat(5, balanced(20, 50, 0)) }
	unlogged := balanced(20, 50, 0)
	unlogged.Errors = outage.Signal{}
	for name, c := range map[string]struct {
		s     *scene
		pages bool
	}{
		"every request is served":    {copyDown(), false},
		"both copies die":            {copyDown().repeat(4, balanced(50, 50, 50)), true},
		"one comes back":             {copyDown().repeat(4, balanced(50, 50, 50)).repeat(4, balanced(20, 50, 0)), false},
		"it dies again":              {copyDown().repeat(4, balanced(50, 50, 50)).repeat(4, balanced(20, 50, 0)).repeat(2, balanced(50, 50, 50)), true},
		"a lull":                     {copyDown().repeat(100, balanced(20, 0, 0)), false},
		"both die in a lull":         {copyDown().repeat(100, balanced(20, 0, 0)).repeat(7, balanced(50, 0, 0)), true},
		"the log stops, and no call": {copyDown().repeat(7, unlogged), true},
	} {
		if all := c.s.ranked("db"); len(paging(all)) > 0 != c.pages {
			t.Errorf("%s: it has %+v", name, all)
		}
	}
}

func TestOneCallersLoggedRequestsSpareNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		port   uint16
		calls  int64
		caller string
		pages  bool
	}{
		"a port of its own":        {5432, 2, "job", true},
		"half of one port's calls": {0, 100, "job", true},
		"a check of that port":     {0, 2, "monitor", false},
		"machines' checks":         {0, 100, "node:n1", false},
	} {
		window := func(failed int64) outage.Window {
			w := balanced(failed, 100, 0)
			relay, entry := &w.Flows.Rows[0], outage.Entry{Path: outage.Path{Caller: c.caller, Via: "lb"}, Calls: c.calls}
			if relay.RelayPort, relay.Behind = c.port, append([]outage.Entry{entry}, relay.Behind...); c.port != 0 {
				relay.Behind = relay.Behind[:1]
			}
			return w
		}
		if all := new(scene).repeat(20, window(0)).repeat(6, window(25)).ranked("db"); len(paging(all)) > 0 != c.pages {
			t.Errorf("%s: it has %+v", name, all)
		}
	}
}

func TestAnOutageIsFoundAnewOnceItsExcuseEnds(t *testing.T) {
	relay := balanced(0, 50, 0).Flows.Rows[0]
	stopped := relay
	stopped.Count = outage.Count{}
	s := new(scene).flows(30, relay).flows(1, stopped).flows(30, relay).flows(10, stopped)
	excused := s.ranked("db")[0]
	if o := s.flows(40, stopped).ranked("db")[0]; excused.Excuse != outage.SkipsWindows || o.Excuse != outage.NoExcuse || o.Found < o.Since+30 {
		t.Errorf("%+v becomes %+v", excused, o)
	}
}

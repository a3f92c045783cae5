package report

import (
	"cmp"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestFlowsThatEndAtALoggingProxyPointToItsRequests(t *testing.T) {
	stopped := api.Edge{Caller: "partner", Callee: "lb", Flows: 9, Unresolved: true}
	for caller, want := range map[string]string{"partner": "the rows via lb have its logged requests", "web": "not known where lb sent it"} {
		logged := api.Edge{Caller: caller, Callee: "checkout", Via: []string{"lb"}, Logged: api.Logged{Requests: 5}}
		if got := cmp.Or(loggedNote(stopped, []api.Edge{stopped, logged}), edgeNote(stopped, "lb")); !strings.Contains(got, want) {
			t.Errorf("beside the requests of %s, the note is %q", caller, got)
		}
	}
}

func TestErrorsThatFoundNoBackendAreInTheHeading(t *testing.T) {
	a := &api.EdgesAnswer{Total: 1, Logged: api.Logged{Requests: 115}}
	a.Failing = []api.Failing{{Caller: "buyer", Callee: "ingress", Logged: api.Logged{Requests: 245, Errors: 225}}}
	p := NewPage(Options{})
	p.Edges("orders", Callers, a, nil)
	if got := p.String(); !strings.Contains(got, "225 errors in the failing calls") || strings.Contains(got, "with 0 errors") {
		t.Error(got)
	}
}

func TestAPathThatLogsSpeakAgainstIsUnlikely(t *testing.T) {
	p := NewPage(Options{})
	p.Path("seo", "checkout", &api.PathAnswer{Path: []string{"seo", "checkout"}, Certainty: api.Possible, Unlikely: true})
	if got := p.String(); !strings.Contains(got, "seo > checkout (unlikely)") {
		t.Error(got)
	}
}

func TestAMiddleboxsCalleesAreNotSaidToHaveNoLog(t *testing.T) {
	for side, noLog := range map[Side]bool{Callers: true, Callees: false} {
		p := NewPage(Options{})
		p.Edges("gateway", side, &api.EdgesAnswer{Coverage: redeploy().Coverage, Failures: api.Failures{ConnectionsOnly: true}}, nil)
		if got := p.String(); strings.Contains(got, "No access log") != noLog || !strings.Contains(got, "not errors or slowness") {
			t.Error(got)
		}
	}
}

package control

import (
	"fmt"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func (s *scenario) orderExpected(action api.ExpectedAction, e api.ExpectedFailure) *api.Error {
	return DecodeSourceResult(s.commit(EncodeExpectedFailureChange(api.ExpectedFailureChange{Action: action, ExpectedFailure: e}, nil)))
}

func TestFailuresAreExpectedOnlyAtAllTheirPortsAndUntilTheirTime(t *testing.T) {
	s := newScenario(t)
	s.states("scheduler", 1000)
	s.run(100)
	for _, e := range []api.ExpectedFailure{
		{Caller: "*", Callee: "tracing", Why: "replaced"},
		{Caller: "*", Callee: "tracing", Why: "gone", Until: at(1500)},
		{Caller: "prom*", Callee: "batch-*", Port: 9090, Why: "scrape"},
		{Caller: "*", Callee: "batch-a", Port: 9090, Why: "scrape"},
		{Caller: "prometheus", Callee: "batch-b", Port: 9091, Why: "second scrape"},
		{Caller: "web", Callee: "db", Why: "removed"},
	} {
		if refusal := s.orderExpected(api.AddExpected, e); refusal != nil {
			t.Fatal(refusal)
		}
	}
	before := s.view().ExpectedFailures
	if refusal := s.orderExpected(api.RemoveExpected, api.ExpectedFailure{Caller: "web", Callee: "db"}); refusal != nil {
		t.Fatal(refusal)
	}
	if _, expected := before.Why("web", "db", nil, sec(100)); !expected {
		t.Error("an order changed an earlier view")
	}
	restored := s.restoreAt(1000, 1200).view().ExpectedFailures
	for _, c := range []struct {
		caller, callee string
		ports          []uint16
		second         int
		want           string
	}{
		{"web", "tracing", nil, 1499, "gone"},
		{"web", "tracing", []uint16{1, 2}, 1499, "gone"},
		{"web", "tracing", nil, 1500, ""},
		{"web", "db", nil, 200, ""},
		{"prometheus", "batch-a", []uint16{9090}, 200, "scrape"},
		{"prometheus", "batch-a", []uint16{80, 9090}, 200, ""},
		{"prometheus", "batch-a", nil, 200, ""},
		{"prometheus", "batch-b", []uint16{9090, 9091}, 200, "second scrape"},
		{"web", "batch-b", []uint16{9090}, 200, ""},
	} {
		if why, expected := restored.Why(c.caller, c.callee, c.ports, sec(c.second)); why != c.want || expected != (why != "") {
			t.Errorf("%+v: got %q, %v", c, why, expected)
		}
	}
}

func TestExpectedFailuresAreBoundedAndThoseThatRanOutMakeRoom(t *testing.T) {
	s := newScenario(t)
	s.run(10)
	want := func(code api.Code, action api.ExpectedAction, e api.ExpectedFailure) {
		t.Helper()
		if refusal := s.orderExpected(action, e); refusal == nil && code != "" || refusal != nil && refusal.Code != code {
			t.Fatalf("%s %+v: got %v, want %q", action, e, refusal, code)
		}
	}
	one := api.ExpectedFailure{Caller: "one", Callee: "more", Why: "why"}
	want(api.CodeNotFound, api.RemoveExpected, one)
	want(api.CodeInvalid, api.AddExpected, api.ExpectedFailure{Caller: "a", Callee: "b", Why: "why", Until: at(5)})
	for i := range api.MaxExpectedFailures {
		want("", api.AddExpected, api.ExpectedFailure{Caller: "a", Callee: fmt.Sprint(i), Why: "why", Until: at(1020)})
	}
	want(api.CodeConflict, api.AddExpected, one)
	s.run(20)
	want("", api.AddExpected, one)
	if list := s.view().ExpectedFailures.List(sec(1031)); len(list) != 1 || list[0] != one {
		t.Errorf("got %v", list)
	}
}

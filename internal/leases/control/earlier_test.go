package control

import (
	"bytes"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// A replica that has these entries in a snapshot of their release has no pace either.
func TestRequestsFromBeforeScopesSetNoPace(t *testing.T) {
	s := newScenario(t)
	for second := range 3 {
		s.run(1)
		data, _ := encodeLeases(s.table, &api.LeaseRequest{Source: "a", CompleteBefore: at(900 + second)}, sec(s.now), 0)
		s.commitAs(7, data)
	}
	if a := s.source("a"); a.Heard != (pace{}) || a.Advanced != (pace{}) {
		t.Errorf("it was heard at %+v, and advanced at %+v", a.Heard, a.Advanced)
	}
}

func TestWindowsThatClosedBeforeTheUpgradeKeepARouteSureBesideARemoval(t *testing.T) {
	s := newScenario(t)
	route := api.Event{Kind: api.Route, Time: at(100), Service: "front", Port: 80}
	removal := route
	route.Backend = "cart"
	s.send(api.LeaseRequest{Source: "a", Events: []api.Event{route, removal}, CompleteBefore: at(500)})
	s.probes(0, 1, 900)
	s.want(500, 500)
	want := func(table *lease.Table, second int, partial bool, until int) {
		t.Helper()
		virtualIP, _ := table.Service("front")
		routes, next := table.RoutesIn(virtualIP, 80, sec(second).Window())
		if len(routes) != 1 || routes[0].Partial != partial || until != 0 && next != sec(until).Window() {
			t.Errorf("at %d s the routes are %+v, until %v", second, routes, next.Start().UTC())
		}
	}
	s.commitAs(7, EncodeBarrier())
	want(s.table, 600, false, 0)
	s.states("a", 900)
	s.want(900, 900)
	replica := newCore(lease.NewTable(nil, ""))
	if err := replica.restore(bytes.NewReader(snapshotOf(t, s.core))); err != nil {
		t.Fatal(err)
	}
	for _, table := range []*lease.Table{s.table, replica.table} {
		want(table, 200, false, 500)
		want(table, 500, true, 0)
	}
}

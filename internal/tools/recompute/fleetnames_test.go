package recompute

import (
	"maps"
	"testing"

	"github.com/leasemap/leasemap/api"
)

func TestARegionsRequestsAreSummedByFleetNames(t *testing.T) {
	c := NewCounts()
	own := LoggedCall{Edge: Edge{Caller: "web", Callee: "pay", Via: Via("gw")}}
	c.addLogged(own, api.Logged{Requests: 5, Errors: 1})
	c.addLogged(LoggedCall{Edge: Edge{Caller: "region:west/web", Callee: "region:west/pay", Via: Via("region:west/gw")}}, api.Logged{Requests: 3, Errors: 2})
	got := Result{{Counts: c}}.ByFleetNames()[0]
	if !maps.Equal(got.Requests, map[LoggedCall]int64{own: 8}) || !maps.Equal(got.Errors, map[LoggedCall]int64{own: 3}) {
		t.Errorf("the requests are %v, and the errors %v", got.Requests, got.Errors)
	}
}

package shard

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/count/collapse"
)

func TestAReadingGivesUpAtItsBoundsAndLeavesNoWrongDigest(t *testing.T) {
	const side = 100
	for _, final := range []hop.Window{day, day + 12} { // The rows are in memory, or in a file.
		s, all := newScenario(t, Config{}), flows{}
		for n := range hop.ServiceID(side * side) {
			all[direct(services+n/side, services+n%side)] = 1
		}
		s.count(day+3, all)
		s.advance(day+12, final)

		large, left, whole := callersOf(Any, day, day+12), callersOf(Any, day, day+12), callersOf(Any, day, day+12)
		large.MaxRows, left.MaxRows, whole.MaxRows = side, side*side, side*side
		asked := 0
		left.Left = func() bool { asked++; return asked > 2 }
		for _, q := range []Question{must(DecodeQuestion(large.Append(nil, compat.Newest))), left} {
			read := s.read(q)
			if part := must(DecodePart(read.Append(nil, compat.Newest))); !part.GivenUp || len(part.Edges) > 0 {
				t.Errorf("with room for %d rows, the part has %d", q.MaxRows, len(part.Edges))
			}
		}
		if part := s.read(whole); len(part.Edges) != side*side || slices.ContainsFunc(part.Edges, func(e Edge) bool { return e.Flows != 1 }) {
			t.Errorf("the next reading has %d edges, or wrong counts", len(part.Edges))
		}
	}
}

func TestASumStopsGrowingSoonAfterItsBound(t *testing.T) {
	var sum collapse.Sum
	sum.Bound(func(rows int) bool { return rows > 100 })
	path := sum.Intern(collapse.Unfollowed(direct(cart, checkout)))
	for caller := range hop.ServiceID(100_000) {
		sum.Add(path, plain(caller), new(hop.Count{Flows: 1}.In(day)))
	}
	if !sum.GivenUp() || len(sum.Rows) > 5000 {
		t.Errorf("it has %d rows", len(sum.Rows))
	}
}

func TestTheRoutesOfFrontsAreNoChangeToAShard(t *testing.T) {
	s := newScenario(t, Config{})
	s.route(day.Start(), gatewayID, 443, checkout, 80)
	for w := range hop.Window(10) {
		s.route((day + w).Start(), search, 80, checkout+hop.ServiceID(w%2), 80)
	}
	routes := routing{NewRouteCache(), s.table, 0, 0, 0}
	if routes.at(day+1) != routes.at(day+8) {
		t.Error("the routes were indexed again")
	}
}

func TestAReplicaThatLacksTheMemoryLeavesAQuestionToAnother(t *testing.T) {
	const side = 240
	s, all := newScenario(t, Config{}), flows{}
	for n := range hop.ServiceID(side * side) {
		all[direct(services+n/side, services+n%side)] = 1
	}
	s.count(day+3, all)
	s.world.Node("a").SetMemory(platform.Memory{Used: 1, Limit: 1})
	serve := func(method uint8, maxRows int) (part Part, err error) {
		q := callersOf(Any, day, day+12)
		q.MaxRows = maxRows
		s.a.Serve(method, q.Append(nil, compat.Newest), func(reply []byte, refusal error) {
			if err = refusal; err == nil {
				part = must(DecodePart(reply))
			}
		})
		s.world.Run(time.Second)
		return part, err
	}
	if _, err := serve(MethodReadOrPass, 2*side*side); !errors.Is(err, replica.ErrUnavailable) {
		t.Errorf("at its own bound it says %v", err)
	}
	for method, maxRows := range map[uint8]int{MethodRead: 2 * side * side, MethodReadOrPass: LeastRows} {
		if part, err := serve(method, maxRows); !part.GivenUp {
			t.Errorf("method %d with room for %d rows gives %d, and %v", method, maxRows, len(part.Edges), err)
		}
	}
}

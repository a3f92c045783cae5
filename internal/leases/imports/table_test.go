package imports

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

func flows(name, feed string, first, last hop.Time) Record {
	return Record{Name: name, Digest: name, Feed: feed, From: first, First: first, Last: last, To: last, Flows: 1, State: api.ImportOpen}
}

func beginning(source string, records ...Record) Request {
	r := Request{Hold: Hold{Source: source, Feed: records[0].Feed, At: hop.Forever}}
	for _, i := range records {
		i.Source = source
		r.Imports, r.Hold.At = append(r.Imports, i), min(r.Hold.At, i.First)
	}
	return r
}

func ending(r Request, more bool) Request {
	r.Finish, r.Hold.More = true, more
	return r
}

// A history is a table, and what has been asked of it.
type history struct {
	Table
	begun []Request
	// together has the pairs of imports that a request has named, and finished the imports that one has finished.
	together map[[2]string]bool
	finished map[string]bool
}

// step begins some of a feed's files, or else repeats, finishes or abandons an earlier command.
func (h *history) step(random *rand.Rand, source string, files []Record) *api.Error {
	if action := random.IntN(6); action < 3 && len(h.begun) > 0 {
		r := h.begun[random.IntN(len(h.begun))]
		switch action {
		case 0:
			h.Abandon(r.Hold.Source)
			return nil
		case 1:
			r = ending(r, false)
			for _, i := range r.Imports {
				h.finished[i.Name] = true
			}
		}
		return h.Apply(r, 0, 0)
	}
	random.Shuffle(len(files), reflect.Swapper(files))
	r := beginning(source, files[:1+random.IntN(3)]...)
	if refusal := h.Apply(r, 0, 0); refusal != nil {
		return refusal
	}
	h.begun = append(h.begun, r)
	for _, a := range r.Imports {
		for _, b := range r.Imports {
			h.together[[2]string{a.Name, b.Name}] = true
		}
	}
	return nil
}

func (h *history) isSound() bool {
	firstOpen := hop.Forever
	for _, a := range h.All {
		if a.State == api.ImportOpen {
			firstOpen = min(firstOpen, a.First)
		}
		if h.finished[a.Name] != (a.State == api.ImportDone) || slices.ContainsFunc(h.All, func(b Record) bool {
			return a.Feed == b.Feed && a.First <= b.Last && b.First <= a.Last && !h.together[[2]string{a.Name, b.Name}]
		}) {
			return false
		}
	}
	return h.HeldAt() <= firstOpen && (firstOpen == hop.Forever) == (h.HeldAt() == hop.Forever)
}

func TestTheInvariantsHoldWhateverIsDelayedOrRepeated(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var files [2][]Record
		for n := range 16 {
			first := hop.Time(1 + random.IntN(60))
			files[n%2] = append(files[n%2], flows(fmt.Sprint(n), fmt.Sprint("feed", n%2), first, first+hop.Time(random.IntN(12))))
		}
		h := history{together: map[[2]string]bool{}, finished: map[string]bool{}}
		for step := range 60 {
			before, shared := Table{slices.Clone(h.All), slices.Clone(h.Held), slices.Clone(h.Holds), slices.Clone(h.Ended)}, h.Table
			if h.step(random, fmt.Sprint("command", step), files[random.IntN(2)]) != nil {
				shared = h.Table // A refusal changes nothing.
			}
			if !reflect.DeepEqual(shared, before) || !h.isSound() {
				t.Fatalf("seed %d, step %d: %+v became %+v, and a view of it %+v", seed, step, before, h.Table, shared)
			}
		}
	}
}

func TestADelayedCopyNeitherPlacesAHoldNorEndsOne(t *testing.T) {
	var table Table
	leases := beginning("a", Record{Name: "leases", Feed: "f", First: 5, State: api.ImportOpen})
	next := beginning("b", flows("log", "f", 10, 20))
	for i, step := range []struct {
		request Request
		held    hop.Time
	}{
		{leases, 5},
		{ending(leases, false), hop.Forever},
		{leases, hop.Forever},
		{next, 10},
		{ending(next, true), 10},
		{ending(leases, false), 10},
		{ending(beginning("later leases", Record{Name: "leases", Feed: "f", First: 50}), true), 10},
		{ending(beginning("c", flows("other", "g", 10, 20)), false), 10},
		{ending(beginning("d", flows("log", "f", 10, 20)), false), hop.Forever},
		{ending(next, true), hop.Forever},
	} {
		if refusal := table.Apply(step.request, 0, 0); refusal != nil || table.HeldAt() != step.held {
			t.Fatalf("step %d gave %v, and holds at %d", i, refusal, table.HeldAt())
		}
	}
}

func TestAtTheLimitOnlyImportsOfFinalWindowsAreForgotten(t *testing.T) {
	var table Table
	for n := range hop.Time(api.MaxImports) {
		done := flows(fmt.Sprint(n), "f", n+1, n+1)
		done.State = api.ImportDone
		table.All = append(table.All, done)
	}
	next := beginning("a", flows("new", "g", 1, 2))
	if refusal := table.Apply(next, 1, 0); refusal == nil || refusal.Code != api.CodeTooLarge {
		t.Errorf("with no final window, got %v", refusal)
	}
	if refusal := table.Apply(next, 100, 0); refusal != nil || len(table.All) != api.MaxImports || table.All[0].First != 2 {
		t.Errorf("got %v, and %d imports from %+v on", refusal, len(table.All), table.All[0])
	}
}

func TestFlowsThatAreHeldAsACommandBeginsAreGivenUpWithIt(t *testing.T) {
	var table Table
	r, held := beginning("a", flows("sent", "f", 1, 2)), flows("held", "f", 3, 4)
	held.State, held.Source = api.ImportHeld, "a"
	r.Held, r.HeldAfter = []Record{held}, new("")
	if refusal := table.Apply(r, 0, 0); refusal != nil {
		t.Fatal(refusal)
	}
	blind := beginning("b", flows("later", "f", 3, 9))
	if blind.HeldAfter = new(""); table.Apply(blind, 0, 0) == nil {
		t.Error("a command began that had not seen them")
	}
	if abandoned, _ := table.Abandon("a"); len(abandoned) != 2 || len(table.Held)+len(table.Holds) > 0 {
		t.Errorf("%+v were given up, and the table is %+v", abandoned, table)
	}
}

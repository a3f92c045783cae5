package lease

import (
	"bytes"
	"os"
	"reflect"
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
)

// upgraded returns a table that has a snapshot and then a batch, both written by 0.2.0.
// The snapshot was cut at 100 s. The batch repeats an archived acquire, and has a late
// one that the archive ends.
func upgraded(t *testing.T) *scenario {
	s := newScenario(t)
	snapshot, err := os.ReadFile("testdata/snapshot-1")
	s.must(err)
	s.must(s.Restore(bytes.NewReader(snapshot)))
	entry, err := os.ReadFile("testdata/batch-1")
	s.must(err)
	var batch Batch
	s.must(codec.Decode(entry, &batch))
	s.must(batch.Check())
	s.at, s.fixed = 2, sec(100)
	outcome, refusal := s.Apply(s.at, batch, s.fixed)
	if refusal != nil {
		t.Fatal(refusal)
	}
	s.wantVerdicts(outcome, Verdict{Index: 1, From: sec(100)})
	return s
}

func TestEventsOfTheLastReleaseKeepTheirOwners(t *testing.T) {
	s := upgraded(t)
	for _, horizon := range []int{0, 1000} {
		s.archive(horizon)
		s.restart()
		s.wantHistory(pod, "0 never leased", "10 cart-1", "20 between tenants", "30 db-1")
		s.wantHistory("2001:db8::1", "0 never leased", "10 web-1", "20 web-2", "110 web-3")
		gw, _ := s.Service("gw")
		if backend, _ := s.Routes(12).backend(gw, 443); s.Name(backend) != "web" {
			t.Errorf("the route goes to %s", s.Name(backend))
		}
	}
}

func TestAgentRepeatsARunningLeaseAsUntilReleasedAfterTheUpgrade(t *testing.T) {
	s := upgraded(t)
	s.archive(5000)
	s.Expire(sec(4000))
	for _, name := range s.disk.Files() {
		s.must(s.disk.Remove(name)) // A large fleet's resync must not read the archive.
	}
	again := promising(30, pod, "db-1")
	again.Name, again.Node = "db-0", "node-3"
	for range 2 {
		got := s.from("agent").send(again)
		if s.wantVerdicts(got); got.Added > 0 {
			t.Error("the repeat would put a notice on all history")
		}
	}
	s.from("other").send(acquired(5010, pod, "idle-1"), released(5020, pod, "idle-1"))
	s.from("agent").send(promising(5030, pod, "job-1"))
	s.wantConflicts(5100, "5010-5020 [agent other] 10.0.0.7/32")
	spans, err := s.Spans(nil, shared(pod), s.at, sec(5000), sec(5100))
	if err != nil || len(spans) != 4 || spans[2].Party != spans[0].Party || s.Name(spans[3].Party.Service()) != "job" {
		t.Errorf("got %v, %v", spans, err)
	}
}

func TestBatchComesBackFromTheLogAsItWas(t *testing.T) {
	s := upgraded(t)
	s.scope = east
	again := promising(10, "2001:db8::1", "web-1")
	again.Name = "web-0"
	want, err := s.prepare(again, acquired(15, "10.0.0.0/25", "a-1"), routed(5, "gw", 80, "a"))
	s.must(err)
	var got Batch
	s.must(codec.Decode(codec.Append(nil, want), &got))
	if !reflect.DeepEqual(got, want) || len(got.Events[0].Copies) == 0 || !got.Events[1].Local {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

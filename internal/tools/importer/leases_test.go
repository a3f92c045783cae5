package importer

import (
	"errors"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func TestEachImportHasALeaseRunOfItsOwnAndSpeaksForNoOtherSource(t *testing.T) {
	const row = `{"source":"sched","kind":"acquire","time":"2027-01-05T03:00:00Z","address":"10.0.0.1","workload":"cart-1","service":"cart"}`
	cluster, runs := ingesttest.Start(t), map[string]bool{}
	for range 2 {
		if _, err := importTexts(t, cluster, row); err != nil {
			t.Fatal(err)
		}
	}
	for _, a := range cluster.State().Taken {
		if a.Source != "sched" {
			runs[a.Run] = true
		} else if !a.EventsOnly || a.Last || a.CompleteBefore != 0 {
			t.Errorf("it sent %+v", a)
		}
	}
	if len(runs) != 2 || runs[""] || len(cluster.State().Events) == 0 {
		t.Errorf("its runs are %v, with %d events", runs, len(cluster.State().Events))
	}
}

func TestAnImportThatAnEarlyReleaseLeftIsFinished(t *testing.T) {
	cluster := ingesttest.Start(t)
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// Release 0.2.0 gives this name to an import of these leases.
	if _, err := c.SendLeases(t.Context(), api.LeaseRequest{Source: "import-70d0d3adad50", CompleteBefore: time.Unix(start-1, 0)}); err != nil {
		t.Fatal(err)
	}
	if _, err := importTexts(t, cluster, leases); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster.State(), 0)
}

func TestImportsOfDifferentRangesShareNoHold(t *testing.T) {
	cluster := ingesttest.Start(t)
	for _, prefix := range []string{"10.0.0.0/24", "10.0.1.0/24"} {
		if _, err := importTexts(t, cluster, "kind,time,address,workload,service\nacquire,1714532399,"+prefix+",web-1,web\n"); err != nil {
			t.Fatal(err)
		}
	}
	if sources := cluster.State().Sources; len(sources) != 2 {
		t.Errorf("the sources are %v", sources)
	}
}

func TestAdviceNamesOnlySourcesThatTheClusterHas(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(ingesttest.Attempt) ingesttest.Fault {
		return ingesttest.Fault{Save: true, Refuse: api.CodeForbidden}
	})
	_, err := importTexts(t, cluster, leases, flows(10, 80))
	if left, ok := errors.AsType[*Unfinished](err); !ok || len(left.FlowSources)+1 != len(cluster.State().Sources) {
		t.Errorf("got %#v, and the cluster has %v", err, cluster.State().Sources)
	}
}

func TestLeasesThatExpireAsTheirHoldIsPlacedLeaveNoHold(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if cluster.ExpiredBefore = time.Unix(start, 0); len(a.Events) > 0 {
			f.Refuse = api.CodeExpired
		}
		return f
	})
	_, err := importTexts(t, cluster, leases, flows(10, 80))
	if _, unfinished := errors.AsType[*Unfinished](err); unfinished || api.CodeOf(err) != api.CodeExpired || len(cluster.State().Sources) != 1 {
		t.Fatalf("got %v, and the sources %v", err, cluster.State().Sources)
	}
	wantAllEnded(t, cluster.State(), 0)
}

package importer

import (
	"testing"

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

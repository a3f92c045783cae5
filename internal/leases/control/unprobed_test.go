package control

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/progress"
)

func TestUnprobedTimesAreLoggedAndOutliveASnapshot(t *testing.T) {
	g := newSoloGroup(t)
	var search UnprobedSearch
	g.machine.config.Unprobed = func() *UnprobedSearch { return search.News(g.machine.core.Unprobed) }
	for _, search = range []UnprobedSearch{
		{From: 5, Found: Unprobed{"moved": {{From: 10, To: hop.Forever}}, "unseen": {{From: 10, To: hop.Forever}}, "db": {{From: 5, To: hop.Forever}}}},
		{From: 20, Found: Unprobed{"moved": {{From: 20, To: 30}}, "db": {{From: 20, To: hop.Forever}}}},
	} {
		g.world.Run(time.Second)
	}
	if news := g.machine.config.Unprobed(); news != nil {
		t.Errorf("%v would be logged again", news)
	}
	var snapshot bytes.Buffer
	restored := newSoloGroup(t).machine
	if err := g.machine.Snapshot().Write(&snapshot); err != nil {
		t.Fatal(err)
	}
	if err := restored.Restore(&snapshot); err != nil {
		t.Fatal(err)
	}
	want := Unprobed{"moved": {{From: 10, To: 30}}, "unseen": {{From: 10, To: 20}}, "db": {{From: 5, To: hop.Forever}}}
	if got := restored.View().Unprobed; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if kept := want.since(20); len(kept) != 2 || kept["unseen"] != nil {
		t.Errorf("expiry left %v", kept)
	}
}

func TestTooManyUnprobedTimesAreJoinedAndNotDropped(t *testing.T) {
	var record Unprobed
	var stays progress.Spans
	for i := range hop.Time(3 * maxUnprobedSpans) {
		stays = append(stays, Span{From: 10 * i, To: 10*i + 5})
		record = record.With(UnprobedSearch{Found: Unprobed{"job": stays[i:]}})
	}
	for _, s := range stays {
		if got := record["job"]; len(got) != maxUnprobedSpans || !got.Cover(s) {
			t.Fatalf("%v is not in %v", s, got)
		}
	}
}

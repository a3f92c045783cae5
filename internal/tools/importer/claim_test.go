package importer

import (
	"errors"
	"sync"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

// importTogether lets no import's mark in before each has passed its checks.
func importTogether(t *testing.T, cluster *ingesttest.Cluster, texts ...string) []error {
	marks := map[string]bool{}
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if _, isMark := parseMark(a.Source); isMark {
			if marks[idOf(a.Source)] = true; len(marks) < len(texts) {
				f.Refuse = api.CodeUnavailable
			}
		}
		return f
	})
	errs := make([]error, len(texts))
	var imports sync.WaitGroup
	for i, text := range texts {
		imports.Go(func() { _, errs[i] = importTexts(t, cluster, text) })
	}
	imports.Wait()
	return errs
}

func TestOfALogAndItsGrownCopyThatComeTogetherOneCounts(t *testing.T) {
	cluster, sizes := ingesttest.Start(t), []int{100, 101}
	errs := importTogether(t, cluster, file(log(0, sizes[0], withPort)), file(log(0, sizes[1], withPort)))
	winner := 0
	if errs[0] != nil {
		winner = 1
	}
	if _, unfinished := errors.AsType[*Unfinished](errs[1-winner]); errs[winner] != nil || unfinished || !errors.Is(errs[1-winner], errRepeats) {
		t.Fatalf("got %v", errs)
	}
	// The other's mark refuses nothing.
	mustImport(t, cluster, file(log(0, sizes[winner], withPort)))
	mustImport(t, cluster, file(log(sizes[winner], 110, withPort)))
	wantAllEnded(t, cluster.State(), 110)
}

func TestOtherLogsThatComeTogetherAllCount(t *testing.T) {
	cluster := ingesttest.Start(t)
	if err := errors.Join(importTogether(t, cluster, file(log(0, 100, withPort)), file(log(100, 200, withPort)))...); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster.State(), 200)
}

func TestAMarkAloneDoesNotShowThatItsFileHasPassed(t *testing.T) {
	cluster, short, grown := ingesttest.Start(t), file(log(0, 100, noPort)), file(log(0, 150, noPort))
	mustImport(t, cluster, short)
	// The grown one has placed its mark, and stopped before its second look.
	elsewhere := ingesttest.Start(t)
	mustImport(t, elsewhere, grown)
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for name := range elsewhere.State().Sources {
		if _, isMark := parseMark(name); isMark {
			sender := c.NewSender(name)
			o := sender.Send(t.Context(), new(wire.Encoder).Append(nil, wire.Header{Source: name, Run: run, CompleteBefore: start * 1e9}, nil))
			if sender.Close(); o.Err != nil {
				t.Fatal(o.Err)
			}
		}
	}
	_, err = importTexts(t, cluster, grown)
	wantAdvice(t, cluster, err)
	mustImport(t, cluster, short)
	if n := len(cluster.State().Flows); n != 100 {
		t.Errorf("the cluster has %d flows", n)
	}
}

package importer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

func mustImport(t *testing.T, cluster *ingesttest.Cluster, texts ...string) {
	t.Helper()
	if _, err := importTexts(t, cluster, texts...); err != nil {
		t.Fatal(err)
	}
}

func wantRefused(t *testing.T, cluster *ingesttest.Cluster, texts ...string) {
	t.Helper()
	if _, err := importTexts(t, cluster, texts...); err == nil || !strings.Contains(err.Error(), "would count twice") {
		t.Fatalf("got %v", err)
	}
}

func TestNoExcerptOfAnImportedFileCountsAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, rows := range [][]string{log(0, 3000, withPort), log(0, 3000, noPort), log(0, 3000, onePort), fractional(log(0, 3000, noPort), 0)} {
		cluster := ingesttest.Start(t)
		mustImport(t, cluster, file(rows))
		for range 10 {
			from := random.IntN(len(rows))
			stretch := rows[from : from+1+random.IntN(len(rows)-from)]
			wantRefused(t, cluster, file(stretch))
			wantRefused(t, cluster, file(stretch[:1]))
			wantRefused(t, cluster, file(stretch[:1], slices.DeleteFunc(slices.Clone(stretch[1:]), func(string) bool { return random.IntN(9) > 0 })))
		}
		wantRefused(t, cluster, file(rows[:100]))
		wantRefused(t, cluster, file(rows[2900:]))
		wantAllEnded(t, cluster.State(), len(rows))
	}
}

func TestOverlappingStretchesWithNoPortsAreRefused(t *testing.T) {
	a, b := file(log(0, 105, noPort)), file(log(55, 200, noPort))
	for _, order := range [][]string{{a, b}, {b, a}} {
		cluster := ingesttest.Start(t)
		wantRefused(t, cluster, order...)
		mustImport(t, cluster, order[0])
		wantRefused(t, cluster, order[1])
	}
}

func TestOtherCallsOfAnImportedFilesTimeCount(t *testing.T) {
	cluster, late := ingesttest.Start(t), log(2900, 2901, func(int) string { return "10.0.0.1,39999" })
	mustImport(t, cluster, file(log(0, 3000, withPort)))
	mustImport(t, cluster, file(log(100, 103, func(i int) string { return fmt.Sprint("10.0.0.9,", 40000+i) })))
	mustImport(t, cluster, file(log(500, 1500, func(i int) string { return withPort(i + 5000) })))
	mustImport(t, cluster, file(late, log(3000, 3100, withPort)))
	wantAllEnded(t, cluster.State(), 4104)
}

func TestAnExcerptOfFinalWindowsIsLeftToTheCluster(t *testing.T) {
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, file(log(0, 300, noPort)))
	cluster.FinalBefore = time.Unix(start+20, 0)
	wantRefused(t, cluster, file(log(110, 201, noPort)))
	mustImport(t, cluster, file(log(110, 200, noPort)))
}

func TestTwoLogsThatShareAStreamOfCallsBothCount(t *testing.T) {
	var logs [2][]string
	for i := range 540 {
		logs[i%2] = append(logs[i%2], fmt.Sprintf("%d,10.0.0.1,,10.0.0.2,443\n", start+i/9))
	}
	a, b, together, apart := file(logs[0]), file(logs[1]), ingesttest.Start(t), ingesttest.Start(t)
	mustImport(t, together, a, b)
	mustImport(t, apart, a)
	if _, err := importTexts(t, apart, b); !errors.Is(err, errMayRepeat) {
		t.Fatalf("got %v", err)
	}
	if _, err := importWith(t, apart, Options{Patience: time.Minute, Distinct: true}, b); err != nil {
		t.Fatal(err)
	}
	for _, cluster := range []*ingesttest.Cluster{together, apart} {
		mustImport(t, cluster, a)
		mustImport(t, cluster, b)
		wantAllEnded(t, cluster.State(), 540)
	}
}

func TestARepeatThatIsCertainIsRefusedThoughCalledDistinct(t *testing.T) {
	if _, err := importWith(t, ingesttest.Start(t), Options{Patience: time.Minute, Distinct: true}, file(log(0, 100, withPort)), file(log(0, 101, withPort))); !errors.Is(err, errRepeats) {
		t.Fatalf("got %v", err)
	}
}

func TestAFileThatSharesTimeWithOneOfAnEarlierReleaseIsRefused(t *testing.T) {
	cluster := ingesttest.Start(t)
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	h := wire.Header{Source: api.ImportPrefix + "0123-1", Run: run, Seq: 1, WatchingSince: (start + 10) * 1e9, Last: true}
	sender := c.NewSender(h.Source)
	defer sender.Close()
	if o := sender.Send(t.Context(), new(wire.Encoder).Append(nil, h, []wire.Flow{{Time: (start + 25) * 1e9, DstPort: 1}})); o.Err != nil {
		t.Fatal(o.Err)
	}
	for _, rows := range [][2]int{{100, 260}, {250, 260}, {0, 101}, {240, 400}} {
		wantRefused(t, cluster, file(log(rows[0], rows[1], withPort)))
	}
	mustImport(t, cluster, file(log(0, 100, withPort)), file(log(255, 400, withPort)))
	cluster.FinalBefore = time.Unix(start+20, 0)
	mustImport(t, cluster, file(log(100, 200, withPort)))
}

func TestALogMayGrowIfItsImportStoppedAmongTheLeases(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if len(a.Events) > 0 {
			f.Refuse = api.CodeForbidden
		}
		return f
	})
	if _, err := importTexts(t, cluster, leases, file(log(0, 100, withPort))); err == nil {
		t.Fatal("the import was not interrupted")
	}
	cluster.Inject(nil)
	mustImport(t, cluster, leases, file(log(0, 101, withPort)))
	wantRefused(t, cluster, leases, file(log(0, 100, withPort)))
	if n := len(cluster.State().Flows); n != 101 {
		t.Errorf("the cluster has %d flows", n)
	}
}

func TestAFileThatComesWhileAnImportSendsItsLeasesIsNoticed(t *testing.T) {
	cluster := ingesttest.Start(t)
	var other error
	overtake := sync.OnceFunc(func() { _, other = importTexts(t, cluster, file(log(0, 101, withPort))) })
	_, err := importWith(t, cluster, Options{Patience: time.Minute, OnSent: func(int) { overtake() }}, leases, file(log(0, 100, withPort)))
	if _, unfinished := errors.AsType[*Unfinished](err); !unfinished || !isRefusal(err) || other != nil || len(cluster.State().Flows) != 101 {
		t.Errorf("got %v and %v, and the cluster has %d flows", err, other, len(cluster.State().Flows))
	}
}

func TestAnExcerptOfSeveralImportedFilesIsRefused(t *testing.T) {
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, file(log(0, 3000, withPort)))
	mustImport(t, cluster, file(log(3000, 6000, withPort)))
	wantRefused(t, cluster, file(log(100, 103, withPort), log(5000, 5003, withPort)))
}

func TestAnExcerptIsRefusedBesideItsImportedFile(t *testing.T) {
	cluster, whole := ingesttest.Start(t), file(log(0, 3000, noPort))
	mustImport(t, cluster, whole)
	wantRefused(t, cluster, whole, file(log(1000, 1030, noPort)))
}

package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/records"
)

const (
	start  = 1714532400
	leases = "kind,time,address,workload,service\nacquire,1714532399,10.0.0.1,web-1,web\n"
)

func flows(n, port int) string {
	var b strings.Builder
	b.WriteString("time,src,dst\n")
	for i := range n {
		fmt.Fprintf(&b, "%d,10.0.0.1:1,10.0.0.2:%d\n", start+i, port)
	}
	return b.String()
}

func importTexts(t *testing.T, cluster *ingesttest.Cluster, texts ...string) (Result, error) {
	t.Helper()
	return importWith(t, cluster, Options{Patience: time.Minute}, texts...)
}

func importWith(t *testing.T, cluster *ingesttest.Cluster, opts Options, texts ...string) (Result, error) {
	t.Helper()
	var paths []string
	for _, text := range texts {
		paths = append(paths, filepath.Join(t.TempDir(), "file"))
		if err := os.WriteFile(paths[len(paths)-1], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return importPaths(t, cluster, opts, paths...)
}

func importPaths(t *testing.T, cluster *ingesttest.Cluster, opts Options, paths ...string) (Result, error) {
	t.Helper()
	set, err := records.Load(t.Context(), paths, nil, records.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	return Import(t.Context(), c, set, opts)
}

func carriesData(a ingesttest.Attempt) bool { return len(a.Flows)+len(a.Events) > 0 }

func wantAllEnded(t *testing.T, cluster *ingesttest.Cluster, flows int) {
	t.Helper()
	if state := cluster.State(); len(state.Flows) != flows || len(state.Broken) > 0 {
		t.Fatalf("the cluster has %d flows, want %d; broken promises: %q", len(state.Flows), flows, state.Broken)
	}
	if left := holding(cluster); len(left) > 0 {
		t.Errorf("%q still hold the watermarks", left)
	}
}

func TestTheWatermarksAreHeldUntilAllIsIn(t *testing.T) {
	cluster := startCluster(t)
	var taken []int
	cluster.OnImport = func(r api.ImportRequest) {
		if taken = append(taken, len(cluster.State().Taken)); !r.Finish && r.HoldAt.Unix() != start-1 || len(r.Imports) != 3 {
			t.Errorf("the request is %+v", r)
		}
	}
	got, err := importTexts(t, cluster, flows(90_000, 80), leases, flows(5, 81))
	if err != nil || got.Flows[client.Saved]+got.Flows[client.Duplicate] != 90_005 || got.Events != 1 {
		t.Fatalf("got %+v, %v", got, err)
	}
	wantAllEnded(t, cluster, 90_005)
	if want := []int{0, len(cluster.State().Taken)}; !slices.Equal(slices.Compact(taken), want) {
		t.Errorf("it began and finished after %v requests, want %v", taken, want)
	}
}

func TestAnImportSpeaksForNoOtherSource(t *testing.T) {
	cluster := startCluster(t)
	mustImport(t, cluster, `{"source":"sched","kind":"acquire","time":"2027-01-05T03:00:00Z","address":"10.0.0.1","workload":"cart-1","service":"cart"}`)
	if a := cluster.State().Taken; len(a) != 1 || a[0].Source != "sched" || !a[0].EventsOnly || a[0].Last || a[0].CompleteBefore != 0 {
		t.Errorf("it sent %+v", a)
	}
}

func TestImportStartsOverAtAClusterThatReplacesTheFirst(t *testing.T) {
	for events, texts := range [][]string{{flows(90_000, 80)}, {flows(90_000, 80), leases}} {
		cluster := startCluster(t)
		var once sync.Once
		got, err := importWith(t, cluster, Options{Patience: time.Minute, OnSent: func(int) { once.Do(cluster.Replace) }}, texts...)
		state := cluster.State()
		if err != nil || got.Flows[client.Saved]+got.Flows[client.Duplicate] != 90_000 || len(state.Events) < events {
			t.Fatalf("got %+v, %v, and the cluster has %d events", got, err, len(state.Events))
		}
		wantAllEnded(t, cluster, 90_000)
	}
}

func TestFileCountsOnceBesideOtherFiles(t *testing.T) {
	cluster := startCluster(t)
	if _, err := importTexts(t, cluster, flows(10, 80)); err != nil {
		t.Fatal(err)
	}
	got, err := importTexts(t, cluster, leases, flows(5, 81), strings.ReplaceAll(flows(10, 80), ",", ";"))
	if err != nil || got.Flows[client.Duplicate] < 10 {
		t.Fatalf("got %+v, %v", got, err)
	}
	wantAllEnded(t, cluster, 15)
}

func TestFailedImportKeepsItsHoldAndIsResumed(t *testing.T) {
	cluster := startCluster(t)
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if len(a.Flows) == 5 {
			f.Refuse = api.CodeForbidden
		}
		return f
	})
	_, err := importTexts(t, cluster, leases, flows(10, 80), flows(5, 81))
	unfinished, ok := errors.AsType[*Unfinished](err)
	if !ok {
		t.Fatalf("got %v", err)
	}
	if !slices.Contains(holding(cluster), unfinished.Source) || !strings.Contains(unfinished.Advice(), unfinished.Source) {
		t.Errorf("%q hold, and the advice is %q", holding(cluster), unfinished.Advice())
	}
	cluster.Inject(nil)
	if _, err := importTexts(t, cluster, flows(5, 81), flows(10, 80), leases); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster, 15)
}

func TestLateAndRefusedRecordsAreReported(t *testing.T) {
	cluster := startCluster(t)
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
		if len(a.Flows) == 5 {
			return ingesttest.Fault{Refuse: api.CodeExpired}
		}
		return ingesttest.Fault{Late: carriesData(a)}
	})
	got, err := importTexts(t, cluster, leases, flows(1200, 80), flows(5, 81))
	if err != nil || got.Refusal == nil {
		t.Fatalf("got %+v, %v", got, err)
	}
	wantAllEnded(t, cluster, 0)
	var out strings.Builder
	got.Print(&out)
	for _, want := range []string{"Imported 0 flows", "LATE: 1,200 more flows", "TOO LATE: 1 of", "REFUSED: 5 flows"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
}

func TestLeasesOlderThanHistorySendNothingAndLeaveNoHold(t *testing.T) {
	cluster := startCluster(t)
	cluster.ExpiredBefore = time.Unix(start, 0)
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if len(a.Events) > 0 {
			f.Refuse = api.CodeExpired
		}
		return f
	})
	_, err := importTexts(t, cluster, leases, flows(10, 80))
	if _, unfinished := errors.AsType[*Unfinished](err); unfinished || api.CodeOf(err) != api.CodeExpired {
		t.Fatalf("got %v", err)
	}
	wantAllEnded(t, cluster, 0)
}

func TestAQuestionThatHangsIsAskedAgain(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	im, tries := &importer{Options: Options{Patience: 30 * time.Second}}, 0
	if err := im.insist(t.Context(), "ask", func(ctx context.Context) error {
		if tries++; tries == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}); err != nil {
		t.Fatal(err)
	}
}

func TestFlowsThatWereRefusedAsTooOldMayComeAgain(t *testing.T) {
	cluster := startCluster(t)
	cluster.ExpiredBefore = time.Unix(start+1, 0)
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
		if len(a.Flows) > 0 && a.Flows[0].Time < cluster.ExpiredBefore.UnixNano() {
			return ingesttest.Fault{Refuse: api.CodeExpired}
		}
		return ingesttest.Fault{}
	})
	for _, first := range []int{0, 10} {
		if _, err := importTexts(t, cluster, file(log(first, 100, withPort))); err != nil {
			t.Fatal(err)
		}
	}
	wantAllEnded(t, cluster, 90)
}

package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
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
)

func TestAnInterruptedImportsHoldsEndThoughItsFilesHaveGrown(t *testing.T) {
	first := file(log(0, 100, withPort))
	for name, tc := range map[string]struct {
		stopsAt func(ingesttest.Attempt) bool
		again   []string
	}{
		"among the events": {carriesData, []string{leases, file(log(0, 101, withPort))}},
		"among the flows":  {func(a ingesttest.Attempt) bool { return len(a.Flows) > 0 }, []string{leases, first, file(log(100, 101, withPort))}},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t)
			cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
				if tc.stopsAt(a) {
					f.Refuse = api.CodeForbidden
				}
				return f
			})
			if _, err := importTexts(t, cluster, leases, first); err == nil {
				t.Fatal("the import was not interrupted")
			}
			cluster.Inject(nil)
			mustImport(t, cluster, tc.again...)
			wantAllEnded(t, cluster, 101)
		})
	}
}

func TestAnImportIsFinishedThoughALogOfTwoNetworksHasGrown(t *testing.T) {
	rows := func(n, step int) string {
		text := "time,src_ip,src_port,dst_ip,dst_port,network,local\n"
		for i := 0; i < n; i += step {
			text += fmt.Sprintf("%d,%s,10.0.0.2,443,%s,10.0.0.0/16\n", start+i, withPort(i), []string{"east", "west"}[i%2])
		}
		return text
	}
	cluster, half := startCluster(t), startCluster(t)
	interrupt(t, cluster, leases, rows(100, 1))
	mustImport(t, cluster, leases, rows(110, 1))
	wantAllEnded(t, cluster, 110)
	interrupt(t, half, leases, rows(100, 1))
	mustImport(t, half, leases, rows(110, 2))
	if left := holding(half); len(left) != 1 {
		t.Errorf("%q hold the other network's windows", left)
	}
}

func TestAnImportIsFinishedThoughHistoryHasMovedOn(t *testing.T) {
	cluster, text := startCluster(t), flows(20_005, 80)
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
		if len(a.Flows) > 0 {
			return ingesttest.Fault{Refuse: api.CodeUnavailable}
		}
		return ingesttest.Fault{}
	})
	if _, err := importWith(t, cluster, Options{Patience: time.Second}, text); err == nil {
		t.Fatal("the import was not interrupted")
	}
	cluster.Inject(nil)
	cluster.ExpiredBefore = time.Unix(start+1, 0)
	if _, err := importTexts(t, cluster, text); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster, 20_005)
}

func TestOnlyAnImportOfItsFlowsEndsAHold(t *testing.T) {
	cluster := startCluster(t)
	interrupt(t, cluster, leases, file(log(0, 100, withPort)))
	got := mustImportWith(t, cluster, Options{}, leases, file(log(200, 300, withPort)))
	// This one even begins with the same row. The open import covers nothing, so nothing can be skipped.
	refused, err := importWith(t, cluster, Options{Patience: time.Minute, SkipCovered: true}, leases, file(log(0, 1, withPort), log(100, 150, withPort)))
	if left := holding(cluster); len(left) != 1 || !slices.Equal(got.Holding, left) || !slices.Equal(refused.Holding, left) || !errors.Is(err, errMayRepeat) {
		t.Errorf("%q hold, and the results name %q and %q, with %v", left, got.Holding, refused.Holding, err)
	}
	mustImport(t, cluster, leases, file(log(0, 110, withPort)))
	wantAllEnded(t, cluster, 210)
}

func TestOnlyTheSameEventsOrTheSameFileEndALeaseHold(t *testing.T) {
	cluster, path, other := startCluster(t), filepath.Join(t.TempDir(), "leases.csv"), strings.ReplaceAll(leases, "10.0.0.1", "10.0.1.0/24")
	load := func(text string) (Result, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return importPaths(t, cluster, Options{Patience: time.Minute}, path)
	}
	cluster.Inject(func(ingesttest.Attempt) ingesttest.Fault { return ingesttest.Fault{Refuse: api.CodeForbidden} })
	if _, err := load(leases); err == nil {
		t.Fatal("the import was not interrupted")
	}
	cluster.Inject(nil)
	if mustImport(t, cluster, other, flows(10, 80)); len(holding(cluster)) != 1 {
		t.Fatalf("after another file, %q hold", holding(cluster))
	}
	if got, err := load(other); err != nil || len(got.Replaced) != 1 {
		t.Fatalf("got %+v, %v", got, err)
	}
	wantAllEnded(t, cluster, 10)
}

func TestALogThatGrewSinceAnInterruptedImportFinishesIt(t *testing.T) {
	for _, opts := range []Options{{Patience: time.Minute}, {Patience: time.Minute, SkipCovered: true}} {
		cluster := startCluster(t)
		if opts.SkipCovered {
			mustImport(t, cluster, file(log(30, 50, withPort)[1:], log(30, 31, withPort)))
		}
		cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
			if len(a.Flows) > 0 {
				f = ingesttest.Fault{Save: true, Refuse: api.CodeForbidden}
			}
			return f
		})
		if _, err := importWith(t, cluster, opts, file(log(0, 105, withPort))); err == nil {
			t.Fatal("the import was not interrupted")
		}
		cluster.Inject(nil)
		mustImportWith(t, cluster, opts, file(log(0, 120, withPort)))
		wantAllEnded(t, cluster, 120)
	}
}

func TestAFileThatComesWhileAnImportSendsItsLeasesCountsOnce(t *testing.T) {
	cluster := startCluster(t)
	overtake := sync.OnceFunc(func() { mustImport(t, cluster, file(log(0, 101, withPort))) })
	mustImportWith(t, cluster, Options{OnSent: func(int) { overtake() }}, leases, file(log(0, 100, withPort)))
	wantAllEnded(t, cluster, 101)
}

func TestALogThatGrewSinceItsImportStoppedAmongTheLeasesCountsOnceInEitherLength(t *testing.T) {
	cluster := startCluster(t)
	interrupt(t, cluster, leases, file(log(0, 100, withPort)))
	for _, rows := range []int{101, 100} {
		mustImport(t, cluster, leases, file(log(0, rows, withPort)))
		wantAllEnded(t, cluster, 101)
	}
}

func TestAnImportOfCapturesIsFinishedOnlyWithThoseCaptures(t *testing.T) {
	a, b, c := capture(0, 100, time.Millisecond), capture(50, 150, 0), capture(20, 170, -time.Millisecond)
	cluster := startCluster(t)
	interrupt(t, cluster, leases, a, b)
	for _, texts := range [][]string{{leases, a}, {leases, a, b, c}} {
		got, err := importTexts(t, cluster, texts...)
		if left := holding(cluster); !errors.Is(err, errMayRepeat) || len(left) != 1 || !slices.Equal(got.Holding, left) {
			t.Errorf("%q hold, and the result names %q, with %v", left, got.Holding, err)
		}
	}
	mustImport(t, cluster, leases, a, b)
	wantAllEnded(t, cluster, 150)
}

func TestLeasesThatExpireAsTheirHoldIsPlacedSendNothingUntilTheyAreMended(t *testing.T) {
	cluster, path := startCluster(t), filepath.Join(t.TempDir(), "file")
	load := func(leases string) error {
		if err := errors.Join(os.WriteFile(path, []byte(leases), 0o600), os.WriteFile(path+".flows", []byte(flows(10, 80)), 0o600)); err != nil {
			t.Fatal(err)
		}
		_, err := importPaths(t, cluster, Options{Patience: time.Minute}, path, path+".flows")
		return err
	}
	cluster.OnImport = func(api.ImportRequest) { cluster.ExpiredBefore = time.Unix(start, 0) }
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if len(a.Events) > 0 && a.Events[0].Time.Unix() < start {
			f.Refuse = api.CodeExpired
		}
		return f
	})
	unfinished, ok := errors.AsType[*Unfinished](load(leases))
	if !ok || !strings.Contains(unfinished.Advice(), "Mend the lease rows") || len(cluster.State().Taken) > 0 {
		t.Fatalf("got %v, and the cluster has taken %+v", unfinished, cluster.State().Taken)
	}
	if err := load(strings.Replace(leases, "1714532399", "1714532400", 1)); err != nil {
		t.Fatal(err)
	}
	wantAllEnded(t, cluster, 10)
}

func TestAbandoningAFlowHoldOfAnEarlierReleaseMarksItsWindows(t *testing.T) {
	hold := api.Source{Name: "import-0123456789ab-hold-30-ff", Kind: api.FlowSource, State: api.SourceActive, Progress: time.Unix(1714532400, 0)}
	gaps := make(chan []api.ImportGap, 1)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var req api.ImportRequest
		if r.Method == http.MethodPost && r.URL.Path == api.ImportsPath && json.NewDecoder(r.Body).Decode(&req) == nil && req.Check() == nil {
			gaps <- req.Gaps
		}
		_ = json.NewEncoder(w).Encode(api.ImportsAnswer{Sources: []api.Source{hold}})
	}))
	defer node.Close()
	c, err := client.New(client.Config{Nodes: []string{node.Listener.Addr().String()}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := Abandon(t.Context(), c, hold.Name); err != nil || len(gaps) == 0 {
		t.Fatalf("nothing was marked: %v", err)
	}
	if got := <-gaps; len(got) != 1 || !got[0].First.Equal(hold.Progress) || got[0].Lost == 0 {
		t.Errorf("the gaps are %+v", got)
	}
}

func TestALogsImportIsFinishedThoughItsSavedBatchesHaveAnotherForm(t *testing.T) {
	cluster, path := startCluster(t), filepath.Join(t.TempDir(), "log")
	body := fmt.Sprintf(`{"source":"p","run":"r","seq":1,"requests":[{"time":%q,"src":"10.0.0.1:1","dst":"10.0.0.2:443","status":502}]}`+"\n", stamp(time.Unix(start, 0)))
	if err := os.WriteFile(path, []byte(body), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, fault := range []ingesttest.Fault{{Save: true, Refuse: api.CodeForbidden}, {Refuse: api.CodeConflict}} {
		cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault {
			return map[bool]ingesttest.Fault{true: fault}[a.Seq > 0]
		})
		if _, err := importPaths(t, cluster, Options{Patience: time.Minute}, path); (err == nil) == fault.Save {
			t.Fatalf("with %+v, got %v", fault, err)
		}
	}
	if left := holding(cluster); len(left) > 0 {
		t.Errorf("%q hold", left)
	}
}

package importer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// requestsAt returns a log with a request at each of some milliseconds, and the status that a function gives each.
func requestsAt(ms []int, status func(n int) int) string {
	var all []string
	for n, at := range ms {
		all = append(all, fmt.Sprintf(`{"time":%q,"src":"10.0.0.1:0","dst":"10.0.0.2:443","status":%d}`, time.UnixMilli(start*1000+int64(at)).UTC().Format(time.RFC3339Nano), status(n)))
	}
	return `{"source":"p","run":"r","seq":1,"requests":[` + strings.Join(all, ",") + "]}\n"
}

// One release imports a log a few times as it grows, and the next reads some lines otherwise. It reads those with which a run begins alike.
func TestAGrowingAccessLogCountsEachLineOnceThoughItsReadingChanges(t *testing.T) {
	for seed := range uint64(3 * *seeds) {
		r, path := rand.New(rand.NewPCG(seed, 0)), filepath.Join(t.TempDir(), "log")
		j, every, upgrade := job{t: t, cluster: startCluster(t)}, []int{1, 7, 40}[seed%3], 1+r.IntN(4)
		var ms []int
		saved, alike := 0, map[int]bool{}
		for run := range 7 {
			alike[len(ms)], alike[len(ms)+1] = true, true
			for range 2 + r.IntN(20) {
				ms = append(ms, 100*len(ms)+r.IntN(100))
			}
			if run == 6 {
				path += ".1"
			}
			j.save(path, requestsAt(ms, func(n int) int {
				return map[bool]int{false: 200, true: 502}[run >= upgrade && n%every == every-1 && !alike[n]]
			}))
			got, err := importPaths(t, j.cluster, Options{Patience: time.Minute, More: run < 6, Distinct: seed%2 == 0}, path)
			if saved += got.Flows[client.Saved]; err != nil || saved != len(ms) {
				t.Fatalf("seed %d, run %d: %d of %d lines are saved: %v", seed, run, saved, len(ms), err)
			}
		}
	}
}

func TestAnotherAccessLogIsNotKnownByItsTimesAndPath(t *testing.T) {
	for _, distinct := range []bool{false, true} {
		j, path := job{t: t, cluster: startCluster(t)}, filepath.Join(t.TempDir(), "log")
		for n, replica := range []string{"10.0.0.2", "10.0.0.3"} {
			j.save(path, strings.ReplaceAll(requestsAt([]int{0, 1000, 2000}, func(int) int { return 200 }), "10.0.0.2", replica))
			if _, err := importPaths(t, j.cluster, Options{Patience: time.Minute, More: true, Distinct: distinct}, path); errors.Is(err, errMayRepeat) != (n == 1) {
				t.Errorf("for the log of %s, got %v", replica, err)
			}
		}
	}
}

func TestLinesThatARereadLogMayHaveGainedAtItsLastInstantAreMarked(t *testing.T) {
	for _, grown := range [][]int{{0, 1, 2, 2, 3}, {0, 1, 2, 2, 2, 3}} {
		cluster, path, marked := startCluster(t), filepath.Join(t.TempDir(), "log"), false
		cluster.OnImport = func(r api.ImportRequest) {
			marked = marked || slices.ContainsFunc(r.Gaps, func(g api.ImportGap) bool { return g.Lost > 0 })
		}
		for status, ms := range [][]int{grown[:4], grown} {
			err := os.WriteFile(path, []byte(requestsAt(ms, func(n int) int { return 200 + status*(n/2) })), 0o600)
			if _, importErr := importPaths(t, cluster, Options{Patience: time.Minute, More: true}, path); errors.Join(err, importErr) != nil {
				t.Fatal(err, importErr)
			}
		}
		if marked != (len(grown) == 6) {
			t.Errorf("with lines at %v, it is marked: %v", grown, marked)
		}
	}
}

func TestAnAccessLogThatHasGainedEarlierLinesIsRefused(t *testing.T) {
	for _, distinct := range []bool{false, true} {
		j, path := job{t: t, cluster: startCluster(t)}, filepath.Join(t.TempDir(), "log")
		for n, ms := range [][]int{{1, 2, 4, 5}, {1, 2, 3, 4, 5, 6}} {
			j.save(path, requestsAt(ms, func(int) int { return 200 }))
			if _, err := importPaths(t, j.cluster, Options{Patience: time.Minute, More: true, Distinct: distinct}, path); errors.Is(err, errMayRepeat) != (n == 1) {
				t.Errorf("with lines at %v, got %v", ms, err)
			}
		}
	}
}

// At first no line has an internal redirect, which is as release 0.6.0 read them.
func TestAnUnfinishedImportOfAnAccessLogIsFinishedThoughItsReadingChanges(t *testing.T) {
	j, path := job{t: t, cluster: startCluster(t)}, filepath.Join(t.TempDir(), "log")
	c, err := client.New(client.Config{Nodes: j.cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	load := func(lines int, odd string) (Result, error) {
		var text strings.Builder
		for n := range lines {
			fmt.Fprintf(&text, "leasemap=\"%d.001 0.001 10.0.0.1 10.0.0.2 80 200 files %s | - - - -\"\n", start+n, []string{odd, "10.0.0.4:80 | 200"}[min((n+3)%5, 1)])
		}
		j.save(path, text.String())
		set, err := records.Load(t.Context(), []string{path}, nil, records.Options{Logs: []string{path}, LogFormat: "nginx"})
		if err != nil {
			t.Fatal(err)
		}
		defer set.Close()
		return Import(t.Context(), c, set, Options{Patience: time.Minute, More: lines < 30})
	}
	_, first := load(10, "10.0.0.4:80 | 200")
	j.cluster.Inject(func(ingesttest.Attempt) ingesttest.Fault { return ingesttest.Fault{Refuse: api.CodeForbidden} })
	_, second := load(20, "10.0.0.4:80 | 200")
	j.cluster.Inject(nil)
	got, err := load(30, "10.0.0.3:80 : 10.0.0.4:80 | 200 : 200")
	if first != nil || second == nil || err != nil || got.Flows[client.Saved] != 10+12 || len(holding(j.cluster)) > 0 {
		t.Errorf("it saved %v, and %q hold, after %v, %v and %v", got.Flows, holding(j.cluster), first, second, err)
	}
}

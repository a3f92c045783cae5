package importer

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func uncompared(a ingesttest.Attempt) (f ingesttest.Fault) {
	if carriesData(a) {
		f.Refuse = api.CodeConflict
	}
	return f
}

func TestAnImportIsFinishedThoughItsFinalBatchesCannotBeCompared(t *testing.T) {
	cluster, text := startCluster(t), file(log(0, 100, withPort))
	interruptAt(t, cluster, Options{}, filepath.Join(t.TempDir(), "log"), text)
	cluster.Inject(uncompared)
	if _, err := importTexts(t, cluster, text); api.CodeOf(err) != api.CodeConflict {
		t.Fatalf("in open windows, got %v", err)
	}
	cluster.FinalBefore = time.Unix(start+20, 0)
	mustImport(t, cluster, text)
	wantAllEnded(t, cluster, 100)
	if _, err := importTexts(t, cluster, file(log(100, 200, withPort))); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("for a new import, got %v", err)
	}
}

func TestAFileWithLateRowsIsNotSentAgainAfterARestore(t *testing.T) {
	cluster, text := startCluster(t), file(log(0, 100, withPort))
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault { return ingesttest.Fault{Late: carriesData(a)} })
	mustImport(t, cluster, text)
	cluster.Restore(time.Unix(start+20, 0))
	if got := mustImportWith(t, cluster, Options{}, text); got.Flows[client.Late] != 100 || got.Flows[client.Duplicate] != 0 || len(cluster.State().Taken) > 0 {
		t.Errorf("got %+v after %d requests", got, len(cluster.State().Taken))
	}
}

func TestALogThatWasImportedRepeatedlyIsKnownWhileItsImportsExpire(t *testing.T) {
	scratch, cluster, path, opts := startCluster(t), startCluster(t), filepath.Join(t.TempDir(), "log"), Options{Distinct: true}
	mixed := func(rows int) string { // Its rows with no port come first, so no digest finds it once it has grown.
		text := firewallHeader
		for n := range rows {
			text += firewallRow(n/10, "a", n%2*(40000+n), "tcp,allow")
		}
		return text
	}
	for _, rows := range []int{400, 100, 200, 300} { // Release 0.5.0 took a log for new, as this one does its shorter copy.
		mustImportWith(t, scratch, opts, mixed(rows))
	}
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	all := scratch.Imports().Imports
	for _, finish := range []bool{false, true} {
		request := api.ImportRequest{Source: commandPrefix + "old", Feed: all[0].Feed, HoldAt: all[0].First, Imports: slices.Concat(all[1:], all[:1]), Finish: finish}
		if err := c.Post(t.Context(), api.ImportsPath, request, nil); err != nil {
			t.Fatal(err)
		}
	}
	for n := 1; n < 5; n++ {
		cluster.Expire(time.Unix(int64(start+10*n), 0))
		if err := importAt(t, cluster, opts, path, mixed(400+100*n)); err != nil {
			t.Fatal(err)
		}
		wantAllEnded(t, cluster, 100*n)
	}
}

func TestLateRowsAreReportedAgainThoughTheirBatchesCannotBeCompared(t *testing.T) {
	cluster, text := startCluster(t), file(log(0, 100, withPort))
	cluster.Inject(func(a ingesttest.Attempt) ingesttest.Fault { return ingesttest.Fault{Late: carriesData(a)} })
	mustImport(t, cluster, text)
	cluster.FinalBefore = time.Unix(start+20, 0)
	cluster.Inject(uncompared)
	if got := mustImportWith(t, cluster, Options{}, text); got.Flows[client.Late] != 100 || got.Flows[client.Duplicate] != 0 {
		t.Errorf("got %+v", got)
	}
}

package importer

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
	"github.com/leasemap/leasemap/wire"
)

// Release 0.4.1 gives these names to its import of leases and log(0, 100, withPort). Earlier ones use only the first and the last.
const (
	oldLeaseHold = "import-036e0d8d7de0"
	oldFlowHold  = oldLeaseHold + "-hold-100-7a127fc0af5c625c"
	oldTraits    = "import-cf9279e313eda7c0a34fea33-has-100-FU3KLSNDAAZ5-o-SpOac00VkeaeK9rkuZpIjWhkvhRwwA0xA1qY9sugUA4OVBIj7LFwD6VlokPssXAAIA" // Cut short.
	oldBatches   = "import-cf9279e313eda7c0a34fea33-1"
)

// leaveAsFormerly sends a request from each source. That of oldBatches has the log's flows.
func leaveAsFormerly(t *testing.T, last bool, names ...string) *ingesttest.Cluster {
	t.Helper()
	cluster, elsewhere := startCluster(t), startCluster(t)
	mustImport(t, elsewhere, file(log(0, 100, withPort)))
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, err = c.SendLeases(t.Context(), api.LeaseRequest{Source: oldLeaseHold, CompleteBefore: time.Unix(start-1, 0), Last: last})
	for _, name := range names {
		h := wire.Header{Source: name, Run: run, CompleteBefore: (start - 1) * 1e9, WatchingSince: start * 1e9, Last: last}
		var flows []wire.Flow
		if name == oldBatches {
			h.Seq, flows = 1, elsewhere.State().Flows
		}
		sender := c.NewSender(name)
		err = cmp.Or(err, sender.Send(t.Context(), new(wire.Encoder).Append(nil, h, flows)).Err)
		sender.Close()
	}
	if err != nil {
		t.Fatal(err)
	}
	return cluster
}

func TestAnEarlierReleasesImportIsKnown(t *testing.T) {
	for _, names := range [][]string{{oldBatches}, {oldFlowHold, oldTraits, oldBatches}} {
		cluster := leaveAsFormerly(t, true, names...)
		for _, rows := range [][2]int{{0, 1}, {20, 60}, {99, 100}, {90, 200}} {
			wantRefused(t, cluster, file(log(rows[0], rows[1], withPort)))
		}
		if got := mustImportWith(t, cluster, Options{}, file(log(0, 100, withPort))); got.Flows[client.Duplicate] != 100 {
			t.Errorf("got %+v", got)
		}
		mustImport(t, cluster, file(log(100, 200, withPort)))
		wantAllEnded(t, cluster, 200)
	}
}

func TestAnEarlierReleasesImportMayGrowWithinItsLastSecondIfItsLengthIsKnown(t *testing.T) {
	grown := file(log(0, 100, withPort), log(95, 120, onePort))
	wantRefused(t, leaveAsFormerly(t, true, oldBatches), grown)
	cluster := leaveAsFormerly(t, true, oldTraits, oldBatches)
	mustImport(t, cluster, grown)
	wantAllEnded(t, cluster, 125)
}

// endAll ends every hold, as giving them up does.
func endAll(t *testing.T, cluster *ingesttest.Cluster) {
	t.Helper()
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for _, s := range cluster.Imports().Sources {
		if s.Kind == api.LeaseSource {
			_, err = c.SendLeases(t.Context(), api.LeaseRequest{Source: s.Name, Last: true})
		} else {
			sender := c.NewSender(s.Name)
			err = sender.Send(t.Context(), new(wire.Encoder).Append(nil, wire.Header{Source: s.Name, Run: run, Last: true}, nil)).Err
			sender.Close()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnEarlierReleasesUnfinishedCommandIsNotContinued(t *testing.T) {
	for _, names := range [][]string{{}, {oldBatches}, {oldFlowHold}, {oldFlowHold, oldTraits}, {oldFlowHold, oldTraits, oldBatches}} {
		cluster := leaveAsFormerly(t, false, names...)
		before := len(cluster.State().Taken)
		got, err := importTexts(t, cluster, leases, file(log(0, 100, withPort)))
		if err == nil || !strings.Contains(err.Error(), "give up each") || len(cluster.State().Taken) != before || !slices.Equal(got.Holding, holding(cluster)) {
			t.Fatalf("%q: got %v, with the holds %q", names, err, got.Holding)
		}
		endAll(t, cluster)
		mustImport(t, cluster, leases, file(log(0, 100, withPort)), file(log(400, 500, withPort)))
		wantAllEnded(t, cluster, 200)
	}
}

func TestAFileOfOneInstantFromAnEarlierReleaseMayNotGrow(t *testing.T) {
	cluster := startCluster(t)
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	h := wire.Header{Source: api.ImportPrefix + "0123-1", Run: run, Seq: 1, WatchingSince: start * 1e9, Last: true}
	sender := c.NewSender(h.Source)
	defer sender.Close()
	if o := sender.Send(t.Context(), new(wire.Encoder).Append(nil, h, []wire.Flow{{Time: start * 1e9, DstPort: 1}})); o.Err != nil {
		t.Fatal(o.Err)
	}
	wantRefused(t, cluster, file(log(0, 20, withPort)))
}

func TestAFileThatSharesTimeWithOneOfAnEarlierReleaseIsRefused(t *testing.T) {
	cluster := startCluster(t)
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
	for _, rows := range [][2]int{{100, 260}, {250, 260}, {0, 101}, {240, 400}, {255, 400}} {
		wantRefused(t, cluster, file(log(rows[0], rows[1], withPort)))
	}
	mustImport(t, cluster, file(log(0, 100, withPort)), file(log(260, 400, withPort)))
	cluster.FinalBefore = time.Unix(start+20, 0)
	mustImport(t, cluster, file(log(100, 200, withPort)))
}

func TestAnUnfinishedLogThatAnEarlierReleaseReadOtherwiseIsRefused(t *testing.T) {
	cluster := startCluster(t)
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	// Release 0.4.1 gave formerLog this digest.
	h := wire.Header{Source: api.ImportPrefix + "21e1d1e1cc99c215165be4ed-1", Run: run, Seq: 1, WatchingSince: start * 1e9}
	sender := c.NewSender(h.Source)
	defer sender.Close()
	if o := sender.Send(t.Context(), new(wire.Encoder).Append(nil, h, []wire.Flow{{Time: (start + 1) * 1e9, DstPort: 1}})); o.Err != nil {
		t.Fatal(o.Err)
	}
	for _, distinct := range []bool{false, true} {
		if _, err := importWith(t, cluster, Options{Patience: time.Minute, Distinct: distinct}, formerLog); !errors.Is(err, errMayRepeat) || len(cluster.State().Flows) != 1 {
			t.Errorf("got %v", err)
		}
	}
}

func TestATermIsNotImportedUncheckedAfterAnEarlierReleasesLeases(t *testing.T) {
	cluster := leaveAsFormerly(t, true)
	cluster.HistoryRefusal = api.Errorf(api.CodeForbidden, "this token can't read")
	_, err := importTexts(t, cluster, "start,end,address,workload,service\n1714532399,1714536000,10.0.0.1,web-1,web\n", flows(10, 80))
	if err == nil || !strings.Contains(err.Error(), "admin token") || len(cluster.State().Flows) > 0 {
		t.Errorf("got %v", err)
	}
}

package importer

import (
	"errors"
	"fmt"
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
	"github.com/leasemap/leasemap/wire"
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
			cluster := ingesttest.Start(t)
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
			wantAllEnded(t, cluster.State(), 101)
		})
	}
}

func TestAFileIsKnownWhateverRangesItsNetworkHas(t *testing.T) {
	in := func(network, local string) string {
		return "time,src,dst,network,local\n" + fmt.Sprintf("%d.5,10.0.0.1:40000,192.0.2.1:443,%s,%s\n", start, network, local)
	}
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, in("east", "10.0.0.0/16"))
	wantRefused(t, cluster, in("east", "10.0.0.0/16 10.96.0.0/12"))
	mustImport(t, cluster, in("west", "10.0.0.0/16"))
}

func TestAnExcerptOfTwoFilesIsRefusedBesideThem(t *testing.T) {
	rows := fractional(log(0, 1000, noPort), 0)
	wantRefused(t, ingesttest.Start(t), file(rows[:500]), file(rows[500:]), file(rows[100:102], rows[700:720]))
}

func TestAFlowOfAFinalWindowDoesNotProveAFileNew(t *testing.T) {
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, file(log(1000, 4000, withPort)))
	cluster.FinalBefore = time.Unix(start+100, 0)
	wantRefused(t, cluster, file(log(10, 12, withPort), log(2000, 2002, withPort)))
}

func TestTheLogsOfManyMachinesAllCount(t *testing.T) {
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, file(log(0, 20_000, func(i int) string { return fmt.Sprintf("10.1.%d.%d,40000", i/250, i%250) })))
	for machine := range 5 {
		mustImport(t, cluster, file(log(500, 501, func(int) string { return fmt.Sprintf("10.2.0.%d,40000", machine) })))
	}
}

func TestLogsWithAnEqualRowInTheSecondOfTheirCutMayBeCalledDistinct(t *testing.T) {
	cluster, next := ingesttest.Start(t), file(log(105, 106, onePort), log(106, 200, withPort))
	mustImport(t, cluster, file(log(0, 105, onePort)))
	if _, err := importTexts(t, cluster, next); !errors.Is(err, errMayRepeat) {
		t.Fatalf("got %v", err)
	}
	if _, err := importWith(t, cluster, Options{Patience: time.Minute, Distinct: true}, next); err != nil {
		t.Fatal(err)
	}
}

func TestAFileOfOneInstantFromAnEarlierReleaseMayNotGrow(t *testing.T) {
	cluster := ingesttest.Start(t)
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

// pooled has the events of some connections, one a second. Only their first shows who called.
func pooled(first, end, connections int) (text string) {
	for second := first; second < end; second++ {
		events := capture(0, connections, time.Duration(second)*time.Second)
		if second > 0 {
			events = strings.ReplaceAll(events, "SYN", "ACK")
		}
		text += events
	}
	return text
}

func TestAnExcerptOfACaptureIsRefused(t *testing.T) {
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, pooled(0, 60, 200))
	for _, seconds := range [][2]int{{13, 30}, {23, 25}, {55, 58}} {
		wantRefused(t, cluster, pooled(seconds[0], seconds[1], 200))
	}
}

func TestACaptureThatNeedsAnImportedOneIsNotDropped(t *testing.T) {
	high := func(text string) string { return strings.ReplaceAll(text, ":80,", ":50051,") }
	cluster, a, b := ingesttest.Start(t), high(pooled(0, 25, 1)), high(pooled(25, 60, 1))
	mustImport(t, cluster, a)
	wantRefused(t, cluster, a, b)
}

func TestALossCoversTheCallsThatWereLeftOut(t *testing.T) {
	from := func(events, address, endpoint string) string {
		return strings.ReplaceAll(strings.ReplaceAll(events, "10.0.0.1", address), `"verdict"`, `"source":`+endpoint+`,"verdict"`)
	}
	text := from(capture(7, 8, -8*time.Millisecond), "10.0.0.1", `{"namespace":"shop","pod_name":"cart"}`) + from(pooled(0, 60, 1), "10.9.0.1", `{"labels":["reserved:host"]}`)
	path := filepath.Join(t.TempDir(), "capture")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	set, err := records.Load(t.Context(), []string{path}, nil, records.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer set.Close()
	if losses := lossesOf(set.Files); !slices.ContainsFunc(losses, func(l loss) bool { return l.last >= (start+50)*1e9 }) {
		t.Errorf("the losses are %+v, with %d flows", losses, set.Files[0].Flows)
	}
}

package importer

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// interrupt stops an import at its first request with data.
func interrupt(t *testing.T, cluster *ingesttest.Cluster, texts ...string) {
	t.Helper()
	cluster.Inject(func(a ingesttest.Attempt) (f ingesttest.Fault) {
		if carriesData(a) {
			f.Refuse = api.CodeForbidden
		}
		return f
	})
	if _, err := importTexts(t, cluster, texts...); err == nil {
		t.Fatal("the import was not interrupted")
	}
	cluster.Inject(nil)
}

func TestOnlyAnImportOfItsFlowsEndsAHold(t *testing.T) {
	a := file(log(0, 100, withPort))
	// The second even begins with the same row.
	for _, other := range []string{file(log(200, 300, withPort)), file(log(0, 1, withPort), log(200, 300, withPort))} {
		cluster := ingesttest.Start(t)
		interrupt(t, cluster, leases, a)
		mustImport(t, cluster, leases, other)
		holding := 0
		for _, s := range cluster.State().Sources {
			if !s.Ended {
				holding++
			}
		}
		if holding != 1 {
			t.Errorf("%d sources hold the first file's windows", holding)
		}
	}
	cluster := ingesttest.Start(t)
	interrupt(t, cluster, leases, a)
	mustImport(t, cluster, leases, file(log(200, 300, withPort)))
	mustImport(t, cluster, leases, file(log(0, 110, withPort)))
	wantAllEnded(t, cluster.State(), 210)
}

func TestAnEarlierReleasesImportIsFinishedWithMoreFiles(t *testing.T) {
	cluster, a := ingesttest.Start(t), file(log(0, 100, withPort))
	interrupt(t, cluster, a)
	var id string
	for name := range cluster.State().Sources {
		id = idOf(name)
	}
	events := sha256.Sum256(fmt.Appendln(nil, api.Acquire, int64(start-1)*1e9, netip.MustParseAddr("10.0.0.1"), "web-1", "web", 0))
	c, err := client.New(client.Config{Nodes: cluster.Nodes})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.SendLeases(t.Context(), api.LeaseRequest{Source: nameAfter([]string{string(events[:]), id}), CompleteBefore: time.Unix(start-1, 0)}); err != nil {
		t.Fatal(err)
	}
	mustImport(t, cluster, leases, a, file(log(200, 300, withPort)))
	wantAllEnded(t, cluster.State(), 200)
}

func TestAFileWithALocalRangeMoreOrLessIsRefused(t *testing.T) {
	for _, row := range []func(int) string{withPort, noPort} {
		in := func(scope string) string {
			rows := strings.ReplaceAll(strings.Join(log(0, 100, row), ""), "\n", ","+scope+"\n")
			return "time,src_ip,src_port,dst_ip,dst_port,network,local\n" + rows
		}
		wide := in("east,10.0.0.0/16 10.96.0.0/12")
		for _, narrow := range []string{in("east,10.96.0.0/12"), in(",")} {
			for _, order := range [][]string{{narrow, wide}, {wide, narrow}} {
				cluster := ingesttest.Start(t)
				mustImport(t, cluster, order[0])
				wantRefused(t, cluster, order[1])
			}
		}
	}
}

package importer

import (
	"crypto/sha256"
	"errors"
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
	leaveAsFormerly(t, cluster, a)
	mustImport(t, cluster, leases, a, file(log(200, 300, withPort)))
	wantAllEnded(t, cluster.State(), 200)
}

func TestAnEarlierReleasesImportIsFinishedWithFilesThatTheClusterKnows(t *testing.T) {
	cluster, a, b, c := ingesttest.Start(t), file(log(0, 100, withPort)), file(log(200, 300, withPort)), file(log(400, 500, withPort))
	leaveAsFormerly(t, cluster, a)
	interrupt(t, cluster, b, c)
	mustImport(t, cluster, b, leases, a, c)
	wantAllEnded(t, cluster.State(), 300)
}

// leaveAsFormerly leaves an import of the leases and a file unfinished, with the lease hold that 0.4.0 gave it.
func leaveAsFormerly(t *testing.T, cluster *ingesttest.Cluster, a string) {
	t.Helper()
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

func TestAnImportIsFinishedWithAnotherNodesCapture(t *testing.T) {
	a, b, c := capture(0, 100, time.Millisecond), capture(50, 150, 0), capture(20, 170, -time.Millisecond)
	for _, first := range [][]string{{leases, a}, {leases, a, b}} {
		cluster := ingesttest.Start(t)
		interrupt(t, cluster, first...)
		mustImport(t, cluster, leases, a, b, c)
		wantAllEnded(t, cluster.State(), 170)
	}
	cluster := ingesttest.Start(t)
	interrupt(t, cluster, leases, a, b)
	mustImport(t, cluster, leases, a)
	if left := holding(cluster); len(left) != 1 {
		t.Errorf("%q hold the other capture's windows", left)
	}
}

func holding(cluster *ingesttest.Cluster) (names []string) {
	for name, s := range cluster.State().Sources {
		if !s.Ended {
			names = append(names, name)
		}
	}
	return names
}

func TestAnImportIsFinishedThoughALogOfTwoNetworksHasGrown(t *testing.T) {
	rows := func(n, step int) string {
		text := "time,src_ip,src_port,dst_ip,dst_port,network,local\n"
		for i := 0; i < n; i += step {
			text += fmt.Sprintf("%d,%s,10.0.0.2,443,%s,10.0.0.0/16\n", start+i, withPort(i), []string{"east", "west"}[i%2])
		}
		return text
	}
	cluster, half := ingesttest.Start(t), ingesttest.Start(t)
	interrupt(t, cluster, leases, rows(100, 1))
	mustImport(t, cluster, leases, rows(110, 1))
	wantAllEnded(t, cluster.State(), 110)
	interrupt(t, half, leases, rows(100, 1))
	mustImport(t, half, leases, rows(110, 2))
	if left := holding(half); len(left) != 1 {
		t.Errorf("%q hold the other network's windows", left)
	}
}

// wantAdvice checks that a refusal names every source that holds.
func wantAdvice(t *testing.T, cluster *ingesttest.Cluster, err error) {
	t.Helper()
	left, ok := errors.AsType[*Unfinished](err)
	if !ok || !errors.Is(err, errMayRepeat) || !strings.Contains(left.Advice(), "--distinct") {
		t.Fatalf("got %v", err)
	}
	for _, name := range holding(cluster) {
		if !strings.Contains(left.Advice()+"\n", name+"\n") {
			t.Errorf("no %s in %q", name, left.Advice())
		}
	}
}

func TestARefusedRerunNamesItsHolds(t *testing.T) {
	a, b := file(log(0, 100, withPort)), file(log(0, 100, amidPorts))
	for _, between := range [][]string{{b}, {leases, b}} {
		cluster := ingesttest.Start(t)
		interrupt(t, cluster, leases, a)
		mustImport(t, cluster, between...)
		_, err := importTexts(t, cluster, leases, a)
		wantAdvice(t, cluster, err)
		wantDoubted(t, cluster, leases, a)
		wantAllEnded(t, cluster.State(), 200)
		_, err = importTexts(t, cluster, leases, file(log(0, 101, withPort)))
		if _, unfinished := errors.AsType[*Unfinished](err); unfinished || !errors.Is(err, errRepeats) {
			t.Errorf("with nothing held, got %#v", err)
		}
	}
}

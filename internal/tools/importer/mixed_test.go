package importer

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// wantDoubted checks that files are refused until they are called distinct.
func wantDoubted(t *testing.T, cluster *ingesttest.Cluster, texts ...string) {
	t.Helper()
	if _, err := importTexts(t, cluster, texts...); !errors.Is(err, errMayRepeat) {
		t.Fatalf("got %v", err)
	}
	if _, err := importWith(t, cluster, Options{Patience: time.Minute, Distinct: true}, texts...); err != nil {
		t.Fatal(err)
	}
}

func TestOneRepeatedLineAmongNewOnesIsRefused(t *testing.T) {
	old, others := log(0, 300, withPort), log(0, 400, func(i int) string { return strings.Replace(withPort(i), "10.0.0.1", "10.0.0.9", 1) })
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, file(old))
	for _, line := range []int{10, 150, 289} {
		mixed := file(others, old[line:line+1])
		wantRefused(t, cluster, mixed)
		wantRefused(t, cluster, file(old), mixed)
		wantRefused(t, ingesttest.Start(t), mixed, file(old))
	}
	mustImport(t, cluster, file(others))
	wantAllEnded(t, cluster.State(), 700)
}

// amidPorts is for other calls than those of withPort, from among its first 100 ports.
func amidPorts(i int) string { return withPort((i + 50) % 100) }

func TestOtherCallsBetweenTheSameAddressesCountInOneCommand(t *testing.T) {
	a, b := file(log(0, 100, withPort)), file(log(0, 100, amidPorts))
	together, apart := ingesttest.Start(t), ingesttest.Start(t)
	mustImport(t, together, a, b)
	mustImport(t, apart, a)
	wantDoubted(t, apart, b)
	wantAllEnded(t, together.State(), 200)
	wantAllEnded(t, apart.State(), 200)
}

func TestTheLogsOfServersWithTheSameCallersAllCount(t *testing.T) {
	cluster := ingesttest.Start(t)
	for _, server := range []string{"10.0.0.2", "10.0.0.3", "10.0.0.4"} {
		mustImport(t, cluster, strings.ReplaceAll(file(log(0, 100, noPort)), "10.0.0.2", server))
	}
	wantAllEnded(t, cluster.State(), 300)
}

func TestTheLogsOfNetworksWithTheSameRangesAllCount(t *testing.T) {
	cluster, rows := ingesttest.Start(t), log(0, 1000, func(i int) string { return fmt.Sprintf("10.0.%d.%d,40000", i/250, i%250) })
	for _, network := range []string{"east", "west", "north"} {
		mustImport(t, cluster, "time,src_ip,src_port,dst_ip,dst_port,network,local\n"+strings.ReplaceAll(strings.Join(rows, ""), "\n", ","+network+",10.0.0.0/16\n"))
	}
	wantAllEnded(t, cluster.State(), 3000)
}

func TestARotatedCaptureThatGoesOnWithAConnectionIsRefusedAlone(t *testing.T) {
	// Each has a window of its own too, and so is no excerpt.
	a, b, _ := rotation()
	a, b, next := capture(1000, 1010, -10*time.Second)+a, b+capture(2000, 2010, 10*time.Second), capture(300, 600, 0)+capture(2000, 2010, 10*time.Second)
	for _, order := range [][]string{{a, b}, {b, a}} {
		cluster := ingesttest.Start(t)
		mustImport(t, cluster, order[0])
		wantRefused(t, cluster, order[1])
	}
	for _, order := range [][]string{{a, next}, {next, a}} {
		cluster := ingesttest.Start(t)
		mustImport(t, cluster, order[0])
		mustImport(t, cluster, order[1])
		wantAllEnded(t, cluster.State(), 620)
	}
}

func TestTheLogsOfNetworksWhoseMachinesCallOneServerAllCount(t *testing.T) {
	cluster := ingesttest.Start(t)
	for n, network := range []string{"east", "west", "north"} {
		var rows []string
		for i := range 600 {
			ends := fmt.Sprintf([]string{"10.244.0.%[2]d,%[3]d,10.50.0.2", "fd00::%[2]d,%[3]d,2001:db8::2", "10.%d.0.%d,%d,10.50.0.2"}[i%3], 1+n, i%50, 40000+1000*n+i)
			rows = append(rows, fmt.Sprintf("%d,%s,443,%s,10.244.0.0/16 fd00::/8\n", start+i/10, ends, network))
		}
		const header = "time,src_ip,src_port,dst_ip,dst_port,network,local\n"
		mustImport(t, cluster, header+strings.Join(rows, ""))
		for _, row := range rows[300:303] {
			wantRefused(t, cluster, header+row)
		}
	}
	wantAllEnded(t, cluster.State(), 1800)
	for name := range cluster.State().Sources {
		if len(name) > api.MaxNameBytes {
			t.Errorf("a name has %d bytes", len(name))
		}
	}
}

func TestACaptureIsRefusedIfAnotherNodesEndsWithItsConnection(t *testing.T) {
	to := func(callee, text string) string { return strings.ReplaceAll(text, "10.0.0.2", callee) }
	ends := to("10.0.0.3", capture(0, 100, 0)) + capture(100, 101, 0)
	begins := capture(100, 101, 2*time.Microsecond) + to("10.0.0.3", capture(101, 200, 0))
	other := to("10.0.0.4", capture(300, 600, -300*time.Millisecond)) + capture(100, 101, time.Microsecond)
	for _, first := range []string{ends, begins} {
		cluster := ingesttest.Start(t)
		mustImport(t, cluster, first)
		wantRefused(t, cluster, other)
	}
}

func TestALogWithItsPortsLeftOutIsNotTakenForOtherCalls(t *testing.T) {
	with, without := file(log(0, 100, withPort)), file(log(0, 100, func(int) string { return "10.0.0.1," }))
	for _, order := range [][]string{{with, without}, {without, with}} {
		cluster := ingesttest.Start(t)
		mustImport(t, cluster, order[0])
		wantRefused(t, cluster, order[1])
	}
}

package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

// rotation returns captures in turn, each of which goes on with the last connection of the one before.
func rotation() (a, b, c string) {
	goesOn := func(port int) string {
		return strings.Replace(capture(port, port+1, time.Microsecond), "SYN", "ACK", 1)
	}
	return capture(0, 300, 0), goesOn(299) + capture(300, 600, 0), goesOn(599) + capture(600, 900, 0)
}

func TestRotatedCapturesThatShareAConnectionCountOnce(t *testing.T) {
	a, b, c := rotation()
	for _, commands := range [][][]string{{{a}, {a, b}, {a, b, c}}, {{b, a}, {c, a, b}, {a}}, {{a, b, c}, {a, b}}} {
		cluster := ingesttest.Start(t)
		for _, texts := range commands {
			mustImport(t, cluster, texts...)
		}
		wantRefused(t, cluster, b)
		mustImport(t, cluster, b, c)
		wantAllEnded(t, cluster.State(), 900)
	}
}

func TestARotatedCaptureIsRefusedIfAnImportedOneWouldChange(t *testing.T) {
	a, b, _ := rotation()
	for _, tc := range [][]string{{b, a}, {a, strings.Replace(b, "ACK", "RST", 1)}} {
		cluster := ingesttest.Start(t)
		mustImport(t, cluster, tc[0])
		wantRefused(t, cluster, tc...)
	}
}

func TestARotatedCaptureNeedsOnlyTheOneBeforeIt(t *testing.T) {
	cluster, all := ingesttest.Start(t), []string{capture(0, 300, 0)}
	mustImport(t, cluster, all[0])
	// Each begins in the window in which the last one ends, and goes on with its last connection.
	for n := 1; n < 4; n++ {
		at := time.Duration(n-1) * 10 * time.Second
		next := strings.Replace(capture(300*n-1, 300*n, at+time.Microsecond), "SYN", "ACK", 1) + capture(300*n, 300*n+100, at) + capture(300*n+100, 300*n+300, at+10*time.Second)
		wantRefused(t, cluster, next)
		for range 2 {
			mustImport(t, cluster, all[n-1], next)
		}
		all = append(all, next)
		wantAllEnded(t, cluster.State(), 300*len(all))
	}
	mustImport(t, cluster, all...)
	mustImport(t, cluster, all[1:]...)
	wantAllEnded(t, cluster.State(), 1200)
}

func TestACaptureIsNotEnoughIfAnEarlierOneSharesTheNextOnesWindow(t *testing.T) {
	a, b, _ := rotation()
	c := strings.Replace(capture(5, 6, 595*time.Millisecond), "SYN", "ACK", 1) + capture(601, 900, 0)
	cluster := ingesttest.Start(t)
	mustImport(t, cluster, a, b)
	wantRefused(t, cluster, b, c)
	mustImport(t, cluster, a, b, c)
	wantAllEnded(t, cluster.State(), 899)
}

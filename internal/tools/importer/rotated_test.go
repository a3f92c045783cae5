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
		wantRefused(t, cluster, b, c)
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

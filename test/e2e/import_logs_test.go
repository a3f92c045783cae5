package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestAnImportedLogCountsOnceAsItGrowsAndEqualsARecomputation(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	s, dir := startSeries(t), t.TempDir()
	leases := s.args([]string{"start,address,workload,service,role\n@0,10.0.0.2,in-1,ingress,gateway\n@0,10.0.0.7,cart-1,cart,\n@0,10.0.0.9,db-1,db,\n"})[3]
	lines := func(from, to int) string { // Several batches, a little out of order.
		var b strings.Builder
		for i := from; i < to; i++ {
			ended := s.at(1).Add(time.Duration(i^1) * 10 * time.Millisecond)
			fmt.Fprintf(&b, "leasemap=\"%.3f 0.002 10.0.0.7 10.0.0.2 80 %d db 10.0.0.9:80\"\n", float64(ended.UnixMilli())/1e3, [...]int{200, 200, 200, 502}[i%4])
		}
		return b.String()
	}
	args := func(command string, logs ...string) []string {
		all := []string{command, "--to", s.Addr(0), "--format", "nginx", "--with", leases}
		for i, text := range logs {
			all = append(all, writeFile(t, filepath.Join(dir, fmt.Sprint("log.", i)), text))
		}
		return all
	}
	for refusal, logs := range map[string][]string{
		"no line end":       {strings.TrimSpace(lines(0, 2))},
		"log_format":        {`10.0.0.7 - - [08/Jan/2027:07:42:27 +0000] "GET / HTTP/1.1" 200 2 "-" "curl"` + "\n"},
		"would count twice": {lines(0, 10), lines(8, 20)},
	} {
		if out, err := exec.CommandContext(t.Context(), program(), args("import", logs...)...).CombinedOutput(); err == nil || !strings.Contains(string(out), refusal) {
			t.Errorf("got %v, and no %q in:\n%s", err, refusal, out)
		}
	}
	run(t, append(args("import", lines(0, 25_000)), "--more")...)
	for range 2 {
		if out := run(t, args("import", lines(0, 50_000))...); !strings.Contains(out, "Imported 50,000 records") {
			t.Error(out)
		}
	}
	a := s.edges(s.at(1), s.at(1).Add(500*time.Second), final)
	if wantRows(t, "the edges", loggedRows(a), "cart>ingress>db 0 flows, 12500 of 50000"); a.WatchedSeconds != 0 {
		t.Errorf("the log counts as %v s of watching", a.WatchedSeconds)
	}
	run(t, append(args("recompute", lines(0, 50_000)), "--wait", "1m")...)
}

package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/slowtest"
)

func TestEventsThatHubbleLostMarkTheWindowsOfAllItsBatches(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	const calls = 25_000 // More than one batch has.
	var capture strings.Builder
	for i := range calls {
		fmt.Fprintf(&capture, `{"flow":{"time":%q,"IP":{"source":"10.0.0.1","destination":"10.0.0.2"},"source":{"pod_name":"cart"},`+
			`"l4":{"TCP":{"source_port":%d,"destination_port":80,"flags":{"SYN":true}}}}}`+"\n", stamp(start.Add(time.Duration(i)*time.Minute/calls)), 32768+i)
	}
	fmt.Fprintf(&capture, `{"lost_events":{"num_events_lost":500},"time":%q}`, stamp(start.Add(55*time.Second)))
	run(t, "import", "--hubble-leases", "--to", c.Addr(0), writeFile(t, filepath.Join(t.TempDir(), "capture"), capture.String()))
	windows := c.edges(start, start.Add(time.Minute), final).Windows
	for _, w := range windows {
		if !strings.Contains(fmt.Sprint(w.Notices), "flows_lost") {
			t.Errorf("the window at %v has the notices %v", w.Start, w.Notices)
		}
	}
	if len(windows) == 0 {
		t.Error("there are no windows")
	}
}

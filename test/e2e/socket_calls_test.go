package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

// wantCounts checks all of an answer's edges.
func wantCounts(t *testing.T, a api.EdgesAnswer, want ...string) {
	t.Helper()
	var got []string
	for _, e := range a.Edges {
		got = append(got, fmt.Sprintf("%s > %s %d, %d failed", e.Caller, e.Callee, e.Flows, e.Failed))
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestABusyCallersOtherConnectionsHideNoCallThatOnlyItsSocketShows(t *testing.T) {
	t.Parallel()
	c, start := startCluster(t), hoursAgo(2)
	var capture strings.Builder
	event := func(ms int, to, rest string) {
		fmt.Fprintf(&capture, `{"flow":{"time":%q,"node_name":"n","IP":{"source":"10.0.1.5","destination":%q},`+
			`"source":{"namespace":"shop","pod_name":"web-7c9d5b6f48-x7k2p"},"destination":{"labels":["reserved:world"]},%s}}`+"\n",
			stamp(start.Add(time.Duration(ms)*time.Millisecond)), to, rest)
	}
	for i := range 250 {
		for n, flag := range []string{"SYN", "ACK"} {
			event(100+500*i+n, "10.50.0.9", fmt.Sprintf(`"verdict":"FORWARDED","is_reply":false,"destination_names":["db.example.com"],`+
				`"l4":{"TCP":{"source_port":%d,"destination_port":5432,"flags":{%q:true}}}`, 40000+2*i, flag))
		}
	}
	for i := range 30 {
		event(61_000+2000*i, "10.96.0.9", `"verdict":"TRACED","Type":"SOCK","destination_service":{"namespace":"shop","name":"pay"},`+
			`"sock_xlate_point":"SOCK_XLATE_POINT_PRE_DIRECTION_FWD","l4":{"TCP":{"destination_port":80}},`+fmt.Sprintf(`"socket_cookie":"%d"`, 100+i))
	}
	run(t, "import", "--hubble-leases", "--unfiltered", "--to", c.Addr(0), writeFile(t, filepath.Join(t.TempDir(), "capture"), capture.String()))
	a := c.edges(start, start.Add(130*time.Second), final)
	wantCounts(t, a, "shop/web > db.example.com 250, 0 failed", "shop/web > shop/pay 30, 0 failed")
	for _, w := range a.Windows {
		if !strings.Contains(fmt.Sprint(w.Notices), "probe_blind") {
			t.Errorf("the window at %v has the notices %v", w.Start, w.Notices)
		}
	}
}

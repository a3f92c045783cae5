package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

func TestImportAskStopAndAskAgain(t *testing.T) {
	t.Parallel()
	c, start := planCluster(t, nil), hoursAgo(1)
	up := []string{"up", "--dir", c.dir, "--port", fmt.Sprint(c.port), "--outage-pause", "1s"}
	to := "--to=" + strings.Join(c.Addrs(), ",")
	write := func(name, text string) string {
		path := filepath.Join(t.TempDir(), name)
		text = strings.NewReplacer("T0", stamp(start), "T1", stamp(start.Add(12*time.Second)), "T2", stamp(start.Add(25*time.Second))).Replace(text)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	flows := write("flows.csv", "time,src,dst\nT0,10.0.0.1:4000,10.0.0.9:80\nT1,10.0.0.1:4001,10.0.0.9:80\nT2,10.0.0.2:4000,10.0.0.9:80\n")
	leases := write("leases.csv", `kind,time,address,workload,service,role
acquire,T1,10.0.0.9,checkout-1,checkout,service
acquire,T0,10.0.0.9,search-1,search,service
acquire,T0,10.0.0.1,web-1,web,service
acquire,T0,10.0.0.2,mobile-1,mobile,service
`)
	checkCallers := func(when string) {
		t.Helper()
		for range c.Nodes() {
			c.edges(start, start.Add(30*time.Second), final)
		}
		var a api.EdgesAnswer
		if err := json.Unmarshal([]byte(run(t, "callers", "checkout", to, "--since", "2h", "--json")), &a); err != nil {
			t.Fatal(err)
		}
		if got := (stage{}).lines(a); !slices.Equal(got, []string{"edge mobile checkout 1", "edge web checkout 1"}) || len(a.Late) > 0 {
			t.Fatalf("%s, checkout's callers are %q, and late %v", when, got, a.Late)
		}
	}

	run(t, up...)
	run(t, "import", to, flows, leases)
	checkCallers("after the import")
	run(t, "recompute", to, "--wait", "1m", leases, flows)
	if out := run(t, "whois", "10.0.0.9", to, "--at", stamp(start)); !strings.Contains(out, "search-1") {
		t.Errorf("whois does not name the first tenant:\n%s", out)
	}

	run(t, "down", "--dir", c.dir)
	if _, running := c.PID(0); running {
		t.Fatal("a node outlived down")
	}
	run(t, up...)
	run(t, "import", to, leases, flows)
	checkCallers("after a restart and a second import")
}

func TestUpDoesNotWaitForANodeThatWasRemoved(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const nodes = 4
	dir, port := filepath.Join(t.TempDir(), "cluster"), must(local.FreePort(0, nodes))
	t.Cleanup(func() { run(t, "down", "--dir", dir) })
	run(t, "up", "--dir", dir, "--port", fmt.Sprint(port), "--nodes", fmt.Sprint(nodes))
	survivor := fmt.Sprint("127.0.0.1:", port+1)
	run(t, "nodes", "remove", "node-0", "--to", survivor)
	run(t, "down", "--dir", dir)
	if out := run(t, "up", "--dir", dir); !strings.HasPrefix(out, "3 nodes are up: "+survivor) {
		t.Errorf("up names the wrong nodes:\n%s", out)
	}
}

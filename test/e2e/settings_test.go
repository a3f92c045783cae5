package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/internal/tools/local"
)

func writeFile(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// wantOutput runs a command, which must fail or not as told, and print a match of pattern.
func wantOutput(t *testing.T, succeeds bool, pattern string, args ...string) {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), program(), args...).CombinedOutput()
	if (err == nil) != succeeds || !regexp.MustCompile(pattern).Match(out) {
		t.Fatalf("leasemap %s: %v, and no match of %q:\n%s", strings.Join(args, " "), err, pattern, out)
	}
}

func TestNodeSaysThatItsRegionFlagsAreOverruled(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c := planCluster(t, nil)
	up := []string{"up", "--dir", c.dir, "--port", fmt.Sprint(c.port), "--region", "east", "--region-ranges"}
	warned := func() bool {
		return strings.Contains(string(must(os.ReadFile(filepath.Join(filepath.Dir(c.DataDir(0)), "log")))), "--region-ranges differs")
	}
	run(t, append(up, "10.1.0.0/16,10.0.0.0/16")...)
	run(t, "down", "--dir", c.dir)
	if warned() {
		t.Fatal("the flags that founded the region are said to differ")
	}
	run(t, append(up, "10.2.0.0/16")...)
	eventually(t, func() error {
		if !warned() {
			return fmt.Errorf("the log says nothing of the flag:\n%s", c.LogTail(0))
		}
		return nil
	})
}

func TestOnlyAnOperatorsYesDeletesHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	c, old, recent := planCluster(t, nil), hoursAgo(40*24), hoursAgo(1)
	up, to := []string{"up", "--dir", c.dir, "--port", fmt.Sprint(c.port)}, "--to="+strings.Join(c.Addrs(), ",")
	oldDay := func(c *cluster) api.EdgesAnswer {
		return c.edges(old.Add(-time.Hour), old.Add(time.Hour), func(a api.EdgesAnswer) bool { return a.FinalBefore.After(recent) })
	}
	wantOldFlows := func(c *cluster, when string, want int64) {
		t.Helper()
		for range c.Nodes() {
			a := oldDay(c)
			warned := slices.ContainsFunc(a.Warnings, func(w api.Warning) bool { return w.Code == api.WarnOutsideRetention })
			if a.Flows != want || warned != (want == 0) {
				t.Fatalf("%s, the old day has %d flows, and the warnings %v", when, a.Flows, a.Warnings)
			}
		}
	}
	run(t, append(up, "--retention", "2160h", "--outage-pause", "1s")...)
	run(t, "import", to,
		writeFile(t, filepath.Join(t.TempDir(), "flows.csv"), fmt.Sprintf("time,src,dst\n%s,10.0.0.1:1,10.0.0.2:80\n%s,10.0.0.1:1,10.0.0.2:80\n", stamp(old), stamp(recent))),
		writeFile(t, filepath.Join(t.TempDir(), "leases.csv"), fmt.Sprintf("kind,time,address,workload,service\nacquire,%s,10.0.0.1,web-1,web\n", stamp(old))))
	wantOldFlows(c, "after the import", 1)

	run(t, "down", "--dir", c.dir)
	writeFile(t, filepath.Join(c.dir, "cluster.json"), fmt.Sprintf(`{"version": 1, "nodes": 3, "port": %d}`, c.port))
	run(t, up...)
	wantOldFlows(c, "after a start without the flag", 1)

	run(t, "down", "--dir", c.dir)
	wantOutput(t, true, "node-2 was started with --retention 1h, and follows the cluster's 90d", append(up, "--retention", "1h")...)
	eventually(t, func() error {
		if log := c.LogTail(0); !strings.Contains(log, "a flag differs from the cluster's setting") {
			return fmt.Errorf("the log says nothing of the flag:\n%s", log)
		}
		return nil
	})
	wantOutput(t, false, `delete for good all history from .* hours\)\n.*--yes`, "settings", "set", "retention", "7d", to)
	wantOutput(t, false, "delete for good the oldest .* of history: all of it from .* hours", "settings", "set", "history-budget", "10", to)
	wantOutput(t, false, "not a duration", "settings", "set", "retention", "0", to)
	wantOutput(t, false, "they are slack, ", "settings", "set", "retension", "7d", to)
	wantOutput(t, true, `retention is now 60d; it was 90d\.\n`, "settings", "set", "retention", "60d", to)
	wantOldFlows(c, "after changes that delete nothing", 1)

	restored, archive := planCluster(t, nil), filepath.Join(t.TempDir(), "backup.tar")
	run(t, "backup", archive, to)
	run(t, "restore", archive, "--dir", restored.dir, "--port", fmt.Sprint(restored.port), "--nodes", fmt.Sprint(local.MinNodes))
	wantOutput(t, true, `outage-pause +1s +5m[\s\S]*\n *retention +60d +30d`, "settings", "--to", restored.Addr(0))
	wantOldFlows(restored, "after a restore", 1)

	wantOutput(t, true, "This deletes all history from", "settings", "set", "retention", "7d", "--yes", to)
	run(t, "settings", "set", "retention", "90d", to)
	for range c.Nodes() {
		c.edges(old, old.Add(time.Hour), func(a api.EdgesAnswer) bool { return a.Flows == 0 })
	}
	wantOldFlows(c, "after retention was lowered and raised again", 0)
}

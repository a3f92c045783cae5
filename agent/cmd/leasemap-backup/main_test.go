package main

import (
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/agent/internal/rig/seaweed"
	"github.com/leasemap/leasemap/api"
)

// awaitMetric waits for a line of the metrics that starts with a pattern.
func awaitMetric(t *testing.T, address, pattern string) {
	t.Helper()
	rig.Eventually(t, func() error {
		response, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return rig.Unless(regexp.MustCompile("(?m)^"+pattern).Match(text), "no %q in:\n%s", pattern, text)
	})
}

func TestScheduleOutlastsCutUploadsAndItsBackupRestores(t *testing.T) {
	folder := seaweed.Start(t).NewFolder(t)
	program := rig.Build(t, "agent", "leasemap-backup")
	cluster, metrics := rig.StartCluster(t), rig.FreeAddress(t)
	output := func(args ...string) string {
		t.Helper()
		cmd := exec.Command(program, args...)
		cmd.Stderr = t.Output()
		out, err := cmd.Output()
		rig.Check(t, err)
		return string(out)
	}
	schedule := func() *rig.Process {
		return rig.Start(t, program, "schedule", folder.URL, "--keep", "1", "--to", cluster.To(), "--metrics", metrics)
	}
	leased := time.Now().Add(-time.Second)
	event := api.Event{Kind: api.Acquire, Time: leased, Address: netip.MustParseAddr("10.0.0.9"), Workload: "checkout-1", Service: "checkout"}
	_, err := cluster.NewLeaseSource("scheduler").Send(t.Context(), []api.Event{event}, time.Now())
	rig.Check(t, err)

	var halfway atomic.Bool
	folder.SetFault(seaweed.CutUploads(func() { halfway.Store(true); <-t.Context().Done() }))
	killed := schedule()
	rig.Eventually(t, func() error { return rig.Unless(halfway.Load(), "no upload has begun") })
	_ = killed.Stop(syscall.SIGKILL) // Its error is that it was killed.

	folder.SetFault(seaweed.CutUploads(func() {}))
	restarted := schedule()
	awaitMetric(t, metrics, "leasemap_backup_failing 1")
	awaitMetric(t, metrics, "leasemap_backup_failed_upload_timestamp_seconds [1-9]")
	awaitMetric(t, metrics, "leasemap_backup_newest_timestamp_seconds 0")
	if listed := output("list", folder.URL); listed != "" {
		t.Fatalf("uploads that were cut off left %s", listed)
	}
	rules, err := os.ReadFile(rig.Repo("deploy/prometheus/backups.yaml"))
	rig.Check(t, err)
	for _, name := range regexp.MustCompile(`leasemap_\w+`).FindAllString(string(rules), -1) {
		awaitMetric(t, metrics, name+" ")
	}

	folder.SetFault(nil)
	awaitMetric(t, metrics, "leasemap_backup_failing 0")
	rig.Check(t, restarted.Stop(syscall.SIGTERM))
	name, _, _ := strings.Cut(output("list", folder.URL), "\t")
	file := filepath.Join(t.TempDir(), "backup.tar")
	output("fetch", folder.URL, name, file)
	if saved, err := os.ReadFile(file); err != nil || string(saved) != output("fetch", folder.URL, name, "-") {
		t.Errorf("the file differs from standard output: %v", err)
	}
	cluster.Restore(t, file, func() {})
	rig.Eventually(t, func() error {
		answer, err := cluster.Whois(t.Context(), event.Address, leased)
		return rig.Unless(err == nil && answer.Service == "checkout", "the restored cluster says %+v, %v", answer, err)
	})

	taken := strings.TrimSpace(output("take", folder.URL, "--to", cluster.To()))
	if listed := strings.Fields(output("list", folder.URL)); len(listed) != 4 || listed[0] != name || listed[2] != taken {
		t.Errorf("the folder has %v, want %s and %s", listed, name, taken)
	}
}

func TestBackupRulesPassTheirOwnTests(t *testing.T) {
	rig.Need(t, "promtool")
	rig.Run(t, "promtool", "test", "rules", rig.Repo("deploy/prometheus/backups_test.yaml"))
}

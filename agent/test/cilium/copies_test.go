package cilium

import (
	"os"
	"strings"
	"testing"

	"github.com/cilium/cilium/pkg/hubble/container"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

func TestAnOldCopyOfTheDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	program, f, cluster := rig.Build(t, "agent", "leasemap-agent"), startFleet(t, 1, container.Capacity255, ""), rig.StartCluster(t)
	start := func(dir string) *rig.Process {
		return rig.Start(t, program, "hubble", "--cilium-config", "none", "--to", cluster.To(), "--source", "hubble", "--dir", dir, "--relay", f.Listen)
	}
	var last api.BatchName
	sendFrom := func(dir string) {
		agent, before := start(dir), last
		rig.Eventually(t, func() (err error) {
			last, err = cluster.LastBatch(t.Context(), "hubble")
			return rig.Unless(last.Run > before.Run, "the run has sent nothing: %v", err)
		})
		kill(agent)
	}
	dir, old := t.TempDir(), t.TempDir()
	sendFrom(dir)
	rig.Check(t, os.CopyFS(old, os.DirFS(dir)))
	sendFrom(dir)
	for range 2 {
		agent := start(old)
		rig.Eventually(t, func() error {
			return rig.Unless(strings.Contains(agent.Output(), "is an old copy"), "the copy is in use")
		})
		if agent.Wait() == nil {
			t.Error("the agent reports success")
		}
	}
	sendFrom(dir) // It would now be the old one, had the copy sent anything.
	rig.Check(t, os.RemoveAll(old))
	sendFrom(old)
}

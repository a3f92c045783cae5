package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestMachinesOfOneNameInTwoFleetsAreTwoSources(t *testing.T) {
	name := func(cluster, dir string) string {
		name, err := (&probeOptions{sourceFlags: sourceFlags{cluster: cluster, dir: dir}, node: "worker"}).sourceName()
		rig.Check(t, err)
		rig.Check(t, os.MkdirAll(filepath.Join(dir, spoolDir), 0o700))
		return name
	}
	dir := filepath.Join(t.TempDir(), "new")
	first := name("", dir)
	if other, again := name("", t.TempDir()), name("", dir); !strings.HasPrefix(first, "probe-worker-") || other == first || again != first {
		t.Errorf("a probe is %s, another is %s, and the first restarts as %s", first, other, again)
	}
	old := t.TempDir()
	if named := name("east", old); named != "probe-east-worker" {
		t.Errorf("with a cluster's name it is %s", named)
	}
	if upgraded := name("", old); upgraded != "probe-worker" {
		t.Errorf("with a spool and no suffix it is %s", upgraded)
	}
}

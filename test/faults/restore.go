package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// An archive is a backup, with a time before which all was final when it began.
type archive struct {
	file     string
	final    time.Time
	complete bool // It was taken when the run was over, so it has every notice and late batch.
}

func (t *trial) takeBackup(complete bool) {
	a := archive{filepath.Join(t.dir, fmt.Sprintf("backup-%d.tar", len(t.archives))), t.work.finalBefore.get(), complete}
	if t.await("a backup", func() (bool, string) {
		out, err := t.client(context.Background(), "backup", a.file).CombinedOutput()
		return err == nil, string(out)
	}) {
		t.log.fault("  took a backup, final before %s at least", stamp(a.final))
		t.archives = append(t.archives, a)
	}
}

// restoreAll puts a new cluster in the old one's place for each backup, and reads all that was final.
// It reports whether the one that is left is from the complete backup.
func (t *trial) restoreAll() (complete bool) {
	for _, a := range t.archives {
		if !a.final.After(t.work.Start) {
			continue
		}
		t.log.fault("restore: %s", filepath.Base(a.file))
		if !t.restore(a) || !t.awaitHealth() {
			return false
		}
		ctx, giveUp := context.WithTimeout(context.Background(), t.patience)
		if t.work.backup = a.final; a.complete {
			t.work.backup = time.Time{}
		}
		t.work.readEverything(ctx, a.final, a.complete)
		giveUp()
		complete = a.complete
	}
	return complete
}

func (t *trial) restore(a archive) bool {
	t.close()
	for _, n := range t.nodes {
		must(os.RemoveAll(n.data()))
	}
	t.setMembers(nil)
	var named, peers []string
	for i := t.made; i < t.made+founders; i++ {
		_, peer := t.listen(i)
		named, peers = append(named, nodeName(i)+"="+peer), append(peers, peer)
	}
	t.peers = strings.Join(peers, ",")
	for range founders {
		n := t.makeNode()
		command := exec.Command(t.binary, "restore", a.file, "--data", n.data(), "--name", n.name, "--founders", strings.Join(named, ","))
		if out, err := command.CombinedOutput(); err != nil {
			t.log.broken("recovery", "restoring %s failed: %s", a.file, out)
			return false
		}
	}
	return true
}

package main

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// backUp copies a node's data as it is at one instant.
func backUp(n *node) (restore func()) {
	old := filepath.Join(n.dir, "old")
	n.signal(syscall.SIGSTOP)
	for i := 0; i == 0 || i < 50 && !n.frozen(); i++ {
		time.Sleep(100 * time.Millisecond) // Calls in progress end.
	}
	shell("rm -rf %[2]q; cp -a %[1]q %[2]q", n.data(), old)
	n.signal(syscall.SIGCONT)
	return func() { shell("rm -rf %[1]q; mv %[2]q %[1]q; sync -f %[1]q", n.data(), old) }
}

// frozen is false while Linux shows a thread that has not stopped, which may yet rename or remove a file.
func (n *node) frozen() bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", n.process.Pid)) // The pattern is valid.
	return !slices.ContainsFunc(threads, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !bytes.Contains(status, []byte("(stopped)"))
	})
}

func oldDisk(t *trial, n *node) {
	restore := backUp(n)
	t.hold()
	n.kill()
	restore()
}

// oldDiskAlone is the schedule that loses data in plain Raft. Two nodes acknowledge writes that a
// third misses. One of the two forgets them, and meets the third while the other is away.
func oldDiskAlone(t *trial, n *node) {
	others := t.others(n)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	behind, witness := others[0], others[1]
	restore := backUp(n)
	time.Sleep(2 * time.Second)
	behind.signal(syscall.SIGSTOP)
	t.hold()
	witness.signal(syscall.SIGSTOP)
	n.kill()
	if restore(); chance(0.3) {
		t.log.fault("  and the disk is empty")
		must(os.RemoveAll(n.data()))
	}
	if chance(0.5) { // So that it can't read the writes from its sockets.
		behind.kill()
	}
	t.start(n)
	t.start(behind)
	behind.signal(syscall.SIGCONT)
	t.hold()
	witness.signal(syscall.SIGCONT)
}

func emptyDisk(_ *trial, n *node) {
	n.kill()
	must(os.RemoveAll(n.data()))
}

// damagedDisk spoils up to three files.
func damagedDisk(t *trial, n *node) {
	n.kill()
	for range 1 + rand.IntN(3) {
		path, content := anyFile(n.data())
		used := len(bytes.TrimRight(content, "\x00"))
		at := rand.IntN(used)
		how := pick([]string{"flipped", "flipped", "zeroed", "cut", "deleted"})
		t.log.fault("  %s %s at %d of %d", how, path[len(n.data()):], at, used)
		switch how {
		case "flipped":
			content[at] ^= 1 << rand.IntN(8)
		case "zeroed":
			clear(content[at:min(at+4096, used)])
		case "cut":
			content = content[:at]
		case "deleted":
			must(os.Remove(path))
			return
		}
		must(os.WriteFile(path, content, 0o600))
	}
}

// anyFile picks a file that holds something. Each extension is as likely as any other.
func anyFile(dir string) (path string, content []byte) {
	kinds, extensions := map[string][]string{}, []string(nil)
	must(filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if ext := filepath.Ext(path); err == nil && d.Type().IsRegular() {
			if kinds[ext] = append(kinds[ext], path); len(kinds[ext]) == 1 {
				extensions = append(extensions, ext)
			}
		}
		return err
	}))
	for len(bytes.TrimRight(content, "\x00")) == 0 {
		path = pick(kinds[pick(extensions)])
		var err error
		content, err = os.ReadFile(path)
		must(err)
	}
	return path, content
}

// fullDisks takes all free space, and whatever the nodes free, for a while. A node whose write
// fails may stop.
func fullDisks(t *trial, nodes ...*node) {
	for _, n := range nodes {
		n.exitExpected.Store(true)
		shell("cd %q; mkdir filler", n.disk)
	}
	for end, round := time.Now().Add(t.longest), 0; time.Now().Before(end); round++ {
		for _, n := range nodes {
			shell("cd %q; fallocate -l %s filler/%d || true", n.disk, diskSize, round)
		}
		time.Sleep(time.Second)
	}
	for _, n := range nodes {
		shell("cd %q; rm -r filler", n.disk)
		if !n.running() {
			t.log.fault("  %s stopped itself", n.name)
		}
	}
}

func powerCut(t *trial, nodes ...*node) {
	for _, n := range nodes {
		n.cutPower()
	}
	if len(nodes) == 1 && chance(0.5) {
		t.hold() // Only the disk has died: the node must acknowledge nothing on its strength.
	}
	for _, n := range nodes {
		n.kill()
		n.remount()
	}
}

// allDownDisk stops all nodes at once. One of them is first to return, with an old, empty or damaged disk.
func allDownDisk(t *trial, n *node) {
	restore := backUp(n)
	time.Sleep(t.shortest)
	killAll(t, n)
	switch restore(); rand.IntN(3) {
	case 0:
		t.log.fault("  and the disk is empty")
		emptyDisk(t, n)
	case 1:
		damagedDisk(t, n)
	}
	t.start(n)
	t.start(pick(t.others(n)))
	t.hold()
}

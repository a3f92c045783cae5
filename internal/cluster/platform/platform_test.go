package platform_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/platform/sim"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string) *platform.Machine {
	m, err := platform.Open(dir, slog.Default())
	must(t, err)
	t.Cleanup(func() { m.Close() })
	return m
}

func TestDirectoryHasOneUserAtATime(t *testing.T) {
	dir := t.TempDir() + "/new/data"
	first := open(t, dir)
	if _, err := platform.Open(dir, slog.Default()); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("a second Open gave %v", err)
	}
	must(t, first.Close())
	if _, err := open(t, dir).FS().Create("../outside"); !errors.Is(err, fs.ErrInvalid) {
		t.Fatalf("a name outside the directory gave %v", err)
	}
}

func TestLaneKeepsEachPostersOrderAndDropsTheRestWhenClosed(t *testing.T) {
	m := open(t, t.TempDir())
	executor, next := m.NewExecutor("test"), make([]int, 4)
	var posters sync.WaitGroup
	for p := range next {
		posters.Go(func() {
			for i := range 5000 {
				executor.Do(func() {
					if next[p] == i {
						next[p]++
					}
				})
			}
		})
	}
	posters.Wait()
	closed := make(chan struct{})
	executor.After(time.Millisecond, func() {
		executor.Do(func() { executor.Close(); close(closed) })
		executor.Do(func() { t.Error("ran after Close") })
	})
	<-closed
	must(t, m.Close())
	if got := fmt.Sprint(next); got != "[5000 5000 5000 5000]" {
		t.Fatalf("functions run in order: %s", got)
	}
}

// The simulated disk is only useful while it answers as the real one does.
func TestRealAndSimulatedDisksAgree(t *testing.T) {
	for name, fsys := range map[string]platform.FS{"real": open(t, t.TempDir()).FS(), "simulated": sim.NewDisk()} {
		t.Run(name, func(t *testing.T) {
			f, err := fsys.Create("a/b/one")
			must(t, err)
			_, err = f.WriteAt([]byte("hello"), 2)
			must(t, err, f.Truncate(6), f.Allocate(platform.BlockBytes), f.Allocate(1), f.Sync(), f.Close())
			must(t, platform.WriteFile(fsys, "a/two", nil), platform.WriteFile(fsys, "c/d/three", nil))
			must(t, fsys.Rename("a/b", "a/moved"), fsys.Remove("c"), fsys.Remove("never"), fsys.SyncDir("a"))
			f, err = fsys.OpenDirect("a/moved/one")
			must(t, err)
			defer f.Close()
			b := platform.AlignedBuffer(nil, platform.BlockBytes)
			_, err = f.ReadAt(b, 0)
			must(t, err)
			_, pastEnd := f.ReadAt(b[:platform.BlockBytes], platform.BlockBytes)
			_, gone := fsys.Open("a/b/one")
			got := fmt.Sprintf("%q %v %v", b[:8], errors.Is(pastEnd, io.EOF), errors.Is(gone, fs.ErrNotExist))
			for _, dir := range []string{".", "a", "c"} {
				names, err := fsys.List(dir)
				must(t, err)
				got += fmt.Sprint(" ", names)
			}
			if want := `"\x00\x00hell\x00\x00" true true [a] [moved two] []`; got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		})
	}
}

func TestPowerCutLeavesTheOldFileOrTheNew(t *testing.T) {
	before, after := bytes.Repeat([]byte("old"), 1000), bytes.Repeat([]byte("new"), 2000)
	for seed := range uint64(400) {
		disk := sim.NewSeededDisk(seed)
		must(t, platform.WriteFile(disk, "dir/state", before))
		disk.CrashAfter(int(seed % 7))
		saved := platform.WriteFile(disk, "dir/state", after) == nil
		disk.Crash()
		disk.PowerOn()
		got, err := platform.ReadFile(disk, "dir/state")
		if err != nil || !bytes.Equal(got, after) && (saved || !bytes.Equal(got, before)) {
			t.Fatalf("seed %d: saved is %v, and the file has %d bytes, %v", seed, saved, len(got), err)
		}
	}
}

func TestFullDiskKeepsTheOldFileAndLeavesNoLitter(t *testing.T) {
	disk := sim.NewDisk()
	must(t, platform.WriteFile(disk, "state", []byte("old")))
	disk.SetCapacity(disk.Used() + 10)
	err := platform.WriteFile(disk, "state", make([]byte, 100))
	if got, _ := platform.ReadFile(disk, "state"); !errors.Is(err, platform.ErrNoSpace) || string(got) != "old" || len(disk.Files()) != 1 {
		t.Fatalf("got %v, content %q and files %v", err, got, disk.Files())
	}
}

func FuzzAnyFlippedBitIsNoticed(f *testing.F) {
	for offset := range uint64(23) {
		f.Add([]byte("content"), offset)
	}
	f.Fuzz(func(t *testing.T, content []byte, offset uint64) {
		disk := sim.NewDisk()
		must(t, platform.WriteFile(disk, "state", content))
		disk.Corrupt("state", offset)
		if _, err := platform.ReadFile(disk, "state"); !errors.Is(err, platform.ErrDamaged) {
			t.Fatalf("got %v", err)
		}
	})
}

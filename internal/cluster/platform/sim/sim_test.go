package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
)

var addrs = []string{"a", "b", "c"}

// chatter boots nodes that each send a number to the others every 100 ms.
func chatter(w *World, heard func(from, to string, n byte)) {
	for _, addr := range addrs {
		env, net := w.Node(addr).Boot()
		executor := env.NewExecutor("chatter")
		net.Receive(func(from string, _ mesh.Class, frame []byte) { executor.Do(func() { heard(from, addr, frame[0]) }) })
		var tick func(n byte)
		tick = func(n byte) {
			for _, to := range addrs {
				if to != addr {
					net.Send(to, mesh.Control, []byte{n})
				}
			}
			executor.After(100*time.Millisecond, func() { tick(n + 1) })
		}
		executor.Do(func() { tick(0) })
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	trace := func(seed uint64) string {
		w, b := NewWorld(seed), []byte(nil)
		w.SetLink(Link{Jitter: time.Millisecond, Loss: 0.1, Duplicate: 0.1, Reorder: 0.1})
		chatter(w, func(from, to string, n byte) { b = fmt.Appendln(b, w.Elapsed(), from, to, n) })
		w.Run(5 * time.Second)
		return string(b)
	}
	if first := trace(1); first != trace(1) || first == trace(2) {
		t.Fatal("a run should depend on its seed, and on nothing else")
	}
}

func TestNetworkFaults(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*World)
		want  func(heard []byte) bool // by b from a
	}{
		"none":          {func(*World) {}, func(h []byte) bool { return len(h) == 20 && slices.IsSorted(h) }},
		"loss":          {func(w *World) { w.SetLink(Link{Loss: 0.5}) }, func(h []byte) bool { return len(h) > 0 && len(h) < 20 }},
		"duplicates":    {func(w *World) { w.SetLink(Link{Duplicate: 1, Hold: 1}) }, func(h []byte) bool { return len(h) == 40 }},
		"reordering":    {func(w *World) { w.SetLink(Link{Reorder: 0.5, Hold: time.Second}) }, func(h []byte) bool { return !slices.IsSorted(h) }},
		"partition":     {func(w *World) { w.Partition(addrs[:1], addrs[1:]) }, func(h []byte) bool { return len(h) == 0 }},
		"the other way": {func(w *World) { w.Cut("b", "a") }, func(h []byte) bool { return len(h) == 20 }},
		"sender killed": {func(w *World) { w.After(450*time.Millisecond, w.Node("a").Kill) }, func(h []byte) bool { return len(h) == 5 }},
		"paused":        {func(w *World) { w.Node("b").Pause() }, func(h []byte) bool { return len(h) == 0 }},
		"resumed": {func(w *World) {
			w.Node("b").Pause()
			w.After(time.Second, w.Node("b").Resume)
		}, func(h []byte) bool { return len(h) == 20 && slices.IsSorted(h) }},
	} {
		w, heard := NewWorld(1), []byte(nil)
		chatter(w, func(from, to string, n byte) {
			if from == "a" && to == "b" {
				heard = append(heard, n)
			}
		})
		c.fault(w)
		w.Run(1950 * time.Millisecond)
		if !c.want(heard) {
			t.Errorf("%s: b heard %v", name, heard)
		}
	}
}

func TestSlowSyncHoldsUpItsLaneAndWhatFollowsIt(t *testing.T) {
	w := NewWorld(1)
	env, _ := w.Node("a").Boot()
	w.Node("a").Disk.SetSyncDelay(time.Second)
	disk, other := env.NewExecutor("disk"), env.NewExecutor("other")
	var seconds []int
	note := func() { seconds = append(seconds, int(env.Uptime().Seconds())) }
	for range 2 {
		disk.Do(func() {
			_ = env.FS().SyncDir(".")
			other.Do(note)
		})
	}
	w.Run(time.Minute)
	if !slices.Equal(seconds, []int{1, 2}) {
		t.Fatalf("the syncs were heard of in seconds %v", seconds)
	}
}

// outcomes runs prepare on fresh disks, cuts their power, and returns the sorted,
// distinct descriptions of file "f": the first byte of each sector.
func outcomes(prepare func(d *Disk, write func(fill byte), sync func() error)) string {
	var all []string
	for seed := range uint64(200) {
		d := NewSeededDisk(seed)
		f, _ := d.Create("f")
		prepare(d, func(fill byte) { _, _ = f.WriteAt(bytes.Repeat([]byte{fill}, 2*sectorBytes), 0) }, f.Sync)
		d.Crash()
		outcome := "missing"
		if f, err := d.Open("f"); err == nil {
			b := make([]byte, 2*sectorBytes)
			_, _ = f.ReadAt(b, 0)
			outcome = string([]byte{b[0], b[sectorBytes]})
		}
		all = append(all, outcome)
	}
	slices.Sort(all)
	return fmt.Sprint(slices.Compact(all))
}

func TestPowerCutKeepsWhatWasSyncedAndAnyPartOfTheRest(t *testing.T) {
	for want, then := range map[string]func(*Disk, func(byte), func() error){
		"[aa missing]":  func(*Disk, func(byte), func() error) {},
		"[aa ab ba bb]": func(d *Disk, write func(byte), _ func() error) { _ = d.SyncDir("."); write('b') },
		"[bb]":          func(d *Disk, write func(byte), sync func() error) { _ = d.SyncDir("."); write('b'); _ = sync() },
		"[aa]": func(d *Disk, write func(byte), sync func() error) { // A retry doesn't mend a failed sync.
			write('b')
			d.FailSyncs(errors.New("input/output error"))
			_ = sync()
			d.FailSyncs(nil)
			_, _ = sync(), d.SyncDir(".")
		},
	} {
		got := outcomes(func(d *Disk, write func(byte), sync func() error) {
			write('a')
			_ = sync()
			then(d, write, sync)
		})
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func BenchmarkChattyMinute(b *testing.B) {
	for b.Loop() {
		w := NewWorld(1)
		chatter(w, func(string, string, byte) {})
		w.Run(time.Minute)
	}
}

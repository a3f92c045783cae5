package wal

import (
	"bytes"
	"errors"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

func openOnDisk(t testing.TB, dir string, o Options, wrap func(platform.Env) platform.Env) (*Log, *Recovered, func()) {
	m, err := platform.Open(dir, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	l, found, err := Open(wrap(m), o)
	if err != nil {
		t.Fatal(err)
	}
	return l, found, func() {
		l.Close()
		m.Close()
	}
}

func asItIs(env platform.Env) platform.Env { return env }

func saveAndWait(l *Log, r Record) Location {
	done := make(chan Location)
	l.Append([]Record{r}, nil, func(_ Mark, at []Location) { done <- at[0] })
	return <-done
}

func TestReadersRaceWithDeletionAndReuseOnARealDisk(t *testing.T) {
	dir, o := t.TempDir(), Options{Dir: "wal", SegmentBytes: testSegmentBytes}
	l, _, stop := openOnDisk(t, dir, o, asItIs)
	var readers sync.WaitGroup
	for i := range uint64(60) {
		want := record(i, 20000)
		at := saveAndWait(l, want)
		readers.Go(func() {
			for range 20 {
				if data, err := l.Read(at, nil); !errors.Is(err, ErrDeleted) && !bytes.Equal(data, want.Data) {
					t.Errorf("record %d: read %d wrong bytes, %v", i, len(data), err)
				}
			}
		})
		l.DeleteBefore(at.Segment)
	}
	readers.Wait()
	mark := l.Mark()
	stop()
	_, found, stop := openOnDisk(t, dir, o, asItIs)
	defer stop()
	if last := found.Records[len(found.Records)-1]; found.Mark != mark || last.Index != 59 {
		t.Fatalf("recovered mark %d and record %d, want %d and 59", found.Mark, last.Index, mark)
	}
}

// cached makes direct files ordinary ones, as on a file system without direct I/O.
type (
	cached   struct{ platform.Env }
	cachedFS struct{ platform.FS }
)

func (c cached) FS() platform.FS                                 { return cachedFS{c.Env.FS()} }
func (c cachedFS) OpenDirect(name string) (platform.File, error) { return c.Open(name) }

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkBatch syncs one flow log entry at a time, and reports this process's CPU.
func BenchmarkBatch(b *testing.B) {
	buffered := func(env platform.Env) platform.Env { return cached{env} }
	for _, c := range []struct {
		name  string
		wrap  func(platform.Env) platform.Env
		reuse bool
		size  int
	}{
		{"buffered/new", buffered, false, 220_000}, {"buffered/reused", buffered, true, 220_000},
		{"direct/new", asItIs, false, 220_000}, {"direct/reused", asItIs, true, 220_000},
		{"direct/reused/large", asItIs, true, 660_000},
	} {
		b.Run(c.name, func(b *testing.B) {
			l, _, stop := openOnDisk(b, b.TempDir(), Options{Dir: "wal"}, c.wrap)
			defer stop()
			r, start := record(1, c.size), cpuTime()
			b.SetBytes(int64(c.size))
			for b.Loop() {
				if at := saveAndWait(l, r); c.reuse && at.Segment > l.Stats().First {
					l.DeleteBefore(at.Segment)
				}
			}
			b.ReportMetric(float64((cpuTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(100*(float64(l.Stats().WrittenBytes)/float64(b.N*c.size)-1), "%overhead")
		})
	}
}

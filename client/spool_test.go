package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/testkit/ingesttest"
)

func spoolFiles(t *testing.T, dir, pattern string) []string {
	files, err := filepath.Glob(filepath.Join(dir, pattern))
	check(t, err)
	return files
}

// spooled returns a spool that holds the first 30 flows in three batches.
func spooled(t *testing.T, cluster *ingesttest.Cluster) ProbeConfig {
	cfg := ProbeConfig{SpoolDir: filepath.Join(t.TempDir(), "a", "spool"), BatchFlows: 10}
	cluster.Inject(down)
	r := newRig(t, cluster, cfg)
	r.add(0, 30)
	check(t, r.Stop())
	stopped := time.Now().UnixNano()
	cluster.Inject(func(a attempt) fault {
		if a.Clock <= stopped { // It was still on its way.
			return down(a)
		}
		return fault{}
	})
	return cfg
}

func TestSpoolRidesOutRestartsInAnOutage(t *testing.T) {
	t.Parallel()
	cluster, random := ingesttest.Start(t), rand.New(rand.NewPCG(7, 0))
	cfg := ProbeConfig{SpoolDir: t.TempDir(), BatchFlows: 20}
	for life := range 10 {
		cluster.Inject([]func(attempt) fault{down, randomFaults(uint64(life))}[random.IntN(2)])
		cfg.Spread = 1 + random.IntN(3)
		r := newRig(t, cluster, cfg)
		r.add(life*90, life*90+90)
		time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
		check(t, r.Stop())
	}
	cluster.Inject(nil)
	check(t, newRig(t, cluster, cfg).Close(t.Context()))
	wantExactly(t, cluster, 900)
	if left := spoolFiles(t, cfg.SpoolDir, "*.batch*"); len(left) > 0 {
		t.Fatalf("left in the spool: %v", left)
	}
}

// A syncedDisk is what a power cut is sure to leave: each file's bytes and each
// directory's entries, as they were at its last sync.
type syncedDisk struct {
	mu      sync.Mutex
	bytes   map[uint64][]byte // By inode.
	entries map[string]map[string]uint64
}

func inodeOf(info os.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

func (d *syncedDisk) sync(f *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	info, err := f.Stat()
	if err == nil && !info.IsDir() {
		d.bytes[inodeOf(info)], err = os.ReadFile(f.Name())
		return err
	}
	infos, err := f.Readdir(-1)
	d.entries[f.Name()] = map[string]uint64{}
	for _, info := range infos {
		d.entries[f.Name()][info.Name()] = inodeOf(info)
	}
	return err
}

// cutPower returns a copy of what is left of dir, which was made below root.
func (d *syncedDisk) cutPower(t *testing.T, root, dir string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	left := t.TempDir()
	for made := dir; made != root; made = filepath.Dir(made) {
		if _, kept := d.entries[filepath.Dir(made)][filepath.Base(made)]; !kept {
			return left
		}
	}
	for name, inode := range d.entries[dir] {
		check(t, os.WriteFile(filepath.Join(left, name), d.bytes[inode], 0o600))
	}
	return left
}

func TestWhatSyncPromisedOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	cluster, root := ingesttest.Start(t), t.TempDir()
	cluster.Inject(down)
	disk := &syncedDisk{bytes: map[uint64][]byte{}, entries: map[string]map[string]uint64{}}
	c := connect(t, Config{Nodes: cluster.Nodes})
	c.syncFile = disk.sync
	dir := filepath.Join(root, "a", "spool")
	probe, err := c.NewProbe(ProbeConfig{Source: "probe", SpoolDir: dir, BatchFlows: 10})
	check(t, err)
	for i := range 25 {
		check(t, probe.Add(t.Context(), flow(i)))
	}
	check(t, probe.Sync(t.Context()))
	left := disk.cutPower(t, root, dir)
	check(t, probe.Stop())

	cluster.Inject(nil)
	check(t, newRig(t, cluster, ProbeConfig{SpoolDir: left}).Close(t.Context()))
	wantExactly(t, cluster, 25)
}

// A power cut can undo removals, and leave a file half written.
func TestPowerCutBringsBackSentBatchesAndATornOne(t *testing.T) {
	cluster := ingesttest.Start(t)
	cfg := spooled(t, cluster)
	before := filepath.Join(t.TempDir(), "spool")
	check(t, os.CopyFS(before, os.DirFS(cfg.SpoolDir)))
	check(t, newRig(t, cluster, cfg).Flush(t.Context()))

	check(t, os.WriteFile(filepath.Join(before, "0000000000000003-10.batch.partial"), []byte("LMSP\x00"), 0o600))
	r := newRig(t, cluster, ProbeConfig{SpoolDir: before})
	r.add(30, 40)
	check(t, r.Close(t.Context()))
	wantExactly(t, cluster, 40)
	if fates := r.fates(); fates[Duplicate] != 30 || r.source().Lost != 0 {
		t.Fatalf("fates %v, source %+v", fates, r.source())
	}
}

func TestDamagedFileIsSetAsideAndReportedLost(t *testing.T) {
	cluster := ingesttest.Start(t)
	cfg := spooled(t, cluster)
	last := spoolFiles(t, cfg.SpoolDir, "*.batch")[2]
	data, err := os.ReadFile(last)
	check(t, err)
	data[len(data)-1] ^= 1
	check(t, os.WriteFile(last, data, 0o600))
	r := newRig(t, cluster, cfg)
	check(t, r.Close(t.Context()))
	wantExactly(t, cluster, 20)
	if fates := r.fates(); fates[Unknown] != 10 || r.source().Lost != 10 || len(spoolFiles(t, cfg.SpoolDir, "*.damaged")) != 1 {
		t.Fatalf("fates %v, source %+v", fates, r.source())
	}
}

func TestSpoolOfALaterReleaseOrAnotherProbeIsLeftAlone(t *testing.T) {
	cluster := ingesttest.Start(t)
	c, cfg := connect(t, Config{Nodes: cluster.Nodes}), ProbeConfig{Source: "p", SpoolDir: t.TempDir()}
	first := newRig(t, cluster, cfg)
	if _, err := c.NewProbe(cfg); err == nil || !strings.Contains(err.Error(), "another probe") {
		t.Fatalf("got %v", err)
	}
	check(t, first.Stop())

	data := encodeSpoolFile(batchOf("p", 1))
	data[spoolVersionAt]++
	binary.LittleEndian.PutUint32(data[len(spoolMagic):], crc32.Checksum(data[spoolVersionAt:], castagnoli))
	check(t, os.WriteFile(filepath.Join(cfg.SpoolDir, "0000000000000000-1.batch"), data, 0o600))
	if _, err := c.NewProbe(cfg); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Fatalf("got %v", err)
	}
}

func TestFullSpoolPushesBack(t *testing.T) {
	cluster := ingesttest.Start(t)
	cluster.Inject(down)
	r := newRig(t, cluster, ProbeConfig{SpoolDir: t.TempDir(), SpoolBytes: 2 * diskBlock, BatchFlows: 10})
	r.add(0, 20)
	check(t, r.Sync(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := r.Add(ctx, flow(20)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
}

func TestBrokenSpoolStillSendsButPromisesNothing(t *testing.T) {
	cluster, dir := ingesttest.Start(t), t.TempDir()
	cluster.Inject(down)
	r := newRig(t, cluster, ProbeConfig{SpoolDir: dir})
	check(t, os.RemoveAll(dir))
	r.add(0, 10)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := r.Sync(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %v", err)
	}
	cluster.Inject(nil)
	check(t, r.Sync(t.Context()))
	wantExactly(t, cluster, 10)
}

func TestProgressDoesNotOvertakeALossWhileItsBatchIsBeingSpooled(t *testing.T) {
	t.Parallel()
	cluster := ingesttest.Start(t)
	c := connect(t, Config{Nodes: cluster.Nodes})
	var probe *Probe
	var stated int64
	c.syncFile = func(*os.File) error {
		if probe != nil { // As a delivery would that got its credit now.
			probe.outbox.mu.Lock()
			defer probe.outbox.mu.Unlock()
			stated = max(stated, probe.outbox.progressLocked(nil))
		}
		return nil
	}
	probe, err := c.NewProbe(ProbeConfig{Source: "probe", SpoolDir: t.TempDir(), BatchDelay: time.Hour})
	check(t, err)
	probe.Lost(1)
	probe.Advance(at(10))
	check(t, probe.Sync(t.Context()))
	check(t, probe.Add(t.Context(), flow(10)))
	check(t, probe.Close(t.Context()))
	if stated != 0 {
		t.Errorf("progress to %v was stated before the loss", time.Unix(0, stated))
	}
	if got := cluster.State().Sources["probe"]; got.Lost != 1 {
		t.Errorf("the source is %+v", got)
	}
}

func FuzzSpoolFile(f *testing.F) {
	f.Add(encodeSpoolFile(batchOf("probe", 1)))
	f.Add(batchOf("probe", 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		// The second form has a good checksum, so the fuzzer gets past that too.
		for _, file := range [][]byte{data, encodeSpoolFile(data)} {
			batch, _, err := decodeSpoolFile(file)
			if err == nil && !bytes.Equal(encodeSpoolFile(batch), file) {
				t.Fatal("the decoder took bytes that the encoder would not write")
			}
			apiFlows(batch)
		}
	})
}

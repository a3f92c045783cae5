package bench

import (
	"context"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	readEvery = 5 * time.Second

	logBytesMetric = "leasemap_wal_written_bytes_total"
)

// Usage is what one node used.
type Usage struct {
	// The first three cover the steady span. WrittenBytes is all that the kernel
	// sent to disk for the node, and is known only for a local one.
	CPUSeconds   float64 `json:"cpu_seconds"`
	LogBytes     float64 `json:"log_bytes"`
	WrittenBytes float64 `json:"written_bytes"`
	// HeldBytes is the size of a local node's data as the load ends.
	HeldBytes float64 `json:"held_bytes"`
	// PeakRSS is in bytes. RSSTrend is in bytes a minute, over the span's second half.
	PeakRSS  float64 `json:"peak_rss"`
	RSSTrend float64 `json:"rss_trend"`
	// Crossed covers the steady span of a region's node.
	Crossed Crossed `json:"crossed,omitzero"`
	// ZoneBytes is what it sent to nodes in other zones in that span.
	ZoneBytes float64 `json:"zone_bytes,omitempty"`
	// Unread counts the readings that the node did not give.
	Unread int `json:"unread,omitempty"`
}

// An odometer adds up a counter that starts again whenever its process does.
type odometer struct {
	process, last, total float64
}

func (o *odometer) set(process, value float64) {
	if process != o.process {
		o.process, o.last = process, 0
	}
	o.total, o.last = o.total+value-o.last, value
}

// An account is what a node has used so far.
type account struct {
	cpu, log, written, zone odometer
	crossed                 crossing
	rss                     []float64 // One for each reading that it gave.
	peak                    float64
	unread                  int
}

// A meter reads what the nodes use: from the kernel if they are local, and
// otherwise from their metrics, which pass on the same accounting.
type meter struct {
	rig     *rig
	scraper *scraper

	mu       sync.Mutex
	accounts []account
}

func newMeter(r *rig, s *scraper) *meter {
	return &meter{rig: r, scraper: s, accounts: make([]account, len(s.nodes))}
}

// totals returns all nodes' CPU seconds and the highest RSS, as of the last reading.
func (m *meter) totals() (cpu, peak float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range m.accounts {
		cpu, peak = cpu+a.cpu.total, max(peak, a.peak)
	}
	return cpu, peak
}

// read brings the accounts up to date, and returns a copy of them.
func (m *meter) read(ctx context.Context) []account {
	m.mu.Lock()
	defer m.mu.Unlock()
	var nodes sync.WaitGroup
	for node := range m.accounts {
		nodes.Go(func() { m.readNode(ctx, node, &m.accounts[node]) })
	}
	nodes.Wait()
	return append([]account(nil), m.accounts...)
}

func (m *meter) readNode(ctx context.Context, node int, a *account) {
	fromKernel := m.rig != nil && m.readKernel(node, a)
	metrics, err := m.scraper.metrics(ctx, node)
	started, known := metrics["process_start_time_seconds"]
	if err == nil {
		a.log.set(started, metrics[logBytesMetric])
		a.zone.set(started, metrics[zoneBytesMetric])
		a.crossed.set(started, metrics)
	}
	switch {
	case fromKernel:
	case known:
		a.cpu.set(started, metrics["process_cpu_seconds_total"])
		a.addRSS(metrics["process_resident_memory_bytes"])
	default:
		a.unread++
	}
}

func (m *meter) readKernel(node int, a *account) bool {
	pid, _ := m.rig.PID(node)
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	if err != nil {
		return false
	}
	a.cpu.set(float64(pid), stat.CPUTime())
	a.addRSS(float64(stat.ResidentMemory()))
	if status, err := process.NewStatus(); err == nil {
		a.peak = max(a.peak, float64(status.VmHWM))
	}
	if io, err := process.IO(); err == nil {
		a.written.set(float64(pid), float64(io.WriteBytes))
	}
	return true
}

func (a *account) addRSS(bytes float64) { a.rss, a.peak = append(a.rss, bytes), max(a.peak, bytes) }

// measure records each node's usage over the plan's steady span.
func (m *meter) measure(ctx context.Context, plan *fleet.Plan, observed *Observed) error {
	from, until := plan.Steady()
	if !wait.Until(ctx, from) {
		return ctx.Err()
	}
	first := m.read(ctx)
	for t := from.Add(readEvery); t.Before(until) && wait.Until(ctx, t); t = t.Add(readEvery) {
		m.read(ctx)
	}
	if !wait.Until(ctx, until) {
		return ctx.Err()
	}
	for node, a := range m.read(ctx) {
		usage := Usage{
			CPUSeconds: a.cpu.total - first[node].cpu.total, LogBytes: a.log.total - first[node].log.total,
			WrittenBytes: a.written.total - first[node].written.total, Crossed: a.crossed.since(first[node].crossed),
			ZoneBytes: a.zone.total - first[node].zone.total,
			PeakRSS:   a.peak, RSSTrend: slope(a.rss[len(a.rss)/2:]) / readEvery.Minutes(), Unread: a.unread,
		}
		if m.rig != nil {
			usage.HeldBytes = directorySize(m.rig.DataDir(node))
		}
		observed.Nodes = append(observed.Nodes, usage)
	}
	return nil
}

// slope returns the least-squares rise from one value to the next.
func slope(values []float64) float64 {
	var rise, run float64
	for i, value := range values {
		x := float64(i) - float64(len(values)-1)/2
		rise, run = rise+x*value, run+x*x
	}
	if run == 0 {
		return 0
	}
	return rise / run
}

func directorySize(dir string) (bytes float64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		if entry == nil { // Files come and go under a running node.
			return nil
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() {
			bytes += float64(info.Size())
		}
		return nil
	})
	return bytes
}

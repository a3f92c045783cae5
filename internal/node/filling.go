package node

import (
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
)

const (
	// A disk's rate is that of the last fillingSpan, or of at least fillingStep after a start.
	fillingStep = 5 * time.Second
	fillingSpan = 2 * time.Minute
	// longestForecast keeps a trickle from overflowing a duration.
	longestForecast = 10 * 365 * 24 * time.Hour
)

// filling measures how fast the node's disk would fill if no flow were to settle. All that
// is written to the log would then stay. The rest of the disk is taken as it grows: address
// indexes, spilled windows, and other programs' files.
type filling struct {
	mu      sync.Mutex
	samples []diskSample
}

type diskSample struct {
	at             time.Duration
	written, other int64
}

// lasts returns how long the disk has room for, which is at least 1, or 0 if that is unknown.
func (f *filling) lasts(now time.Duration, disk replica.DiskStatus) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := diskSample{now, disk.WrittenBytes, disk.Total - disk.Free - disk.LogBytes}
	f.samples = slices.DeleteFunc(f.samples, func(old diskSample) bool { return old.at < now-fillingSpan || old.written > s.written })
	if n := len(f.samples); disk.Total > 0 && (n == 0 || f.samples[n-1].at <= now-fillingStep) {
		f.samples = append(f.samples, s)
	}
	if len(f.samples) < 2 {
		return 0
	}
	first := f.samples[0]
	grown := max(1, s.written-first.written+max(0, s.other-first.other))
	return time.Duration(min(1+float64(disk.Room)/float64(grown)*float64(now-first.at), float64(longestForecast)))
}

// parkRoom returns control.Report.ParkRoom. The log's files count as free, since parking frees them.
func (n *Node) parkRoom(disk replica.DiskStatus) int64 {
	held, logs := 0, n.count(logKind)
	for log := range logs {
		if _, ok := local[*flowlog.Machine](n, logGroup(log)); ok {
			held++
		}
	}
	if disk.Total == 0 || held == 0 {
		return 0
	}
	return max(1, (disk.Free+disk.LogBytes)/int64(held)*int64(logs))
}

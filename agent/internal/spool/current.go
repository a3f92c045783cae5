package spool

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

// NewRun names a run that begins at a time. Later runs have greater names.
func NewRun(began time.Time) string { return fmt.Sprintf("%012x%.8s", began.UnixMilli(), rand.Text()) }

// NextRun is NewRun, but its name is greater than that of the directory's last run even if the clock was set back.
func (s *Spool) NextRun(now time.Time) string {
	return NewRun(time.UnixMilli(max(now.UnixMilli(), runStart(s.lastRun).UnixMilli()+1)))
}

// runStart returns the time in a run's name, or the epoch.
func runStart(run string) time.Time {
	var began int64
	_, _ = fmt.Sscanf(run, "%12x", &began) // A new directory has no run.
	return time.UnixMilli(began)
}

// checkCurrent returns an error if the directory is an old copy, whose reader would send again what has been counted. Only
// the cluster can tell, so it waits for that, or for ctx to end. No batch may be sent before, since that would hide the proof.
func (s *Spool) checkCurrent(ctx context.Context, c *client.Client, log *slog.Logger) error {
	complaints := rate.Sometimes{Interval: retryAfter}
	for running := s.resumed; running; running = wait.For(ctx, time.Second) {
		if last, err := c.LastBatch(ctx, s.Source); err == nil {
			return s.checkAgainst(last)
		} else if ctx.Err() == nil {
			complaints.Do(func() { log.Warn("batches wait until the cluster says which it has", "reason", err) })
		}
	}
	return nil
}

// checkAgainst returns an error if the cluster's last batch is no older than the spool's oldest, and the spool did not make it.
// An older one is from before the directory was emptied, or from a cluster's backup.
func (s *Spool) checkAgainst(last api.BatchName) error {
	s.mu.Lock()
	first, next := s.first, s.next
	s.mu.Unlock()
	for n, oldest := first, true; n < next; n++ {
		batch, _, _ := s.read(n, new(Checkpoint)) // Delivery reports a step that can't be read.
		b, err := wire.Parse(batch)
		if err != nil {
			continue
		}
		if run := string(b.Run); last.Run == run && last.Seq <= b.Seq || oldest && last.Run < run {
			return nil
		}
		oldest = false
	}
	return fmt.Errorf("%s is an old copy, or another agent sends as %q: the cluster has later batches, which would count twice. To go on from the present, empty %[1]s", s.dir, s.Source)
}

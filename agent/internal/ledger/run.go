package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// sendTimeout bounds one try at sending, so that an outage shows in the log.
	sendTimeout = time.Minute
	// repeatLogsAfter is how soon a lasting problem is logged again.
	repeatLogsAfter = time.Minute
)

// A Sink takes events, and then a statement of progress. It is safe to repeat.
type Sink func(ctx context.Context, events []api.Event, completeBefore time.Time) ([]client.TooLate, error)

// To returns the Sink that sends to a cluster.
func To(c *client.Client, source string) Sink {
	return func(ctx context.Context, events []api.Event, completeBefore time.Time) ([]client.TooLate, error) {
		// The book keeps what is not acknowledged, so the sender need not.
		return c.NewLeaseSource(source).Send(ctx, events, completeBefore)
	}
}

// Config describes a lease source.
type Config struct {
	Source string
	// Dir keeps the claims across restarts.
	Dir string
	// Delay is how late the scheduler may learn of a change. Progress trails by it.
	Delay time.Duration
	// Interval is the time between snapshots.
	Interval time.Duration
	Sink     Sink
	Log      *slog.Logger
}

// Run takes snapshots and sends their events until ctx ends. While look fails, no
// progress is stated. Events are on disk before they are sent.
func Run(ctx context.Context, cfg Config, look func() (Snapshot, error)) error {
	if err := api.CheckName("source", cfg.Source); err != nil {
		return err
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(cfg.Dir, "lock"))
	if got, err := lock.TryLock(); err != nil {
		return err
	} else if !got {
		return fmt.Errorf("another process is using %s", cfg.Dir)
	}
	defer lock.Close()
	s := source{Config: cfg, store: store{cfg.Dir, cfg.Source}, look: look}
	var err error
	if s.book, err = s.store.load(); err != nil {
		return err
	}
	for {
		if err := s.step(ctx); ctx.Err() == nil {
			s.report(err)
		}
		if !wait.For(ctx, cfg.Interval) {
			return nil
		}
	}
}

type source struct {
	Config
	store store
	book  *book
	look  func() (Snapshot, error)
	// problem is what was last logged, at loggedAt.
	problem  string
	loggedAt time.Time
}

// step takes a new snapshot only once the last one's events are acknowledged, so
// pending never outgrows one snapshot.
func (s *source) step(ctx context.Context) error {
	if len(s.book.pending) == 0 {
		snapshot, err := s.look()
		if err != nil {
			return err
		}
		s.book.update(snapshot, s.Delay)
	}
	if err := s.store.save(s.book); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	tooLate, err := s.Sink(ctx, s.book.pending, s.book.Complete)
	if api.CodeOf(err) == api.CodeExpired {
		s.book.postpone()
	}
	if err != nil {
		return err
	}
	if len(tooLate) > 0 {
		s.Log.Warn("events came after their windows had settled; if this goes on, raise --delay",
			"events", len(tooLate), "first", tooLate[0].Event)
	}
	s.book.pending = nil
	return nil
}

func (s *source) report(err error) {
	switch {
	case err == nil && (s.problem != "" || s.loggedAt.IsZero()):
		s.Log.Info("sending leases", "source", s.Source, "workloads", len(s.book.leases))
		s.problem, s.loggedAt = "", time.Now()
	case err != nil && (err.Error() != s.problem || time.Since(s.loggedAt) > repeatLogsAfter):
		s.Log.Warn("stating no progress", "source", s.Source, "reason", err)
		s.problem, s.loggedAt = err.Error(), time.Now()
	}
}

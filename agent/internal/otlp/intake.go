// Package otlp takes OpenTelemetry traces, and has a cluster count each client span once as a request.
package otlp

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/leasemap/leasemap/agent/internal/spool"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/wire"
)

const (
	// maxAhead and maxAge bound a span's end. The Collector retries an export for five minutes.
	maxAhead, maxAge = 30 * time.Second, 10 * time.Minute
	// commitEvery is the least time between two batches that are not half full. Each takes four syncs.
	commitEvery = 100 * time.Millisecond
	beatEvery   = time.Second
	// retriedWithin is the longest that the Collector waits between two attempts: 30 s, and half again by chance.
	retriedWithin = 45 * time.Second
	tellEvery     = time.Minute
)

// Config says how to take spans.
type Config struct {
	Client *client.Client
	// Source is the name to send under. If it is empty, Dir keeps the one that it has, and a new Dir takes NewName.
	Source, NewName string
	Scope           api.Scope
	Dir             string
	SpoolBytes      int64
	// Listeners each take both gRPC and HTTP. Run closes them.
	Listeners []net.Listener
	TLS       *tls.Config
	// Token, unless it is empty, is the bearer token that every export must have.
	Token string
	// Direct says that each export comes straight from the program that made its calls.
	Direct bool
	// Rate bounds the client spans of a second, and Remember the ids that are kept to know a span again.
	Rate, Remember int
	// Delay is how long after its end a span may come. Progress trails by it.
	Delay time.Duration
	// Beat is called each second.
	Beat func()
	Log  *slog.Logger
}

// A checkpoint has the number of the newest of the idFiles, and the floor of what they hold.
type checkpoint struct {
	spool.Checkpoint
	IDs   uint64 `json:"ids"`
	Floor int64  `json:"floor"`
}

// A batch has the spans that will be spooled together. Err is set before done is closed.
type batch struct {
	requests []wire.Request
	ids      []byte
	awaited  bool
	done     chan struct{}
	err      error
}

// An intake turns calls into spooled batches.
type intake struct {
	Config
	spool *spool.Spool
	limit *rate.Limiter
	// halfFull has the open batch committed at once.
	halfFull chan struct{}

	mu   sync.Mutex
	seen seen
	open *batch
	// held is the time until which exports that were turned away may come again. Progress waits for them.
	held  time.Time
	total tally

	// Only commit uses these.
	files   idFiles
	saved   checkpoint
	run     string
	seq     uint64
	encoder wire.Encoder
	encoded []byte
	spare   *batch
	told    int64
}

// Run takes spans until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	for _, l := range cfg.Listeners {
		defer l.Close()
	}
	lock, err := spool.Lock(cfg.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	in, err := open(cfg)
	if err != nil {
		return err
	}
	return in.spool.Deliver(ctx, in.Client, in.Log, in.serve)
}

func open(cfg Config) (_ *intake, err error) {
	in := &intake{
		Config: cfg, limit: rate.NewLimiter(rate.Limit(cfg.Rate), max(cfg.Rate, maxSpans)), halfFull: make(chan struct{}, 1),
		open: &batch{done: make(chan struct{})}, spare: new(batch), files: idFiles{cfg.Dir, map[uint64]int64{}},
	}
	if in.spool, err = spool.Open(cfg.Dir, cfg.Source, cfg.NewName, &in.saved); err != nil {
		return nil, err
	}
	now := time.Now()
	in.Source, in.run, in.seen = in.spool.Source, in.spool.NextRun(now), seen{bySecond: map[int64]map[uint64]struct{}{}, floor: in.saved.Floor}
	if in.saved.Watched.IsZero() {
		in.saved.Watched = now.Add(-cfg.Delay)
	} else {
		in.held = now.Add(retriedWithin)
	}
	damage, err := in.files.load(&in.seen, in.saved.IDs)
	if len(damage) > 0 {
		in.seen.floor = now.Add(maxAhead).Unix() + 1
		in.Log.Error("the ids of some counted spans are lost, so no span is taken that may be one of them", "until", time.Unix(in.seen.floor, 0), "reason", damage[0])
	}
	return in, err
}

// take adds the calls that are new to the open batch, and returns that. All the calls are on disk once it is done without an error.
func (in *intake) take(ctx context.Context, calls []call, t *tally) (*batch, error) {
	if in.spool.Size() >= in.SpoolBytes {
		return nil, busy("the spool is full, since the cluster is not taking its batches")
	}
	if !in.limit.AllowN(time.Now(), len(calls)) {
		return nil, busy(fmt.Sprintf("more than %d client spans a second are coming", in.Rate))
	}
	in.mu.Lock()
	for len(in.open.requests)+len(calls) > api.MaxRequests {
		full := in.open
		in.mu.Unlock()
		if in.hurry(); full.wait(ctx) != nil {
			return nil, errSlowDisk
		}
		in.mu.Lock()
	}
	defer in.mu.Unlock()
	b := in.open
	for i := range calls {
		c, second := &calls[i], secondOf(calls[i].Time)
		fate := in.seen.add(second, c.id)
		if t[fate]++; fate == counted {
			b.requests, b.ids = append(b.requests, c.Request), appendID(b.ids, second, c.id)
		}
	}
	if b.awaited = true; len(b.requests) >= api.MaxRequests/2 {
		in.hurry()
	}
	return b, nil
}

func (in *intake) hurry() {
	select {
	case in.halfFull <- struct{}{}:
	default:
	}
}

var errSlowDisk = busy("the spans could not be written to disk in time")

func (b *batch) wait(ctx context.Context) error {
	select {
	case <-b.done:
		return b.err
	case <-ctx.Done():
		return errSlowDisk
	}
}

// note adds an export's spans to the totals.
func (in *intake) note(t *tally) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for o, n := range t {
		in.total[o] += n
	}
}

func (in *intake) totals() tally {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.total
}

// expectRetry holds progress for an export that has been turned away.
func (in *intake) expectRetry() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.held = time.Now().Add(retriedWithin)
}

// commitUntil spools batches until stop is closed. It then spools one that ends the run.
func (in *intake) commitUntil(stop <-chan struct{}) error {
	ticks, telling := time.NewTicker(commitEvery), rate.Sometimes{Interval: tellEvery}
	defer ticks.Stop()
	defer in.tell()
	for beaten := (time.Time{}); ; {
		in.mu.Lock()
		awaited := in.open.awaited
		in.mu.Unlock()
		if awaited || time.Since(beaten) >= beatEvery {
			if err := in.commit(time.Now(), false); err != nil {
				return err
			}
			beaten = time.Now()
			in.Beat()
			if t := in.totals(); t != (tally{}) {
				telling.Do(in.tell)
			}
		}
		select {
		case <-stop:
			return in.commit(time.Now(), true)
		case <-ticks.C:
		case <-in.halfFull:
		}
	}
}

// tell logs the totals if more spans have been rejected.
func (in *intake) tell() {
	t := in.totals()
	if rejected, why := t.rejected(); rejected > in.told {
		in.Log.Warn(why, "counted", t[counted])
		in.told = rejected
	}
}

// commit spools the open batch, or leaves a heartbeat if it is empty. After an error nothing more may be committed, since
// the spans that it failed to keep count as seen.
func (in *intake) commit(now time.Time, last bool) (err error) {
	at := in.saved
	in.mu.Lock()
	b := in.open
	in.open = &batch{requests: in.spare.requests[:0], ids: in.spare.ids[:0], done: make(chan struct{})}
	in.seen.trim(now, in.Remember)
	// The wait is bounded, or an agent that stays too busy would hold every window. A run that ends waits for nothing, and so gets as far as any before it.
	complete := now.Add(-in.Delay)
	if at.Floor = in.seen.floor; now.Before(in.held) && !last {
		complete = now.Add(-in.Delay - retriedWithin)
	}
	in.mu.Unlock()
	defer func() {
		if in.spare = b; err != nil {
			b.err = busy("the spans could not be written to disk")
		}
		close(b.done)
	}()
	if complete.After(at.Watched) {
		at.Watched = complete
	}
	header := wire.Header{
		Source: in.Source, Run: in.run, Scope: wire.ScopeFrom(in.Scope), WatchingSince: in.saved.Watched.UnixNano(), CompleteBefore: at.Watched.UnixNano(), Last: last,
	}
	if in.seq > 0 && !last && len(b.requests) == 0 {
		in.saved.Watched = at.Watched
		in.spool.Beat(in.encoder.AppendLog(nil, header, nil))
		return nil
	}
	if len(b.ids) > 0 {
		at.IDs++
		if err := in.files.write(at.IDs, b.ids); err != nil {
			return fmt.Errorf("keep the ids of a batch: %w", err)
		}
	}
	header.Seq = in.seq + 1
	in.encoded = in.encoder.AppendLog(in.encoded[:0], header, b.requests)
	if err := in.spool.Add(&at, in.encoded); err != nil {
		return fmt.Errorf("spool a batch: %w", err)
	}
	in.saved, in.seq = at, header.Seq
	in.files.dropBefore(at.Floor)
	return nil
}

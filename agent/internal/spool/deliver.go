package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

const (
	// retryAfter is the wait after a refusal that an operator can cure, such as of a token.
	retryAfter = 5 * time.Second
	// FlushTimeout bounds the last sending at exit. What is left stays in the spool.
	FlushTimeout = 10 * time.Second
	// versionEvery is how often the cluster is asked for its version while it does not take a batch that needs the newest.
	versionEvery = 2 * time.Second
)

// A delivery sends a spool's batches.
type delivery struct {
	*Spool
	client *client.Client
	sender *client.Sender
	log    *slog.Logger
	// damaged counts the steps that were skipped since the cluster last took a batch. A run's last leaves no number missing.
	damaged uint64
	// unfinalized says that the cluster was last seen to have an older version than a spooled batch needs, as after a restore.
	unfinalized bool
}

// Deliver sends the steps while fill adds them. If fill returns no error, or has filled the disk, it goes on for up to FlushTimeout.
// If the directory is an old copy, it sends nothing, stops fill, and returns an error.
func (s *Spool) Deliver(ctx context.Context, c *client.Client, log *slog.Logger, fill func(context.Context) error) error {
	d := delivery{Spool: s, client: c, sender: c.NewSender(s.Source), log: log}
	defer d.sender.Close()
	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	ctx, stopFilling := context.WithCancel(ctx)
	defer stopFilling()
	var sent sync.WaitGroup
	var outdated error
	sent.Go(func() {
		defer stopFilling()
		if outdated = s.checkCurrent(sending, c, log); outdated == nil {
			d.run(sending)
		}
	})
	err := fill(ctx)
	if err == nil || IsFull(err) {
		s.change(func() { s.finished = true })
		defer time.AfterFunc(FlushTimeout, stopSending).Stop()
	} else {
		stopSending()
	}
	if sent.Wait(); err == nil && sending.Err() != nil {
		log.Warn("the cluster has not taken all batches; they stay in the spool until the next start")
	}
	return cmp.Or(outdated, err)
}

// run sends the batches in order, so that each one's progress is true. It returns once the last has been acknowledged, or ctx ends.
func (d *delivery) run(ctx context.Context) {
	for ctx.Err() == nil {
		d.mu.Lock()
		n, waiting, heartbeat, finished := d.first, d.first < d.next, d.heartbeat, d.finished
		if !waiting {
			d.heartbeat = nil
		}
		d.mu.Unlock()
		switch {
		case waiting:
			d.sendStep(ctx, n)
		case finished:
			return
		case heartbeat != nil:
			d.send(ctx, heartbeat)
		default:
			select {
			case <-d.changed:
			case <-ctx.Done():
			}
		}
	}
}

func (d *delivery) sendStep(ctx context.Context, n uint64) {
	batch, size, err := d.read(n, new(Checkpoint))
	switch {
	case errors.Is(err, errDamaged), errors.Is(err, fs.ErrNotExist):
		d.log.Error("a spooled batch is lost, and its windows get a notice", "reason", err)
		d.damaged++
	case err != nil:
		d.log.Warn("reading the spool", "reason", err)
		wait.For(ctx, retryAfter)
		return
	case !d.send(ctx, batch):
		return
	}
	// The step before is kept until now, since it may have been the newest.
	_ = os.Remove(d.path(n - 1)) // If it stays, it is sent again after a restart, as a duplicate.
	d.change(func() { d.first, d.bytes = n+1, d.bytes-size })
}

// send reports whether the cluster has a batch, or else word that its records are lost.
//
// A batch may be sent in another form under its name. The cluster stores one of them, and refuses any other as a conflict.
func (d *delivery) send(ctx context.Context, batch []byte) bool {
	b, err := wire.Parse(batch)
	if err != nil {
		panic(fmt.Sprintf("BUG: a batch with a right checksum does not parse: %v", err))
	}
	header := b.Header()
	sendAs := func(requests []wire.Request) bool {
		return d.send(ctx, new(wire.Encoder).AppendLog(nil, header, requests))
	}
	if d.unfinalized = d.unfinalized && !d.client.IsFinalized(ctx); d.unfinalized && b.Version4 {
		return sendAs(wire.InVersion3(b.AppendRequests(nil)))
	}
	wire.Restamp(batch, b.CompleteBefore, time.Now().UnixNano())
	wire.SetLost(batch, b.Lost+d.damaged)
	outcome := d.offer(ctx, batch, b.Version4)
	code := api.CodeOf(outcome.Err)
	if code == api.CodeExpired && b.Requests {
		if start := d.historyStart(ctx); b.Flows > 0 && b.Earliest < start && start <= runStart(header.Run).UnixNano() {
			// Its sender's clock is not that slow, so the lines are old, and no window is left to lack them.
			d.log.Warn("some requests are older than all history, and are left out", "history_starts", time.Unix(0, start))
			return sendAs(slices.DeleteFunc(b.AppendRequests(nil), func(r wire.Request) bool { return r.Time < start }))
		}
	}
	switch {
	case outcome.Fate == client.Late && b.Requests:
		d.log.Warn("some requests came after their windows had closed; if the proxy buffers its log, raise --delay", "closed_before", outcome.ClosedBefore)
	case outcome.Fate.Stored(), code == api.CodeConflict:
	case d.unfinalized && b.Version4:
		return false
	case (code == api.CodeExpired || code == api.CodeInvalid) && b.Flows > 0:
		d.log.Error("the cluster will never take a batch, so its records are reported as lost", "records", b.Flows, "reason", outcome.Err)
		header.Lost += uint64(b.Flows)
		return sendAs(nil)
	case code == api.CodeExpired:
	default:
		if ctx.Err() == nil {
			d.log.Warn("sending a batch", "reason", outcome.Err)
		}
		wait.For(ctx, retryAfter)
		return false
	}
	d.damaged = 0
	return true
}

// offer sends a batch. It gives up one of version 4 once the cluster proves too old for that, and sets unfinalized.
func (d *delivery) offer(ctx context.Context, batch []byte, isVersion4 bool) client.Outcome {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if isVersion4 {
		asking.Go(func() {
			for wait.For(ctx, versionEvery) {
				if routing, err := d.client.Routing(ctx); err == nil && routing.ClusterVersion < int(compat.Second) {
					d.unfinalized = true
					giveUp()
				}
			}
		})
	}
	return d.sender.Send(ctx, batch)
}

// historyStart returns the time before which the cluster refuses records, once it has answered. It returns 0 if ctx ends first.
func (d *delivery) historyStart(ctx context.Context) int64 {
	for running := true; running; running = wait.For(ctx, retryAfter) {
		var answer api.ImportsAnswer
		err := d.client.Get(ctx, api.ImportsPath, url.Values{"kind": {string(api.LeaseSource)}}, &answer)
		if err == nil {
			return answer.ExpiredBefore.UnixNano()
		}
		d.log.Warn("asking when history starts", "reason", err)
	}
	return 0
}

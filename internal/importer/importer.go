// Package importer loads a set of records into a cluster, so that each flow counts
// once and no window becomes final before all are in.
package importer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/records"
	"github.com/leasemap/leasemap/wire"
)

const (
	// sourcesPerFile spreads a large file over several flow logs. It is part of its
	// batches' names, so a change would count a second import twice.
	sourcesPerFile = 4
	// inFlight batches of 250 KB keep three nodes busy, and leave room for probes.
	inFlight = 12
	// run is the same for every import, since a source's name stands for its flows.
	run = "file"
)

// Options tune an import.
type Options struct {
	// Patience is how long one request is retried before the import gives up.
	Patience time.Duration
	// OnSent, if set, is told of each so many records sent, from several goroutines.
	OnSent func(records int)
}

// A Result says what became of the records.
type Result struct {
	// Flows counts them by their batch's fate.
	Flows map[client.Fate]int
	// From and To are whole seconds that bound the flows' times.
	From, To time.Time
	// Events counts those acknowledged. TooLate of them count only from later on,
	// at the latest from EffectiveFrom.
	Events, TooLate int
	EffectiveFrom   time.Time
	// Refusal is the reason given for the first refused batch.
	Refusal error
}

// An Unfinished import may have left sources that hold the watermarks back.
type Unfinished struct {
	Err         error
	LeaseSource string
	FlowSources []string
}

func (u *Unfinished) Error() string { return u.Err.Error() }
func (u *Unfinished) Unwrap() error { return u.Err }

// A source sends a share of one file's batches. It is named after the file's flows,
// so the cluster knows them again whatever the file is called or imported with.
type source struct {
	name    string
	batches []*records.Batch
	lost    uint64
}

type importer struct {
	Options
	client  *client.Client
	set     *records.Set
	sources []source
	leases  *client.LeaseSource // Nil if the set has no events.
	holdAt  int64

	mu     sync.Mutex
	result Result
}

// Import sends a set. After an [*Unfinished] error, importing it again resumes.
//
// Every source first states that it is complete only before the set's earliest
// record, and ends when everything is in. A flow log takes a source's statement and
// its batches in order, so no batch can meet a window closed by this same import.
func Import(ctx context.Context, c *client.Client, set *records.Set, opts Options) (Result, error) {
	im := &importer{Options: opts, client: c, set: set, sources: sourcesOf(set), holdAt: max(1, set.Earliest())}
	first, last := set.FlowSpan()
	im.result = Result{Flows: map[client.Fate]int{}, From: first.Truncate(time.Second), To: last.Truncate(time.Second).Add(time.Second)}
	// Any refusal shows that a node is there. A wrong address should not take Patience.
	if _, err := c.Routing(ctx); err != nil {
		if _, answered := errors.AsType[*api.Error](err); !answered {
			return im.result, err
		}
	}
	left := &Unfinished{}
	if _, events := set.Totals(); events > 0 {
		var err error
		if left.LeaseSource, err = leaseSourceName(set); err != nil {
			return im.result, err
		}
		im.leases = c.NewLeaseSource(left.LeaseSource)
	}
	for _, s := range im.sources {
		left.FlowSources = append(left.FlowSources, s.name)
	}
	for _, step := range []func(context.Context) error{im.holdFlows, im.sendEvents, im.sendFlows, im.endFlows, im.endLeases} {
		if left.Err = step(ctx); left.Err != nil {
			return im.result, left
		}
	}
	return im.result, nil
}

func sourcesOf(set *records.Set) []source {
	var all []source
	for _, f := range set.Files {
		sources := make([]source, min(len(f.Batches), sourcesPerFile))
		for i, b := range f.Batches {
			s := &sources[i%sourcesPerFile]
			s.name, s.batches = fmt.Sprintf("import-%s-%d", f.ID, i%sourcesPerFile+1), append(s.batches, b)
		}
		if len(sources) > 0 {
			sources[0].lost = f.Hubble.Lost
		}
		all = append(all, sources...)
	}
	return all
}

// leaseSourceName depends only on the set's contents, so that running a failed
// import again ends the hold that it left.
func leaseSourceName(set *records.Set) (string, error) {
	var parts []string
	for events, err := range set.Events() {
		if err != nil {
			return "", err
		}
		digest := sha256.New()
		for _, e := range events {
			fmt.Fprintln(digest, e.Kind, e.Time.UnixNano(), e.Address, e.Workload, e.Service, e.Port)
		}
		parts = append(parts, string(digest.Sum(nil)))
	}
	for _, f := range set.Files {
		parts = append(parts, f.ID)
	}
	slices.Sort(parts)
	return fmt.Sprintf("import-%.6x", sha256.Sum256([]byte(strings.Join(slices.Compact(parts), "")))), nil
}

func (im *importer) holdFlows(ctx context.Context) error {
	return im.state(ctx, wire.Header{CompleteBefore: im.holdAt})
}

func (im *importer) endFlows(ctx context.Context) error {
	return im.state(ctx, wire.Header{CompleteBefore: im.holdAt, Last: true})
}

// state sends a request without flows from every source.
func (im *importer) state(ctx context.Context, h wire.Header) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	for _, s := range im.sources {
		h := h
		h.Source = s.name
		group.Go(func() error {
			sender := im.client.NewSender(s.name)
			defer sender.Close()
			return im.send(ctx, sender, new(wire.Encoder).Append(nil, h, nil)).Err
		})
	}
	return group.Wait()
}

func (im *importer) send(ctx context.Context, sender *client.Sender, batch []byte) client.Outcome {
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	return sender.Send(ctx, batch)
}

func (im *importer) patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, im.Patience, fmt.Errorf("the cluster did not take a request within %v", im.Patience))
}

// sendEvents goes before the flows, so that the cluster has nothing to correct.
// Each of its requests states the hold.
func (im *importer) sendEvents(ctx context.Context) error {
	if im.leases == nil {
		return nil
	}
	if err := im.sendLeases(ctx, nil); err != nil {
		return err
	}
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		if err := im.sendLeases(ctx, events); err != nil {
			return err
		}
	}
	return nil
}

func (im *importer) sendLeases(ctx context.Context, events []records.Event) error {
	plain := make([]api.Event, len(events))
	for i, e := range events {
		plain[i] = e.Event
	}
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	tooLate, err := im.leases.Send(ctx, plain, time.Unix(0, im.holdAt))
	if err != nil {
		return err
	}
	im.result.Events += len(events)
	im.result.TooLate += len(tooLate)
	for _, late := range tooLate {
		if late.EffectiveFrom.After(im.result.EffectiveFrom) {
			im.result.EffectiveFrom = late.EffectiveFrom
		}
	}
	im.sent(len(events))
	return nil
}

func (im *importer) endLeases(ctx context.Context) error {
	if im.leases == nil {
		return nil
	}
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	_, err := im.leases.Close(ctx)
	return err
}

func (im *importer) sendFlows(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	const lanes = inFlight / sourcesPerFile
	for _, s := range im.sources {
		for lane := range min(lanes, len(s.batches)) {
			group.Go(func() error { return im.sendEvery(ctx, s, lane, lanes) })
		}
	}
	return group.Wait()
}

// sendEvery sends a source's batches from first on, a step apart.
func (im *importer) sendEvery(ctx context.Context, s source, first, step int) (err error) {
	sender := im.client.NewSender(s.name)
	defer sender.Close()
	var encoder wire.Encoder
	var flows []wire.Flow
	var batch []byte
	for i := first; i < len(s.batches) && err == nil; i += step {
		if flows, err = im.set.Flows(flows[:0], s.batches[i]); err != nil {
			return err
		}
		h := wire.Header{Source: s.name, Run: run, Seq: uint64(i + 1), CompleteBefore: im.holdAt}
		if i == 0 {
			h.Lost = s.lost
		}
		batch = encoder.Append(batch[:0], h, flows)
		err = im.record(im.send(ctx, sender, batch), len(flows))
	}
	return err
}

// record counts a batch's fate. It returns an error unless that is its last word.
func (im *importer) record(o client.Outcome, flows int) error {
	if refusal, ok := errors.AsType[*api.Error](o.Err); o.Err != nil && (!ok || refusal.Code != api.CodeExpired) {
		return o.Err
	}
	im.sent(flows)
	im.mu.Lock()
	defer im.mu.Unlock()
	im.result.Flows[o.Fate] += flows
	if im.result.Refusal == nil {
		im.result.Refusal = o.Err
	}
	return nil
}

func (im *importer) sent(n int) {
	if im.OnSent != nil {
		im.OnSent(n)
	}
}

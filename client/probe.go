package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/wire"
)

// ProbeConfig describes a probe. Only Source is needed.
type ProbeConfig struct {
	// Source names the probe. Keep it the same across restarts, and use it in one
	// process at a time.
	Source string
	// Scope says which network the flows' addresses are in.
	Scope api.Scope
	// WatchingSince is when this run began to watch. The time since the source's last
	// run stopped gets a notice. The default is the probe's start, or the earliest flow
	// of its first batch if all of that is older.
	WatchingSince time.Time
	// Spread shares the batches among this many source names, so that a hot probe
	// loads several flow logs. They are Source, Source#2, Source#3 and so on.
	Spread int
	// A batch is sent when it has BatchFlows flows (default 10,000), or after
	// BatchDelay (default 1 s).
	BatchFlows int
	BatchDelay time.Duration
	// InFlight is the most live batches that are being sent at once, and the most of a
	// backlog. The source names share it, with at least one each and by default 4.
	InFlight int
	// MemoryBytes bounds the batches that wait in memory (default 64 MiB).
	MemoryBytes int64
	// SpoolDir, if set, is where batches wait instead, so that they outlast the
	// process. SpoolBytes bounds them (default 1 GiB).
	SpoolDir   string
	SpoolBytes int64
	// OnBatch is told the fate of each batch, and OnError of each failure that the
	// probe will work around. They are called one at a time, and must not call the probe.
	OnBatch func(Report)
	OnError func(error)
}

// A Report tells the fate of one batch. A batch that is kept and later stored has
// a second report.
type Report struct {
	Source, Run string
	Seq         uint64
	// Count is how many flows the batch has.
	Count int
	Outcome
	// Kept is true if the batch was not stored, and the probe or its spool still has it.
	Kept bool

	batch []byte
}

// Flows decodes the batch's flows. It returns none if the batch was not in memory,
// which happens only to one that stays in the spool or was damaged there.
func (r Report) Flows() []api.Flow { return apiFlows(r.batch) }

// Requests is Flows for a batch of requests.
func (r Report) Requests() []api.Request { return apiRequests(r.batch) }

// Errors of a probe.
var (
	// ErrStopped means that the probe has been closed or stopped.
	ErrStopped = errors.New("the probe has stopped")
	// ErrKept means that the cluster refused batches, which the probe keeps. See [Probe.DropKept].
	ErrKept = errors.New("the probe keeps batches that the cluster refused")
)

const (
	defaultBatchFlows = 10_000
	defaultInFlight   = 4
	// At about 12 bytes a flow, these hold 5 million and 90 million flows.
	defaultMemoryBytes = 64 << 20
	defaultSpoolBytes  = 1 << 30
)

// A Probe batches flows, and sends each batch until the cluster has it. It is safe
// for concurrent use.
type Probe struct {
	cfg    ProbeConfig
	names  []string
	scope  wire.Scope
	outbox *outbox
	ticker sync.WaitGroup

	// cutting is held until a cut's batches are in the outbox, which may wait for the disk. It is taken before mu.
	cutting sync.Mutex
	cuts    uint64
	encoder wire.Encoder
	spare   records

	mu       sync.Mutex
	open     records
	complete int64 // Every flow before this has been added.
	closed   bool
}

// records are those that are in no batch yet.
type records struct {
	flows    []wire.Flow
	requests []wire.Request
}

func (r records) emptied() records { return records{r.flows[:0], r.requests[:0]} }

// NewProbe starts a probe. If its spool holds batches, it sends those too. The
// caller must end it with [Probe.Close] or [Probe.Stop].
func (c *Client) NewProbe(cfg ProbeConfig) (*Probe, error) {
	if min(cfg.Spread, cfg.BatchFlows, cfg.InFlight) < 0 || min(int64(cfg.BatchDelay), cfg.MemoryBytes, cfg.SpoolBytes) < 0 {
		return nil, errors.New("a probe's settings can't be negative")
	}
	p := &Probe{names: []string{cfg.Source}}
	for i := 2; i <= cfg.Spread; i++ {
		p.names = append(p.names, fmt.Sprintf("%s#%d", cfg.Source, i))
	}
	if err := cmp.Or(api.CheckName("source", cfg.Source), api.CheckName("source", p.names[len(p.names)-1]), cfg.Scope.Check()); err != nil {
		return nil, err
	}
	p.scope = wire.ScopeFrom(cfg.Scope)
	cfg.BatchFlows = min(cmp.Or(cfg.BatchFlows, defaultBatchFlows), api.MaxFlows)
	cfg.BatchDelay = cmp.Or(cfg.BatchDelay, time.Second)
	cfg.InFlight = cmp.Or(cfg.InFlight, defaultInFlight*len(p.names))
	cfg.MemoryBytes = cmp.Or(cfg.MemoryBytes, defaultMemoryBytes)
	cfg.SpoolBytes = cmp.Or(cfg.SpoolBytes, defaultSpoolBytes)
	var err error
	if p.outbox, err = openOutbox(c, cfg, p.names); err != nil {
		return nil, err
	}
	p.cfg = cfg
	p.ticker.Go(func() {
		for wait.For(p.outbox.ctx, cfg.BatchDelay) {
			p.cut()
			p.outbox.tick()
		}
	})
	return p, nil
}

// Add takes all of the flows or, with an error, none. It waits while the batches
// that are not yet stored fill their bound.
func (p *Probe) Add(ctx context.Context, flows ...api.Flow) error {
	if adds := &p.outbox.run.addsFlows; !adds.Load() {
		adds.Store(true)
	}
	return add(ctx, p, "flows", flows, wire.FlowFrom, &p.open.flows, p.cfg.BatchFlows)
}

// AddRequests is Add for the lines of an access log. All else that a probe does for flows, it does for these too.
// A program that sends only a log calls it before its first Advance, even with no requests. Its time then does not count as watched.
func (p *Probe) AddRequests(ctx context.Context, requests ...api.Request) error {
	p.outbox.run.addsRequests.Store(true)
	if slices.ContainsFunc(requests, func(r api.Request) bool { return r.Interrupted || r.Stalled || r.SilentSeconds > 0 }) && !p.IsFinalized(ctx) {
		requests = slices.DeleteFunc(slices.Clone(requests), func(r api.Request) bool { return r.Stalled })
		for i := range requests {
			requests[i].Interrupted, requests[i].SilentSeconds = false, 0
		}
	}
	return add(ctx, p, "requests", requests, wire.RequestFrom, &p.open.requests, min(p.cfg.BatchFlows, api.MaxRequests))
}

// add puts records in one of the open lists, and cuts whenever that has most.
func add[A interface{ Check() error }, R record](ctx context.Context, p *Probe, field string, given []A, convert func(A) R, open *[]R, most int) error {
	for i, r := range given {
		if err := r.Check(); err != nil {
			return api.Errorf(api.CodeInvalid, "%s[%d]: %v", field, i, err)
		}
	}
	if err := p.outbox.awaitRoom(ctx); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(*open)+len(given) >= most { // Records that fill no batch need not wait for one that is being spooled.
		p.mu.Unlock()
		p.cutting.Lock()
		defer p.cutting.Unlock()
		p.mu.Lock()
	}
	if p.closed {
		return ErrStopped
	}
	for _, r := range given {
		if *open = append(*open, convert(r)); len(*open) == most {
			p.cutLocked()
		}
	}
	return nil
}

// Advance says that Add has taken every flow from before t. The probe tells the
// cluster as those flows are stored, which lets their windows become final. Call
// it every second or so, even with no traffic.
func (p *Probe) Advance(t time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if t.Unix() > 0 {
		p.complete = max(p.complete, t.UnixNano())
	}
}

// Lost tells the cluster that the caller missed some flows, so that answers about
// that time carry a notice. Call it before Advance passes their time.
func (p *Probe) Lost(flows uint64) { p.outbox.addLost(flows) }

// SetBlind tells the cluster why the caller is missing calls that it can't count, so that
// answers carry a notice until it is called with "". A long reason is refused.
func (p *Probe) SetBlind(reason string) error {
	if err := api.CheckBlind(reason); err != nil {
		return err
	}
	p.outbox.setBlind(reason)
	return nil
}

// Sync returns once every flow that Add has taken would outlast a power cut: it is
// in the spool, or the cluster has it.
func (p *Probe) Sync(ctx context.Context) error {
	p.cut()
	return p.outbox.awaitSafe(ctx)
}

// Flush returns once the cluster has stored or refused every flow that Add has
// taken. It returns [ErrKept] if the probe keeps any that were refused.
func (p *Probe) Flush(ctx context.Context) error {
	p.cut()
	return p.outbox.awaitSent(ctx)
}

// DropKept discards the batches that the cluster refused, and reports their flows
// as lost. It returns how many flows that is.
func (p *Probe) DropKept() int { return p.outbox.dropKept() }

// Close flushes the probe, tells the cluster that its source has ended, and stops
// it. If ctx ends first, it is like Stop. It returns [ErrKept] if batches were refused.
// Those are reported as lost, though a later run may still deliver them from the spool.
func (p *Probe) Close(ctx context.Context) error {
	p.refuseFlows()
	p.outbox.beginClose()
	err := p.outbox.awaitSent(ctx)
	if err == nil || errors.Is(err, ErrKept) {
		err = errors.Join(err, p.outbox.end(ctx))
	}
	return errors.Join(err, p.Stop())
}

// Stop stops the probe at once, for a restart: the cluster goes on waiting for its
// source. Batches that are not yet stored stay in the spool. Without one they are
// reported and given up, and Stop returns an error.
func (p *Probe) Stop() error {
	p.refuseFlows()
	p.outbox.cancel()
	p.ticker.Wait()
	p.spoolLoss()
	return p.outbox.close()
}

// spoolLoss leaves a loss that the cluster has yet to hear of in the spool, as a batch with no flows.
func (p *Probe) spoolLoss() {
	p.cutting.Lock()
	defer p.cutting.Unlock()
	if taken := p.outbox.unreported(); taken.flows > 0 && p.outbox.spool != nil {
		h := p.nextHeader()
		taken.report(&h)
		p.outbox.push([][]byte{p.outbox.run.emptyBatch(h)}, taken, taken.since)
	}
}

// nextHeader starts the next batch.
func (p *Probe) nextHeader() wire.Header {
	names := uint64(len(p.names))
	h := p.outbox.run.header(p.names[p.cuts%names])
	h.Seq, h.Scope = p.cuts/names+1, p.scope
	p.cuts++
	return h
}

func (p *Probe) refuseFlows() {
	p.cutting.Lock()
	defer p.cutting.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cutLocked()
	p.closed = true
}

func (p *Probe) cut() {
	p.cutting.Lock()
	defer p.cutting.Unlock()
	p.mu.Lock()
	complete, closed := p.complete, p.closed
	p.open, p.spare = p.spare.emptied(), p.open
	p.mu.Unlock()
	if !closed {
		p.handOver(p.spare, complete)
	}
}

// cutLocked is cut for a caller that holds both locks.
func (p *Probe) cutLocked() {
	if !p.closed {
		p.handOver(p.open, p.complete)
		p.open = p.open.emptied()
	}
}

// A draft is the records of one batch.
type draft struct {
	earliest, latest func() int64
	encode           func(wire.Header) []byte
}

// drafts divides records as setApart does.
func drafts[R record](open []R, from, until int64, encode func([]byte, wire.Header, []R) []byte) (all []draft, main int) {
	groups, main := setApart(open, from, until)
	for _, group := range groups {
		all = append(all, draft{
			func() int64 { return slices.MinFunc(group, byTime).UnixNano() },
			func() int64 { return slices.MaxFunc(group, byTime).UnixNano() }, func(h wire.Header) []byte { return encode(nil, h, group) },
		})
	}
	return all, main
}

// handOver gives the outbox the records that were open. A batch is refused as a whole,
// so strays from the past or the future go in batches of their own, which report no loss.
func (p *Probe) handOver(open records, complete int64) {
	from, until := p.outbox.statedProgress(), time.Now().Add(strayAhead).UnixNano()
	groups, main := drafts(open.flows, from, until, p.encoder.Append)
	logged, mainLogged := drafts(open.requests, from, until, p.encoder.AppendLog)
	if main < 0 && mainLogged >= 0 {
		main = len(groups) + mainLogged
	}
	if groups = append(groups, logged...); len(groups) > 0 && p.cuts == 0 && p.cfg.WatchingSince.IsZero() {
		began := groups[max(0, main)].earliest()
		if mainLogged >= 0 {
			began = min(began, logged[mainLogged].earliest())
		}
		p.outbox.run.beganBy(began, groups[max(0, main)].latest())
	}
	if len(groups) > 0 && main < 0 {
		p.outbox.beatSoon()
	}
	var batches [][]byte
	var taken loss
	for i, group := range groups {
		h := p.nextHeader()
		if i == main {
			taken = p.outbox.takeLost()
			taken.report(&h)
		} else {
			h.Blind = "" // It would be taken to be about the strays' time.
		}
		batches = append(batches, group.encode(h))
	}
	p.outbox.push(batches, taken, complete)
}

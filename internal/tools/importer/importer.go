// Package importer loads a set of records into a cluster, so that each flow counts
// once and no window becomes final before all are in.
package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

const (
	// sourcesPerFile spreads a large file over several flow logs. It is part of its
	// batches' names, so a change would count a second import twice.
	sourcesPerFile = 4
	// inFlight batches of 250 KB keep three nodes busy, and leave room for probes.
	inFlight = 12
	// lastWords is how long a statement may still take once the import is interrupted.
	lastWords = 2 * time.Second
	// run is the same for every import, since a source's name stands for its flows.
	run = api.ImportRun
)

// Options tune an import.
type Options struct {
	// Patience is how long one request is retried before the import gives up.
	Patience time.Duration
	// Distinct says that the files repeat no flows, where that can't be told.
	Distinct bool
	// OnSent, if set, is told of each so many records sent, from several goroutines.
	OnSent func(records int)
}

// A Result says what became of the records.
type Result struct {
	// Flows counts them by their fate. Of a late batch, only those in closed windows are late.
	Flows map[client.Fate]int
	// From and To are whole seconds that bound the flows' times.
	From, To time.Time
	// Events counts those acknowledged. TooLate of them count only from later on,
	// at the latest from EffectiveFrom.
	Events, TooLate int
	EffectiveFrom   time.Time
	// Past counts the lease events from before all history that were left out.
	Past int
	// Forerunners names the captures that were imported before, and served only to tell what is new in later ones.
	Forerunners []string
	// ClosedBefore is the latest time before which flows were late.
	ClosedBefore time.Time
	// Unchecked says that the token could not read which of the rows renew a lease.
	Unchecked bool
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
	// watchingSince is the start of the window of the file's first flow.
	watchingSince int64
	// endsAt is the progress that a mark ends with. A cluster forgets a source once its progress and its flows are before all history.
	endsAt int64
}

type importer struct {
	Options
	client  *client.Client
	set     *records.Set
	files   []*records.File
	sources []source
	losses  []loss
	holdAt  int64

	// attempt is in the names of newMarks. The cluster has the files' oldMarks already.
	attempt            string
	oldMarks, newMarks []source
	// compared says that the files have no equal rows.
	compared bool
	// leftHolds are the flow holds of earlier attempts whose flows are all in these files.
	leftHolds []source
	// heldBefore says that an earlier attempt placed holds for these files, and seems not to have ended them.
	heldBefore bool
	// forerunners are the captures that are not sent, by the ID of the share of each that was imported before.
	forerunners map[string]*records.File

	// These are zero if the set has no events.
	leaseSource string
	oldestEvent time.Time
	holds       []source
	// leaseRun is new for each attempt, and newestEvent is the latest time that its events show the files to reach.
	leaseRun    string
	newestEvent time.Time
	// renewals are the rows that begin at the instant when the cluster has their workload released.
	renewals []records.Event
	// renewed has the ends of the terms that the cluster carries on.
	renewed map[termEnd]bool
	// past has the events from before all history that are left out.
	past map[leaseEvent]bool
	// clusterID is that of the first cluster to answer.
	clusterID string
	earlier   api.ImportsAnswer

	throttle throttle

	mu     sync.Mutex
	result Result
	// spoken names the flow sources that this attempt has sent a request from.
	spoken []string
}

// Import sends a set. After an [*Unfinished] error, importing it again resumes.
//
// Every source first states that it is complete only before the set's earliest
// record, and ends when everything is in. A flow log takes a source's statement and
// its batches in order, so no batch can meet a window closed by this same import.
// If the cluster is replaced meanwhile, as by a restore, the import starts over once.
func Import(ctx context.Context, c *client.Client, set *records.Set, opts Options) (Result, error) {
	result, err := importOnce(ctx, c, set, opts)
	if errors.Is(err, errReplaced) {
		return importOnce(ctx, c, set, opts)
	}
	return result, err
}

func importOnce(ctx context.Context, c *client.Client, set *records.Set, opts Options) (Result, error) {
	im := &importer{Options: opts, client: c, set: set, attempt: newAttempt(), holdAt: max(1, set.Earliest())}
	first, last := records.FlowSpan(set.Files...)
	im.result = Result{Flows: map[client.Fate]int{}, From: first.Truncate(time.Second), To: last.Truncate(time.Second).Add(time.Second)}
	// Any refusal shows that a node is there. A wrong address should not take Patience.
	if _, err := c.Routing(ctx); err != nil && (api.CodeOf(err) == "" || api.CodeOf(err) == api.CodeUnauthenticated) {
		return im.result, err
	}
	if err := inOrder(ctx, im.checkCluster, im.askEarlier, im.chooseFiles, im.surveyEvents, im.findHolds, im.checkOverlap); isRefusal(err) {
		return im.result, im.withEarlierHolds(err)
	} else if err != nil {
		return im.result, err
	}
	held, err := im.begin(ctx)
	if !held {
		return im.result, err
	}
	if err == nil {
		err = inOrder(ctx, im.holdFlows, im.sendEvents, im.placeMarks, im.sendFlows, im.reportLosses, im.checkCluster, im.endFlows, im.endLeases, im.checkCluster)
	}
	if err == nil || im.leaseSource == "" && isRefusal(err) && len(im.spoken) == 0 {
		return im.result, err
	}
	return im.result, &Unfinished{Err: err, LeaseSource: im.leaseSource, FlowSources: im.knownSources()}
}

// knownSources names the files' flow sources that the cluster has heard of, in any attempt.
func (im *importer) knownSources() []string {
	names := slices.Clone(im.spoken)
	for _, s := range im.leftHolds {
		names = append(names, s.name)
	}
	for _, s := range im.holds {
		if slices.Contains(im.earlier.Sources, s.name) {
			names = append(names, s.name)
		}
	}
	_, withdrawn := im.earlierMarks()
	for _, name := range im.earlier.Sources {
		if withdrawn[name].id == "" && slices.ContainsFunc(im.files, func(f *records.File) bool { return strings.HasPrefix(name, api.ImportPrefix+f.ID+"-") }) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func inOrder(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func sourcesOf(files []*records.File) []source {
	var all []source
	for _, f := range files {
		sources := make([]source, min(len(f.Batches), sourcesPerFile))
		for i, b := range f.Batches {
			s := &sources[i%sourcesPerFile]
			s.name, s.batches = fmt.Sprintf("%s%s-%d", api.ImportPrefix, f.ID, i%sourcesPerFile+1), append(s.batches, b)
		}
		for i := range sources {
			sources[i].watchingSince = watchingSince(f)
		}
		all = append(all, sources...)
	}
	return all
}

// begun reports whether an import has got as far as a file's own sources, which come after all its checks.
func (im *importer) begun(id string) bool {
	return slices.Contains(im.earlier.Sources, api.ImportPrefix+id+"-1")
}

func (im *importer) hasFile(id string) bool {
	return slices.ContainsFunc(im.files, func(f *records.File) bool { return f.ID == id })
}

func watchingSince(f *records.File) int64 {
	first, _ := records.FlowSpan(f)
	return windowStart(first.UnixNano())
}

func windowStart(t int64) int64 { return int64(hop.Time(t).Window().Start()) }

func (im *importer) endFlows(ctx context.Context) error {
	if err := im.state(ctx, im.sources, wire.Header{CompleteBefore: im.holdAt, Last: true}); err != nil {
		return err
	}
	return im.state(ctx, im.leftHolds, wire.Header{Last: true})
}

// state sends a request without flows from each source.
func (im *importer) state(ctx context.Context, sources []source, h wire.Header) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	for _, s := range sources {
		h := h
		h.Source, h.Run, h.WatchingSince = s.name, run, s.watchingSince
		if h.Last {
			h.CompleteBefore = max(h.CompleteBefore, s.endsAt)
		}
		group.Go(func() error { return im.say(ctx, h) })
	}
	return group.Wait()
}

// say sends a request without flows. An interruption gives it a moment to arrive, so that the advice
// names the sources that the cluster has.
func (im *importer) say(outer context.Context, h wire.Header) error {
	if err := context.Cause(outer); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(outer))
	defer cancel()
	defer context.AfterFunc(outer, func() { time.AfterFunc(lastWords, cancel) })()
	im.mu.Lock()
	im.spoken = append(im.spoken, h.Source)
	im.mu.Unlock()
	sender := im.client.NewSender(h.Source)
	defer sender.Close()
	return im.send(ctx, sender, new(wire.Encoder).Append(nil, h, nil)).Err
}

func (im *importer) send(ctx context.Context, sender *client.Sender, batch []byte) client.Outcome {
	ctx, cancel := im.patiently(ctx)
	defer cancel()
	return sender.Send(ctx, batch)
}

func (im *importer) patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, im.Patience, fmt.Errorf("the cluster did not take a request within %v", im.Patience))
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
		h := wire.Header{Source: s.name, Run: run, Seq: uint64(i + 1), CompleteBefore: im.holdAt, WatchingSince: s.watchingSince, Scope: s.batches[i].Scope}
		batch = encoder.Append(batch[:0], h, flows)
		err = im.record(im.throttle.send(func() client.Outcome { return im.send(ctx, sender, batch) }), h, flows)
	}
	return err
}

// record counts a batch's fate. It returns an error unless that is its last word.
func (im *importer) record(o client.Outcome, h wire.Header, flows []wire.Flow) error {
	if o.Err != nil && api.CodeOf(o.Err) != api.CodeExpired {
		return o.Err
	}
	im.sent(len(flows))
	im.mu.Lock()
	defer im.mu.Unlock()
	if o.Err != nil {
		im.noteRefused(h, flows)
	}
	counted := 0
	if o.Fate == client.Late {
		counted = countFrom(flows, o.ClosedBefore)
		if o.ClosedBefore.After(im.result.ClosedBefore) {
			im.result.ClosedBefore = o.ClosedBefore
		}
	}
	im.result.Flows[client.Saved] += counted
	im.result.Flows[o.Fate] += len(flows) - counted
	if im.result.Refusal == nil {
		im.result.Refusal = o.Err
	}
	return nil
}

// countFrom returns how many flows of a late batch were acknowledged: none, unless
// the answer gives a time.
func countFrom(flows []wire.Flow, closedBefore time.Time) (n int) {
	for i := range flows {
		if !closedBefore.IsZero() && flows[i].Time >= closedBefore.UnixNano() {
			n++
		}
	}
	return n
}

func (im *importer) sent(n int) {
	if im.OnSent != nil {
		im.OnSent(n)
	}
}

package importer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// A flow that is sent can't be taken back. So under More, a file is sent only up to the first row that a later one may change:
// another observer may date a call earlier or deny it, and a captured call that has no answer yet may fail.
//
// Invariant: the cluster knows of every flow that was held back, and keeps its window open until a command with that file finishes.
// It learns of them as the command begins, or at cluster version 8 as that finishes.

// A stream is a file's flows of one scope.
type stream struct {
	file  *records.File
	scope wire.Scope
}

// pendingFrom returns the time of the first flow that an event after the command's captures may change. All of them are cut there.
// That is any flow of their last window, and any call that may still get its answer.
func (im *importer) pendingFrom() int64 {
	from, end := int64(math.MaxInt64), int64(0)
	for _, f := range im.set.Files {
		end = max(end, f.Own.Last)
	}
	if end > 0 {
		from = windowStart(end - records.TieDelay)
	}
	for _, f := range im.set.Files {
		for _, h := range f.Pending {
			if h.Until >= end {
				from = min(from, h.Began)
			}
		}
	}
	return from
}

// findUnsure fills in heldFrom.
func (p *planner) findUnsure(ctx context.Context) (err error) {
	if !p.More {
		return nil
	}
	p.heldFrom = map[stream]int{}
	_, last := records.FlowSpan(slices.DeleteFunc(slices.Clone(p.set.Files), func(f *records.File) bool { return f.Observers == "" })...)
	pending := p.pendingFrom()
	for _, f := range p.set.Files {
		from := pending
		if f.Observers != "" {
			from = last.UnixNano() - records.ObserverSkew
		} else if f.LastSeen == 0 {
			continue
		}
		if spanOf(f).last >= from && err == nil {
			err = p.set.EachRow(ctx, f, func(flow *wire.Flow, scope wire.Scope, at records.Position) {
				if row, found := p.heldFrom[stream{f, scope}]; flow.Time >= from && (!found || at.Row < row) {
					p.heldFrom[stream{f, scope}] = at.Row
				}
			})
		}
	}
	return err
}

// addSure adds a new piece, but for the rows that are held back.
func (p *planner) addSure(ctx context.Context, c *piece) error {
	from, found := p.heldFrom[stream{c.file, c.flows.Batches[0].Scope}]
	if !found || c.Origin.End <= from {
		p.add(c)
		return nil
	}
	held, parts, err := records.Split(ctx, p.set, c.flows, func(_ *wire.Flow, _ wire.Scope, at records.Position) bool { return at.Row >= from })
	if err != nil {
		return err
	}
	tail := parts[slices.Index(held, true)]
	rest := p.newPiece(c.file, tail, tail.ID)
	if err := p.noteHeld(ctx, rest); err != nil {
		return err
	}
	p.held = append(p.held, rest)
	i := slices.Index(held, false)
	if i < 0 {
		return nil
	}
	sure, err := p.recognize(ctx, c.file, parts[i], c.before)
	if sure != nil {
		reach := reachOf(sure)
		sure.From, sure.To = time.Unix(0, max(reach.first, c.From.UnixNano())), time.Unix(0, min(reach.last, c.To.UnixNano()))
		sure.Origin.HeldFrom, sure.watched.last, sure.resumes = from, sure.Last.UnixNano(), c.resumes
		p.add(sure)
	}
	return err
}

// noteHeld gives held flows the hashes by which another export of their log is known to have them.
func (p *planner) noteHeld(ctx context.Context, c *piece) error {
	var (
		n      int
		sum    uint64
		middle []uint64
		all    []uint64
	)
	err := p.set.EachFlow(ctx, c.flows, func(flow *wire.Flow, _ wire.Scope) {
		if n == 0 {
			c.Origin.Head = sumText(runSum(flow, 0), "")
		} else if len(middle) < middlePairs && n >= (len(middle)+1)*(c.Flows-1)/middlePairs {
			middle = append(middle, runSum(flow, 0))
		}
		if n, sum = n+1, sum+runSum(flow, n); p.finalized && c.file.Observers != "" {
			all = append(all, runSum(flow, 0))
		}
	})
	c.Origin.Middle, c.Origin.Tail, c.Origin.Sketch = middleText(middle), sumText(sum, ""), sketchText(all)
	return err
}

// recordHeld makes a record of the held flows for each file that they come from, and tells the result.
// A log is known again by its origin, and a capture by its own events.
func (im *importer) recordHeld(context.Context) error {
	var all []api.Import
	from := im.pendingFrom()
	im.result.Held, im.result.HeldIn = countOf(im.held), nil
	for _, c := range im.held {
		for _, f := range im.set.Files {
			// Captures that were joined and had ended by then are not needed again.
			if f != c.file && f.JoinedTo != c.file.Name || c.file.Observers == "" && f.Own.Last < from {
				continue
			}
			place, _ := locate(f)
			i := api.Import{Name: nameAfter(im.name, strconv.Itoa(len(all))), Feed: c.Feed, Network: c.Network, Digest: c.Digest, Flows: c.Flows, File: label(place)}
			i.First, i.Last, i.Origin = c.First, c.Last, api.ImportOrigin{Rows: c.Origin.Rows, Sum: c.Origin.Sum, Observers: c.file.Observers, Head: c.Origin.Head, Middle: c.Origin.Middle, Tail: c.Origin.Tail, Sketch: c.Origin.Sketch}
			reach := span{c.First.UnixNano() - records.ObserverSkew, c.Last.UnixNano() + records.ObserverSkew}
			if c.file.Observers == "" {
				reach, i.Origin = reachOf(c), api.ImportOrigin{Rows: f.Own.Count, Sum: sumText(cmp.Or(f.Own.First, f.Own.FirstSocket), "")}
				for _, h := range c.file.Pending {
					reach.last = max(reach.last, h.Until)
				}
			}
			i.From, i.To = time.Unix(0, reach.first), time.Unix(0, reach.last)
			if all = append(all, i); !slices.Contains(im.result.HeldIn, f.Name) {
				im.result.HeldIn = append(im.result.HeldIn, f.Name)
			}
		}
	}
	im.heldRecords = all
	return nil
}

// lastHeld names the feed's last held flows, as the cluster last told.
func (im *importer) lastHeld() (name string) {
	for _, held := range im.earlier.Held {
		if held.Feed == im.Feed {
			name = held.Name
		}
	}
	return name
}

func countOf(pieces []*piece) (flows int) {
	for _, c := range pieces {
		flows += c.Flows
	}
	return flows
}

// checkHeld settles the flows that earlier commands held back, if the command has them. It refuses to skip any, and to go on without them.
func (p *planner) checkHeld(ctx context.Context) error {
	for n := range p.earlier.Held {
		held := &p.earlier.Held[n]
		if held.Feed != p.Feed {
			continue
		}
		if p.resumed[held.Name] {
			p.settles = append(p.settles, held.Name)
			continue
		}
		atHand, err := p.repeats(ctx, held)
		if !atHand && err == nil {
			atHand, err = p.hasFileOf(ctx, held)
		}
		if err != nil {
			return err
		}
		suspects := slices.Concat(p.skipped, p.pieces, p.held)
		if atHand {
			p.settles = append(p.settles, held.Name)
			suspects = slices.DeleteFunc(slices.Clone(p.skipped), func(c *piece) bool { return !timesOf(held).meets(timesOf(&c.Import)) })
		}
		if i := slices.IndexFunc(suspects, func(c *piece) bool { return !c.known && c.SameObserver(held) }); i >= 0 {
			step := "give this command that file too, and those that it came with"
			if held.Origin.Observers != "" && !p.SkipCovered {
				step += ", or give --skip-covered if this one repeats all that file's rows of those times"
			} else if held.Origin.Observers != "" {
				step += ", or an export that has all its rows from " + p.neededFrom(suspects[i].file, held).UTC().Format(time.RFC3339) + " on"
			}
			return fmt.Errorf("%s may go on with calls that were held back from %s, and %w; %s. If that file is gone, run leasemap imports abandon %s",
				suspects[i].file.Name, title(held), errMayRepeat, step, held.Source)
		}
	}
	return nil
}

// neededFrom returns the time from which an export like a file must have its log's rows, to go on with some held flows. If another observer's
// rows of those calls may have been sent, it must reach back past those. Only its first row shows that it does, so the time is that of a known row.
func (p *planner) neededFrom(file *records.File, held *api.Import) time.Time {
	from, near := held.First, span{held.First.UnixNano() - records.ObserverSkew, held.Last.UnixNano()}
	for n := range p.imports {
		if other := &p.imports[n]; other.SameObserver(held) && observersMayDiffer(file, other) && timesOf(other).meets(near) && other.First.Before(from) {
			from = other.First
		}
	}
	return from
}

// runSum hashes a flow as the nth of some, without what other rows can change.
func runSum(flow *wire.Flow, n int) uint64 {
	own := *flow
	own.Failed, own.Witness = false, false
	return records.Position{Row: n}.Sum(&own)
}

// A heldRun is the rows of a stream that an earlier command held back from another export of its log, and the time of the first.
type heldRun struct {
	records.Rows
	began int64
	name  string
}

// findHeldRuns returns the rows among a piece's file that equal some held ones, all and in their order. A log that is out of
// order has held rows at covered times. No import has those, unless it has the first, which is later than all that was sent before.
func (p *planner) findHeldRuns(ctx context.Context, c *piece) (runs []heldRun, err error) {
	for n := 0; p.SkipCovered && c.file.Observers != "" && n < len(p.earlier.Held) && err == nil; n++ {
		held, run, flows := &p.earlier.Held[n], heldRun{name: p.earlier.Held[n].Name}, 0
		if !c.SameObserver(held) || !spanOf(c.file).meets(timesOf(held)) {
			continue
		}
		err = p.set.EachRow(ctx, c.file, func(flow *wire.Flow, scope wire.Scope, at records.Position) {
			if scope != c.flows.Batches[0].Scope || flows == held.Flows || flows == 0 && sumText(runSum(flow, 0), "") != held.Origin.Head {
				return
			}
			if flows == 0 {
				run.Start, run.began = at.Row, flow.Time
			}
			run.End, run.Sum, flows = at.Row+1, run.Sum+runSum(flow, flows), flows+1
		})
		if sumText(run.Sum, "") == held.Origin.Tail {
			runs = append(runs, run)
		}
	}
	return runs, err
}

// hasFileOf reports whether a file of the command begins with the one from which some flows were held back.
func (p *planner) hasFileOf(ctx context.Context, held *api.Import) (found bool, err error) {
	for _, f := range p.set.Files {
		found = found || f.Own.Count >= held.Origin.Rows && (sumText(f.Own.First, "") == held.Origin.Sum || sumText(f.Own.FirstSocket, "") == held.Origin.Sum)
		for _, b := range slices.CompactFunc(slices.Clone(f.Batches), func(a, b *records.Batch) bool { return a.Scope == b.Scope }) {
			if !found && f.Observers != "" && spanOf(f).meets(timesOf(held)) && err == nil {
				found, err = p.beginsAs(ctx, f, b.Scope, held)
			}
		}
	}
	return found, err
}

// beginsAs reports whether a log's rows of a scope begin with those that the file of some held flows had.
func (p *planner) beginsAs(ctx context.Context, f *records.File, scope wire.Scope, held *api.Import) (bool, error) {
	begun, _, err := p.beginnings(ctx, f, scope, []*api.Import{held})
	if len(begun) > 0 || err != nil || f.Rows(scope).End < held.Origin.Rows {
		return len(begun) > 0, err
	}
	// A later row may have changed which of those are one call, and so may another release.
	for _, release := range []records.Release{records.ThisRelease, records.Release060} {
		then, err := p.set.AsReadBy(ctx, release, f, scope, held.Origin.Rows)
		if err != nil || then != nil && sumText(then.Rows(scope).Sum, scope) == held.Origin.Sum {
			return err == nil, err
		}
	}
	return false, nil
}

// repeats reports whether the command's logs stand in for the one from which some flows were held back. SkipCovered is the user's word
// that they are exports of one log, and not that this one reaches far enough. Rows that came late can make up any count, so it must
// have the held rows that the record names. Its sketch names all. At cluster version 8 it has only the first and last in the log's order,
// some between, and those with the least and greatest time.
func (p *planner) repeats(ctx context.Context, held *api.Import) (_ bool, err error) {
	if !p.SkipCovered || held.Origin.Observers == "" {
		return false, nil
	}
	var sums []uint64
	times, lacking := timesOf(held), middleOf(&held.Origin)
	var hasHead, hasEarliest, hasLatest bool
	for _, c := range slices.Concat(p.pieces, p.held) {
		if c.file.Observers != "" && !c.counted && c.SameObserver(held) && timesOf(&c.Import).meets(times) && err == nil {
			err = p.set.EachFlow(ctx, c.flows, func(flow *wire.Flow, _ wire.Scope) {
				if !times.meets(span{flow.Time, flow.Time}) {
					return
				}
				sum := runSum(flow, 0)
				sums, lacking = append(sums, sum), slices.DeleteFunc(lacking, func(named uint64) bool { return named == sum })
				hasHead = hasHead || sumText(sum, "") == held.Origin.Head
				hasEarliest, hasLatest = hasEarliest || flow.Time == times.first, hasLatest || flow.Time == times.last
			})
		}
	}
	hasEnds := hasHead && hasEarliest && hasLatest
	return hasEnds && len(lacking) == 0 && len(sums) >= held.Flows && sketchIsAmong(held.Origin.Sketch, sums), err
}

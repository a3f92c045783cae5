package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// One second's canaries in confirmEvery are followed until they are confirmed, for up to confirmLimit.
	confirmEvery, confirmLimit = 10, 10 * time.Minute
	// By passedOverAfter a silent source has been passed over, and the raw flows that it had held are gone.
	passedOverAfter = 10 * time.Minute
)

// A Silence is how a cluster did while some lease sources were silent, and the others went on.
type Silence struct {
	// Confirmed is from when a new caller of a live source was due until its edge was confirmed.
	Confirmed fleet.Histogram `json:"confirmed"`
	// Returning is the wait for new edges from the silent sources' return on.
	Returning fleet.Histogram `json:"returning"`
	// Early is from passedOverAfter into the silence, or from its middle. Late is from its end.
	Early Footprint `json:"early"`
	Late  Footprint `json:"late"`
}

// A Footprint is what a cluster holds at one time. Disk is all local nodes' bytes, and RSS the largest node's.
type Footprint struct {
	Flows  uint64  `json:"flows"`
	Parked uint64  `json:"parked"`
	Disk   float64 `json:"disk"`
	RSS    float64 `json:"rss"`
}

// confirmations times the new callers that begin during the silence.
func (w *watcher) confirmations(ctx context.Context) error {
	var seconds sync.WaitGroup
	_, until := w.plan.Steady()
	for second := int(w.plan.Outage.Timed() / time.Second); time.Duration(second)*time.Second < w.plan.Outage.Length; second += confirmEvery {
		c := w.plan.CanariesOf(second)
		if !wait.Until(ctx, c.Until) {
			break
		}
		seconds.Go(func() {
			query, canary := client.Query{Callee: c.Callee, From: c.From, To: c.Until}, c.Flows[0]
			confirmed := func(e api.Edge) bool { return e.Caller == canary.Caller && e.Confirmed }
			// A wait that outlasts the limit or the load counts with its length so far.
			for time.Since(canary.Due) < confirmLimit && time.Now().Before(until) && wait.For(ctx, time.Second) {
				if slices.ContainsFunc(w.ask(ctx, second, query).Edges, confirmed) {
					break
				}
			}
			w.record(func(waits *Waits) { waits.Silence.Confirmed.Record(time.Since(canary.Due)) })
		})
	}
	seconds.Wait()
	return ctx.Err()
}

// footprints measures what the cluster holds early and late in the silence.
func (r *run) footprints(ctx context.Context, w *watcher) error {
	early := r.footprintAt(ctx, r.Plan.SendAt(r.Plan.Start.Add(min(passedOverAfter, r.Plan.Outage.Length/2))))
	late := r.footprintAt(ctx, r.Plan.Return().Add(-time.Second))
	w.record(func(waits *Waits) { waits.Silence.Early, waits.Silence.Late = early, late })
	return ctx.Err()
}

func (r *run) footprintAt(ctx context.Context, t time.Time) (f Footprint) {
	if !wait.Until(ctx, t) {
		return f
	}
	if status, err := r.client.Status(ctx); err == nil {
		f.Flows = status.Flows
		if status.Parked != nil {
			f.Parked = uint64(status.Parked.Flows)
		}
	} else {
		r.logf("no status during the silence: %v", err)
	}
	for node, a := range r.meter.read(ctx) {
		if len(a.rss) > 0 {
			f.RSS = max(f.RSS, a.rss[len(a.rss)-1])
		}
		if r.rig != nil {
			f.Disk += directorySize(r.rig.DataDir(node))
		}
	}
	return f
}

func (s *Silence) print(line linePrinter) {
	grown := (s.Late.Disk - s.Early.Disk) / copies
	flows, parked := float64(s.Late.Flows)-float64(s.Early.Flows), float64(s.Late.Parked)-float64(s.Early.Parked)
	line("silence", "%.1f%% of flows parked; disks grew by %s bytes a copy for each; RSS went from %s to %s",
		100*ratio(parked, flows), formatKnown(ratio(grown, parked)), formatBytes(s.Early.RSS), formatBytes(s.Late.RSS))
}

package bench

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// A canary is looked for every canaryPoll, or every tenth of the wait so far if
	// that is longer. A wait counts until the answer is in, so it is never too short.
	canaryPoll = 50 * time.Millisecond
	// canaryLimit is when a canary counts as missed, with a wait of that length.
	canaryLimit  = 2 * time.Minute
	finalityPoll = 250 * time.Millisecond

	queryLimit = 10 * time.Second
	// queriesInFlight bounds the readers' connections. Further queries wait, and
	// their waits count from when they were due.
	queriesInFlight = 1024
)

// Waits are what readers of the cluster saw. Each runs from a scheduled time.
type Waits struct {
	// NewEdge is from when a canary's batch was due until an answer shows its edge.
	NewEdge fleet.Histogram `json:"new_edge"`
	// Recovered is NewEdge for the canaries that were due once an upset had been over for a while.
	Recovered fleet.Histogram `json:"recovered,omitzero"`
	// Correction is from a late lease's acknowledgement until its canary has moved.
	Correction fleet.Histogram `json:"correction"`
	// Burst is from when a held-back redeploy was due until its last canary has moved.
	Burst  time.Duration `json:"burst,omitempty"`
	Missed int           `json:"missed,omitempty"`
	// CatchUp is how settling went after a lease source's outage.
	CatchUp *CatchUp `json:"catch_up,omitempty"`
	// Silence comes with an outage of only some lease sources.
	Silence *Silence `json:"silence,omitempty"`
	// Laps split NewEdge and Correction by when they began.
	Laps []Lap `json:"laps,omitempty"`
	// NewEdgeInFault and CorrectionInFault are those that began during the fault.
	NewEdgeInFault    fleet.Histogram `json:"new_edge_in_fault"`
	CorrectionInFault fleet.Histogram `json:"correction_in_fault"`
	// Finality is from a window's end until it is final, while the load runs.
	Finality fleet.Histogram `json:"finality"`

	Query         fleet.Histogram `json:"query"`
	FailedQueries int             `json:"failed_queries,omitempty"`
	// DoubtfulQueries counts the answers that were stale or partial.
	DoubtfulQueries int `json:"doubtful_queries,omitempty"`
	// Heavy has the waits for every other kind of question, if those were asked.
	Heavy map[string]fleet.Histogram `json:"heavy,omitempty"`
}

// A watcher asks the cluster questions while the load runs.
type watcher struct {
	plan    *fleet.Plan
	fault   Fault
	lap     time.Duration
	readers panel

	mu    sync.Mutex
	waits *Waits
}

func (w *watcher) record(change func(*Waits)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change(w.waits)
}

// note records a wait that has just ended.
func (w *watcher) note(began time.Time, all, inFault, inLap *fleet.Histogram) {
	waited := time.Since(began)
	inLap.Record(waited)
	if all.Record(waited); w.fault.covers(began.Sub(w.plan.Start)) {
		inFault.Record(waited)
	}
}

func (w *watcher) newEdges(ctx context.Context) error {
	var seconds sync.WaitGroup
	for second := int(w.plan.Warmup / time.Second); second < w.plan.Seconds(); second++ {
		c := w.plan.CanariesOf(second)
		if !wait.Until(ctx, c.Flows[0].Due) {
			break
		}
		seconds.Go(func() {
			w.await(ctx, second, c.Flows[0].Due,
				w.shown, func(c fleet.Canary, waits *Waits) {
					if w.note(c.Due, &waits.NewEdge, &waits.NewEdgeInFault, &w.lapOf(c.Due).NewEdge); w.plan.Recovered(c.Due) {
						waits.Recovered.Record(time.Since(c.Due))
					}
					if waits.Silence != nil && !c.Due.Before(w.plan.Return()) {
						waits.Silence.Returning.Record(time.Since(c.Due))
					}
				})
		})
	}
	seconds.Wait()
	return ctx.Err()
}

// shown reports whether a canary's flow is in an answer. Until an outage's leases are in, it
// may be charged to a tenant from before its ghost.
func (w *watcher) shown(c fleet.Canary, callers map[string]bool) bool {
	for caller := range callers {
		if caller == c.Ghost || caller == c.Caller || w.plan.Outage.Timed() > 0 && strings.HasPrefix(caller, c.Stem) {
			return true
		}
	}
	return false
}

func (w *watcher) correction(ctx context.Context, second int, acknowledged time.Time) {
	if w.plan.CanariesOf(second).From.Before(w.plan.Start.Add(w.plan.Outage.Timed())) {
		return // The outage's own corrections are timed as a whole.
	}
	redeploy := w.plan.Shape.Redeploy.At
	into := w.plan.CanariesOf(second).From.Sub(redeploy)
	inBurst := w.plan.Burst && into >= 0 && into < w.plan.MaxLate
	w.await(ctx, second, acknowledged,
		func(c fleet.Canary, callers map[string]bool) bool { return callers[c.Caller] && !callers[c.Ghost] },
		func(_ fleet.Canary, waits *Waits) {
			w.note(acknowledged, &waits.Correction, &waits.CorrectionInFault, &w.lapOf(acknowledged).Correction)
			if inBurst {
				waits.Burst = time.Since(redeploy.Add(w.plan.MaxLate))
			}
		})
}

// await asks for the callers of a second's canaries until each has been seen, and
// calls done for each as it is.
func (w *watcher) await(ctx context.Context, second int, began time.Time,
	seen func(fleet.Canary, map[string]bool) bool, done func(fleet.Canary, *Waits),
) {
	canaries := w.plan.CanariesOf(second)
	query := client.Query{Callee: canaries.Callee, From: canaries.From, To: canaries.Until}
	waiting := canaries.Flows
	for len(waiting) > 0 && wait.Until(ctx, time.Now().Add(max(canaryPoll, (time.Since(began)-time.Second)/10))) {
		callers := map[string]bool{}
		for _, edge := range w.ask(ctx, second, query).Edges {
			callers[edge.Caller] = true
		}
		waiting = slices.DeleteFunc(waiting, func(c fleet.Canary) bool {
			missed := time.Since(began) > canaryLimit
			if !missed && !seen(c, callers) {
				return false
			}
			w.record(func(waits *Waits) {
				if done(c, waits); missed {
					waits.Missed++
				}
			})
			return true
		})
	}
}

// ask returns an answer, or an empty one if there is none: the caller will ask again.
func (w *watcher) ask(ctx context.Context, turn int, query client.Query) api.EdgesAnswer {
	ctx, cancel := context.WithTimeout(ctx, queryLimit)
	defer cancel()
	answer, _ := w.readers.inTurn(turn).Edges(ctx, query)
	return answer
}

// finality stops with the load, because ended sources make windows final early.
func (w *watcher) finality(ctx context.Context) error {
	_, until := w.plan.Steady()
	query := client.Query{Callee: w.plan.CanariesOf(0).Callee, Since: hop.WindowLength}
	next := hop.At(w.plan.Start).Window()
	for turn := 0; time.Now().Before(until) && wait.For(ctx, finalityPoll); turn++ {
		for final := hop.At(w.ask(ctx, turn, query).FinalBefore); next.End() <= final; next++ {
			w.record(func(waits *Waits) { waits.Finality.Record(time.Since(next.End().UTC())) })
		}
	}
	// A watermark that stalled must not be judged only by the windows before the stall.
	w.record(func(waits *Waits) {
		if waited := until.Sub(next.End().UTC()); waits.Finality.Count > 0 && waited > waits.Finality.Max {
			waits.Finality.Record(waited)
		}
	})
	return ctx.Err()
}

// queries asks for services' callers over the last 5 minutes, at a fixed rate.
func (w *watcher) queries(ctx context.Context, rate int, service func() string) error {
	var asking errgroup.Group
	asking.SetLimit(queriesInFlight)
	for n := rate * int(w.plan.Outage.Timed()/time.Second); n < rate*w.plan.Seconds(); n++ {
		due, name := w.plan.Start.Add(time.Duration(n)*time.Second/time.Duration(rate)), service()
		if !wait.Until(ctx, due) {
			break
		}
		asking.Go(func() error {
			w.query(ctx, w.readers.inTurn(n), name, due)
			return nil
		})
	}
	_ = asking.Wait() // Failures are counted instead.
	return ctx.Err()
}

func (w *watcher) query(ctx context.Context, c *client.Client, service string, due time.Time) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(queryLimit))
	defer cancel()
	var answer labels
	err := c.Get(ctx, "/v1/edges", client.Query{Callee: service}.Values(), &answer)
	if from, _ := w.plan.Steady(); due.Before(from) {
		return
	}
	w.record(func(waits *Waits) {
		waits.Query.Record(time.Since(due))
		waits.countTrouble(answer, err)
	})
}

// labels are all that is read of a timed answer.
type labels struct{ Stale, Partial bool }

func (w *Waits) countTrouble(answer labels, err error) {
	if err != nil {
		w.FailedQueries++
	} else if answer.Stale || answer.Partial {
		w.DoubtfulQueries++
	}
}

package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// One question in freshOneIn is about the callee that has just come to owe a new caller.
const freshOneIn = 11

// A fleetWatcher is the readers of all regions.
type fleetWatcher struct {
	watcher
	// regions splits the watcher's readers.
	regions []panel
	oracle  *fleet.Oracle
	reach   *reachLog
	logf    func(format string, args ...any)

	// The watcher's mutex guards these. lately and its examples are since the last line of the log.
	seen     *RegionsObserved
	lately   Score
	examples map[Flaw]string
}

// inIncident reports whether a time is in the incident, or in the recovery from it.
func (w *fleetWatcher) inIncident(t time.Time) bool {
	i := w.plan.Shape.Incident
	return i.Kind != "" && t.Sub(w.plan.Start) >= i.At
}

// questions asks each region in turn for services' callers, at a fixed rate, and judges the answers.
func (w *fleetWatcher) questions(ctx context.Context, rate int, service func() string) error {
	var asking errgroup.Group
	asking.SetLimit(len(w.regions) * queriesInFlight)
	for n := range rate * w.plan.Seconds() {
		x := &exchange{due: w.plan.Start.Add(time.Duration(n) * time.Second / time.Duration(rate)), callee: service()}
		if !wait.Until(ctx, x.due) {
			break
		}
		asking.Go(func() error {
			if n%freshOneIn == 0 {
				x.callee = w.oracle.Freshest(x.due.Add(-knownFor))
			}
			w.exchange(ctx, x, n%len(w.regions), n/len(w.regions))
			w.score(x, n%len(w.regions), judge{w.oracle, w.reach}.judge(x))
			return nil
		})
	}
	_ = asking.Wait() // Failures are counted instead.
	return ctx.Err()
}

// exchange asks a reader's own region, and if its nodes are off or still starting then the others, nearest first.
func (w *fleetWatcher) exchange(ctx context.Context, x *exchange, home, turn int) {
	ctx, cancel := context.WithDeadline(ctx, x.due.Add(queryLimit))
	defer cancel()
	var order [len(fleet.Regions)]int
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order[:], func(a, b int) int { return cmp.Compare(fleet.RoundTrip(home, a), fleet.RoundTrip(home, b)) })
	for _, x.region = range order {
		time.Sleep(fleet.RoundTrip(home, x.region))
		x.asked, x.answer = time.Now(), callersAnswer{}
		x.err = w.regions[x.region].inTurn(turn).Get(ctx, "/v1/edges", client.Query{Callee: x.callee, Limit: client.All}.Values(), client.Decoder(x.answer.decode))
		if x.answered = time.Now(); x.err == nil && x.answer.Regions != nil || ctx.Err() != nil {
			return
		}
	}
}

func (w *fleetWatcher) score(x *exchange, home int, v verdict) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lately.add(v); v.flaw != "" && w.examples[v.flaw] == "" {
		if w.examples == nil {
			w.examples = map[Flaw]string{}
		}
		w.examples[v.flaw] = fmt.Sprintf("  at %v, %s on %s %s: %.300s", x.due.Sub(w.plan.Start).Round(time.Second/10), fleet.Regions[x.region].Name, x.callee, v.flaw, v.detail)
	}
	if from, _ := w.plan.Steady(); x.due.Before(from) && !w.inIncident(x.due) {
		return
	}
	if w.waits.Query.Record(x.answered.Sub(x.due)); w.inIncident(x.due) {
		w.seen.Incident.add(v)
		w.seen.ByRegion[home].add(v)
	} else {
		w.seen.Calm.add(v)
	}
}

// logProgress tells how the answers are doing, with an example of each flaw.
func (w *fleetWatcher) logProgress(ctx context.Context) error {
	for into := logEvery / 2; into <= w.plan.Duration && wait.Until(ctx, w.plan.Start.Add(into)); into += logEvery / 2 {
		w.mu.Lock()
		lines := append([]string{fmt.Sprintf("%v: %v", into, w.lately)}, slices.Sorted(maps.Values(w.examples))...)
		w.lately, w.examples = Score{}, nil
		w.mu.Unlock()
		w.logf("%s", strings.Join(lines, "\n"))
	}
	return ctx.Err()
}

// newEdges times each second's canaries at another node. It leaves out those whose region was not in its reach throughout.
func (w *fleetWatcher) newEdges(ctx context.Context) error {
	var seconds sync.WaitGroup
	for second := int(w.plan.Warmup / time.Second); second < w.plan.Seconds(); second++ {
		first := w.plan.CanariesOf(second).From.Add(time.Second)
		if !wait.Until(ctx, first) {
			break
		}
		asking := slices.IndexFunc(w.regions, func(p panel) bool { return slices.Contains(p, w.readers.inTurn(second)) })
		excused := func(c fleet.Canary) bool { return c.Unsent || !w.reach.reaches(asking, c.Region, c.Due, time.Now()) }
		shown := func(c fleet.Canary, callers map[string]bool) bool {
			for caller := range callers {
				if strings.HasPrefix(caller, c.Stem) {
					return true
				}
			}
			return excused(c)
		}
		seconds.Go(func() {
			w.await(ctx, second, first, shown, func(c fleet.Canary, waits *Waits) {
				if excused(c) {
					return
				}
				if w.note(c.Due, &waits.NewEdge, nil, &w.lapOf(c.Due).NewEdge); w.inIncident(c.Due) {
					w.seen.NewEdge.Record(time.Since(c.Due))
				}
			})
		})
	}
	seconds.Wait()
	return ctx.Err()
}

// corrections times a second's canaries whose leases came after their flows. It leaves out an incident, which delays only some of those leases.
func (w *fleetWatcher) corrections(ctx context.Context, second int, acknowledged time.Time) {
	from, _ := w.plan.Steady()
	if late := acknowledged.After(w.plan.CanariesOf(second).Until); late && acknowledged.After(from) && !w.inIncident(acknowledged.Add(warnedWithin)) {
		w.correction(ctx, second, acknowledged)
	}
}

// recovery waits, while the load runs, until every region calls the incident's last window final.
func (w *fleetWatcher) recovery(ctx context.Context) error {
	end := w.plan.Start.Add(w.plan.Shape.Incident.Until)
	_, until := w.plan.Steady()
	query := client.Query{Callee: w.plan.CanariesOf(0).Callee, Since: hop.WindowLength}
	for node := 0; wait.Until(ctx, end) && time.Now().Before(until) && wait.For(ctx, finalityPoll); {
		if w.ask(ctx, node, query).FinalBefore.Before(end) {
			continue
		}
		if node++; node == len(w.readers) {
			w.record(func(*Waits) { w.seen.FinalAfter = time.Since(end) })
			break
		}
	}
	return ctx.Err()
}

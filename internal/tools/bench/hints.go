package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// hintLimit is how long a new caller is watched, every hintPoll.
	hintLimit = 15 * time.Second
	hintAim   = 5 * time.Second
	hintPoll  = 500 * time.Millisecond
	// graphEvery is the time between two readings of the whole graph.
	graphEvery = 25 * time.Second
	// calm lets some windows settle before the redeploy.
	calm = 40 * time.Second
	// A fleet gets a new caller for each servicesPerNewcomer, up to maxNewcomers.
	servicesPerNewcomer, maxNewcomers = 4, 300
	// replayAge is how long ago the flows of a replay began.
	replayAge = time.Hour
)

// stageNewCallers has real callers begin in the second half of a redeploy.
func stageNewCallers(plan *fleet.Plan) error {
	plan.Calm, plan.Stated, plan.Shape.Newcomers = calm, true, min(maxNewcomers, plan.Shape.Services/servicesPerNewcomer)
	if least := calm + plan.Shape.Redeploy.Length + hintLimit; plan.Duration < least {
		return fmt.Errorf("the new-callers scenario needs a duration of at least %v", least)
	}
	return nil
}

// Hints says how the cluster labelled the unconfirmed edges.
type Hints struct {
	// NewCallers are by kind, and from questions about each one's own edge.
	NewCallers map[string]Fates `json:"new_callers"`
	// The rest is summed over some readings of the whole graph. Newcomers counts the new callers
	// that were 15 s old, and OtherReal the unconfirmed edges that the fleet may really have.
	Graphs    int    `json:"graphs"`
	Newcomers Labels `json:"newcomers"`
	OtherReal Labels `json:"other_real"`
	Ghosts    Labels `json:"ghosts"`
	// Failed counts the questions that got no answer.
	Failed int `json:"failed"`
}

// Fates counts new callers: all, those that were likely real within 5 s and within 15 s of
// their start, those that were ever a likely ghost, and those that still were after 5 s.
type Fates struct {
	All       int `json:"all"`
	Within5s  int `json:"within_5s"`
	Within15s int `json:"within_15s"`
	EverGhost int `json:"ever_ghost"`
	LateGhost int `json:"late_ghost"`
}

func (f Fates) plus(g Fates) Fates {
	return Fates{f.All + g.All, f.Within5s + g.Within5s, f.Within15s + g.Within15s, f.EverGhost + g.EverGhost, f.LateGhost + g.LateGhost}
}

// Labels counts edges: all, and those with each label.
type Labels struct {
	All   int `json:"all"`
	Real  int `json:"real"`
	Ghost int `json:"ghost"`
}

func (l *Labels) add(likely api.Likely) {
	l.All++
	switch likely {
	case api.LikelyReal:
		l.Real++
	case api.LikelyGhost:
		l.Ghost++
	}
}

func (l Labels) String() string {
	return fmt.Sprintf("of %d, %d likely real and %d (%.1f%%) likely ghost", l.All, l.Real, l.Ghost, 100*ratio(float64(l.Ghost), float64(l.All)))
}

func (h *Hints) print(line linePrinter) {
	var all Fates
	var kinds []string
	for _, kind := range slices.Sorted(maps.Keys(h.NewCallers)) {
		f := h.NewCallers[kind]
		all, kinds = all.plus(f), append(kinds, fmt.Sprintf("%s %d/%d", kind, f.Within15s, f.All))
	}
	line("new callers", "of %d, likely real within 5 s %d, within 15 s %d; ever likely ghost %d, after 5 s %d",
		all.All, all.Within5s, all.Within15s, all.EverGhost, all.LateGhost)
	line("  in 15 s", "%s", strings.Join(kinds, ", "))
	line("whole graph", "%d readings; %d questions failed", h.Graphs, h.Failed)
	line("  new callers", "%v", h.Newcomers)
	line("  other real", "%v", h.OtherReal)
	line("  ghosts", "%v", h.Ghosts)
}

// A grader asks about the labels, and compares them with what the fleet really does.
type grader struct {
	plan      *fleet.Plan
	readers   panel
	newcomers []fleet.Newcomer
	world     *fleet.World

	mu    sync.Mutex
	hints *Hints
}

func (r *run) newGrader(readers panel) *grader {
	r.observed.Hints = &Hints{NewCallers: map[string]Fates{}}
	return &grader{plan: r.Plan, readers: readers, newcomers: r.world.Newcomers(), world: r.world, hints: r.observed.Hints}
}

// live follows each new caller from its start, and reads the whole graph from the redeploy's middle on.
func (g *grader) live(ctx context.Context) error {
	var all sync.WaitGroup
	for i, n := range g.newcomers {
		all.Go(func() { g.follow(ctx, i, n.From) })
	}
	_, until := g.plan.Steady()
	first := g.newcomers[0].From.Add(-5 * time.Second)
	for t, turn := first, 0; t.Before(until) && wait.Until(ctx, t); t, turn = t.Add(graphEvery), turn+1 {
		g.readGraph(ctx, turn, time.Now())
	}
	all.Wait()
	return ctx.Err()
}

// afterReplay times the labels from now, when all the flows have just been acknowledged.
func (g *grader) afterReplay(ctx context.Context) {
	var all sync.WaitGroup
	now := time.Now()
	for i := range g.newcomers {
		all.Go(func() { g.follow(ctx, i, now) })
	}
	all.Wait()
	g.readGraph(ctx, 0, g.plan.End())
}

func (g *grader) ask(ctx context.Context, turn int, q client.Query) []api.Edge {
	q.From, q.To = g.plan.Start, g.plan.End()
	a, err := g.readers.inTurn(turn).Edges(ctx, q)
	if err != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.hints.Failed++
	}
	return a.Edges
}

func (g *grader) follow(ctx context.Context, i int, from time.Time) {
	n, fate := g.newcomers[i], Fates{All: 1}
	// Before its first flow is sent, its pair may be a true ghost.
	for t, turn := from.Add(time.Second), i; t.Sub(from) < hintLimit && wait.Until(ctx, t); t, turn = t.Add(hintPoll), turn+1 {
		edges := g.ask(ctx, turn, client.Query{Caller: n.Caller, Callee: n.Callee})
		age := time.Since(from)
		for _, e := range edges {
			switch {
			case append(e.Via, e.Callee)[0] != n.Entry: // Another way of its pair may be a true ghost.
			case e.Likely == api.LikelyGhost && age > hintAim:
				fate.EverGhost, fate.LateGhost = 1, 1
			case e.Likely == api.LikelyGhost:
				fate.EverGhost = 1
			case e.Likely != api.LikelyReal && !e.Confirmed:
			case age <= hintAim:
				fate.Within5s, fate.Within15s = 1, 1
			case age <= hintLimit:
				fate.Within15s = 1
			}
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hints.NewCallers[n.Kind] = g.hints.NewCallers[n.Kind].plus(fate)
}

// readGraph grades every unconfirmed edge. At is how far the flows have got.
func (g *grader) readGraph(ctx context.Context, turn int, at time.Time) {
	edges := g.ask(ctx, turn, client.Query{Limit: client.All})
	soFar := *g.plan
	soFar.Duration = min(soFar.Duration, time.Since(soFar.Start))
	isReal := g.world.RealEdges(&soFar)
	starts := map[[2]string]time.Time{}
	for _, n := range g.newcomers {
		starts[[2]string{n.Caller, n.Callee}] = n.From
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hints.Graphs++
	for _, e := range edges {
		switch from, isNew := starts[[2]string{e.Caller, e.Callee}]; {
		case e.Confirmed || strings.HasPrefix(e.Callee, fleet.CanaryPrefix):
		case isNew && at.Sub(from) >= hintLimit && isReal(e):
			g.hints.Newcomers.add(e.Likely)
		case isNew:
		case isReal(e):
			g.hints.OtherReal.add(e.Likely)
		default:
			g.hints.Ghosts.add(e.Likely)
		}
	}
}

// replay sends the whole plan at once, an hour late, but for the leases that had not arrived
// by its end. It grades the labels, and then sends those.
func (r *run) replay(ctx context.Context) (err error) {
	if r.world, err = fleet.NewWorld(r.Plan.Shape); err != nil {
		return err
	}
	readers, err := r.Target.panel(true)
	if err != nil {
		return err
	}
	defer readers.close()
	r.observed.Transport = r.Target.Transport
	return fleet.NewLeases(r.world, r.Plan, r.client).Replay(ctx, func() error {
		if err := r.generate(ctx); err != nil {
			return err
		}
		r.newGrader(readers).afterReplay(ctx)
		return nil
	})
}

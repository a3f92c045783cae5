package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const (
	// finalLimit is how long one window may keep the check waiting. With every source
	// ended, the last one needs about 35 s.
	finalLimit = 4 * time.Minute
	// windowsAtOnce bounds the check's memory: a full-sized window is 100 MB of JSON.
	windowsAtOnce = 3
)

// A Check is the comparison of a cluster's final windows with the truth.
type Check struct {
	Windows int   `json:"windows"`
	Flows   int64 `json:"flows"`
	// Wrong describes each window that differs, in order.
	Wrong []string `json:"wrong"`
	// FalseEdges counts the rows for calls that the fleet never makes.
	FalseEdges int `json:"false_edges"`
}

// Verify adds up the results of a run's parts, waits for their windows to be final,
// and compares every one with the truth.
func Verify(ctx context.Context, target Target, results []*Result, log io.Writer) (*Report, error) {
	whole, err := combine(results)
	if err != nil {
		return nil, err
	}
	if len(whole.Tally.Truth) == 0 {
		return nil, errors.New("the cluster acknowledged nothing")
	}
	world, err := fleet.NewWorld(whole.Plan.Shape)
	if err != nil {
		return nil, err
	}
	nodes, err := target.panel(false)
	if err != nil {
		return nil, err
	}
	defer nodes.close()
	fmt.Fprintf(log, "%d flows were acknowledged; checking each window as it becomes final\n", whole.Tally.Acknowledged)
	c := checker{nodes: nodes, real: world.RealEdges(whole.Plan)}
	check, err := c.checkAll(ctx, whole.Tally.Truth, hop.At(whole.Plan.Start).Window())
	if err != nil {
		// The measurements are still worth having, and the report is not exact.
		check.Wrong = append(check.Wrong, err.Error())
	}
	return newReport(whole, check), ctx.Err()
}

type checker struct {
	nodes panel
	real  func(api.Edge) bool
}

// checkAll checks the windows from first to the last one that has flows.
func (c *checker) checkAll(ctx context.Context, truth fleet.Truth, first hop.Window) (Check, error) {
	windows := slices.Sorted(maps.Keys(truth))
	first = min(first, windows[0])
	checks := make([]Check, windows[len(windows)-1]-first+1)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(windowsAtOnce)
	for i := range checks {
		window := first + hop.Window(i)
		tasks.Go(func() error {
			hops, edges, err := c.fetch(ctx, window)
			if err == nil {
				checks[i] = c.compare(window, truth[window], hops, edges)
			}
			return err
		})
	}
	err := tasks.Wait()
	sum := Check{Wrong: []string{}}
	for _, check := range checks {
		sum.Windows += check.Windows
		sum.Flows += check.Flows
		sum.FalseEdges += check.FalseEdges
		sum.Wrong = append(sum.Wrong, check.Wrong...)
	}
	return sum, err
}

// fetch returns a window once a node calls it final. The nodes take turns, so that
// each one's copy is checked for some windows.
func (c *checker) fetch(ctx context.Context, window hop.Window) (hops api.HopsAnswer, edges api.EdgesAnswer, err error) {
	deadline := time.Now().Add(finalLimit)
	for turn := int(window); ; turn++ {
		node := c.nodes.inTurn(turn)
		if hops, edges, err = fetchFinal(ctx, node, window); err == nil {
			return hops, edges, nil
		}
		if time.Now().After(deadline) || !wait.For(ctx, finalityPoll) {
			status, _ := node.Status(ctx)
			return hops, edges, fmt.Errorf("%s: %w; problems: %q; held back by: %v",
				windowName(window), err, status.Problems, status.HoldingBack[:min(2, len(status.HoldingBack))])
		}
	}
}

func fetchFinal(ctx context.Context, node *client.Client, window hop.Window) (hops api.HopsAnswer, edges api.EdgesAnswer, err error) {
	query := client.Query{From: window.Start().UTC(), To: window.End().UTC(), Callee: fleet.Checkout, Limit: 1}
	glance, cancel := context.WithTimeout(ctx, queryLimit)
	defer cancel()
	if hops, err = node.Hops(glance, query); err != nil || !hops.IsFinal() {
		return hops, edges, errors.Join(err, errors.New("it is not final"))
	}
	query.Callee, query.Limit = "", client.All
	if hops, err = node.Hops(ctx, query); err != nil {
		return hops, edges, err
	}
	if edges, err = node.Edges(ctx, query); err == nil && (!hops.IsFinal() || !edges.IsFinal()) {
		err = errors.New("part of it could not be read")
	}
	return hops, edges, err
}

func (c *checker) compare(window hop.Window, want fleet.Digest, hops api.HopsAnswer, edges api.EdgesAnswer) Check {
	got := fleet.DigestOf(hops.Hops, edges.Edges, edges.Relays)
	check := Check{Windows: 1, Flows: got.Hops.Flows}
	faults := slices.Concat(differ("hops", got.Hops, want.Hops), differ("edges", got.Edges, want.Edges),
		differ("relays", got.Relays, want.Relays))
	for _, e := range edges.Edges {
		if c.real(e) && e.Flows > 0 {
			continue
		}
		if check.FalseEdges++; check.FalseEdges == 1 {
			faults = append(faults, fmt.Sprintf("false edge %s -> %s via %v with %d flows", e.Caller, e.Callee, e.Via, e.Flows))
		}
	}
	if len(faults) > 0 {
		check.Wrong = []string{windowName(window) + ": " + strings.Join(faults, "; ")}
	}
	return check
}

func differ(rows string, got, want fleet.Sum) []string {
	switch {
	case got.Flows != want.Flows:
		return []string{fmt.Sprintf("%s have %d flows, not %d", rows, got.Flows, want.Flows)}
	case got.Hash != want.Hash:
		return []string{"flows are on the wrong " + rows}
	}
	return nil
}

func windowName(w hop.Window) string { return "window " + w.Start().UTC().Format(time.TimeOnly) }

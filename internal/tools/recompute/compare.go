package recompute

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// A Cluster answers questions. A *client.Client is one.
type Cluster interface {
	Hops(context.Context, client.Query) (api.HopsAnswer, error)
	Edges(context.Context, client.Query) (api.EdgesAnswer, error)
}

// A Comparison says how a cluster's final windows differ from a result.
type Comparison struct {
	// Compared counts the result's windows that were final, and Flows their flows.
	Compared int
	Flows    int64
	// NotFinal counts the result's windows that could not be compared yet.
	NotFinal int
	// Expired counts those from before the cluster's history.
	Expired int
	// Partial counts those in an hour that the cluster keeps as a whole, if that reaches past the result and has more flows.
	// Only the rows in which it has fewer differ there.
	Partial int
	// Late counts the compared windows whose possible calls differ, where the cluster has taken records that came too late to be in the files.
	// Reread counts those from before an upgrade that differ only in what access logs show, which each release reads by its own rules.
	Late, Reread int
	// Differences has a line for each row that differs, with its window.
	Differences []string
}

// Compare checks each of the result's windows, and the gaps between them, against
// the cluster, as far as they are final there. Where the cluster has rolled old
// windows up, it compares their sums.
func (r Result) Compare(ctx context.Context, cluster Cluster) (Comparison, error) {
	var c Comparison
	first, end := r.Span()
	at, hasLogs := first, slices.ContainsFunc(r, func(w Window) bool { return len(w.Requests) > 0 })
	for rest := r; len(rest) > 0; {
		to := rest[0].Start
		if !to.After(at) {
			to = at.Add(WindowLength)
		}
		got, covered, final, err := ask(ctx, cluster, at, to)
		if err != nil {
			return c, err
		}
		if !final {
			c.NotFinal = len(rest)
			break
		}
		want := r.Sum(covered.From, covered.To)
		partial := (covered.From.Before(first) || covered.To.After(end)) && got.Flows() > want.Flows()
		if partial {
			got = got.atMost(want) // The rest of the hour can only add to a row.
		}
		lines, possible, logs := want.diffFlows(got), want.diffPossible(got), want.diffLogs(got)
		if hasLogs && rest[0].BeforeUpgrade && len(possible)+len(logs) > 0 { // A log has witnesses too.
			c.Reread, possible, logs = c.Reread+1, nil, nil
		}
		if len(possible) > 0 && slices.ContainsFunc(covered.Warnings, func(w api.Warning) bool { return w.Code == api.WarnLateFlows }) {
			c.Late, possible = c.Late+1, nil
		}
		for _, line := range slices.Concat(lines, possible, logs) {
			c.Differences = append(c.Differences, covered.From.UTC().Format(time.RFC3339)+" "+line)
		}
		for at = covered.To; len(rest) > 0 && rest[0].Start.Before(at); rest = rest[1:] {
			switch {
			case rest[0].Start.Before(covered.From):
				c.Expired++
			case partial:
				c.Partial++
			default:
				c.Compared++
				c.Flows += rest[0].Flows()
			}
		}
	}
	return c, nil
}

// atMost returns the limit's rows, each with the lesser of the two counts.
func (c Counts) atMost(limit Counts) Counts {
	return Counts{
		Hops: lesser(c.Hops, limit.Hops), Edges: lesser(c.Edges, limit.Edges), Relays: lesser(c.Relays, limit.Relays),
		FailedHops: lesser(c.FailedHops, limit.FailedHops), FailedEdges: lesser(c.FailedEdges, limit.FailedEdges), FailedRelays: lesser(c.FailedRelays, limit.FailedRelays),
		Requests: lesser(c.Requests, limit.Requests), Errors: lesser(c.Errors, limit.Errors),
	}
}

func lesser[R Row](counts, limit map[R]int64) map[R]int64 {
	rows := map[R]int64{}
	for row, most := range limit {
		rows[row] = min(counts[row], most)
	}
	return rows
}

// ask returns the cluster's counts for a range, and whether they are final.
func ask(ctx context.Context, cluster Cluster, from, to time.Time) (Counts, api.Coverage, bool, error) {
	hops, err := cluster.Hops(ctx, client.Query{From: from, To: to, Limit: client.All})
	if err != nil {
		return Counts{}, hops.Coverage, false, err
	}
	edges, err := cluster.Edges(ctx, client.Query{From: hops.From, To: hops.To, Limit: client.All})
	if err == nil && (hops.To.Before(to) || !edges.From.Equal(hops.From) || !edges.To.Equal(hops.To)) {
		err = fmt.Errorf("the cluster's answers about %s cover different ranges; compare again", from.Format(time.RFC3339))
	}
	hops.Warnings = slices.Concat(hops.Warnings, edges.Warnings)
	return FromAnswers(hops, edges), hops.Coverage, hops.IsFinal() && edges.IsFinal(), err
}

// pollEvery is how often AwaitFinal asks.
const pollEvery = 250 * time.Millisecond

// AwaitFinal returns when the result's last window is final in the cluster, or
// when patience has run out, which is no error.
func (r Result) AwaitFinal(ctx context.Context, cluster Cluster, patience time.Duration) error {
	_, to := r.Span()
	for deadline := time.Now().Add(patience); len(r) > 0 && time.Now().Before(deadline); {
		answer, err := cluster.Hops(ctx, client.Query{From: to.Add(-WindowLength), To: to, Limit: 1})
		if err == nil && answer.IsFinal() {
			break
		}
		if !wait.For(ctx, pollEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// Err returns nil if some windows were compared, and all of them were equal.
func (c Comparison) Err() error {
	switch {
	case len(c.Differences) > 0:
		return fmt.Errorf("the cluster differs from the recomputation in %d rows", len(c.Differences))
	case c.Compared == 0 && c.Partial > 0:
		return errors.New("the cluster keeps that time by the hour, and has more flows than the files' part of it, so nothing was compared; give the whole hour's files")
	case c.Compared+c.NotFinal == 0 && c.Expired > 0:
		return errors.New("the files' flows are older than the cluster's history, so nothing was compared")
	case c.Compared+c.NotFinal == 0:
		return errors.New("the files have no flows, so nothing was compared")
	case c.Compared == 0:
		return errors.New("none of the files' windows is final, so nothing was compared; leasemap status says why")
	}
	return nil
}

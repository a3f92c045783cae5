package bench

import (
	"context"
	"net/url"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

// heavyPause keeps one heavy question from finding the reading of an earlier one on its node.
const heavyPause = 350 * time.Millisecond

// heavyQuestions asks every kind of question about the last 5 minutes, one at a time and of
// the nodes in turn, from a time until the load ends.
func (w *watcher) heavyQuestions(ctx context.Context, from time.Time, service func() string) error {
	_, until := w.plan.Steady()
	wait.Until(ctx, from)
	for turn := 0; time.Now().Before(until) && ctx.Err() == nil; {
		name := service()
		callers := w.ask(ctx, turn, client.Query{Callee: name, Limit: 1})
		if len(callers.Edges) == 0 {
			wait.For(ctx, heavyPause)
			continue
		}
		caller := callers.Edges[0].Caller
		domain, _, _ := strings.Cut(name, "-")
		group := domain + api.Wildcard
		for _, q := range []struct {
			kind, path string
			values     url.Values
		}{
			{"blast", "blast", url.Values{"service": {name}}},
			{"series", "series", url.Values{"callee": {name}}},
			{"all changes", "changes", nil},
			{"callees", "edges", url.Values{"caller": {caller}}},
			{"all edges", "edges", nil},
			{"explain", "explain", url.Values{"caller": {caller}, "callee": {name}}},
			{"all hops", "hops", nil},
			{"gateway", "edges", url.Values{"callee": {fleet.Gateway}}},
			{"group callers", "edges", url.Values{"callee": {group}, "latest": {"true"}}},
			{"group callees", "edges", url.Values{"caller": {group}, "latest": {"true"}}},
			{"group blast", "blast", url.Values{"service": {group}}},
			{"group series", "series", url.Values{"callee": {group}}},
		} {
			if turn++; wait.For(ctx, heavyPause) {
				w.timeHeavy(ctx, w.readers.inTurn(turn), q.kind, "/v1/"+q.path, q.values)
			}
		}
	}
	return ctx.Err()
}

func (w *watcher) timeHeavy(ctx context.Context, c *client.Client, kind, path string, values url.Values) {
	ctx, cancel := context.WithTimeout(ctx, queryLimit)
	defer cancel()
	var answer labels
	began := time.Now()
	err := c.Get(ctx, path, values, &answer)
	took := time.Since(began)
	w.record(func(waits *Waits) {
		if waits.Heavy == nil {
			waits.Heavy = map[string]fleet.Histogram{}
		}
		h := waits.Heavy[kind]
		h.Record(took)
		waits.Heavy[kind] = h
		waits.countTrouble(answer, err)
	})
}

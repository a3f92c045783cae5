package demo

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const welcome = `
  The map:  http://%[1]s/?service=checkout
  Or ask:   leasemap callers checkout --to %[1]s --watch

Look at checkout. Once a minute, cart is redeployed onto addresses that other
services have just left, and the scheduler reports it 20 to 30 s late. Until then
those services seem to call checkout. The map shows them apart, as provisional and
unconfirmed, and drops them when the leases arrive. They never become final.

In about 15 s, one real new caller appears among those ghosts, marked likely real.
About 45 s after that, calls to checkout begin to fail, and do so for a minute.

Press Ctrl-C to stop and clean up.

`

const (
	replayPoll = 100 * time.Millisecond
	storyPoll  = 2 * time.Second
)

// A narrator reports what the cluster says about checkout's callers. It knows
// nothing of the staging, so it tells only what a user would see.
type narrator struct {
	client     *client.Client
	out        io.Writer
	doubtful   map[string]bool // The callers that were unconfirmed when it last looked.
	likelyReal map[string]bool
	failing    bool
}

// narrate gives the map's address once windows before replayed are final, and then
// tells of each change until ctx ends.
func (n *narrator) narrate(ctx context.Context, replayed time.Time, addr string) {
	welcomed := false
	for gap := replayPoll; wait.For(ctx, gap); {
		answer, err := n.client.Edges(ctx, client.Query{Callee: fleet.Checkout})
		switch {
		case err != nil || answer.Partial || answer.FinalBefore.Before(replayed):
		case !welcomed:
			fmt.Fprintf(n.out, welcome, addr)
			welcomed, gap = true, storyPoll
		default:
			for _, line := range append(n.changes(answer.Edges), n.failures(&answer)...) {
				announce(n.out, line)
			}
		}
	}
}

func announce(out io.Writer, line string) { fmt.Fprintln(out, time.Now().Format(time.TimeOnly), line) }

// changes describes how the unconfirmed callers differ from those of the last call.
func (n *narrator) changes(edges []api.Edge) []string {
	present, doubtful, likelyReal := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, e := range edges {
		path := strings.Join(append([]string{e.Caller}, e.Via...), " via ") // Each is confirmed on its own.
		present[path] = true
		if !e.Confirmed {
			doubtful[path] = true
		}
		if e.Likely == api.LikelyReal {
			likelyReal[path] = true
		}
	}
	var lines []string
	tell := func(among map[string]bool, changed func(caller string) bool, what string) {
		callers := slices.DeleteFunc(slices.Sorted(maps.Keys(among)), func(caller string) bool { return !changed(caller) })
		if len(callers) > 0 {
			lines = append(lines, what+": "+strings.Join(callers, ", "))
		}
	}
	tell(doubtful, func(c string) bool { return !n.doubtful[c] }, "new callers of checkout, unconfirmed")
	tell(likelyReal, func(c string) bool { return !n.likelyReal[c] }, "likely a real new caller")
	tell(n.doubtful, func(c string) bool { return !present[c] }, "gone, now that the leases are in")
	tell(n.doubtful, func(c string) bool { return present[c] && !doubtful[c] }, "confirmed as real")
	n.doubtful, n.likelyReal = doubtful, likelyReal
	return lines
}

// failures tells when calls to checkout begin to fail.
func (n *narrator) failures(a *api.EdgesAnswer) []string {
	was := n.failing
	if n.failing = a.TotalOngoing > 0; !n.failing || was {
		return nil
	}
	return []string{fmt.Sprintf("calls to checkout are failing, since %s", a.Failing[0].Since.Local().Format(time.TimeOnly))}
}

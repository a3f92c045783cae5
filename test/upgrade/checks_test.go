package upgrade

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// checkCounts compares a node's windows with a recomputation. Final ones must agree at
// once, and the others when their corrections are done.
func (c *cluster) checkCounts(node *client.Client, final time.Time) {
	c.t.Helper()
	want := c.recompute(false, must(node.Status(c.ctx())))
	comparison := must(want.Compare(c.ctx(), node))
	if err := comparison.Err(); err != nil {
		c.t.Fatalf("%v:\n%s", err, strings.Join(comparison.Differences, "\n"))
	}
	for _, window := range want[comparison.Compared:] {
		if window.Start.Before(final) {
			c.t.Fatalf("the window at %v is not final", window.Start)
		}
		c.eventually(func() error {
			q := client.Query{From: window.Start, To: window.Start.Add(recompute.WindowLength), Limit: client.All}
			got := recompute.FromAnswers(must(node.Hops(c.t.Context(), q)), must(node.Edges(c.t.Context(), q)))
			return differences(fmt.Sprint("the window at ", window.Start), window.Diff(got))
		})
	}
}

// checkLate waits until a node shows the late batches that have no late flow after settled.
func (c *cluster) checkLate(node *client.Client, settled time.Time) {
	c.t.Helper()
	shown := record{Leases: c.Leases, Batches: slices.DeleteFunc(slices.Clone(c.Batches), func(b batch) bool {
		return slices.ContainsFunc(b.Request.Flows, func(f api.Flow) bool { return b.isLate(f) && !f.Time.Before(settled) })
	})}
	total := shown.recompute(true, api.Status{}).Total()
	want := recompute.Counts{Hops: total.Hops, FailedHops: total.FailedHops}
	c.eventually(func() error {
		got := recompute.NewCounts()
		for _, h := range c.hops(node, lastDay, c.Next).Late {
			got.AddHop(recompute.Hop{Caller: h.Caller, Callee: h.Callee, Port: h.Port}, h.Flows, h.Failed)
		}
		return differences("the late ledger", want.Diff(got))
	})
}

func differences(what string, lines []string) error {
	if len(lines) > 0 {
		return fmt.Errorf("%s differs from the recomputation:\n%s", what, strings.Join(lines, "\n"))
	}
	return nil
}

// checkRows waits until a node has the rows that the release gave. Those of open windows may be corrected first.
func (c *cluster) checkRows(node *client.Client) {
	c.t.Helper()
	for start, want := range c.Said.Rows {
		c.eventually(func() error {
			if got := c.rows(node, start); !slices.Equal(got, want) {
				return fmt.Errorf("the window at %v has %q, and had %q", start, got, want)
			}
			return nil
		})
	}
}

// checkAnswers compares a node's answers with those that the release gave.
func (c *cluster) checkAnswers(node *client.Client) {
	c.t.Helper()
	got, want := c.ask(node, c.Said.To), c.Said
	if !got.SettledBefore.Equal(want.SettledBefore) || !got.FinalBefore.Equal(want.FinalBefore) {
		c.t.Errorf("windows are settled to %v and final to %v, and were to %v and %v", got.SettledBefore, got.FinalBefore, want.SettledBefore, want.FinalBefore)
	}
	if !slices.Equal(got.Services, want.Services) {
		c.t.Errorf("the services are %v, and were %v", got.Services, want.Services)
	}
	if len(got.Notices) != len(want.Notices) {
		c.t.Errorf("%d windows have notices, and %d had", len(got.Notices), len(want.Notices))
	}
	checkKept(c, "notices", got.Notices, want.Notices)
	checkKept(c, "holders", got.Holders, want.Holders)
	checkKept(c, "holders by network", got.Networks, want.Networks)
	checkKept(c, "times without ready workloads", got.UnreadySince, want.UnreadySince)
	checkKept(c, "settings", got.Settings, want.Settings)
	checkKept(c, "watched seconds", got.Watched, want.Watched)
	checkKept(c, "imports", got.Imports, want.Imports)
	for kind := range want.Sources { // Slots are moving, and their sources must be listed all the same.
		checkKept(c, "state and progress", got.Sources[kind], want.Sources[kind])
	}
	if c.t.Failed() {
		c.t.FailNow()
	}
}

func checkKept[K comparable, V any](c *cluster, what string, got, want map[K]V) {
	c.t.Helper()
	for key, was := range want {
		if !reflect.DeepEqual(got[key], was) {
			c.t.Errorf("the %s of %v are %v, and were %v", what, key, got[key], was)
			return
		}
	}
}

// checkLeaseRepeats sends every lease request again that is in no epoch. Each must get its first verdict.
func (c *cluster) checkLeaseRepeats() {
	c.t.Helper()
	routing, err := c.client.Routing(c.t.Context())
	c.check(err)
	for i, call := range c.Leases {
		if call.Request.InEpoch() {
			continue
		}
		var again api.LeaseResponse
		call.Request.ClusterID = routing.ClusterID
		if c.check(c.post("/v1/leases", call.Request, &again)); !slices.Equal(again.TooLate, call.Response.TooLate) {
			c.t.Fatalf("a repeat of lease request %d gets %v, and the first got %v", i, again, call.Response)
		}
	}
}

// checkBatchRepeats sends every batch again, and then other flows under the newest name.
func (c *cluster) checkBatchRepeats() {
	c.t.Helper()
	var requests []api.FlowRequest
	for _, b := range c.Batches {
		requests = append(requests, b.Request)
	}
	for i, response := range c.deliver(requests) {
		want := api.Duplicate
		if c.Batches[i].Late {
			want = api.Late
		}
		if response.Status != want {
			c.t.Fatalf("a repeat of batch %d of %s is %s, want %s", requests[i].Seq, requests[i].Source, response.Status, want)
		}
		if was := c.Batches[i].ClosedBefore; !was.IsZero() && !response.ClosedBefore.Equal(was) {
			c.t.Fatalf("a repeat of batch %d of %s is late before %v, and was before %v", requests[i].Seq, requests[i].Source, response.ClosedBefore, was)
		}
	}
	reused := requests[len(requests)-1]
	reused.Flows = reused.Flows[1:]
	if err := c.post("/v1/flows", reused, nil); codeOf(err) != api.CodeConflict {
		c.t.Fatalf("other flows under an old name get %v, want a conflict", err)
	}
}

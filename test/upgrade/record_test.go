package upgrade

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/recompute"
)

// A record is what a cluster was sent, and what it said. Each fixture has one, so
// fields may be added here but never renamed.
type record struct {
	Port    int
	Batches []batch
	Leases  []leaseCall
	// Spooled has the flows from the spool that the cluster has, and Unsent the others.
	Spooled, Unsent []api.Flow
	// Imported has the flows of a finished import.
	Imported []api.Flow
	// Epoch is the claimer's, if there is one.
	Epoch uint64
	// Next is a time after every flow and lease event.
	Next time.Time
	Said answers

	// Lines has what a region said of its incident, and Peer is the other region's record.
	Lines []string `json:",omitempty"`
	Peer  *record  `json:",omitempty"`
}

type batch struct {
	Request api.FlowRequest
	Late    bool
	// ClosedBefore, if set, says that only the flows before it are late.
	ClosedBefore time.Time
}

func (b batch) isLate(f api.Flow) bool {
	return b.Late && (b.ClosedBefore.IsZero() || f.Time.Before(b.ClosedBefore))
}

type leaseCall struct {
	Request  api.LeaseRequest
	Response api.LeaseResponse
}

// answers has what can't be recomputed from flows and leases, and holds while none come.
type answers struct {
	// To is the end of the range that was asked about.
	To, SettledBefore, FinalBefore time.Time
	Holders                        map[netip.Addr][]api.Holder
	// Notices has the codes on each window of the last day.
	Notices  map[time.Time][]api.WarningCode
	Services []api.Service
	// Sources has each source's state and progress, by kind and name.
	Sources map[api.SourceKind]map[string]string

	// Releases 0.1.0 and 0.2.0 said none of the rest.
	Networks     map[netip.Addr][]api.NetworkHistory
	UnreadySince map[string]time.Time
	Settings     map[string]string
	// Watched has the seconds watched of each hour, as far as it is final.
	Watched map[time.Time]float64

	// Releases up to 0.4.1 had no Imports.
	Imports map[string]string

	// Rows has the edges and relays of each window of the last day, whatever its state. Releases up to 0.5.0 had none.
	// Unlike a recomputation, they stay the same when a rule is changed on both sides.
	Rows map[time.Time][]string
}

// senders is how many requests are under way at once.
const senders = 64

// deliver sends batches, and returns their verdicts.
func (c *cluster) deliver(requests []api.FlowRequest) []api.FlowResponse {
	c.t.Helper()
	responses := make([]api.FlowResponse, len(requests))
	group, ctx := errgroup.WithContext(c.t.Context())
	group.SetLimit(senders)
	for i, request := range requests {
		group.Go(func() error {
			if ctx.Err() != nil { // Each failure may take all our patience, so one is enough.
				return ctx.Err()
			}
			if err := c.post("/v1/flows", request, &responses[i]); err != nil {
				return fmt.Errorf("batch %d of %s: %w", request.Seq, request.Source, err)
			}
			return nil
		})
	}
	c.check(group.Wait())
	return responses
}

// send sends new batches, which must be late or not as told, and records them.
func (c *cluster) send(late bool, requests ...api.FlowRequest) {
	c.t.Helper()
	for i, response := range c.deliver(requests) {
		if (response.Status == api.Late) != late {
			c.t.Fatalf("batch %d of %s is %s", requests[i].Seq, requests[i].Source, response.Status)
		}
		c.Batches = append(c.Batches, batch{requests[i], late, response.ClosedBefore})
	}
}

func (c *cluster) sendLeases(request api.LeaseRequest) (response api.LeaseResponse) {
	c.t.Helper()
	c.check(c.post("/v1/leases", request, &response))
	c.Leases = append(c.Leases, leaseCall{request, response})
	return response
}

// recompute returns what the flows that were late, or the others, must add up to.
func (r *record) recompute(late bool, status api.Status) recompute.Result {
	m := recompute.New()
	m.MatchingFrom, m.ProxiesFrom = status.MatchingFrom, status.ProxiesFrom
	for _, call := range r.Leases {
		effective := make([]time.Time, len(call.Request.Events))
		for _, verdict := range call.Response.TooLate {
			effective[verdict.Index] = verdict.EffectiveFrom
		}
		for i, event := range call.Request.Events {
			m.AddEventFrom(call.Request.Source, call.Request.Scope, event, effective[i])
		}
		for _, claim := range call.Request.Claims {
			m.AddClaimFrom(call.Request.Source, call.Request.Scope, claim, time.Time{}) // None comes too late.
		}
	}
	m.LeasesComplete()
	for _, b := range append(slices.Clip(r.Batches), batch{Request: api.FlowRequest{Flows: slices.Concat(r.Spooled, r.Imported)}}) {
		for _, flow := range b.Request.Flows {
			if b.isLate(flow) == late {
				m.AddFlowIn(b.Request.Scope, flow)
			}
		}
	}
	return m.Result()
}

// ask returns a node's answers about the times before to.
func (c *cluster) ask(node *client.Client, to time.Time) answers {
	ctx := c.ctx()
	hops := c.hops(node, lastDay, to)
	a := answers{
		To: to, SettledBefore: hops.SettledBefore, FinalBefore: hops.FinalBefore,
		Holders: map[netip.Addr][]api.Holder{}, Notices: map[time.Time][]api.WarningCode{},
		Services: must(node.Services(ctx, "", client.All)).Services, Sources: map[api.SourceKind]map[string]string{},
		Networks: map[netip.Addr][]api.NetworkHistory{}, UnreadySince: map[string]time.Time{}, Settings: map[string]string{}, Watched: map[time.Time]float64{},
		Imports: c.imports(), Rows: map[time.Time][]string{},
	}
	for _, window := range hops.Windows {
		for _, notice := range window.Notices {
			a.Notices[window.Start] = append(a.Notices[window.Start], notice.Code)
		}
		slices.Sort(a.Notices[window.Start])
		a.Rows[window.Start] = c.rows(node, window.Start)
	}
	for _, address := range addresses {
		history := must(node.History(ctx, address, client.Query{From: firstDay, To: to}))
		for _, in := range append(slices.Clip(history.Networks), api.NetworkHistory{Holders: history.Holders}) {
			for i := range in.Holders {
				in.Holders[i].Acquired = time.Time{} // Releases up to 0.4.0 did not say it.
			}
			if last := &in.Holders[len(in.Holders)-1]; !last.Until.Before(to) {
				last.Until = time.Time{}
			}
		}
		a.Holders[address], a.Networks[address] = history.Holders, history.Networks
	}
	for _, service := range services {
		a.UnreadySince[service] = must(node.Edges(ctx, client.Query{Callee: service, From: lastDay, To: to})).UnreadySince
	}
	for _, s := range must(node.Settings(ctx)).Settings {
		a.Settings[s.Name] = s.Value
	}
	for hour := firstDay.Add(-time.Hour); hour.Before(a.FinalBefore); hour = hour.Add(time.Hour) {
		a.Watched[hour] = c.hops(node, hour, slices.MinFunc([]time.Time{hour.Add(time.Hour), a.FinalBefore}, time.Time.Compare)).WatchedSeconds
	}
	for _, kind := range []api.SourceKind{api.FlowSource, api.LeaseSource} {
		a.Sources[kind] = map[string]string{}
		c.eventually(func() error { // It is refused if any log is slow to answer.
			listed, err := node.Sources(ctx, kind, "", client.All)
			for _, s := range listed.Sources {
				a.Sources[kind][s.Name] = fmt.Sprint(s.State, " ", s.Progress.UTC().Format(time.RFC3339))
			}
			return err
		})
	}
	return a
}

// rows returns a window's edges and relays, as sorted text.
func (c *cluster) rows(node *client.Client, start time.Time) (rows []string) {
	a := must(node.Edges(c.t.Context(), client.Query{From: start, To: start.Add(recompute.WindowLength), Limit: client.All}))
	for _, e := range a.Edges {
		rows = append(rows, fmt.Sprint(e.Caller, " ", e.Via, " ", e.Callee, " ", e.Flows, e.Failed, e.ProvisionalFlows, e.Unresolved, e.Confirmed))
	}
	for _, r := range a.Relays {
		rows = append(rows, fmt.Sprint(r.Caller, " relays to ", r.Callee, " ", r.Flows, r.Failed))
	}
	slices.Sort(rows)
	return rows
}

// hops returns the first answer that is whole and fresh.
func (c *cluster) hops(node *client.Client, from, to time.Time) (a api.HopsAnswer) {
	c.t.Helper()
	c.eventually(func() (err error) {
		if a, err = node.Hops(c.t.Context(), client.Query{From: from, To: to, Limit: client.All}); err == nil && a.Stale {
			err = fmt.Errorf("the answer is stale: %v", a.Warnings)
		}
		return err
	})
	return a
}

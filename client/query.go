package client

import (
	"context"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"github.com/leasemap/leasemap/api"
)

// All is the limit that asks for every row.
const All = -1

// A Query holds the parameters of a question. Each call uses those that its
// answer's type lists, and a zero field takes the cluster's default.
type Query struct {
	Caller, Callee string
	// From and To bound the range. Since stands in for From, counting back from To.
	From, To time.Time
	Since    time.Duration
	// Limit is the most rows in each list, or [All].
	Limit int
	// Match keeps only the rows that have this text in a name.
	Match string
	// CallerRegion and CalleeRegion keep only the rows with an end in that region. Region asks only what that one has counted.
	CallerRegion, CalleeRegion, Region string
	// CallerLabels and CalleeLabels keep only the rows with an end of that team and tier. Labels does so for [Client.Failing] and [Client.Blast].
	CallerLabels, CalleeLabels, Labels api.Labels
	// Latest asks [Client.Edges] and [Client.Changes] for the rates at the end of the range.
	Latest bool
	// By asks [Client.Explain] for a breakdown, and Shares is the most rows in its lists, or [All].
	By     api.By
	Shares int
	// Points is for [Client.Series], and Depth and Distance for [Client.Blast].
	Points, Depth, Distance int
	// Likely lists only the rows with that label, in [Client.Edges] and, for ghosts, [Client.Blast].
	Likely api.Likely
	// Through has the ranges and machines, or patterns, that [Client.Blast] and [Client.Path] go on through.
	Through []string
	// BaseFrom, BaseTo and Factor are for [Client.Changes].
	BaseFrom, BaseTo time.Time
	Factor           float64
	// Network is for [Client.History].
	Network string
}

// Values returns the query as URL parameters.
func (q Query) Values() url.Values {
	v := url.Values{}
	set := func(given bool, name, value string) {
		if given {
			v.Set(name, value)
		}
	}
	set(q.Caller != "", "caller", q.Caller)
	set(q.Callee != "", "callee", q.Callee)
	set(q.Network != "", "network", q.Network)
	set(q.Match != "", "match", q.Match)
	set(q.CallerRegion != "", "caller_region", q.CallerRegion)
	set(q.CalleeRegion != "", "callee_region", q.CalleeRegion)
	set(q.Region != "", "region", q.Region)
	for prefix, l := range map[string]api.Labels{"caller_": q.CallerLabels, "callee_": q.CalleeLabels, "": q.Labels} {
		set(l.Team != "", prefix+"team", l.Team)
		set(l.Tier != "", prefix+"tier", l.Tier)
	}
	for _, name := range q.Through {
		v.Add("through", name)
	}
	set(q.Latest, "latest", "true")
	set(q.Since != 0, "since", q.Since.String())
	set(q.Limit != 0, "limit", strconv.Itoa(max(q.Limit, 0)))
	set(q.Shares != 0, "shares", strconv.Itoa(max(q.Shares, 0)))
	set(q.Likely != "", "likely", string(q.Likely))
	set(q.Points != 0, "points", strconv.Itoa(q.Points))
	set(q.Depth != 0, "depth", strconv.Itoa(q.Depth))
	set(q.Distance != 0, "distance", strconv.Itoa(q.Distance))
	set(q.Factor != 0, "factor", strconv.FormatFloat(q.Factor, 'f', -1, 64))
	for name, t := range map[string]time.Time{"from": q.From, "to": q.To, "base_from": q.BaseFrom, "base_to": q.BaseTo} {
		setTime(v, name, t)
	}
	return v
}

func setTime(v url.Values, name string, t time.Time) {
	if !t.IsZero() {
		v.Set(name, t.UTC().Format(time.RFC3339Nano))
	}
}

// with returns the query's parameters and further pairs of name and value.
func (q Query) with(pairs ...string) url.Values {
	v := q.Values()
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			v.Set(pairs[i], pairs[i+1])
		}
	}
	return v
}

func get[A any](ctx context.Context, c *Client, path string, v url.Values) (A, error) {
	var answer A
	err := c.Get(ctx, path, v, &answer)
	return answer, err
}

// Edges returns who called whom, with middleboxes collapsed.
func (c *Client) Edges(ctx context.Context, q Query) (api.EdgesAnswer, error) {
	return get[api.EdgesAnswer](ctx, c, "/v1/edges", q.Values())
}

// Hops returns the flows between services as seen on the wire.
func (c *Client) Hops(ctx context.Context, q Query) (api.HopsAnswer, error) {
	return get[api.HopsAnswer](ctx, c, "/v1/hops", q.Values())
}

// Series returns edges' flows over time.
func (c *Client) Series(ctx context.Context, q Query) (api.SeriesAnswer, error) {
	return get[api.SeriesAnswer](ctx, c, "/v1/series", q.Values())
}

// Blast returns the services that call one, directly or through others.
func (c *Client) Blast(ctx context.Context, service string, q Query) (api.BlastAnswer, error) {
	return get[api.BlastAnswer](ctx, c, "/v1/blast", q.with("service", service))
}

// Changes returns how the edges in a range differ from those in an earlier one.
func (c *Client) Changes(ctx context.Context, q Query) (api.ChangesAnswer, error) {
	return get[api.ChangesAnswer](ctx, c, "/v1/changes", q.Values())
}

// Explain returns the evidence for the edge from q.Caller to q.Callee.
func (c *Client) Explain(ctx context.Context, q Query) (api.ExplainAnswer, error) {
	return get[api.ExplainAnswer](ctx, c, "/v1/explain", q.with("by", string(q.By)))
}

// Services returns the services whose names contain part, or all if it is empty.
func (c *Client) Services(ctx context.Context, part string, limit int) (api.ServicesAnswer, error) {
	return get[api.ServicesAnswer](ctx, c, "/v1/services", Query{Limit: limit}.with("q", part))
}

// Whois returns who held an address at a time, or now if at is zero.
func (c *Client) Whois(ctx context.Context, address netip.Addr, at time.Time) (api.WhoisAnswer, error) {
	return c.WhoisIn(ctx, "", address, at)
}

// WhoisIn is like [Client.Whois] within one network, which may be [api.SharedNetwork].
func (c *Client) WhoisIn(ctx context.Context, network string, address netip.Addr, at time.Time) (api.WhoisAnswer, error) {
	v := Query{Network: network}.with("address", address.String())
	setTime(v, "at", at)
	return get[api.WhoisAnswer](ctx, c, "/v1/whois", v)
}

// History returns who held an address over the query's range.
func (c *Client) History(ctx context.Context, address netip.Addr, q Query) (api.HistoryAnswer, error) {
	return get[api.HistoryAnswer](ctx, c, "/v1/whois/history", q.with("address", address.String()))
}

// Status returns the cluster's health, as the first node to answer sees it.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return get[api.Status](ctx, c, "/v1/status", nil)
}

// Routing returns the cluster's nodes, and which of them leads each flow log.
func (c *Client) Routing(ctx context.Context) (api.Routing, error) {
	routing, err := get[api.Routing](ctx, c, routingPath, nil)
	c.version.note(routing.ClusterVersion)
	return routing, err
}

// Sources lists the sources of a kind in a state. Either may be empty, for any.
func (c *Client) Sources(ctx context.Context, kind api.SourceKind, state api.SourceState, limit int) (api.SourcesAnswer, error) {
	return get[api.SourcesAnswer](ctx, c, "/v1/sources", Query{Limit: limit}.with("kind", string(kind), "state", string(state)))
}

// LastBatch names the last batch that the cluster has from a flow source.
func (c *Client) LastBatch(ctx context.Context, source string) (api.BatchName, error) {
	return get[api.BatchName](ctx, c, api.LastBatchPath, url.Values{"source": {source}})
}

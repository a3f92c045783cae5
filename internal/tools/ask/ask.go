// Package ask puts a person's questions to a cluster. The commands and the MCP server share it, so they give the same
// pages and doubt the same answers.
package ask

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

// A Reply is the HTTP API's answer, and how to print it.
type Reply struct {
	Answer any
	Print  func(*report.Page)
	// Incomplete says that the answer must not be taken for an all-clear.
	Incomplete bool
}

// IsIncomplete keeps an empty answer under a warning from passing for an all-clear.
// A name that no lease has used is an answer in itself, unless its first lease may be on its way.
func IsIncomplete(c api.Coverage, empty bool) bool {
	hidden := slices.ContainsFunc(c.Warnings, func(w api.Warning) bool { return w.Code != api.WarnUnknownService })
	return c.Stale || c.Partial || empty && hidden
}

// Failing asks which services have an outage.
func Failing(ctx context.Context, c *client.Client, q client.Query) (Reply, error) {
	a, err := c.Failing(ctx, q)
	return Reply{a, func(p *report.Page) { p.Failing(&a) }, IsIncomplete(a.Coverage, a.Total+a.TotalEnded == 0)}, err
}

// usualOutagesRange covers a shift on call.
const usualOutagesRange = 24 * time.Hour

// Outages asks for the outage with an id, or if that is empty, for those of q.Callee.
func Outages(ctx context.Context, c *client.Client, id string, q client.Query) (Reply, error) {
	if q.Since == 0 && q.From.IsZero() {
		q.Since = usualOutagesRange
	}
	var a api.OutagesAnswer
	var err error
	if id != "" {
		a, err = c.Outage(ctx, id, q.Limit)
	} else {
		a, err = c.Outages(ctx, q)
	}
	return Reply{a, func(p *report.Page) { p.Outages(q.Callee, &a, q.Callee+id != "") }, IsIncomplete(a.Coverage, a.Total == 0)}, err
}

// Edges asks for a service's callers or callees, and with q.Latest for their trends too.
func Edges(ctx context.Context, c *client.Client, side report.Side, service string, q client.Query) (Reply, error) {
	if side == report.Callees {
		q.Caller = service
	} else {
		q.Callee = service
	}
	a, err := c.Edges(ctx, q)
	var series *api.SeriesAnswer
	if err == nil && q.Latest && a.Total > 0 {
		series = trends(ctx, c, q, a.Coverage)
	}
	return Reply{a, func(p *report.Page) { p.Edges(service, side, &a, series) }, IsIncomplete(a.Coverage, side.FoundNone(&a))}, err
}

const (
	trendPoints = 15  // The width of the TREND column.
	trendRows   = 200 // The most series that the API gives.
)

// trends returns the rates over the range of an answer, or nil: a missing column
// is better than no answer, or than a gap that reads as a drop.
func trends(ctx context.Context, c *client.Client, q client.Query, of api.Coverage) *api.SeriesAnswer {
	if of.Partial {
		return nil
	}
	series, err := c.Series(ctx, client.Query{
		Caller: q.Caller, Callee: q.Callee, From: of.From, To: of.To, Points: trendPoints, Limit: trendRows,
		CallerRegion: q.CallerRegion, CalleeRegion: q.CalleeRegion, Region: q.Region, CallerLabels: q.CallerLabels, CalleeLabels: q.CalleeLabels,
	})
	if err != nil || series.Partial {
		return nil
	}
	return &series
}

// Blast asks what else breaks if a service fails.
func Blast(ctx context.Context, c *client.Client, service string, q client.Query) (Reply, error) {
	a, err := c.Blast(ctx, service, q)
	return Reply{a, func(p *report.Page) { p.Blast(&a) }, IsIncomplete(a.Coverage, !a.HasCallers())}, err
}

// Changes asks which edges are new, gone or sharply changed.
func Changes(ctx context.Context, c *client.Client, q client.Query) (Reply, error) {
	a, err := c.Changes(ctx, q)
	return Reply{a, func(p *report.Page) { p.Changes(q.Caller, q.Callee, &a) }, IsIncomplete(a.Coverage, report.CountChanges(&a) == 0)}, err
}

// Whois asks who held an address at an instant, or if that is zero, now.
func Whois(ctx context.Context, c *client.Client, network string, address netip.Addr, at time.Time) (Reply, error) {
	a, err := c.WhoisIn(ctx, network, address, at)
	return Reply{a, func(p *report.Page) { p.Whois(&a) }, a.Stale}, err
}

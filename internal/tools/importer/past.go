package importer

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// A cluster takes an event from before all history only if it is the acquire of a lease that still runs. A
// file that is imported again has others too, so an import leaves out those that would change nothing.

// A leaseEvent names an acquire, a release or a route.
type leaseEvent struct {
	place
	routed
	kind     api.EventKind
	workload string
	at       int64
}

// routed is a port as one source routes it. Each of its routes replaces the one before.
type routed struct {
	source, service string
	port            uint16
}

func nameOfEvent(e *records.Event) leaseEvent {
	if e.Event.Kind == api.Route {
		return leaseEvent{routed: routed{e.Source, e.Event.Service, e.Event.Port}, kind: api.Route, at: e.Event.Time.UnixNano()}
	}
	return leaseEvent{placeOf(e), routed{}, e.Event.Kind, e.Event.Workload, e.Event.Time.UnixNano()}
}

func isLease(e *records.Event) bool {
	return e.Event.Kind == api.Acquire || e.Event.Kind == api.Release
}

func (im *importer) isPast(e *records.Event) bool {
	return len(im.past) > 0 && (isLease(e) || e.Event.Kind == api.Route) && im.past[nameOfEvent(e)]
}

// findPast fills in past, unless that would leave the files no event.
func (im *importer) findPast(ctx context.Context, history time.Time) error {
	places, all := map[place][]records.Event{}, 0
	var routes []leaseEvent
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		for _, e := range events {
			if all++; isLease(&e) && e.Event.Time.Before(history) {
				places[placeOf(&e)] = append(places[placeOf(&e)], e)
			} else if e.Event.Kind == api.Route && e.Event.Time.Before(history) {
				routes = append(routes, nameOfEvent(&e))
			}
		}
	}
	past, count := replacedAmong(routes)
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	for p, events := range places {
		if asking.Err() != nil {
			break
		}
		group.Go(func() error {
			answer, err := im.askHolders(asking, p, p.prefix.Addr(), history)
			im.mu.Lock()
			defer im.mu.Unlock()
			for _, e := range p.past(events, answer, history) {
				past[nameOfEvent(&e)], count = true, count+1
			}
			return err
		})
	}
	err := cmp.Or(group.Wait(), context.Cause(ctx))
	if err == nil && count < all {
		im.past, im.result.Past = past, count
	}
	return err
}

// replacedAmong returns the routes that later ones replace. Those are still sent, so the cluster must have them.
func replacedAmong(routes []leaseEvent) (replaced map[leaseEvent]bool, count int) {
	latest, replaced := map[routed]int64{}, map[leaseEvent]bool{}
	for _, r := range routes {
		latest[r.routed] = max(latest[r.routed], r.at)
	}
	for _, r := range routes {
		if r.at < latest[r.routed] {
			replaced[r], count = true, count+1
		}
	}
	return replaced, count
}

func (im *importer) askHolders(ctx context.Context, p place, addr netip.Addr, since time.Time) (answer api.HistoryAnswer, err error) {
	err = im.insist(ctx, "ask who held "+p.prefix.String(), func(ctx context.Context) (err error) {
		query := client.Query{Network: p.network, From: since, To: time.Now()}
		if answer, err = im.client.History(ctx, addr, query); err == nil && answer.Stale {
			return errors.New("the node is behind")
		}
		return err
	})
	return answer, err
}

// past returns those of a place's events from before all history that its holders since then have no need of.
func (p place) past(events []records.Event, history api.HistoryAnswer, start time.Time) []records.Event {
	if len(history.Holders) == 0 {
		return nil
	}
	held := history.Holders[0]
	own := p.isOf(held) && !held.Acquired.IsZero()
	if !own && !p.wasReleased(api.Holder{Range: p.prefix}, held) {
		return nil // It is contested, or a narrower lease hides it.
	}
	over := false
	if own && len(history.Holders) > 1 && held.Until.Before(history.SettledBefore) {
		next := history.Holders[1]
		over = p.wasReleased(held, next) || p.isOf(next) && next.Acquired.After(held.Acquired)
	}
	released, latestBy := map[string]time.Time{}, map[string]time.Time{}
	var latest time.Time
	slices.SortFunc(events, func(a, b records.Event) int { return a.Event.Time.Compare(b.Event.Time) })
	for _, e := range events {
		if e.Event.Kind == api.Release {
			released[e.Event.Workload] = e.Event.Time
		} else {
			latest, latestBy[e.Source] = e.Event.Time, e.Event.Time
		}
	}
	isOver := func(e *api.Event) bool { return !e.End.IsZero() && e.End.Before(start) }
	endsHolder := func(r records.Event) bool {
		return isOver(&r.Event) && r.Event.Workload == held.Workload && r.Event.Time.Equal(held.Acquired)
	}
	if own && (latest.After(held.Acquired) || slices.ContainsFunc(events, endsHolder) || !released[held.Workload].Before(held.Acquired)) {
		return nil // The cluster lacks an event that ends its holder's lease.
	}
	return slices.DeleteFunc(events, func(r records.Event) bool {
		e := &r.Event
		ended := isOver(e) || !released[e.Workload].Before(e.Time) || latestBy[r.Source].After(e.Time) || !e.UntilReleased && latest.After(e.Time)
		known := over && e.Workload == held.Workload && e.Service == held.Service && e.Time.Equal(held.Acquired)
		return e.Kind == api.Acquire && !ended && !known
	})
}

// A place is what a lease is on.
type place struct {
	network string
	prefix  netip.Prefix
}

func placeOf(e *records.Event) place {
	p := place{api.SharedNetwork, e.Place()}
	scope, _ := e.Scope.API()
	if slices.ContainsFunc(scope.Local, func(r netip.Prefix) bool { return r.Bits() <= p.prefix.Bits() && r.Contains(p.prefix.Addr()) }) {
		p.network = scope.Network
	}
	return p
}

func (p place) isOf(h api.Holder) bool {
	return h.Range == p.prefix || !h.Range.IsValid() && p.prefix.IsSingleIP()
}

// wasReleased reports whether held is a lease of this very place, and nobody leased the place after it.
func (p place) wasReleased(held, next api.Holder) bool {
	own := p.isOf(held)
	if next.Range.IsValid() {
		return own && (next.Range.Bits() < p.prefix.Bits() || next.Range == p.prefix && next.Reason == api.BetweenTenants)
	}
	return own && (next.Reason == api.BetweenTenants || next.Reason == api.NeverLeased)
}

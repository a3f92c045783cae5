package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/tools/records"
)

// An earlier import sent the end of a term as a release, since it could not know of the renewal. That
// release would end the renewed term too, so an import looks for it in the cluster. In the other order, it
// leaves out the end of a term whose renewal the cluster has.

var errAtOdds = errors.New("a row is at odds with the cluster")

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

type termEnd struct {
	place
	workload  string
	began, at int64
}

func endOf(e *records.Event) termEnd {
	return termEnd{placeOf(e), e.Event.Workload, e.Began.UnixNano(), e.Event.Time.UnixNano()}
}

// tabled returns the events of each place that has a row of a lease table.
func (im *importer) tabled() (map[place][]records.Event, error) {
	places := map[place][]records.Event{}
	for _, terms := range []bool{true, false} {
		for events, err := range im.set.Events() {
			if err != nil {
				return nil, err
			}
			for _, e := range events {
				if e.Term != terms || !terms && len(places) == 0 {
					continue
				}
				if p := placeOf(&e); terms || places[p] != nil {
					places[p] = append(places[p], e)
				}
			}
		}
	}
	return places, nil
}

// findRenewals fills in renewals, if the token may read.
func (im *importer) findRenewals(ctx context.Context) error {
	places, err := im.tabled()
	if err != nil || len(places) == 0 {
		return err
	}
	var known api.SourcesAnswer
	err = im.insist(ctx, "ask for the lease sources", func(ctx context.Context) (err error) {
		known, err = im.client.Sources(ctx, api.LeaseSource, "", client.All)
		return err
	})
	if api.CodeOf(err) == api.CodeForbidden {
		return nil
	}
	isOtherImport := func(s api.Source) bool {
		return !strings.HasPrefix(s.Name, api.ImportPrefix)
	}
	if err != nil || !slices.ContainsFunc(known.Sources, isOtherImport) {
		return err
	}
	im.renewed = map[termEnd]bool{}
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	for p, events := range places {
		if asking.Err() != nil {
			break
		}
		group.Go(func() error { return im.findRenewalsOf(asking, p, events) })
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

func (im *importer) findRenewalsOf(ctx context.Context, p place, events []records.Event) error {
	slices.SortFunc(events, func(a, b records.Event) int { return a.Event.Time.Compare(b.Event.Time) })
	// A cluster may have a release up to its future-limit ahead.
	query := client.Query{Network: p.network, From: events[0].Event.Time.Add(-1), To: time.Now().AddDate(0, 0, 1)}
	for address := p.prefix.Addr(); p.prefix.Contains(address); {
		var history api.HistoryAnswer
		if err := im.insist(ctx, "ask who held "+p.prefix.String(), func(ctx context.Context) (err error) {
			if history, err = im.client.History(ctx, address, query); err == nil && history.Stale {
				return errors.New("the node is behind")
			}
			return err
		}); err != nil {
			return err
		}
		if err := im.findRenewalsIn(p, events, history); err != nil {
			return err
		}
		address = p.pastNarrower(address, history.Holders)
	}
	return nil
}

// pastNarrower returns the address after a narrower lease that hides some of the place's history at
// an address. It is zero if there is no such lease.
func (p place) pastNarrower(address netip.Addr, holders []api.Holder) (next netip.Addr) {
	for _, h := range holders {
		hidden := h.Range
		if !hidden.IsValid() && h.Reason != api.BetweenTenants && h.Reason != api.NeverLeased {
			hidden = netip.PrefixFrom(address, address.BitLen())
		}
		if hidden.Bits() > p.prefix.Bits() {
			last := address.AsSlice()
			for bit := hidden.Bits(); bit < address.BitLen(); bit++ {
				last[bit/8] |= 0x80 >> (bit % 8)
			}
			next, _ = netip.AddrFromSlice(last)
			return next.Next()
		}
	}
	return next
}

func (im *importer) findRenewalsIn(p place, events []records.Event, history api.HistoryAnswer) error {
	im.findRenewedEnds(p, events, history.Holders)
	for i := 1; i < len(history.Holders); i++ {
		held, next := history.Holders[i-1], history.Holders[i]
		if !p.wasReleased(held, next) && next.Workload != hop.StandInFor(held.Workload) { // A restore needs a renewal sent again.
			continue
		}
		switch row, end := rowInForce(events, held.Workload, held.Until); {
		case row == nil:
		case row.Event.Time.Equal(held.Until) || row.Sighted:
			renewal := *row
			renewal.Event.Time = held.Until
			im.mu.Lock()
			im.renewals = append(im.renewals, renewal)
			im.mu.Unlock()
		// A new acquire is answered as too late. One that the cluster has is not, and the rest of its term would be lost unseen.
		case held.Until.Before(history.SettledBefore) && (!held.Acquired.Equal(row.Event.Time) || !end.After(history.SettledBefore)):
		case !end.IsZero() || held.From.Before(row.Event.Time) && !row.Event.Time.Before(history.SettledBefore):
			return fmt.Errorf("%w: it leases %v to %s from %s on, and the cluster has that workload released at %s; "+
				"if the row is a renewal, start it then, and otherwise end it then",
				errAtOdds, p.prefix, held.Workload, row.Event.Time.Format(time.RFC3339Nano), held.Until.UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}

// findRenewedEnds adds to renewed. An acquire a nanosecond after a row's start is that row's own; see sendRenewals.
// A row that is until_released keeps its end, since the later acquire may be another source's, which would not end it.
func (im *importer) findRenewedEnds(p place, events []records.Event, holders []api.Holder) {
	acquires := map[string][]time.Time{}
	for _, h := range holders {
		if p.isOf(h) {
			acquires[h.Workload] = append(acquires[h.Workload], h.Acquired)
		}
	}
	for _, times := range acquires {
		slices.SortFunc(times, time.Time.Compare)
	}
	promised := map[string]bool{}
	for _, e := range events {
		if e.Event.UntilReleased {
			promised[e.Event.Workload] = true
		}
	}
	im.mu.Lock()
	defer im.mu.Unlock()
	for _, e := range events {
		times := acquires[e.Event.Workload]
		next, _ := slices.BinarySearchFunc(times, e.Began.Add(2), time.Time.Compare)
		if !e.Began.IsZero() && !promised[e.Event.Workload] && next < len(times) && !times[next].After(e.Event.Time) {
			im.renewed[endOf(&e)] = true
		}
		// A capture's last sighting is no release, so it must not end a lease that goes on.
		if e.Sighted && e.Event.Kind == api.Release && slices.ContainsFunc(holders, func(h api.Holder) bool {
			return p.isOf(h) && h.Workload == e.Event.Workload && !h.Acquired.After(e.Event.Time) && (h.Until.IsZero() || h.Until.After(e.Event.Time))
		}) {
			im.renewed[endOf(&e)] = true
		}
	}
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

// rowInForce returns the table's row by which a workload alone holds a place at t and in the next
// nanosecond, if there is one, and its end, if it has one. The place's events are in order of time.
func rowInForce(events []records.Event, workload string, t time.Time) (row *records.Event, end time.Time) {
	after := sort.Search(len(events), func(i int) bool { return events[i].Event.Time.After(t.Add(1)) })
	for i := after - 1; i >= 0 && (row == nil || events[i].Event.Time.Equal(row.Event.Time)); i-- {
		switch e := &events[i]; {
		case e.Event.Kind == api.Release && e.Event.Workload != workload:
		case !e.Term || e.Event.Workload != workload || e.Event.Time.After(t):
			return nil, end
		case row != nil && (row.Event.Service != e.Event.Service || row.Event.Role != e.Event.Role):
			return nil, end
		default:
			row = e
		}
	}
	for _, e := range events[after:] {
		if row != nil && e.Event.Workload == workload && e.Began.Equal(row.Event.Time) {
			return row, e.Event.Time
		}
	}
	return row, end
}

// sendRenewals acquires each row's place again a nanosecond after the release. No event can give the
// instant of the release to the workload itself, so a stand-in of the same service holds that one.
func (im *importer) sendRenewals(ctx context.Context) error {
	bySender := map[sender][]api.Event{}
	for _, row := range im.renewals {
		standIn, again, from := row.Event, row.Event, sender{row.Source, row.Scope}
		standIn.Workload, standIn.UntilReleased = hop.StandInFor(again.Workload), false
		again.Time = again.Time.Add(1)
		bySender[from] = append(bySender[from], standIn, again)
	}
	for from, all := range bySender {
		for some := range slices.Chunk(all, eventsPerRequest) { // It is even, so no pair is parted.
			tooLate, err := im.sendLeases(ctx, from, some)
			if err != nil {
				return err
			}
			im.recordEvents(0, tooLate)
		}
	}
	return nil
}

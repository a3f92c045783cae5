package importer

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// Releases up to 0.4.1 imported a row's end as a release, which also ends a renewal that overlaps it. The cluster
// can't tell that from a release that was meant so. An import therefore stops at a term that a release cuts short.

// legacyReleasesBefore returns a time after which no such import has sent a release, or zero if there was none.
func (im *importer) legacyReleasesBefore() (latest time.Time) {
	const margin = time.Hour // For the cluster's future-limit, and for this machine's clock.
	for _, s := range im.earlier.Sources {
		at := time.Now().Add(margin - time.Duration(s.IdleSeconds*float64(time.Second)))
		if s.Kind == api.LeaseSource && !strings.HasPrefix(s.Name, commandPrefix) && at.After(latest) {
			latest = at
		}
	}
	return latest
}

// checkRenewals comes after the events are sent, and before the flows.
func (im *importer) checkRenewals(ctx context.Context) error {
	final, latest := im.earlier.FinalBefore, im.legacyReleasesBefore()
	if !latest.After(final) {
		return nil
	}
	places := map[place][]api.Event{}
	for events, err := range im.set.Events() {
		if err != nil {
			return err
		}
		for _, r := range events {
			e := r.Event
			if e.Time.Before(latest) && (e.Kind == api.Acquire && !e.Sighted && e.End.After(final) || e.Kind == api.Release && !e.Time.Before(final)) {
				places[placeOf(&r)] = append(places[placeOf(&r)], e)
			}
		}
	}
	group, asking := errgroup.WithContext(ctx)
	group.SetLimit(inFlight)
	freshBy := time.Now().Add(freshWithin)
	for p, events := range places {
		if asking.Err() != nil {
			break
		}
		group.Go(func() error { return im.checkTermsOf(asking, p, events, freshBy) })
	}
	err := cmp.Or(group.Wait(), context.Cause(ctx))
	if api.CodeOf(err) == api.CodeForbidden {
		return fmt.Errorf("release 0.4.1 or an earlier one has imported leases, whose ends may cut these short; give the admin token, so that this can be checked: %w", err)
	}
	return err
}

// maxHidden bounds the addresses of a range that are asked about, in search of one that no narrower lease hides.
const maxHidden = 1024

// checkTermsOf asks again until freshBy, since the node may not have the row yet that goes on from a cut.
func (im *importer) checkTermsOf(ctx context.Context, p place, events []api.Event, freshBy time.Time) error {
	from := slices.MinFunc(events, func(a, b api.Event) int { return a.Time.Compare(b.Time) }).Time
	for addr, hidden := p.prefix.Addr(), 0; p.prefix.Contains(addr) && hidden < maxHidden; {
		history, err := im.askHolders(ctx, p, addr, time.Unix(0, max(min(from.UnixNano(), time.Now().UnixNano()-1e9), im.expiredBefore())))
		if err != nil {
			return err
		}
		if i := slices.IndexFunc(history.Holders, p.isHiddenBy); i >= 0 {
			addr, hidden = after(cmp.Or(history.Holders[i].Range, netip.PrefixFrom(addr, addr.BitLen()))), hidden+1
		} else if err = p.checkTerms(events, history); err == nil || time.Now().After(freshBy) || !wait.For(ctx, freshWithin/20) {
			return err
		}
	}
	return fmt.Errorf("%w: narrower leases hide whether an end that an earlier release imported cuts the term of %v short; leave its row out", errAtOdds, p.prefix)
}

// after returns the first address beyond a prefix.
func after(p netip.Prefix) netip.Addr {
	last := p.Addr().AsSlice()
	for bit := p.Bits(); bit < 8*len(last); bit++ {
		last[bit/8] |= 0x80 >> (bit % 8)
	}
	addr, _ := netip.AddrFromSlice(last)
	return addr.Next()
}

func (p place) isHiddenBy(h api.Holder) bool {
	if h.Range.IsValid() {
		return h.Range.Bits() > p.prefix.Bits()
	}
	return !p.prefix.IsSingleIP() && h.Reason != api.BetweenTenants && h.Reason != api.NeverLeased
}

// checkTerms refuses a term that is released before its end, in time that is not settled, unless one of the events does that.
func (p place) checkTerms(events []api.Event, history api.HistoryAnswer) error {
	for n := 1; n < len(history.Holders); n++ {
		held := history.Holders[n-1]
		if held.Until.Before(history.SettledBefore) || !p.wasReleased(held, history.Holders[n]) || slices.ContainsFunc(events, func(e api.Event) bool {
			return e.Time.Equal(held.Until) || e.Time.Equal(held.Acquired) && e.End.Equal(held.Until)
		}) {
			continue
		}
		for _, e := range events {
			if e.Workload == held.Workload && !e.Time.Before(held.Acquired) && e.Time.Before(held.Until) && e.End.After(held.Until) {
				return fmt.Errorf("%w: it leases %v to %s from %s on, and the cluster has a release at %s, which may be the end of a term that an earlier release imported; "+
					"if the row is a renewal, start it then, and otherwise end it then", errAtOdds, e.Range(), e.Workload, stamp(e.Time), stamp(held.Until))
			}
		}
	}
	return nil
}

package region

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	random "math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// followEvery and a round trip are what a peer's lease takes to get here. New edges are to show within 2 s.
	followEvery = 400 * time.Millisecond
	// roundTimeout frees a round whose connection has hung while heartbeats still get through.
	roundTimeout = time.Minute
	// requestClaims keeps one entry of the control log from holding up the local sources.
	requestClaims = 5000
	// A follower that takes over skips a random count of revisions below fenceSpread, so that no two have the same.
	fenceSpread = 1 << 32
)

// A follower copies one peer's leases, as an ordinary lease source whose scope is the peer's ranges. So a cut is a
// silent source: it is awaited, then passed over, and its flows are parked until it returns.
//
// It keeps nothing that it needs. Its cursor is in the control log. It reads its claims from the lease table, and sends
// the revisions that make them what the peer says.
type follower struct {
	node   Node
	region string
	ask    func(ctx context.Context, turn uint32, request *LeasesRequest, page *LeasesPage) error
	turn   uint32

	// copy is what control has, while fenced says that no other follower's request can be taken.
	copy   control.Copy
	fenced bool
	// unread means that this node's table may lack claims that were sent.
	unread bool
	// unlisted has the addresses that had claims as the listing was taken up, and that no page has had since.
	// It is for the listing in listingOf: an epoch, an origin and the position at which that began.
	unlisted  map[address.Address]bool
	listingOf [3]uint64
	// drained says that the last page left nothing for later ones.
	drained bool
	// backlog counts the pages in a row that have left more.
	backlog int
	// notices is the fingerprint of the peer's that were last logged.
	notices uint64
	// pages counts those that have been stored.
	pages int
	stall stall
	// ahead, unless nil, is the page after the one that is being stored.
	ahead *fetching
	// concurrent is false in tests, where what would overlap is done at once.
	concurrent bool
}

// A fetching is a request for a page. Its outcome is set once done has been waited for.
type fetching struct {
	request LeasesRequest
	done    sync.WaitGroup
	page    LeasesPage
	err     error
}

func (f *follower) start(group *sync.WaitGroup, work func()) {
	if f.concurrent {
		group.Go(work)
	} else {
		work()
	}
}

func (f *follower) run(ctx context.Context, log *slog.Logger) {
	for f.concurrent = true; ctx.Err() == nil; {
		next := time.After(followEvery)
		if f.step(ctx, log, time.Now) {
			continue
		}
		select {
		case <-ctx.Done():
		case <-next:
		}
	}
}

// A round copies one page.
type round struct {
	*follower
	regions *control.Regions
	source  string
	claims  []api.Claim
	// changesRanges says that the page's news may have changed which ranges are to be asked for.
	changesRanges bool
}

// round reports whether the next is due at once. An error loses at most its own page and the next.
//
// Invariant: no page is kept for a later round, by when the peer may have been restored.
func (f *follower) round(ctx context.Context) (more bool, err error) {
	for more, err = f.copyNext(ctx); err == nil && f.ahead != nil; {
		more, err = f.copyNext(ctx)
	}
	f.ahead = nil
	return more, err
}

func (f *follower) copyNext(ctx context.Context) (more bool, err error) {
	view, table, next := f.node.View(), f.node.Leases(), f.ahead
	f.ahead = nil
	if f.unread || !f.fenced {
		if view, err = f.catchUp(ctx); err != nil {
			return false, err
		}
	}
	if view == nil || table == nil || view.Regions.Peer(f.region) == nil {
		return false, errors.New("this node is not ready")
	}
	peer := view.Regions.Peer(f.region)
	r := &round{follower: f, regions: &view.Regions, source: peer.Source()}
	if !f.fenced {
		// A source that has never reported opens its epoch first. That gives it a scope, so it can be passed over if the peer never answers.
		if f.copy = view.Copies[f.region]; f.copy.Epoch != 0 || f.copy.Progress == 0 {
			err = r.takeOver(ctx)
			return err == nil, err
		}
	}
	request := LeasesRequest{Seen: f.copy.Cursor, From: max(view.Doubts.FixedFor(r.source, view.FixedBefore), peer.Since, f.copy.From), Rest: f.copy.Rest}
	if view.Rules >= compat.Second {
		request.Vouched, request.Forgotten, request.Notices = max(1, f.copy.Progress, f.copy.Rest), peer.Forgotten, f.notices
	}
	first := request.Seen.Read == 0
	if first { // What was complete stands, even if the peer has been restored from before it.
		request.From = max(request.From, f.copy.Progress)
	} else if request.Seen.Listing != 0 && f.drained {
		for a := range f.unlisted {
			if request.Also = append(request.Also, a); len(request.Also) == pageAddresses {
				break
			}
		}
	}
	if next == nil || !f.fenced || next.request.Seen != request.Seen {
		next = r.fetch(ctx, request)
	}
	next.done.Wait()
	page, err := &next.page, next.err
	page.From = max(page.From, request.From) // More may have been fixed since it was asked for.
	if err == nil {
		err = r.mark(ctx, &request, page)
	}
	if err != nil {
		return false, err
	}
	forgotten := peer.StillForgotten()
	switch origin := xxhash.Sum64String(fmt.Sprint(page.ClusterID, slices.Concat(page.Ranges, forgotten))); {
	case r.changesRanges:
		return true, nil
	case !slices.Equal(page.Ranges, peer.Ranges):
		return false, f.adopt(ctx, peer, page.Ranges)
	case !f.fenced:
		err = r.takeOver(ctx)
		return err == nil, err
	case first:
		f.copy.Origin, f.copy.From = origin, max(request.From, page.From)
	case origin != f.copy.Origin:
		f.copy.Cursor = lease.Cursor{}
		return true, nil
	case page.Cursor.Read == 0:
		f.turn++
		return false, nil
	}
	if f.backlog++; !page.More {
		f.backlog = 0
	} else if f.backlog&(f.backlog-1) != 0 { // The peer makes the next page while this one is stored. So rounds double in length.
		f.ahead = r.fetch(ctx, request.after(page, f.copy.From))
	}
	request.Also = slices.DeleteFunc(request.Also, page.defers)
	if err := r.copyLabels(ctx, page); err != nil {
		return false, err
	}
	r.copyPage(table, &request, page)
	return r.finish(ctx, view.Clock, &request, page)
}

func (f *follower) catchUp(ctx context.Context) (*control.View, error) {
	view, refusal := await(ctx, f.node.CatchUp)
	if refusal != nil {
		return nil, refusal
	}
	f.unread = false
	return view, nil
}

// takeOver goes on with the open epoch, or opens one. No earlier follower can send anything after its
// request, so the cursor and the claims that are read then are the last.
func (r *round) takeOver(ctx context.Context) error {
	var request api.LeaseRequest
	if r.copy.Epoch == 0 {
		request = api.LeaseRequest{Open: true, Run: rand.Text(), Clock: time.Now(), LeaseScope: api.LeaseScope{Prefixes: r.regions.Peer(r.region).Ranges}}
	}
	r.copy.Revision += 1 + random.Uint64N(fenceSpread)
	answer, err := r.submit(ctx, request, nil)
	if err != nil {
		return err
	}
	view, err := r.catchUp(ctx)
	if err != nil {
		return err
	}
	logged := view.Copies[r.region]
	if logged.Epoch != answer.Epoch || logged.Revision != r.copy.Revision {
		return errors.New("another node is copying them")
	}
	r.copy, r.fenced, r.drained = logged, true, false
	return nil
}

// mark logs the watermarks that come with a page, which need not wait for its leases.
func (r *round) mark(ctx context.Context, request *LeasesRequest, page *LeasesPage) error {
	news := control.Peer{Name: r.region, Marks: page.Marks, ClusterID: page.ClusterID, Furthest: page.Furthest}
	if request.Seen.Read == 0 && page.From > max(request.From, 1) { // The peer leaves out what it has archived.
		news.Since = page.From
	}
	peer := r.regions.Peer(r.region)
	if request.Vouched != 0 {
		news.FoundedAt, news.OrderedAt, news.Notices = page.FoundedAt, page.OrderedAt, peer.Lacking(page.Notices)
		if peer.ClusterID != page.ClusterID && api.CheckRegionRanges(page.Ranges) == nil {
			news.Ranges = page.Ranges
		}
	}
	if peer.IsMovedBy(&news) {
		if refusal := changeRegion(ctx, r.node, control.RegionChange{Action: control.MarkRegion, Peer: news}); refusal != nil {
			return refusal
		}
		r.changesRanges = peer.RangesAreMovedBy(&news)
		r.unread = r.unread || news.Since != 0 || r.changesRanges
	}
	if page.Notices != nil {
		r.notices = fingerprint(page.Notices)
	}
	return nil
}

// finish sends a page's last claims with its cursor and its progress. A listing states none before it ends.
func (r *round) finish(ctx context.Context, clock hop.Time, request *LeasesRequest, page *LeasesPage) (more bool, err error) {
	listed := slices.Clone(request.Also)
	for i := 0; i < len(page.Addresses) && len(r.unlisted) > 0; i++ {
		listed = append(listed, page.Addresses[i].Address)
	}
	left := len(r.unlisted)
	slices.SortFunc(listed, address.Address.Compare)
	for _, a := range slices.Compact(listed) {
		if r.unlisted[a] {
			left--
		}
	}
	var last api.LeaseRequest
	copied := r.copy.Copied
	copied.Cursor, more = page.Cursor, page.More || page.Cursor.Listing != 0 && left > 0
	if !more {
		if copied.Cursor.Listing != 0 {
			copied.Cursor.Listing, last.Prefixes = 0, slices.Concat(page.Ranges, r.regions.Peer(r.region).StillForgotten())
		}
		if copied.AsOf = min(page.Marks.AsOf, clock); page.Awaited != nil && page.Rest <= clock {
			copied.Rest, copied.Awaited = page.Rest, page.Awaited
		}
	}
	progress := r.copy.Progress
	if copied.Cursor.Listing == 0 {
		progress = max(control.NoProgress, progress, min(page.Complete, clock))
		last.CompleteBefore = progress.UTC()
	}
	if err := r.send(ctx, last, &copied); err != nil {
		return false, err
	}
	for _, a := range listed {
		delete(r.unlisted, a)
	}
	if copied.Awaited = nil; copied.Cursor.Listing == 0 {
		r.copy.Unlisted, r.unlisted = false, nil
	}
	r.copy.Copied, r.copy.Progress, r.drained = copied, progress, !page.More
	r.pages++
	return more, nil
}

func (f *follower) fetch(ctx context.Context, request LeasesRequest) *fetching {
	request.Roles = f.node.View().Rules >= compat.Second
	next, turn := &fetching{request: request}, f.turn
	f.start(&next.done, func() {
		ctx, cancel := context.WithTimeout(ctx, roundTimeout)
		defer cancel()
		next.err = f.ask(ctx, turn, &next.request, &next.page)
	})
	return next
}

// copyPage collects the revisions that a page calls for.
func (r *round) copyPage(table *lease.Table, request *LeasesRequest, page *LeasesPage) {
	if of := [...]uint64{r.copy.Epoch, r.copy.Origin, uint64(page.Cursor.Listing)}; page.Cursor.Listing != 0 && (r.unlisted == nil || of != r.listingOf) {
		r.unlisted, r.listingOf = table.ClaimedBy(r.source), of
	}
	since := max(r.copy.From, 1) // No claim says anything new of an earlier time.
	from := max(page.From, since)
	r.copyRoutes(table, page, max(cmp.Or(page.RoutesFrom, from), since, min(from, table.Horizon())))
	ranges, had := page.held(), map[address.Address]bool{}
	for _, a := range page.Addresses {
		if ranges.hold(a.Address) {
			changed := max(a.From, since, min(from, table.Horizon()))
			if ranges.has(a.Address) && r.staysNobodys(table, a, changed) {
				changed = max(changed, r.copy.Progress)
			}
			if r.copyAddress(table, a, changed); len(request.Also) > 0 {
				had[a.Address] = true
			}
		}
	}
	for _, a := range request.Also {
		if !had[a] { // It left the peer's ranges before that time.
			r.copyAddress(table, AddressTenures{Address: a}, from)
		}
	}
}

// staysNobodys reports whether neither the copy nor a page gives one of the peer's whole ranges an owner. The peer leaves out the times that another holder
// speaks for, as it learns of them. That is no lease's change, and so must not come too late.
func (r *round) staysNobodys(table *lease.Table, a AddressTenures, from hop.Time) bool {
	return !slices.ContainsFunc(a.Tenures, func(t lease.Tenure) bool { return t.Service != api.Unattributed || t.Reserved }) &&
		!slices.ContainsFunc(table.ClaimsOn(r.source, a.Address, from), func(c api.Claim) bool { return c.Service != r.source })
}

func (r *round) copyAddress(table *lease.Table, a AddressTenures, from hop.Time) {
	var want []api.Claim
	for _, t := range a.Tenures {
		// An owner that this region would refuse is unknown.
		if t.Service = r.regions.StoredName(r.region, t.Service); t.Service == r.source || !r.takes(t.Service) || t.Claim(a.Address).Check() != nil {
			t = lease.Tenure{From: t.From, Until: t.Until, Service: r.source, Workload: r.source, Reserved: t.Reserved}
		}
		if t.Reserved {
			t.Workload = lease.ReservedWorkload
		}
		want = append(want, t.Claim(a.Address))
	}
	r.claims = appendRevisions(r.claims, table.ClaimsOn(r.source, a.Address, from), want, from.UTC(), r.copy.Unlisted)
}

// takes reports whether a stored name may go into the log. A follower of release 0.6.0 could not revise a claim with a longer one.
func (r *round) takes(stored string) bool {
	return len(stored) <= api.MaxNameBytes || r.node.View().Rules >= compat.Second && api.Claim{Service: stored, Port: 1}.Check() == nil
}

func (r *round) copyRoutes(table *lease.Table, page *LeasesPage, from hop.Time) {
	if len(page.Routes) == 0 && !page.AllRoutes {
		return
	}
	have, want := table.RouteClaimsOf(r.source, from), map[string][]api.Claim{}
	for service := range have {
		if page.AllRoutes {
			want[service] = nil
		}
	}
	for service, tenures := range page.Routes {
		if service = r.regions.StoredName(r.region, service); !r.takes(service) {
			continue
		}
		want[service] = nil
		for _, t := range tenures {
			if t.Backend = r.regions.StoredName(r.region, cmp.Or(t.Backend, api.Unattributed)); t.Backend == r.source || !r.takes(t.Backend) {
				t.Backend, t.BackendPort = "", 0
			}
			want[service] = append(want[service], t.Claim(service))
		}
	}
	for _, service := range slices.Sorted(maps.Keys(want)) {
		r.claims = appendRevisions(r.claims, have[service], want[service], from.UTC(), r.copy.Unlisted)
	}
}

// send sends the claims, and the rest of a request with the cursor. If they take several requests, those are encoded at once. They share
// a revision, since no claim is in two, and the cursor follows them.
func (r *round) send(ctx context.Context, last api.LeaseRequest, copied *control.Copied) error {
	if last.Claims = r.claims; len(r.claims) > requestClaims {
		var sent sync.WaitGroup
		parts := slices.Collect(slices.Chunk(r.claims, requestClaims))
		refusals := make([]*api.Error, len(parts))
		r.copy.Revision, r.unread, last.Claims = r.copy.Revision+1, true, nil
		for i := range parts {
			r.start(&sent, func() { _, refusals[i] = r.submitAsIs(ctx, api.LeaseRequest{Claims: parts[i]}, nil) })
		}
		sent.Wait()
		if err := r.refused(refusals...); err != nil {
			return err
		}
	}
	_, err := r.submit(ctx, last, copied)
	return err
}

func (r *round) submit(ctx context.Context, request api.LeaseRequest, copied *control.Copied) (api.LeaseResponse, error) {
	r.copy.Revision, r.unread = r.copy.Revision+1, r.unread || len(request.Claims) > 0
	answer, refusal := r.submitAsIs(ctx, request, copied)
	return answer, r.refused(refusal)
}

func (r *round) submitAsIs(ctx context.Context, request api.LeaseRequest, copied *control.Copied) (api.LeaseResponse, *api.Error) {
	request.Source, request.Epoch, request.Revision = r.source, r.copy.Epoch, r.copy.Revision
	return await(ctx, func(done func(api.LeaseResponse, *api.Error)) { r.node.SubmitCopy(request, copied, done) })
}

// refused leaves the follower to take over again if a request may have been taken unanswered, or another follower has come.
func (r *round) refused(refusals ...*api.Error) (err error) {
	for _, refusal := range refusals {
		if refusal != nil {
			r.fenced, err = r.fenced && refusal.Code == api.CodeInvalid, fmt.Errorf("this region refuses them: %w", refusal)
		}
	}
	return err
}

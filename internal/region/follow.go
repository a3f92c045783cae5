package region

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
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
)

// A follower copies one peer's leases, as an ordinary lease source whose scope is the peer's ranges. So a cut is a
// silent source: it is awaited, then passed over, and its flows are parked until it returns.
//
// It keeps no claims of its own. It reads them from the lease table, and sends the revisions that make them what the peer says.
type follower struct {
	node   Node
	region string
	ask    func(ctx context.Context, turn uint32, request *LeasesRequest, page *LeasesPage) error
	turn   uint32

	// epoch is 0 until one is open, and listed says that its listing is complete.
	epoch, revision uint64
	listed          bool
	// seen is how far the peer's table has been copied, if the peer is still that cluster with those ranges.
	seen      lease.Cursor
	clusterID string
	ranges    []netip.Prefix
	// listedFrom is where the last listing began. The peer may since have lost what it knew of earlier times.
	listedFrom hop.Time
	// unread means that this node's table may lack claims that were sent.
	unread bool
}

func (f *follower) run(ctx context.Context, log *slog.Logger) {
	var failing string
	for ctx.Err() == nil {
		next := time.After(followEvery)
		switch err := f.round(ctx); {
		case err != nil && ctx.Err() == nil && err.Error() != failing:
			failing = err.Error()
			log.Warn("can't copy a region's leases", "region", f.region, "error", err)
		case err == nil && failing != "":
			failing = ""
			log.Info("copying a region's leases again", "region", f.region)
		}
		select {
		case <-ctx.Done():
		case <-next:
		}
	}
}

// A round is one pass over what has changed, or over everything.
type round struct {
	*follower
	regions *control.Regions
	source  string
	// since is the earliest time of which a claim may say anything new.
	since   hop.Time
	listing bool
	claims  []api.Claim
}

// round is safe to begin again after any error.
func (f *follower) round(ctx context.Context) error {
	view := f.node.View()
	if f.unread || !f.listed {
		var refusal *api.Error
		if view, refusal = await(ctx, f.node.CatchUp); refusal != nil {
			return refusal
		}
		f.unread = false
	}
	table := f.node.Leases()
	if view == nil || table == nil || view.Regions.Peer(f.region) == nil {
		return errors.New("this node is not ready")
	}
	peer := view.Regions.Peer(f.region)
	r := &round{follower: f, regions: &view.Regions, source: peer.Source(), listing: f.seen.Position == 0}
	request := LeasesRequest{Seen: f.seen, From: max(view.Doubts.FixedFor(r.source, view.FixedBefore), peer.Since)}
	copied := progressOf(view, r.source)
	if r.listing { // What was complete stands, even if the peer has been restored from before it.
		request.From = max(request.From, copied)
	}
	first, err := r.begin(ctx, &request, copied != 0)
	switch {
	case err != nil:
		return err
	case !slices.Equal(first.Ranges, peer.Ranges):
		return f.adopt(ctx, first.Ranges)
	case !r.listing && (first.ClusterID != f.clusterID || !slices.Equal(first.Ranges, f.ranges)):
		f.seen = lease.Cursor{}
		return f.round(ctx)
	case first.Cursor.Position < f.seen.Position:
		f.turn++ // That node is behind another.
		return nil
	case r.listing:
		f.listedFrom = request.From
	}
	r.since = max(f.listedFrom, 1)
	if err := r.open(ctx); err != nil {
		return err
	}
	if err := errors.Join(r.copyLabels(ctx, first), r.copyPages(ctx, table, request, first)); err != nil {
		return err
	}
	last := api.LeaseRequest{CompleteBefore: max(control.NoProgress, copied, min(first.Complete, view.Clock)).UTC()}
	if r.listing {
		last.Prefixes = first.Ranges
	}
	if err := r.send(ctx, last); err != nil {
		return err
	}
	f.listed, f.seen, f.clusterID, f.ranges = true, first.Cursor, first.ClusterID, first.Ranges
	return nil
}

// begin fetches a round's first page, and logs the watermarks that come with it, which need not wait for its leases.
// A source that has never reported opens its epoch first. That gives it a scope, so it can be passed over if the peer never answers.
func (r *round) begin(ctx context.Context, request *LeasesRequest, reported bool) (*LeasesPage, error) {
	if !reported {
		if err := r.open(ctx); err != nil {
			return nil, err
		}
	}
	first, err := r.fetch(ctx, request)
	news := control.Peer{Name: r.region, Marks: first.Marks, ClusterID: first.ClusterID}
	if r.listing && first.From > max(request.From, 1) { // The peer leaves out what it has archived.
		news.Since = first.From
	}
	if err == nil && r.regions.Peer(r.region).IsMovedBy(&news) {
		if refusal := changeRegion(ctx, r.node, control.RegionChange{Action: control.MarkRegion, Peer: news}); refusal != nil {
			return nil, refusal
		}
	}
	return first, err
}

func (f *follower) fetch(ctx context.Context, request *LeasesRequest) (*LeasesPage, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var page LeasesPage
	return &page, f.ask(ctx, f.turn, request, &page)
}

// adopt records a peer's new ranges, unless they overlap another region's.
func (f *follower) adopt(ctx context.Context, ranges []netip.Prefix) error {
	if err := api.CheckRegionRanges(ranges); err != nil {
		return err
	}
	f.unread = true
	if refusal := changeRegion(ctx, f.node, control.RegionChange{Action: api.AddRegion, Peer: control.Peer{Name: f.region, Ranges: ranges}}); refusal != nil {
		return refusal
	}
	return nil
}

func (r *round) copyPages(ctx context.Context, table *lease.Table, request LeasesRequest, first *LeasesPage) (err error) {
	unlisted := map[address.Address]bool{}
	if r.listing {
		for _, a := range table.ClaimedBy(r.source) {
			unlisted[a] = true
		}
	}
	from := max(first.From, r.since)
	r.copyRoutes(table, first, from)
	for page := first; ; {
		for _, a := range page.Addresses {
			if !slices.ContainsFunc(first.Ranges, func(p netip.Prefix) bool { return address.FromPrefix(address.Shared, p).Covers(a.Address) }) {
				continue
			}
			delete(unlisted, a.Address)
			if err := r.copyAddress(ctx, table, a, max(a.From, r.since, min(from, table.Horizon()))); err != nil {
				return err
			}
		}
		if !page.More || len(page.Addresses) == 0 {
			break
		}
		request.From, request.Position, request.After = first.From, first.Cursor.Position, &page.Addresses[len(page.Addresses)-1].Address
		if page, err = r.fetch(ctx, &request); err != nil {
			return err
		}
		if page.ClusterID != first.ClusterID || page.Cursor.Position < first.Cursor.Position {
			return errors.New("the node that was listing its leases has gone")
		}
	}
	for _, a := range slices.SortedFunc(maps.Keys(unlisted), address.Address.Compare) {
		if err := r.copyAddress(ctx, table, AddressTenures{Address: a}, from); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) copyAddress(ctx context.Context, table *lease.Table, a AddressTenures, from hop.Time) error {
	var want []api.Claim
	for _, t := range a.Tenures {
		// A name that the region's own can't be put before leaves its owner unknown.
		if t.Service = r.regions.StoredName(r.region, t.Service); t.Service == r.source || len(t.Service) > api.MaxNameBytes {
			t = lease.Tenure{From: t.From, Until: t.Until, Service: r.source, Workload: r.source, Reserved: t.Reserved}
		}
		if t.Reserved {
			t.Workload = lease.ReservedWorkload
		}
		want = append(want, t.Claim(a.Address))
	}
	r.claims = appendRevisions(r.claims, table.ClaimsOn(r.source, a.Address, from), want, from.UTC(), !r.listed)
	if len(r.claims) < requestClaims {
		return nil
	}
	return r.send(ctx, api.LeaseRequest{})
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
		if service = r.regions.StoredName(r.region, service); len(service) > api.MaxNameBytes {
			continue
		}
		want[service] = nil
		for _, t := range tenures {
			if t.Backend = r.regions.StoredName(r.region, cmp.Or(t.Backend, api.Unattributed)); t.Backend == r.source || len(t.Backend) > api.MaxNameBytes {
				t.Backend, t.BackendPort = "", 0
			}
			want[service] = append(want[service], t.Claim(service))
		}
	}
	for _, service := range slices.Sorted(maps.Keys(want)) {
		r.claims = appendRevisions(r.claims, have[service], want[service], from.UTC(), !r.listed)
	}
}

// open begins an epoch unless there is one. No earlier follower can send anything after that, so the table is then read in full.
func (r *round) open(ctx context.Context) error {
	if r.epoch != 0 {
		return nil
	}
	scope := api.LeaseScope{Prefixes: r.regions.Peer(r.region).Ranges}
	answer, err := r.submit(ctx, api.LeaseRequest{Open: true, Run: rand.Text(), Clock: time.Now(), LeaseScope: scope})
	if err != nil {
		return err
	}
	r.epoch = answer.Epoch
	if _, refusal := await(ctx, r.node.CatchUp); refusal != nil {
		return refusal
	}
	return nil
}

// send sends the claims so far, with the rest of a request in the last part.
func (r *round) send(ctx context.Context, last api.LeaseRequest) error {
	for more := true; more; {
		request, n := api.LeaseRequest{}, min(len(r.claims), requestClaims)
		if more = n < len(r.claims); !more {
			request = last
		}
		request.Epoch, request.Claims, r.claims = r.epoch, r.claims[:n], r.claims[n:]
		if _, err := r.submit(ctx, request); err != nil {
			return err
		}
	}
	return nil
}

func (r *round) submit(ctx context.Context, request api.LeaseRequest) (api.LeaseResponse, error) {
	r.revision++
	request.Source, request.Revision, r.unread = r.source, r.revision, r.unread || len(request.Claims) > 0
	answer, refusal := await(ctx, func(done func(api.LeaseResponse, *api.Error)) { r.node.SubmitLeases(request, done) })
	if refusal == nil {
		return answer, nil
	}
	if refusal.Code == api.CodeStaleEpoch {
		r.epoch, r.listed, r.seen = 0, false, lease.Cursor{}
	}
	return answer, fmt.Errorf("this region refuses them: %w", refusal)
}

package region

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

var (
	began      = hop.At(time.Date(2027, 1, 5, 3, 0, 0, 0, time.UTC))
	westRanges = []netip.Prefix{netip.MustParsePrefix("10.2.0.0/16")}
)

func second(n int) hop.Time { return began.Add(time.Duration(n) * time.Second) }

// A side is a lease table, and as much of control as a follower meets.
type side struct {
	view  control.View
	table *lease.Table
	// The rest is the follower's source. Lose says whether a request is lost, and whether its answer is.
	progress hop.Time
	epoch    uint64
	listed   lease.Resync
	copied   control.Copied
	tooLate  int
	// delayed delivers the last lost request after all.
	delayed func()
	lose    func() (request, answer bool)
}

func (s *side) View() *control.View                                        { return new(s.view) }
func (s *side) Leases() *lease.Table                                       { return s.table }
func (s *side) Routing() api.Routing                                       { return api.Routing{} }
func (s *side) LeadsControl() bool                                         { return true }
func (s *side) CatchUp(done func(*control.View, *api.Error))               { done(s.View(), nil) }
func (s *side) ChangeRegion(_ control.RegionChange, done func(*api.Error)) { done(nil) }

func (s *side) OrderRegion(_ api.RegionChange, _ control.RegionChange, refusal *api.Error, done func(*api.Error)) {
	done(refusal)
}

func (s *side) apply(request *api.LeaseRequest) lease.Batch {
	batch, err := s.table.PrepareRequest(request)
	if refusal := request.Check(); refusal != nil || err != nil {
		panic(fmt.Sprint(refusal, err))
	}
	if s.view.Regions.Copies(request.Source) {
		batch.Prevail()
	}
	if s.view.Position++; s.listed != nil {
		batch.VouchedBefore = max(s.progress, 1)
	}
	outcome, refusal := s.table.Apply(s.view.Position, batch, s.view.FixedBefore)
	if refusal != nil {
		panic(refusal)
	}
	s.tooLate += len(outcome.TooLateClaims)
	return batch
}

func (s *side) SubmitCopy(request api.LeaseRequest, copied *control.Copied, done func(api.LeaseResponse, *api.Error)) {
	lost, unanswered := s.lose()
	if delayed := s.delayed; lost && !request.Open {
		s.delayed = func() { s.SubmitCopy(request, copied, func(api.LeaseResponse, *api.Error) {}) }
	} else if delayed != nil && len(request.Claims) > 0 {
		s.delayed = nil
		delayed()
	}
	if open := s.view.Copies["west"]; !request.Open && (request.Epoch != open.Epoch || request.Revision < open.Revision) {
		done(api.LeaseResponse{}, api.Errorf(api.CodeConflict, "it is of another epoch, or an earlier revision"))
		return
	}
	if !lost {
		if request.Open {
			s.epoch, s.listed, s.copied = s.epoch+1, lease.Resync{}, control.Copied{}
		}
		if batch := s.apply(&request); s.listed != nil {
			s.table.ListClaims(s.listed, &batch)
		}
		if !request.CompleteBefore.IsZero() {
			if s.listed != nil {
				s.view.Position++
				s.table.EndUnlisted(s.view.Position, request.Source, s.listed, s.progress, s.view.Clock, s.view.FixedBefore)
			}
			s.progress, s.listed = max(s.progress, hop.At(request.CompleteBefore)), nil
			s.view.LeaseSources, s.view.FixedBefore = []api.Source{{Name: request.Source, Progress: s.progress.UTC()}}, s.progress.Floor()
		}
		s.copied = *cmp.Or(copied, &s.copied)
		s.view.Copies = map[string]control.Copy{"west": {Copied: s.copied, Epoch: s.epoch, Revision: request.Revision, Unlisted: s.listed != nil, Progress: s.progress}}
	}
	if lost || unanswered {
		done(api.LeaseResponse{}, api.Errorf(api.CodeUnavailable, "lost"))
	} else {
		done(api.LeaseResponse{Epoch: s.epoch}, nil)
	}
}

// drain copies pages until none is due.
func (f *follower) drain(ctx context.Context) (err error) {
	for more := true; more; {
		more, err = f.round(ctx)
	}
	return err
}

func host(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, 2, 0, byte(n)}) }

const (
	hosts   = 12
	seconds = 600
)

// schedule returns a request of one of two sources, whose events are up to 40 s late.
func schedule(random *rand.Rand, now int, running *[]api.Event) *api.LeaseRequest {
	request := &api.LeaseRequest{Source: fmt.Sprint("scheduler-", random.IntN(2))}
	for range random.IntN(4) {
		e := api.Event{Time: second(now).Add(-time.Duration(random.Int64N(int64(40 * time.Second)))).UTC()}
		switch kind := random.IntN(10); {
		case kind < 2:
			e.Kind, e.Service, e.Port, e.UntilReleased = api.Route, "s0", uint16(80+random.IntN(2)), random.IntN(3) == 0
			e.Backend = []string{"", "s1", "s2"}[random.IntN(3)]
		case kind < 5 && len(*running) > 0:
			i := random.IntN(len(*running))
			held := (*running)[i]
			e.Kind, e.Address, e.Prefix, e.Workload = api.Release, held.Address, held.Prefix, held.Workload
			*running = slices.Delete(*running, i, i+1)
		default:
			e.Kind, e.Workload, e.Service, e.UntilReleased = api.Acquire, fmt.Sprint("w", random.IntN(60)), fmt.Sprint("s", random.IntN(4)), random.IntN(4) == 0
			if e.Address = host(random.IntN(hosts)); kind == 9 {
				e.Address, e.Prefix = netip.Addr{}, netip.PrefixFrom(e.Address, []int{16, 29, 30}[random.IntN(3)]).Masked()
				if e.Service >= "s2" {
					e.Service = api.Unattributed
				}
			}
			if e.Service == "s0" {
				e.Role = api.RoleGateway
			}
			*running = append(*running, e)
		}
		request.Events = append(request.Events, e)
	}
	return request
}

// claimSome returns a request in which a source of claims takes some of the upper addresses at once.
func claimSome(random *rand.Rand, now int) *api.LeaseRequest {
	request := &api.LeaseRequest{Source: "kube", Epoch: 1}
	for _, n := range random.Perm(hosts / 2)[:random.IntN(hosts/2)] {
		from := second(now - random.IntN(40)).UTC()
		request.Claims = append(request.Claims, api.Claim{
			Address: netip.PrefixFrom(host(hosts/2+n), 32), Workload: fmt.Sprint("pod", now), Service: fmt.Sprint("s", 1+random.IntN(3)), Since: from, Sure: api.Period{From: from}, Yields: api.YieldForGood,
		})
	}
	return request
}

// clone returns the side as a backup has it, or a replica that is about to fall behind.
func (s *side) clone(t *testing.T) *side {
	t.Helper()
	var snapshot bytes.Buffer
	write, _ := s.table.Snapshot()
	c := *s
	if c.table = lease.NewTable(nil, ""); errors.Join(write(&snapshot), c.table.Restore(&snapshot)) != nil {
		t.Fatal("the table can't be copied")
	}
	return &c
}

// In every history, requests and answers are lost, the link is cut for minutes while the peer archives, and a page may come from a replica that
// is behind. The follower is replaced between any two pages, and the old one goes on for a while. Either region is restored, a source is retired,
// and the follower's own region leases the same addresses as a whole and one by one. After each page of a backlog the copy is right as far as it says.
func TestCopyEndsWithEveryOwnerAndRouteOfItsRegion(t *testing.T) {
	defer func(was int) { pageAddresses = was }(pageAddresses)
	for seed := range uint64(60) {
		pageAddresses = 2 + int(seed%4)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			east, west, from := follow(t, rand.New(rand.NewPCG(seed, 0)), compat.First, func(*LeasesPage) {})
			if err := errors.Join(compareOwners(east, west, from, hop.Forever), compareRoutes(east, west, from)); err != nil || east.tooLate > 0 {
				t.Fatalf("%d claims were too late, and %v", east.tooLate, err)
			}
		})
	}
}

// follow also returns the time before which west's restore has lost what east keeps.
func follow(t *testing.T, random *rand.Rand, version compat.Version, note func(*LeasesPage)) (east, west *side, from hop.Time) {
	t.Helper()
	healthy := false
	east = &side{table: lease.NewTable(nil, ""), lose: func() (bool, bool) { return !healthy && random.IntN(15) == 0, !healthy && random.IntN(15) == 0 }}
	east.view.Regions = control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Ranges: westRanges, Since: second(-60)}}}
	east.apply(&api.LeaseRequest{Source: "own", Events: []api.Event{
		{Kind: api.Acquire, Time: second(-60).UTC(), Prefix: westRanges[0], Workload: "all", Service: "far-away", UntilReleased: true},
		{Kind: api.Acquire, Time: second(30).UTC(), Address: host(0), Workload: "endpoint", Service: "outside", UntilReleased: true},
	}})
	west = &side{table: lease.NewTable(nil, ""), view: control.View{Position: 1, Regions: control.Regions{Name: "west", Ranges: westRanges}}}
	east.view.Rules, west.view.Rules = version, version
	cluster, behind, backups, from := "founded", west.clone(t), [...]*side{east.clone(t), west.clone(t)}, second(-50)
	ask := func(_ context.Context, _ uint32, request *LeasesRequest, page *LeasesPage) error {
		replica := west
		if !healthy && random.IntN(6) == 0 {
			replica = behind
		}
		if !healthy && random.IntN(20) == 0 {
			return errors.New("lost")
		}
		var received LeasesRequest
		if refusal := Unpack(Pack(request), &received); refusal != nil {
			return refusal
		}
		answer, refusal := Export(&replica.view, replica.table, cluster, &received)
		if refusal != nil {
			t.Fatal(refusal)
		}
		note(answer)
		return replies(Pack(answer), page)
	}
	f, old, cutUntil := &follower{node: east, region: "west", ask: ask}, (*follower)(nil), 0
	var running []api.Event
	for now := 0; now <= seconds+60; now += 3 {
		if healthy = now > seconds; !healthy {
			west.apply(schedule(random, now, &running))
		}
		east.view.Clock, west.view.OwnLeasesBefore, west.view.FixedBefore = second(now), second(now-40), second(now-40).Floor()
		switch fault := random.IntN(60); {
		case healthy:
		case fault == 0:
			cutUntil = now + random.IntN(200)
		case fault <= 4:
			f, old = &follower{node: east, region: "west", ask: ask}, f
		case fault <= 8:
			west.table.Archive(west.view.FixedBefore, west.view.Position)
		case fault <= 10:
			east.table.Archive(east.view.FixedBefore, east.view.Position)
		case fault <= 16:
			west.apply(claimSome(random, now))
		case fault <= 18:
			west.view.Position++
			west.table.Retire(west.view.Position, "kube", second(now-random.IntN(40)), west.view.FixedBefore)
		case fault <= 26:
			behind = west.clone(t)
		case fault == 27:
			backups = [...]*side{east.clone(t), west.clone(t)}
		case fault == 28 && random.IntN(4) == 0:
			late := east.tooLate
			*east = *backups[0].clone(t)
			east.view.Copies, east.listed, east.epoch, east.tooLate = map[string]control.Copy{"west": {Progress: east.progress}}, nil, uint64(now)<<20, late
			east.view.Clock, f, old = second(now), &follower{node: east, region: "west", ask: ask}, nil
		case fault == 29 && random.IntN(4) == 0:
			west, cluster, from = backups[1].clone(t), fmt.Sprint("restored at ", now), max(from, east.progress)
			behind = west.clone(t)
		}
		if now < cutUntil {
			continue
		}
		if err := copySome(t.Context(), random, f, old, func(since hop.Time) error { return compareOwners(east, west, max(from, since), east.progress) }); err != nil {
			t.Fatalf("at %d s the copy is complete before %s, but %v", now, east.progress.UTC(), err)
		}
	}
	_ = f.drain(t.Context()) // It may have been fenced off.
	if err := f.drain(t.Context()); err != nil {
		t.Fatal(err)
	}
	return east, west, from
}

// copySome copies a few pages. After each that leaves more, it checks the time since the progress before it.
func copySome(ctx context.Context, random *rand.Rand, f, old *follower, check func(since hop.Time) error) (err error) {
	for pages := random.IntN(8); pages > 0 && err == nil; pages-- {
		since := f.node.View().Copies["west"].Progress
		if old != nil && old.fenced && random.IntN(3) == 0 {
			_, _ = old.round(ctx)
		}
		if more, _ := f.round(ctx); !more {
			break
		}
		err = check(since)
	}
	return err
}

func compareOwners(east, west *side, from, to hop.Time) error {
	for n := 0; n <= hosts && from < to; n++ {
		a := address.From(address.Shared, host(n))
		copied, err := east.table.Holders(a, from, to)
		original, wantErr := west.table.Holders(a, from, to)
		if err != nil || wantErr != nil {
			return errors.Join(err, wantErr)
		}
		for _, change := range slices.Concat(copied, original, []lease.Holder{{From: second(30)}}) {
			at := max(change.From, from)
			if at >= to {
				continue
			}
			holds := func(h lease.Holder) bool { return at < h.Until }
			got, want := copied[slices.IndexFunc(copied, holds)], original[slices.IndexFunc(original, holds)]
			region, service := east.view.Regions.Locate(got.Service)
			// East's own lease names an address while west has no owner for that very one, and has not reserved it.
			reserved := want.Prefix.IsValid() && (want.Reason == lease.Reserved || want.Reason == lease.BetweenTenants)
			if n == 0 && at >= second(30) && !reserved && (want.Prefix.IsValid() || want.Reason == lease.NeverLeased || want.Reason == lease.BetweenTenants) {
				if got.Service == "outside" {
					continue
				}
				want.Service = "outside"
			}
			if region != "west" || service != want.Service || got.Role != want.Role || want.Workload != "" && got.Workload != want.Workload {
				return fmt.Errorf("%s at %s is %+v, want %+v", host(n), at.UTC(), got, want)
			}
		}
	}
	return nil
}

func compareRoutes(east, west *side, from hop.Time) error {
	leads := func(s *side, service string, w hop.Window) (list []string) {
		id, _ := s.table.Service(service)
		routes, _ := s.table.RoutesIn(id, 0, w)
		for _, r := range routes {
			_, backend := s.view.Regions.Locate(s.table.Name(r.Backend))
			_, followed := s.table.Routes(w).Of(id, r.Port)
			list = append(list, fmt.Sprint(r.Port, backend, r.Partial, followed))
		}
		slices.Sort(list)
		return list
	}
	for w := (from - 1).Window() + 1; w < second(seconds).Window(); w++ {
		if got, want := leads(east, "region:west/s0", w), leads(west, "s0", w); !slices.Equal(got, want) {
			return fmt.Errorf("at %s the routes are %v, want %v", w.Start().UTC(), got, want)
		}
	}
	return nil
}

// A copy has one source, so it can't tell whose machine a pattern's route is for.
func TestACopyIsSureOfNoRouteThatItsRegionsFleetsDifferOn(t *testing.T) {
	east := &side{table: lease.NewTable(nil, ""), lose: func() (_, _ bool) { return }}
	east.view = control.View{Clock: second(1000), Regions: control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Ranges: westRanges}}}}
	west := &side{table: lease.NewTable(nil, ""), view: control.View{Regions: control.Regions{Name: "west", Ranges: westRanges}}}
	f := &follower{node: east, region: "west", ask: func(_ context.Context, _ uint32, request *LeasesRequest, page *LeasesPage) error {
		answer, _ := Export(&west.view, west.table, "1", request)
		*page = *answer
		return nil
	}}
	route := func(service string, port uint16, backend string, from int) api.Claim {
		return api.Claim{Service: service, Port: port, Backend: backend, Sure: api.Period{From: second(from).UTC()}}
	}
	claim := func(source string, claims ...api.Claim) {
		west.apply(&api.LeaseRequest{Source: source, Epoch: 1, Claims: claims})
		if west.view.OwnLeasesBefore = second(0); f.drain(t.Context()) != nil {
			t.Fatal("a round failed")
		}
	}
	claim("a", route("node:a", api.SharedPort, "node:a", 0), route("node:*", 1, "cart", 0), route("node:*", 2, "mail", 0), route("node:*", 3, "stock", 0))
	claim("b", route("node:*", 2, "mail", 0), route("node:*", 3, "search", 100))
	claim("b", route("node:b", api.SharedPort, "node:b", 100))
	claim("c", route("front", 1, "cart", 0), route("front", 1, "mail", 0), route("front", 1, "", 100))
	for _, c := range []struct {
		service string
		second  int
		want    string
	}{
		{"node:a", 90, "[1 cart 2 mail 3 stock]"},
		{"node:b", 100, "[1 cart? 2 mail 3 search? 3 stock?]"},
		{"front", 90, "[1 cart 1 mail]"},
		{"front", 100, "[1 cart? 1 mail?]"},
	} {
		id, _ := east.table.Service("region:west/" + c.service)
		routes, _ := east.table.RoutesIn(id, 0, second(c.second).Window())
		var got []string
		for _, r := range routes {
			_, backend := east.view.Regions.Locate(east.table.Name(r.Backend))
			got = append(got, fmt.Sprint(r.Port, " ", backend, map[bool]string{true: "?"}[r.Partial]))
		}
		if slices.Sort(got); fmt.Sprint(got) != c.want || east.tooLate > 0 {
			t.Errorf("at %d s %s has the routes %v, want %s; %d claims were too late", c.second, c.service, got, c.want, east.tooLate)
		}
	}
}

func TestCopyKeepsWhatWasCompleteWhenItsRegionIsRestored(t *testing.T) {
	tenant := func(service string, from int) *api.LeaseRequest {
		return &api.LeaseRequest{Source: "scheduler", Events: []api.Event{{Kind: api.Acquire, Time: second(from).UTC(), Address: host(1), Workload: service, Service: service}}}
	}
	east := &side{table: lease.NewTable(nil, ""), lose: func() (_, _ bool) { return }}
	east.view = control.View{Clock: second(1000), Regions: control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Ranges: westRanges}}}}
	var west *side
	var cluster string
	f := &follower{node: east, region: "west", ask: func(_ context.Context, _ uint32, request *LeasesRequest, page *LeasesPage) error {
		answer, _ := Export(&west.view, west.table, cluster, request)
		*page = *answer
		return nil
	}}
	send := func(complete int, requests ...*api.LeaseRequest) {
		for _, request := range requests {
			west.apply(request)
		}
		if west.view.OwnLeasesBefore = second(complete); f.drain(t.Context()) != nil {
			t.Fatal("a round failed")
		}
	}
	for _, cluster = range []string{"founded", "restored"} {
		west = &side{table: lease.NewTable(nil, ""), view: control.View{Regions: control.Regions{Name: "west", Ranges: westRanges}}}
		if send(10, tenant("cart", 0)); cluster == "founded" {
			send(105, tenant("stock", 50))
		}
	}
	// The restored region never hears of stock, and dates its successor too early.
	send(200, tenant("search", 20))
	holders, err := east.table.Holders(address.From(address.Shared, host(1)), second(0), hop.Forever)
	var got []string
	for _, h := range holders {
		got = append(got, fmt.Sprint(h.Service, " ", time.Duration(h.From-began)))
	}
	if want := "[region:west/cart 0s region:west/stock 50s region:west/search 1m45s]"; fmt.Sprint(got) != want || err != nil || east.tooLate > 0 {
		t.Errorf("the copy has %v, with %d claims too late and the error %v; want %s", got, east.tooLate, err, want)
	}
}

func TestANewFollowerCopiesOnlyWhatHasChanged(t *testing.T) {
	defer func(was int) { pageAddresses = was }(pageAddresses)
	pageAddresses = 10
	east := &side{table: lease.NewTable(nil, ""), lose: func() (_, _ bool) { return }}
	east.view = control.View{Clock: second(1000), Regions: control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Ranges: westRanges}}}}
	west := &side{table: lease.NewTable(nil, ""), view: control.View{Regions: control.Regions{Name: "west", Ranges: westRanges}}}
	acquire := func(hosts, at int) {
		for n := range hosts {
			west.apply(&api.LeaseRequest{Source: "scheduler", Events: []api.Event{{Kind: api.Acquire, Time: second(at + n).UTC(), Address: host(n), Workload: fmt.Sprint(at), Service: "cart"}}})
		}
		west.view.OwnLeasesBefore = second(at + hosts)
	}
	// Each page has a new follower.
	wantCopied := func(want int) (progress []hop.Time) {
		t.Helper()
		copied := 0
		for more := true; more; progress = append(progress, east.progress) {
			f := &follower{node: east, region: "west", ask: func(_ context.Context, _ uint32, request *LeasesRequest, page *LeasesPage) error {
				answer, _ := Export(&west.view, west.table, "1", request)
				*page, more, copied = *answer, answer.More, copied+len(answer.Addresses)
				return nil
			}}
			for range 2 { // The first takes over.
				if _, err := f.round(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			if !more && east.copied.Cursor.Listing != 0 && f.drain(t.Context()) != nil {
				t.Fatal("the listing does not end")
			}
		}
		if copied > want {
			t.Errorf("%d addresses were copied, want at most %d", copied, want)
		}
		return progress
	}
	acquire(200, 0)
	wantCopied(2 * 201) // The last follower asks again for those that it has not seen listed.
	acquire(30, 300)
	if got, want := wantCopied(30), []hop.Time{second(310), second(320), second(330)}; !slices.Equal(got, want) {
		t.Errorf("the pages state %v, want %v", got, want)
	}
	west.table.Archive(second(330), west.view.Position)
	wantCopied(0)
	if err := compareOwners(east, west, second(0), second(29)); err != nil {
		t.Error(err)
	}
}

// A marking side keeps the last change of a region that it is given.
type marking struct {
	*side
	last control.RegionChange
}

func (m *marking) ChangeRegion(change control.RegionChange, done func(*api.Error)) {
	m.last = change
	done(nil)
}

func TestFollowerLogsHowFarItsPeersFlowsGo(t *testing.T) {
	east := &side{table: lease.NewTable(nil, ""), lose: func() (_, _ bool) { return }}
	east.view = control.View{Clock: second(1000), Regions: control.Regions{Name: "east", Peers: []control.Peer{{Name: "west", Ranges: westRanges}}}}
	west := &side{table: lease.NewTable(nil, ""), view: control.View{Regions: control.Regions{Name: "west", Ranges: westRanges}}}
	f := &follower{node: east, region: "west", ask: func(_ context.Context, _ uint32, request *LeasesRequest, page *LeasesPage) error {
		answer, _ := Export(&west.view, west.table, "1", request)
		*page = *answer
		return nil
	}}
	node := &marking{side: east}
	f.node, west.view.Fleet.Furthest = node, second(25)
	if err := f.drain(t.Context()); err != nil || node.last.Peer.Furthest != second(20) {
		t.Errorf("it logs %+v, with error %v", node.last, err)
	}
}

package ledger

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
)

var storedTime = regexp.MustCompile(`\b1\d{18}\b|2027-[-\dT:.]+Z`)

// atOrigin moves the times of a fixture, whose second 0 is the Unix time 1,800,000,000.
func atOrigin(data []byte) []byte {
	shift := origin.Sub(time.Unix(1_800_000_000, 0))
	return storedTime.ReplaceAllFunc(data, func(text []byte) []byte {
		if at, err := time.Parse(time.RFC3339, string(text)); err == nil {
			return at.Add(shift).AppendFormat(nil, time.RFC3339Nano)
		}
		n, _ := strconv.ParseInt(string(text), 10, 64)
		return strconv.AppendInt(nil, n+int64(shift), 10)
	})
}

func readFixture(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	rig.Check(t, err)
	return atOrigin(data)
}

func (b *bench) copyDir(fixture string) {
	files, err := filepath.Glob(fixture + "/dir/*")
	rig.Check(b.t, err)
	for _, path := range files {
		rig.Check(b.t, os.WriteFile(filepath.Join(b.Dir, filepath.Base(path)), readFixture(b.t, path), 0o600))
	}
}

// upgraded returns a source on the directory of an earlier release, and a cluster that has what that release had sent.
func upgraded(t *testing.T, fixture string, progress float64) scene {
	s := scene{newBench(t), startUnsettled(t)}
	s.copyDir(fixture)
	var acknowledged []api.Event
	rig.Check(t, json.Unmarshal(readFixture(t, fixture+"/acknowledged.json"), &acknowledged))
	_, err := s.cluster.NewLeaseSource("kubernetes").Send(t.Context(), acknowledged, second(progress))
	rig.Check(t, err)
	s.Config.Client = s.cluster.Client
	s.restart()
	return s
}

func ip(last int) string { return fmt.Sprint("10.0.0.", last) }

// The ledger of release 0.2.0, which is also that of 0.1.0, wrote the directory after
// snapshots at 90 s and 100 s. The first one's events were acknowledged.
func TestDirectoryOfVersion1OpensWhole(t *testing.T) {
	t.Parallel()
	s := upgraded(t, "testdata/version1", 80)
	at := func(name string, last int) *Holder { return holder(name).at(ip(last), Assigned) }
	dead := at("dead", 6)
	dead.Service, dead.Unsure = "fallback", true
	s.routes = map[Listener]Backend{{"edge", 443}: {Service: "cart", Port: 8080}}
	for now := 200.0; now < 204; now++ {
		s.restart()
		s.see(now, at("cart", 1).started(0), at("job", 3).started(0).finished(50), at("stale", 4).started(0), at("search", 4).started(40),
			at("restarting", 5).started(61), dead, at("right", 7), at("unsent", 8).started(95))
	}
	for last, want := range map[int]string{1: "cart", 2: nobody, 3: nobody, 4: "search", 5: "restarting", 6: "dead", 7: "right", 8: "unsent"} {
		s.wantAt(ip(last), want, 203)
	}
	s.wantAt(ip(1), "cart", 1, 85, 95, 150)
	s.wantAt(ip(2), "gone", 79)
	s.wantAt(ip(8), "unsent", 96)
	if got, err := s.caughtUp().Whois(t.Context(), acquire(0, ip(1), "").Address, second(203)); got.Name != "cart-0" {
		t.Errorf("the lease has not got its name: %+v, %v", got, err)
	}
	b := s.source.state
	if kept, removed := b.routes[Listener{"edge", 443}], b.routes[Listener{"edge", 80}]; len(kept) != 2 || !kept[0].Unsure || !kept[1].has(mark(100)) || slices.ContainsFunc(removed, routeClaim.lasts) || b.Source != "kubernetes" {
		t.Errorf("%s has the routes %+v and %+v", b.Source, kept, removed)
	}
	if header, _ := os.ReadFile(filepath.Join(s.Dir, headerFile)); string(header) != "{\"version\": 6}\n" {
		t.Errorf("the header is %s", header)
	}
}

// The ledger of release 0.4.1 wrote the directory after snapshots from 50 s to 100 s. Another source took shop's address
// at 60 s, shop became canary and n1 fell silent at 70 s, and gone vanished at 96 s. The last snapshot was not acknowledged.
func TestDirectoryOfVersion3OpensWhole(t *testing.T) {
	t.Parallel()
	s := upgraded(t, "testdata/version3", 89)
	pod := func(name string, last int, started float64) *Holder {
		h := holder(name).at(ip(last), Assigned).started(started)
		h.Node = "n" + name
		return h
	}
	node, shop := holder("n1").at(ip(4), Heard), holder("shop").at(ip(5), Heard)
	node.Node, node.Machine, node.Unreachable, shop.Service = "n1", true, true, "canary"
	s.sendAs("hand", acquire(60, ip(5), "db"), release(150, ip(5), "db"), acquire(160, ip(4), "vm"))
	s.routes = edgeTo("cart")
	for now := 101.0; now < 104; now++ {
		s.see(now, pod("cart", 1, 0), pod("job", 3, 0).finished(97), node, shop, gateway("edge-1", ip(6), "cart").started(0),
			pod("late", 7, 94).finished(96), pod("unsent", 8, 95))
		if now == 101 { // As after a crash between the new log and its header.
			rig.Check(t, os.WriteFile(filepath.Join(s.Dir, headerFile), []byte(`{"version": 3}`), 0o600))
		}
		s.restart()
	}
	s.wantAt(ip(1), "cart", 0, 88.9, 89, 89.5, 90, 200)
	s.wantAt(ip(2), "gone", 88, 94.9)
	s.wantAt(ip(2), nobody, 95, 200)
	s.wantAt(ip(3), "job", 88, 97.9)
	s.wantAt(ip(3), nobody, 98, 200)
	s.wantAt(ip(4), "n1", 50, 89, 159)
	s.wantAt(ip(4), "vm", 160)
	s.wantAt(ip(5), "db", 60, 89, 149)
	s.wantAt(ip(5), "canary", 150)
	s.wantAt(ip(7), "late", 94, 96.9)
	s.wantAt(ip(7), nobody, 97, 200)
	s.wantAt(ip(8), "unsent", 95, 200)
	for _, n := range []float64{60, 89.5, 200} {
		s.wantCallee(ip(6), "cart", n)
	}
	if strings.Contains(s.log.String(), "WARN") {
		t.Errorf("the log has %s", &s.log)
	}
}

// The ledger of release 0.5.0 wrote the directory after snapshots at 50 s, 70 s and 100 s. Dead's node had fallen
// silent by the second, an orphan with no address kept the name db, and a virtual IP led to cart and db.
func TestDirectoryOfVersion4OpensWhole(t *testing.T) {
	b := newBench(t)
	b.copyDir("testdata/version4")
	b.restart()
	_, dead := onNode(holder("dead").started(0), false)
	orphan := holder("orphan").at(ip(3), Assigned).started(100)
	orphan.Unsure, b.routes = true, map[Listener]Backend{{"front", 443}: {Service: "cart"}}
	b.see(101, holder("cart").at(ip(1), Assigned).started(0), dead.at(ip(2), Assigned), orphan)
	b.wantAt("", ip(1), "cart", 0, 200)
	b.wantAt("", ip(2), "dead", 0, 200)
	b.wantAt("", ip(3), "db", 100)
	if both, one := b.Routes("front", 443, second(99)), b.Route("front", 443, second(100.5)); len(both) != 2 || one.Backend != "cart" || one.ID != both[0].ID {
		t.Errorf("the routes are %+v, and then %+v", both, one)
	}
}

// The ledger of release 0.5.1 wrote the directory after snapshots from 50 s to 100 s. Gone had vanished and dead's node
// fallen silent by 70 s. The last snapshot followed a lost watch, had a new pod and a new probe, and was not acknowledged.
func TestDirectoryOfVersion5OpensWhole(t *testing.T) {
	b := newBench(t)
	b.copyDir("testdata/version5")
	b.restart()
	if state := b.source.state; state.Dropped != (Span{mark(0), mark(70)}) || state.Cursor["pods"] != "7" || state.Reserved["batch"] != mark(100) {
		t.Errorf("the summary is %+v", state.summary)
	}
	_, dead := onNode(holder("dead").started(0), false)
	cart, orphan := holder("cart").at(ip(1), Assigned).started(0), holder("orphan").at(ip(3), Assigned).started(100)
	cart.Tags, orphan.Unsure, b.routes = Tags{Zone: "b", Version: "v2"}.Share(), true, map[Listener]Backend{{"front", 443}: {Service: "cart"}}
	b.see(101, cart, dead.at(ip(2), Assigned), orphan, holder("unsent").at(ip(5), Assigned).started(95))
	b.wantAt("", ip(1), "cart", 0, 95, 200)
	b.wantAt("", ip(2), "dead", 50, 89, 100, 200)
	b.wantAt("", ip(3), "db", 100)
	b.wantAt("", ip(5), "unsent", 95, 200)
	if route := b.Route("front", 443, second(60)); route.Backend != "cart" {
		t.Errorf("the route is %+v", route)
	}
	for what, has := range map[string]func(api.LeaseRequest) bool{
		"the probe":          func(r api.LeaseRequest) bool { return len(r.Probes) == 1 && r.Probes[0].Source == "probe-n1" },
		"the unwatched time": func(r api.LeaseRequest) bool { return r.Unwatched.From.Equal(second(90)) },
	} {
		if !slices.ContainsFunc(b.Requests(), has) {
			t.Errorf("the map was not told of %s", what)
		}
	}
	b.restart()
	if tags := b.source.state.addresses[cart.Addresses[0].Range][0].Tags; tags != cart.Tags {
		t.Errorf("cart has the tags %+v", tags.Value())
	}
}

// Up to release 0.5.1 no claim had a zone or a version, so the upgrade revises every one, long after its start has settled.
func TestSettledLeaseGainsItsTagsAndIsNotLate(t *testing.T) {
	t.Parallel()
	s, cart := scene{newBench(t), rig.StartCluster(t)}, holder("cart").started(0)
	s.Config.Client = s.cluster.Client
	s.restart()
	s.seeEach(100, 102, cart)
	rig.Eventually(t, func() error {
		status, err := s.cluster.Status(t.Context())
		return rig.Unless(status.SettledBefore.After(second(50)), "nothing has settled: %+v, %v", status, err)
	})
	s.restart()
	cart.Tags = Tags{Zone: "b", Version: "v2"}.Share()
	s.see(103, cart)
	s.want("cart", 0, 50, 103)
	if got, err := s.caughtUp().Whois(t.Context(), cart.Addresses[0].Range.Addr(), second(103)); got.Zone != "b" || got.Version != "v2" {
		t.Errorf("the lease is %+v, %v", got, err)
	}
	if strings.Contains(s.log.String(), "WARN") {
		t.Errorf("the log has %s", &s.log)
	}
}

// Up to release 0.4.1 no node or Service was a virtual IP.
func TestStopInWhichHoldersBecameFrontsIsStillTheirs(t *testing.T) {
	b, node, service := newBench(t), holder("n1"), holder("db.svc").at(ip(5), Heard)
	node.Machine, service.Front = true, &VirtualIP{Version: 1}
	b.seeEach(10, 20, node, service)
	b.restart()
	node.Role, service.Role = api.RoleFront, api.RoleFront
	b.seeEach(60, 62, node, service)
	b.want("n1", 18.9, 19, 40, 60)
	b.wantAt("", ip(5), "db.svc", 18.9, 19, 40, 60)
	if before, after := b.Owner(address, second(18)), b.Owner(address, second(19)); before.Role == api.RoleFront || after.Role != api.RoleFront {
		t.Errorf("the claims are %+v and %+v", before, after)
	}
	b.wantNoneLate()
}

func TestOnlyDirectoriesBeforeVersion5HaveAPartOfACursor(t *testing.T) {
	for fixture, want := range map[string]bool{"version1": true, "version3": true, "version4": true, "version5": false} {
		b := newBench(t)
		b.copyDir("testdata/" + fixture)
		if b.restart(); b.source.state.partCursor != want {
			t.Errorf("%s: partCursor is not %v", fixture, want)
		}
	}
}

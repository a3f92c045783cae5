package control

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// copyProgress does what a follower does with a page that has no leases.
func (s *scenario) copyProgress(from *scenario) {
	s.Helper()
	state, peer := s.view().Copies["west"], from.view()
	request := api.LeaseRequest{Source: "region:west", Epoch: state.Epoch, Revision: state.Revision + 1, CompleteBefore: max(NoProgress, peer.OwnLeasesBefore).UTC()}
	if state.Epoch == 0 {
		request.Open, request.Run, request.Clock, request.Prefixes = true, "1", at(s.now), peer.Regions.Ranges
	}
	copied := Copied{AsOf: peer.Clock}
	if peer.OwnAwaited != nil {
		copied.Rest, copied.Awaited = peer.RestBefore.Floor(), peer.OwnAwaited.Within(peer.Regions.Ranges)
	}
	data, _ := encodeLeases(s.table, &request, sec(s.now), 0, &copied)
	if _, refusal := DecodeLeaseResult(s.commit(data)); refusal != nil {
		s.Fatal(refusal)
	}
}

// checkCopiedDoubts takes how far the schedulers had got as they were copied, by their scopes. Host 7's is never silent.
// It returns how often that host was free of a doubt that the copy had.
func (s *scenario) checkCopiedDoubts(copied map[string]int, uncut bool) (spared int) {
	s.Helper()
	fixed := int(s.FixedBefore.UTC().Sub(at(0)).Seconds())
	if uncut && s.now > 1020 && fixed < s.now-200 {
		s.Fatalf("at %d s leases are fixed only before %d s", s.now, fixed)
	}
	for second := fixed - 1; second > max(1010, fixed-400); second -= 30 {
		for n := byte(4); n < 8; n++ {
			owed := false
			for scope, progress := range copied {
				owed = owed || netip.MustParsePrefix(scope).Contains(host(n)) && progress <= second
			}
			doubted := len(s.doubters(address.From(address.Shared, host(n)), second)) > 0
			if owed && !doubted || n == 7 && doubted && uncut {
				s.Fatalf("at %d s host %d is in doubt at %d s: %v; the schedulers have got to %v", s.now, n, second, doubted, copied)
			}
			if n == 7 && !doubted && s.table.Doubts().Oldest() <= sec(second) {
				spared++
			}
		}
	}
	return spared
}

// West's four schedulers have overlapping scopes, and fall silent for minutes at random. In east, an address must be in doubt for as long
// as one of its schedulers has not spoken of the time. While the link is up, one whose schedulers have never been silent must not be.
func TestASilentSchedulerPutsOnlyItsOwnScopeInDoubtInOtherRegions(t *testing.T) {
	scopes := []string{"10.0.0.4/31", "10.0.0.5/32", "10.0.0.6/32", "10.0.0.7/32"}
	spared := 0
	for seed := range uint64(4) {
		t.Log("seed", seed)
		random, east, west := rand.New(rand.NewPCG(seed, 1)), newScenario(t), newScenario(t)
		west.commit(EncodeRegionChange(RegionChange{Action: api.SetRegion, Peer: Peer{Name: "west", Ranges: prefixes("10.0.0.4/30")}}))
		for _, scope := range scopes {
			west.send(api.LeaseRequest{Source: scope, LeaseScope: api.LeaseScope{Prefixes: prefixes(scope)}})
		}
		east.send(api.LeaseRequest{Source: "own", LeaseScope: api.LeaseScope{Prefixes: prefixes("10.0.0.0/30")}})
		east.addRegion("west", "10.0.0.4/30")
		silentUntil, copied, cutUntil := map[string]int{}, map[string]int{}, 0
		for east.now < 2000 {
			if i := random.IntN(450); i < 3 && east.now > 1020 {
				silentUntil[scopes[i]] = east.now + random.IntN(500)
			} else if i == 3 && seed%2 == 1 && east.now > 1020 {
				cutUntil = east.now + random.IntN(300)
			}
			speaking := slices.DeleteFunc(slices.Clone(scopes), func(name string) bool { return west.now < silentUntil[name] })
			west.keepUp(1, speaking...)
			east.keepUp(1, "own")
			spared += east.checkCopiedDoubts(copied, cutUntil == 0)
			if east.now >= cutUntil {
				east.copyProgress(west)
				for _, source := range west.view().LeaseSources {
					copied[source.Name] = int(source.Progress.Sub(at(0)).Seconds())
				}
			}
		}
	}
	if spared == 0 {
		t.Error("the copy was never passed over")
	}
}

func TestACopyIsAwaitedOnceItIsSecondsOld(t *testing.T) {
	east, west := newScenario(t), newScenario(t)
	west.commit(EncodeRegionChange(RegionChange{Action: api.SetRegion, Peer: Peer{Name: "west", Ranges: prefixes("10.0.0.4/30")}}))
	east.addRegion("west", "10.0.0.4/30")
	var awaited []int
	for second := range 12 {
		west.keepUp(1, "scheduler")
		if east.keepUp(1, "own"); second < 5 || second == 11 {
			east.copyProgress(west)
		}
		if state := east.view().Copies["west"]; len(east.view().Awaited) > 0 && state.IsBehind(hop.At(at(east.now))) {
			awaited = append(awaited, second)
		}
	}
	if fmt.Sprint(awaited) != "[9 10]" {
		t.Errorf("a copy that stood still from second 4 to 11 was awaited in %v", awaited)
	}
}

// A scheduler that is back, but behind the rest, is awaited no longer. Its addresses stay in doubt until it is as far as the rest were.
func TestADoubtOutlastsAStatementThatSaysLess(t *testing.T) {
	east, west, ranges := newScenario(t), newScenario(t), prefixes("10.0.0.4/30")
	west.commit(EncodeRegionChange(RegionChange{Action: api.SetRegion, Peer: Peer{Name: "west", Ranges: ranges}}))
	east.addRegion("west", "10.0.0.4/30")
	for i, name := range []string{"slow", "quick"} {
		west.send(api.LeaseRequest{Source: name, CompleteBefore: at(west.now), LeaseScope: api.LeaseScope{Prefixes: prefixes(fmt.Sprintf("10.0.0.%d/32", 4+i))}})
	}
	for range 300 {
		west.keepUp(1, "quick")
		east.keepUp(1, "own")
		east.copyProgress(west)
	}
	east.table.Confine("region:west", ranges, sec(1200), east.table.DoubtsOf(nil).Within(ranges))
	east.wantDoubted(1250, 4)
}

// The peer's verdicts say who is next once a term has ended, however far off that is.
func TestACopysClaimsMayBeginInTheFuture(t *testing.T) {
	const termEnds = 9000
	for _, c := range []struct {
		version compat.Version
		source  string
		want    api.Code
	}{{compat.Second, "region:west", ""}, {compat.Second, "own", api.CodeFutureTime}, {compat.First, "region:west", api.CodeFutureTime}} {
		s := newScenarioAt(t, c.version)
		s.addRegion("west", "10.0.0.4/30")
		claim := func(service string, sure api.Period) api.Claim {
			return api.Claim{Address: netip.PrefixFrom(host(5), 32), Workload: service, Service: service, Sure: sure}
		}
		_, refusal := s.try(api.LeaseRequest{Source: c.source, Open: true, Run: "1", CompleteBefore: at(s.now), Claims: []api.Claim{
			claim("laptop", api.Period{From: at(s.now), Until: at(termEnds)}), claim("printer", api.Period{From: at(termEnds)}),
		}})
		if refusal != nil && refusal.Code != c.want || refusal == nil && c.want != "" {
			t.Fatalf("%+v: it is answered with %v", c, refusal)
		} else if refusal != nil {
			continue
		}
		next, err := s.table.Holder(address.From(address.Shared, host(5)), sec(termEnds))
		if newest := s.source(c.source).Newest; err != nil || next.Service != "printer" || newest > sec(s.now) {
			t.Errorf("the next holder is %+v, with error %v, and the source has got to %s", next, err, newest.UTC())
		}
	}
}

func TestWhyACopyIsStuckOutlastsItsPeersWatermarks(t *testing.T) {
	s := newScenario(t)
	s.addRegion("west", "10.0.0.4/30")
	for _, reason := range []string{"no room", ""} {
		s.commit(EncodeRegionChange(RegionChange{Action: ExplainCopy, Peer: Peer{Name: "west", Stuck: reason}}))
		s.commit(EncodeRegionChange(RegionChange{Action: MarkRegion, Peer: Peer{Name: "west", ClusterID: "1"}}))
		if peer := s.view().Regions.Peer("west"); peer.Stuck != reason || len(peer.Ranges) != 1 {
			t.Errorf("the peer is %+v, want it stuck for %q", peer, reason)
		}
	}
}

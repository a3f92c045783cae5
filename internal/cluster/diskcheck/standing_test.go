package diskcheck

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// rosterHistory returns the views of five members that come and go, while their groups follow a voter at a time.
// It starts under the rules of 0.4.0.
func rosterHistory(t *testing.T, random *rand.Rand) []*roster.View {
	var founders []roster.Member
	for i := range 5 {
		founders = append(founders, roster.Member{Name: fmt.Sprint(i), Store: roster.StoreID(1 + i)})
	}
	v, err := roster.Found(1, founders, []roster.KindInfo{{Kind: 1, Count: 2}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range v.Groups {
		v.Groups[i].VotersSince = 0
	}
	views := []*roster.View{v}
	for len(views) < 40 {
		m, p := v.Members[random.IntN(5)], v.Groups[random.IntN(len(v.Groups))]
		c := []roster.Command{
			{Drain: m.Name}, {Resume: m.Name},
			{Presence: &roster.Presence{Store: m.Store, Silent: true, Down: true}}, {Presence: &roster.Presence{Store: m.Store}},
		}[random.IntN(4)]
		if random.IntN(3) > 0 {
			c = roster.Command{Report: &roster.GroupReport{Group: p.ID, Report: nextReport(v, p)}}
		}
		if c.Rules = roster.CurrentRules; len(views) < 10 {
			c.Rules = 1
		}
		if next, err := v.Apply(v.Index+1, c); err == nil {
			v, views = next, append(views, next)
		}
	}
	return views
}

func nextReport(v *roster.View, p roster.Placement) roster.Report {
	r, wanted := p.Report, v.Stores(p.Replicas)
	if i := slices.IndexFunc(wanted, func(s roster.StoreID) bool { return !slices.Contains(r.Voters, s) }); i >= 0 {
		r.Voters = slices.Sorted(slices.Values(append(slices.Clone(r.Voters), wanted[i])))
	} else if i := slices.IndexFunc(r.Voters, func(s roster.StoreID) bool { return !slices.Contains(wanted, s) }); i >= 0 {
		r.Voters = slices.Delete(slices.Clone(r.Voters), i, i+1)
	} else {
		r.Seen = p.Changed
	}
	return r
}

// The search has one keeper, whom any lifting waits for. This shows that the same holds of those
// who must vouch for a fence, in whichever view it was written, lifted and found again.
func TestWhoeverMustVouchWasAKeeperAtAnyLifting(t *testing.T) {
	const self, out = 1, 2
	in := func(v *roster.View) *Check { return &Check{Loop: &loop.Loop{View: v, Store: store.New(self)}} }
	outlasted := 0
	for seed := range uint64(500) {
		views := rosterHistory(t, rand.New(rand.NewPCG(seed, 0)))
		for written, first := range views {
			always, placed := in(first).keepers(out)
			if len(always) == 0 {
				continue
			}
			for _, v := range views[written:] {
				keepers, now := in(v).keepers(out)
				always = slices.DeleteFunc(always, func(k roster.StoreID) bool { return !slices.Contains(keepers, k) })
				standing := in(v).standing(fence{Out: out, View: placed})
				if slices.ContainsFunc(standing, func(k roster.StoreID) bool { return !slices.Contains(always, k) }) {
					t.Fatalf("seed %d: %v vouch in view %d, and only %v were keepers since view %d", seed, standing, v.Index, always, first.Index)
				}
				if len(standing) > 0 && now > placed {
					outlasted++
				}
			}
		}
	}
	if outlasted == 0 {
		t.Error("no fence outlasted a move")
	}
}

// The lifting of a fence skips the keepers of a copy that has since been dropped, and an old disk may still have that copy.
func TestOnlyVotersOutlastAMove(t *testing.T) {
	const self, out = 1, 2
	v := rosterHistory(t, rand.New(rand.NewPCG(0, 0)))[0]
	left, joined := roster.GroupID{Kind: 1}, roster.GroupID{Kind: 1, N: 1}
	v.Groups = []roster.Placement{
		{ID: left, Replicas: []roster.NodeID{2, 3, 4}, Changed: 5, VotersSince: 6, Report: roster.Report{Voters: []roster.StoreID{out, 3, 4}}},
		{ID: joined, Replicas: []roster.NodeID{1, 2, 5}, Changed: 20, VotersSince: 21, Report: roster.Report{Voters: []roster.StoreID{self, out, 5}}},
	}
	c := &Check{Loop: &loop.Loop{View: v, Store: store.New(self)}}
	c.Store.Group(left).Log.Reset(store.Position{Term: 1, Index: 9})
	if len(c.shared(out)) != 2 {
		t.Fatal("the copy does not linger")
	}
	if standing := c.standing(fence{Out: out, View: 10}); len(standing) > 0 {
		t.Errorf("%v may vouch", standing)
	}
}

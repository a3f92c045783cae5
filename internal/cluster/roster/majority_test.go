package roster

import "testing"

func TestUnevenZonesHoldNoMajority(t *testing.T) {
	c := newCluster(t, 3, 3)
	want := func(voters int) {
		t.Helper()
		c.settle()
		p, _ := c.Group(GroupID{Kind: control})
		in := map[string]int{}
		for _, id := range p.Replicas {
			if in[c.Members[id-1].Zone]++; in[c.Members[id-1].Zone] > voters/2 || len(p.Replicas) != voters {
				t.Fatalf("with %d members, control is on %v", len(c.Members), p.Replicas)
			}
		}
	}
	join := func(zone string) {
		m := c.member(len(c.Members))
		m.Zone = zone
		c.do(Command{Join: &Join{Member: m}})
	}
	for range 3 {
		join("zone-0")
		want(3)
	}
	join("zone-1")
	want(5)
	c.do(Command{Drain: "node-1"})
	want(3)

	// Commands of 0.4.0 are replayed as they were obeyed, and the next one mends that.
	c.rules = mindLeaders
	c.do(Command{Drain: "node-1"})
	c.settle()
	if p, _ := c.Group(Group); len(p.Replicas) != 5 {
		t.Fatalf("by the earlier rules the roster is on %v", p.Replicas)
	}
	c.rules = CurrentRules
	c.do(Command{Drain: "node-1"})
	want(3)
}

// A group lists its voters as its founders at first, and in order after any change, even of learners.
func TestVotersInAnotherOrderAreTheSame(t *testing.T) {
	c := newCluster(t, 3, 0)
	p, _ := c.Group(Group)
	p.Voters = []StoreID{p.Voters[2], p.Voters[0], p.Voters[1]}
	c.do(Command{Report: &GroupReport{Group, p.Report}})
	if now, _ := c.Group(Group); now.VotersSince != p.VotersSince {
		t.Errorf("it has had its voters since view %d, not %d", p.VotersSince, now.VotersSince)
	}
}

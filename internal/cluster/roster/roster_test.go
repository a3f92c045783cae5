package roster

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/leasemap/leasemap/internal/base/codec"
)

const (
	control Kind = iota + 1
	logs
	shards
)

// A cluster plays the groups' leaders: it finishes moves and reports them.
type cluster struct {
	*View
	t     *testing.T
	zones int
	moves int
	rules Rules
}

func (c *cluster) member(i int) Member {
	m := Member{Name: fmt.Sprint("node-", i), PeerAddr: fmt.Sprint("addr-", i), Store: StoreID(1000 + i)}
	if c.zones > 0 {
		m.Zone = fmt.Sprint("zone-", i%c.zones)
	}
	return m
}

func newCluster(t *testing.T, nodes, zones int) *cluster {
	c := &cluster{t: t, zones: zones, rules: CurrentRules}
	var founders []Member
	for i := range nodes {
		founders = append(founders, c.member(i))
	}
	var err error
	c.View, err = Found(1, founders, []KindInfo{
		{Kind: control, Name: "control", Everywhere: true, Count: 1}, {Kind: logs, Name: "log", PerNode: true}, {Kind: shards, Name: "shard", Count: 6},
	})
	if err != nil {
		t.Fatal(err)
	}
	c.settle()
	return c
}

// try applies a command, and checks that the old view is left as it was.
func (c *cluster) try(command Command) error {
	old, before := c.View, codec.Append(nil, c.View)
	command.Rules = c.rules
	v, err := c.Apply(c.Index+1, command)
	if !slices.Equal(codec.Append(nil, old), before) {
		c.t.Fatalf("%+v changed the old view", command)
	}
	if err == nil {
		c.View = v
	}
	return err
}

func (c *cluster) do(command Command) {
	c.t.Helper()
	if err := c.try(command); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) join() { c.do(Command{Join: &Join{Member: c.member(len(c.Members))}}) }

func (c *cluster) settle() {
	c.t.Helper()
	for range 2000 {
		i := slices.IndexFunc(c.Groups, func(p Placement) bool { return !c.Settled(p) })
		if i < 0 {
			return
		}
		p := c.Groups[i]
		voters := c.Stores(p.Replicas)
		c.moves += len(slices.DeleteFunc(slices.Clone(voters), func(s StoreID) bool { return slices.Contains(p.Voters, s) }))
		c.do(Command{Report: &GroupReport{p.ID, Report{Leader: p.Replicas[0], Voters: voters, ConfIndex: p.ConfIndex + 1, Seen: p.Changed}}})
	}
	c.t.Fatal("the moves never end")
}

// spread returns the least and most copies, or leads, of a kind on the active members.
func (c *cluster) spread(kind Kind, leadsOnly bool) (least, most int) {
	var loads []int
	for _, m := range c.Members {
		load := 0
		for _, p := range c.Groups {
			if at := slices.Index(p.Replicas, m.ID); p.ID.Kind == kind && (at == 0 || (at > 0 && !leadsOnly)) {
				load++
			}
		}
		if m.State == Active {
			loads = append(loads, load)
		} else if load > 0 {
			c.t.Fatalf("%s is %s, and has %d copies", m.Name, m.State, load)
		}
	}
	return slices.Min(loads), slices.Max(loads)
}

func (c *cluster) wantBalanced() {
	c.t.Helper()
	for _, kind := range []Kind{logs, shards} {
		for _, leadsOnly := range []bool{false, true} {
			if least, most := c.spread(kind, leadsOnly); most-least > 1 {
				c.t.Fatalf("%d members have %d to %d of kind %d (leads only: %v)", len(c.Members), least, most, kind, leadsOnly)
			}
		}
	}
}

func TestGrowingKeepsEveryNodeEquallyLoaded(t *testing.T) {
	c := newCluster(t, 3, 0)
	for len(c.Members) < 24 {
		c.moves = 0
		c.join()
		c.settle()
		c.wantBalanced()
		if _, most := c.spread(logs, true); most != 1 || c.Count(logs) != len(c.Members) || c.Founding(logs) != 3 {
			t.Fatalf("%d members have %d logs, and one leads %d", len(c.Members), c.Count(logs), most)
		}
		if p, _ := c.Group(GroupID{Kind: control}); (len(p.Replicas) == 5) != (len(c.Members) >= 5) {
			t.Fatalf("%d members have %d control voters", len(c.Members), len(p.Replicas))
		}
		if c.moves > 10 {
			t.Fatalf("member %d caused %d moves", len(c.Members), c.moves)
		}
	}
}

func TestOneZoneNeverHoldsAMajority(t *testing.T) {
	c := newCluster(t, 3, 3)
	for len(c.Members) < 15 {
		c.join()
		c.settle()
		for _, p := range c.Groups {
			in := map[string]int{}
			for _, id := range p.Replicas {
				if in[c.Members[id-1].Zone]++; in[c.Members[id-1].Zone] > len(p.Replicas)/2 {
					t.Fatalf("with %d members, %s is on %v", len(c.Members), c.Name(p.ID), p.Replicas)
				}
			}
		}
	}
	c.wantBalanced()
}

func TestMovesAreThrottled(t *testing.T) {
	c := newCluster(t, 3, 0)
	c.join()
	c.do(Command{Drain: "node-0"})
	arriving := slices.DeleteFunc(slices.Clone(c.Groups), func(p Placement) bool {
		return c.Kind(p.ID.Kind).Everywhere || !slices.Contains(p.Replicas, 4) || slices.Contains(p.Voters, c.Members[3].Store)
	})
	if len(arriving) > arrivalsMax {
		t.Fatalf("%d copies are on their way to one node", len(arriving))
	}
	c.settle()
	c.wantBalanced()
}

func TestRefusals(t *testing.T) {
	c := newCluster(t, 3, 0)
	refuse := func(want string, command Command) {
		t.Helper()
		if err := c.try(command); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refuse("add a node first", Command{Drain: "node-0"})
	refuse("no node is named", Command{Remove: "node-9"})
	old, replacement := c.member(0), c.member(0)
	replacement.Store = 7
	refuse("has changed", Command{Join: &Join{Member: replacement}})
	c.do(Command{Join: &Join{replacement, old.Store}})
	refuse("has left", Command{Join: &Join{old, replacement.Store}})
	c.join()
	refuse("drain it", Command{Remove: "node-1"})
	c.do(Command{Presence: &Presence{Store: c.member(1).Store, Silent: true}})
	refuse("out of reach", Command{Remove: "node-1"})
}

func TestAnyHistoryEndsWithWholeGroupsOnActiveMembers(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 3+random.IntN(5), random.IntN(4))
		for range 30 {
			m, logsBefore := c.Members[random.IntN(len(c.Members))], c.Count(logs)
			_ = c.try([]Command{
				{Join: &Join{Member: c.member(len(c.Members))}}, {Drain: m.Name}, {Resume: m.Name}, {Remove: m.Name},
				{Presence: &Presence{Store: m.Store, Silent: true, Down: true}}, {Presence: &Presence{Store: m.Store}},
			}[random.IntN(6)])
			if random.IntN(2) == 0 {
				c.settle()
			}
			if c.Count(logs) < logsBefore {
				t.Fatalf("seed %d: a log is gone", seed)
			}
		}
		for _, m := range c.Members {
			_ = c.try(Command{Presence: &Presence{Store: m.Store}})
		}
		c.settle()
		c.spread(logs, false)
		for _, p := range c.Groups {
			if distinct := slices.Compact(slices.Sorted(slices.Values(p.Replicas))); len(distinct) != len(p.Replicas) || len(distinct) < Copies {
				t.Fatalf("seed %d: %s is on %v", seed, c.Name(p.ID), p.Replicas)
			}
		}
		var decoded View
		if err := codec.Decode(codec.Append(nil, c.View), &decoded); err != nil || !reflect.DeepEqual(&decoded, c.View) {
			t.Fatalf("seed %d: the view does not survive encoding: %v", seed, err)
		}
	}
}

// elect reports that a member has won a group's election.
func (c *cluster) elect(g GroupID, leader NodeID) {
	p, _ := c.Group(g)
	p.Leader = leader
	c.do(Command{Report: &GroupReport{g, p.Report}})
}

// Rebuilding a dead leader's copies used to pass the lead on a second time, whenever the
// last replica had won the election. Commands from then must still do so.
func TestRepairKeepsTheElectedLeader(t *testing.T) {
	for rules, want := range map[Rules]int{0: 1, CurrentRules: 2} {
		c := newCluster(t, 9, 3)
		c.rules = rules
		before, _ := c.Group(GroupID{Kind: logs, N: 4})
		c.elect(before.ID, before.Replicas[2])
		c.do(Command{Presence: &Presence{Store: c.Members[before.Replicas[0]-1].Store, Silent: true, Down: true}})
		c.settle()
		if after, _ := c.Group(before.ID); after.Replicas[0] != before.Replicas[want] {
			t.Errorf("by rules %d, the replicas went from %v to %v", rules, before.Replicas, after.Replicas)
		}
	}
}

func TestHeirsAreTheLeastBusyAndShareTheEstate(t *testing.T) {
	c := newCluster(t, 24, 3)
	for _, log := range c.Groups {
		if log.ID.Kind != logs {
			continue
		}
		heir := c.Heir(log.ID, log.Leader)
		if heir == log.Leader || !slices.Contains(log.Replicas, heir) {
			t.Fatalf("%s is on %v, and its heir is %d", c.Name(log.ID), log.Replicas, heir)
		}
		for _, p := range c.Groups {
			if p.ID.Kind == shards && (p.Leader == heir || (p.Leader == log.Leader && c.Heir(p.ID, p.Leader) == heir)) {
				t.Errorf("member %d would lead two logs and %s", heir, c.Name(p.ID))
			}
		}
	}
}

func TestASilentNodeOfThreeIsOffFromItsDrainUntilItIsHeard(t *testing.T) {
	c := newCluster(t, 3, 0)
	store := c.member(0).Store
	c.do(Command{Presence: &Presence{Store: store, Silent: true}})
	if _, err := c.Apply(c.Index+1, Command{Rules: mindDisks, Drain: "node-0"}); err == nil {
		t.Error("an earlier release's drain is no longer refused")
	}
	c.do(Command{Drain: "node-0"})
	c.do(Command{Presence: &Presence{Store: store, Silent: true, Down: true}})
	if m := c.Members[0]; !m.Off || len(c.Held(m)) == 0 {
		t.Errorf("after the drain it is %+v", m)
	}
	c.do(Command{Presence: &Presence{Store: store}})
	if m := c.Members[0]; m.Off || m.State != Active {
		t.Errorf("once it is heard it is %+v", m)
	}
}

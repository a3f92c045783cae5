package roster

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNoCopyWaitsForAFullDiskWhileAnotherHasRoom(t *testing.T) {
	for seed := range uint64(120) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 5+r.IntN(5), 0)
		order := r.Perm(len(c.Members))
		full, dead := c.Members[order[0]], c.Members[order[1]]
		events := []Command{
			{Trouble: &TroubleReport{full.Store, []Trouble{{Disk: DiskExhausted}, {Unwritable: "no inodes"}}[seed/60]}},
			{Presence: &Presence{Store: dead.Store, Silent: true, Down: true}},
		}
		for _, i := range r.Perm(len(events)) {
			c.do(events[i])
		}
		stuck := func(p Placement) bool {
			return slices.Contains(p.Replicas, full.ID) && !slices.Contains(p.Voters, full.Store)
		}
		for range 200 {
			if i := slices.IndexFunc(c.Groups, func(p Placement) bool { return !c.Settled(p) && !stuck(p) }); i >= 0 {
				p := c.Groups[i]
				c.do(Command{Report: &GroupReport{p.ID, Report{Leader: p.Replicas[0], Voters: c.Stores(p.Replicas), ConfIndex: p.ConfIndex + 1, Seen: p.Changed}}})
			}
		}
		for _, p := range c.Groups {
			if !c.Kind(p.ID.Kind).Everywhere && (!c.Settled(p) || p.Holds(dead)) {
				t.Fatalf("seed %d: with node %d full and %d dead, %s is placed on %v, and votes on %v", seed, full.ID, dead.ID, c.Name(p.ID), p.Replicas, p.Voters)
			}
		}
	}
}

func TestNoVoteInControlWaitsForAFullDiskWhileItsZoneHasRoom(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 4, []int{0, 3}[seed%2])
		c.join()
		full, dead := c.Members[4], c.Members[1] // They share a zone.
		if p, _ := c.Group(Group); seed%3 == 0 { // The roster is small enough to arrive.
			c.do(Command{Report: &GroupReport{p.ID, Report{Leader: p.Replicas[0], Voters: c.Stores(p.Replicas), ConfIndex: p.ConfIndex + 1, Seen: p.Changed}}})
		}
		events := []func(){c.join, c.join, c.join, func() {
			c.do(Command{Trouble: &TroubleReport{full.Store, []Trouble{{Disk: DiskExhausted}, {Unwritable: "no inodes"}}[r.IntN(2)]}})
		}, func() {
			c.do(Command{Presence: &Presence{Store: dead.Store, Silent: true, Down: true}})
		}}
		for _, i := range r.Perm(len(events)) {
			events[i]()
		}
		p, _ := c.Group(GroupID{control, 0})
		if len(p.Replicas) != wideCopies || slices.Contains(p.Replicas, full.ID) || slices.Contains(p.Replicas, dead.ID) || c.VitalZone(c.Stores(p.Replicas)) != "" {
			t.Fatalf("seed %d: with node %d full and %d dead, control is placed on %v", seed, full.ID, dead.ID, p.Replicas)
		}
	}
}

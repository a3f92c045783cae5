package roster

import (
	"slices"
	"testing"
)

func TestADrainThatWaitsForASilentZoneHoldsUpNoOther(t *testing.T) {
	c := newCluster(t, 6, 3)
	silent, waiting, other := c.Members[5], c.Members[2], c.Members[0]
	c.do(Command{Presence: &Presence{Store: silent.Store, Silent: true}})
	for _, m := range []Member{waiting, other} {
		c.do(Command{Drain: m.Name})
		for _, p := range c.Groups {
			if zone := c.VitalZone(c.Stores(p.Replicas)); zone != "" {
				t.Fatalf("%s is placed where it would need %s, so its copy would wait in another's place", c.Name(p.ID), zone)
			}
		}
	}
	// The groups that are everywhere must shrink to three voters, so they do need the silent zone.
	if c.settle(); slices.ContainsFunc(c.Held(other), func(g GroupID) bool { return !c.Kind(g.Kind).Everywhere }) {
		t.Errorf("the node of another zone still holds %v", c.Held(other))
	}
	c.do(Command{Presence: &Presence{Store: silent.Store}})
	if c.settle(); len(c.Held(waiting)) > 0 {
		t.Errorf("its zone is back, and the node still holds %v", c.Held(waiting))
	}
}

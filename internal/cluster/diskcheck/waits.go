package diskcheck

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// Waiting names the peers whose silence holds this node back, and says how, to follow
// "the node is". Both are empty if there are none.
func (c *Check) Waiting() (names []string, why string) {
	for _, w := range c.silentWitnesses() {
		names = append(names, w.Name)
	}
	if len(names) > 0 {
		why = "waiting for " + strings.Join(names, ", ") + " to confirm that its disk is current"
	}
	for _, m := range c.silentKeepers() {
		back, _ := c.View.Holder(c.fencing.out)
		names, why = append(names, m.Name), cmp.Or(why, "waiting for "+m.Name+" to record that "+back.Name+" is back")
	}
	return names, why
}

// silentWitnesses returns those whose silence keeps this node, or one of its replicas, out.
func (c *Check) silentWitnesses() []*witness {
	if c.Stage == loop.Checking {
		awaited, _ := c.awaited()
		return awaited
	}
	stuck := func(g roster.GroupID) bool {
		leader, held := c.node.LeaderOf(g)
		return held && leader == 0 && c.Store.Group(g).Log.Last().Less(c.floors[g])
	}
	if c.Stage != loop.Running || !slices.ContainsFunc(slices.Collect(maps.Keys(c.floors)), stuck) {
		return nil
	}
	list, _ := c.witnesses()
	return slices.DeleteFunc(list, func(w *witness) bool { return w.skipped || !c.peers.Suspect(c.peers.Get(w.Store)) })
}

// silentKeepers returns those whose silence keeps this node from counting a peer that is back.
func (c *Check) silentKeepers() []roster.Member {
	if c.Stage != loop.Running || c.fencing.out == 0 || c.fencing.order.Fence != nil {
		return nil
	}
	return slices.DeleteFunc(c.awaitedKeepers(), func(m roster.Member) bool { return !c.peers.Suspect(c.peers.Get(m.Store)) })
}

// Override stops the wait for the named peer, or for all silent ones if the name is empty.
func (c *Check) Override(name string) error {
	silent := slices.DeleteFunc(c.silentWitnesses(), func(w *witness) bool { return name != "" && w.Name != name })
	keepers := slices.DeleteFunc(c.silentKeepers(), func(m roster.Member) bool { return name != "" && m.Name != name })
	for _, m := range keepers {
		c.Log.Warn("an operator has overridden the wait to record a peer's return", "skipped", m.Name)
		c.fencing.saved[m.Store] = true
	}
	if len(silent)+len(keepers) == 0 {
		return fmt.Errorf("%s is not waiting for %s", c.Name, cmp.Or(name, "any node"))
	}
	for _, w := range silent {
		c.Log.Warn("an operator has overridden the check of this disk", "skipped", w.Name)
		w.skipped = true
	}
	c.lowerFloors()
	c.checkDisk()
	return nil
}

// Trust has the check take the disk for a new one. Tests use it to show what the check prevents.
func (c *Check) Trust() { c.fresh = true }

package diskcheck

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/cluster/health"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// Waiting names the peers whose silence holds this node back, and says how, to follow
// "the node is". Both are empty if there are none.
func (c *Check) Waiting() (names []string, why string) {
	for _, w := range c.silentWitnesses() {
		names = append(names, c.name(w))
	}
	if len(names) > 0 {
		why = "waiting for " + strings.Join(names, ", ") + " to confirm that its disk is current"
	}
	for _, k := range c.AwaitedKeepers() {
		names, why = append(names, k), cmp.Or(why, "waiting for "+k+" to record that "+c.name(c.Out())+" is back")
	}
	return names, why
}

// AwaitedKeepers names those whose silence keeps this node from counting the peer that is Out.
func (c *Check) AwaitedKeepers() (names []string) {
	for _, k := range c.silentKeepers() {
		names = append(names, c.name(k))
	}
	return names
}

// silentWitnesses returns those whose silence keeps this node, or one of its replicas, out.
func (c *Check) silentWitnesses() []roster.StoreID {
	if c.Stage == loop.Checking {
		return c.rules.awaited(c.rules.survey.round)
	}
	stuck := func(g roster.GroupID) bool {
		leader, held := c.node.LeaderOf(g)
		return held && leader == 0 && c.last(g).Less(c.Floor(g))
	}
	if c.Stage != loop.Running || !slices.ContainsFunc(slices.Collect(maps.Keys(c.rules.floors)), stuck) {
		return nil
	}
	return c.missingAmong(c.rules.due())
}

// silentKeepers returns those whose silence keeps this node from counting a peer that is back.
func (c *Check) silentKeepers() []roster.StoreID {
	if c.Stage != loop.Running {
		return nil
	}
	return c.missingAmong(c.rules.vouchers())
}

// A tickInterval is a run of answers that did not count.
type tickInterval struct{ first, last loop.Tick }

func (c *Check) noteSaving(peer roster.StoreID, saving bool) {
	switch s, ok := c.saving[peer]; {
	case !saving:
		delete(c.saving, peer)
	case ok && c.Now-s.last < health.GoneAfter:
		c.saving[peer] = tickInterval{s.first, c.Now}
	default:
		c.saving[peer] = tickInterval{c.Now, c.Now}
	}
}

// stalled reports whether a peer answers, but is as good as silent, since its disk is hung or full.
func (c *Check) stalled(peer roster.StoreID) bool {
	s := c.saving[peer]
	return s.last-s.first >= health.GoneAfter && c.Now-s.last < health.GoneAfter
}

func (c *Check) missingAmong(peers []roster.StoreID) []roster.StoreID {
	return slices.DeleteFunc(peers, func(id roster.StoreID) bool { return !c.rules.missing(id) && !c.stalled(id) })
}

// Override stops the wait for the named peer, or for all silent ones if the name is empty.
func (c *Check) Override(name string) error {
	other := func(id roster.StoreID) bool { return name != "" && c.name(id) != name }
	witnesses, keepers := slices.DeleteFunc(c.silentWitnesses(), other), slices.DeleteFunc(c.silentKeepers(), other)
	if len(witnesses)+len(keepers) == 0 {
		return fmt.Errorf("%s is not waiting for %s", c.Name, cmp.Or(name, "any node"))
	}
	for _, k := range keepers {
		c.Log.Warn("an operator has overridden the wait to record a peer's return", "skipped", c.name(k))
		c.rules.withdrawn[k] = true
	}
	for _, w := range witnesses {
		c.Log.Warn("an operator has overridden the check of this disk", "skipped", c.name(w))
		c.rules.skipped[w] = true
	}
	c.checkDisk()
	return nil
}

// Overridden reports whether an operator has had this node start without a peer.
func (c *Check) Overridden(peer roster.StoreID) bool { return c.rules != nil && c.rules.skipped[peer] }

// Trust has the check take the disk for a new one. Tests use it to show what the check prevents.
func (c *Check) Trust() { c.fresh = true }

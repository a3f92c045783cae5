package diskcheck

import (
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// voteless reports whether the survey has shown that a group counts on no promise of this node's: its leader
// has an odd number of voters, this node is not one, and most of them are still in that leader's term.
//
// The leader has all that was committed. A change that is under way may give this node a vote, but that makes
// the voters even, or is joint and still needs most of these. So any two quorums share another node as well.
func (c *Check) voteless(g roster.GroupID) bool {
	voters := c.ledVoters(g)
	return len(voters)%2 == 1 && !slices.Contains(voters, c.Store.ID)
}

// ledVoters returns the voters of a group's leader, if the survey has shown most of them to be still in its term.
func (c *Check) ledVoters(g roster.GroupID) []roster.StoreID {
	reported := func(by roster.StoreID) store.Progress {
		positions := c.rules.survey.reports[by].positions
		if i := slices.IndexFunc(positions, func(at store.Progress) bool { return at.Group == g }); i >= 0 {
			return positions[i]
		}
		return store.Progress{}
	}
	for by := range c.rules.survey.reports {
		led := reported(by)
		inTerm := slices.DeleteFunc(slices.Clone(led.Voters), func(v roster.StoreID) bool { return reported(v).Term != led.Term })
		if len(inTerm) > len(led.Voters)/2 {
			return led.Voters
		}
	}
	return nil
}

// askAgain renews the answers of a survey that waits for a silent member, since a group may have found a leader.
func (c *Check) askAgain() {
	surveying := c.Stage == loop.Checking || c.Stage == loop.Running && len(c.rules.floors) > 0
	if !surveying || !c.Every(loop.Second) {
		return
	}
	if round := c.rules.survey.round; slices.ContainsFunc(c.rules.awaited(round), c.silent) {
		for _, w := range c.rules.due() {
			c.ask(w, Question{round, c.rules.claim()})
		}
	}
}

func (c *Check) silent(id roster.StoreID) bool {
	m, _ := c.View.Holder(id)
	return m.Silent
}

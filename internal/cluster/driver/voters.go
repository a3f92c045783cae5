package driver

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/internal/base/packed"
	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// fenceTime is about how long a node takes to put up a fence and have it vouched for.
const fenceTime = loop.Second / 2

// nextVoters returns the voters that the group should have next on its way to the wanted ones, or nil if it must wait.
//
// Invariant: a group that can lose any one zone stays so, while the members are in enough zones. Four voters in three
// zones can't, so a move that would pass through those changes several votes at once.
func (r *replica) nextVoters(p roster.Placement, wanted []roster.StoreID) []roster.StoreID {
	view, voters := r.driver.View, r.conf.Voters
	spread := view.MustStaySpread(voters)
	allowed := func(next []roster.StoreID) bool {
		return (!spread || view.VitalZone(next) == "") && r.mayChangeTo(next, len(wanted))
	}
	// A restarted node asks only those that the roster lists, so it must list every voter.
	ready := slices.DeleteFunc(without(wanted, voters...), func(id roster.StoreID) bool {
		return !r.conf.Has(id) || !slices.Contains(p.Learners, id) || !r.keepsUp(id)
	})
	// One that doesn't keep up goes first, and this replica last.
	rank := func(s roster.StoreID) int { return int(packed.Bit(r.keepsUp(s)) + packed.Bit(s == r.driver.Store.ID)) }
	surplus := without(voters, wanted...)
	slices.SortStableFunc(surplus, func(a, b roster.StoreID) int { return rank(a) - rank(b) })

	var single, joint [][]roster.StoreID
	for _, id := range ready {
		single = append(single, append(slices.Clone(voters), id))
	}
	for _, out := range surplus {
		if len(voters) > len(wanted) {
			single = append(single, without(voters, out))
		}
		for _, id := range ready {
			joint = append(joint, append(without(voters, out), id))
		}
	}
	if len(voters) != len(wanted) && len(voters)-len(surplus)+len(ready) == len(wanted) {
		joint = append(joint, wanted)
	}
	if i := slices.IndexFunc(single, allowed); i >= 0 {
		return single[i]
	}
	for _, next := range joint {
		led := slices.Contains(next, r.driver.Store.ID) || slices.ContainsFunc(next, r.fitToLead)
		if spread && led && r.hasQuorum(voters) && allowed(next) {
			return next
		}
	}
	return nil
}

// mayChangeTo reports whether the next voters keep up well enough. One that does keep up goes only if enough others are left.
func (r *replica) mayChangeTo(next []roster.StoreID, wanted int) bool {
	if !r.hasQuorum(next) || r.keepingUp(without(r.conf.Voters, next...)) > 0 && r.keepingUp(next) < min(wanted, len(next)) {
		return false
	}
	return !slices.ContainsFunc(without(next, r.conf.Voters...), func(id roster.StoreID) bool { return !r.mayPromote(r.follower(id)) })
}

// mayPromote reports whether a learner that keeps up may get its vote now. While a voter is away, the group then
// needs the learner until that voter is removed. So it must be answering this very moment, and have had time
// to put up a fence, without which it could not restart.
func (r *replica) mayPromote(f *follower) bool {
	f.readyAt = cmp.Or(f.readyAt, r.driver.Now)
	return r.keepingUp(r.conf.Voters) == len(r.conf.Voters) || f.answering && r.driver.Now-f.readyAt >= fenceTime
}

// noteAnswer follows the answer to a heartbeat.
func (r *replica) noteAnswer(f *follower) {
	if f.readyAt != 0 && r.lead.settled && !r.driver.Stopping && !r.damage.broken {
		f.answering = true
		r.reconfigure()
		f.answering = false
	}
}

func (r *replica) keepingUp(stores []roster.StoreID) int {
	n := 0
	for _, id := range stores {
		n += int(packed.Bit(r.keepsUp(id)))
	}
	return n
}

func (r *replica) hasQuorum(voters []roster.StoreID) bool { return r.keepingUp(voters) > len(voters)/2 }

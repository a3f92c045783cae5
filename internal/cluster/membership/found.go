package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/cluster/loop"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// An Origin names what a founder's disk holds. Only founders of one origin make a cluster.
// Zero is a node that is not ready to found any. A seed's is even. An empty disk's is odd, and follows from Config.Peers.
type Origin uint64

const (
	// unclaimedAfter is how long no cluster must have written to an empty founder. It is
	// longer than a member takes to give up a dead connection and to call again.
	unclaimedAfter = 5 * loop.Second
	// leaderlessAfter keeps an ordinary election from making every node call every other.
	leaderlessAfter = 2 * loop.Second
)

// A claim is the last frame from a cluster to a node that knows of none.
type claim struct {
	addr string
	at   loop.Tick
}

// NoteClaim follows a frame from a cluster's member, while this node is joining. It reports whether the
// node should greet that member, and so learn whether it belongs there, and who the members now are.
func (mb *Member) NoteClaim(addr string) bool {
	mb.claim = claim{addr, mb.Now}
	return slices.Contains(mb.cfg.Peers, addr) || mb.Now > strandedAfter
}

func (mb *Member) mayBeClaimed() bool {
	return mb.Now-mb.claim.at < unclaimedAfter && (mb.claim.addr != "" || !mb.cfg.Unclaimed)
}

// CallAbsentees greets the members that nothing else may be writing to: the silent ones or,
// while no leader says who is silent, all. If they have lost their disks, that is how they
// learn that the cluster lives. Without a leader no new address reaches the roster, so it
// then greets Config.Peers too, whose answers show who is where.
func (mb *Member) CallAbsentees(led bool) {
	if led || mb.View == nil {
		mb.ledAt = mb.Now
	}
	if mb.View == nil || !mb.Every(loop.Second) {
		return
	}
	var addrs []string
	leaderless := mb.Now-mb.ledAt >= leaderlessAfter
	for _, m := range mb.View.Members {
		if m.State != roster.Removed && m.Name != mb.Name && (m.Silent || leaderless) {
			addrs = append(addrs, m.PeerAddr)
		}
	}
	for _, addr := range mb.cfg.Peers {
		if leaderless && addr != mb.cfg.Me.PeerAddr && !slices.Contains(addrs, addr) {
			addrs = append(addrs, addr)
		}
	}
	for _, addr := range addrs {
		mb.node.Contact(addr, nil, func(roster.Member, Origin) {})
	}
}

// Origin returns what this node is ready to found a cluster from.
func (mb *Member) Origin() Origin {
	switch {
	case mb.View != nil:
	case mb.identity.Seed != nil:
		return Origin(mb.identity.Seed.Origin)
	case mb.isFounder() && !mb.mayBeClaimed():
		return Origin(xxhash.Sum64String(strings.Join(mb.cfg.Peers, ",")) | 1)
	}
	return 0
}

func (mb *Member) isFounder() bool {
	return mb.View == nil && (len(mb.cfg.Peers) >= roster.Copies || mb.identity.Seed != nil)
}

// gathers reports whether the node greets all founders. One that Config.Peers does not name is
// probably joining, and waits to be asked: it may be listed under another spelling.
func (mb *Member) gathers() bool {
	return mb.isFounder() && (mb.identity.Seed != nil || mb.join.wanted || slices.Contains(mb.cfg.Peers, mb.cfg.Me.PeerAddr))
}

// founderAddrs returns the founders' addresses, in the same order on each, and this node's.
func (mb *Member) founderAddrs() (all []string, own string) {
	seed := mb.identity.Seed
	if seed == nil {
		return mb.cfg.Peers, mb.cfg.Me.PeerAddr
	}
	for _, m := range seed.Founders {
		if all = append(all, m.PeerAddr); m.Name == mb.Name {
			own = m.PeerAddr
		}
	}
	return all, own
}

// gatherFounders greets every founder that is not ready, and the first one, who alone founds the
// cluster. A founder that knows of a cluster shows it, and this node then joins that one.
func (mb *Member) gatherFounders() {
	addrs, own := mb.founderAddrs()
	if mb.join.founders == nil {
		mb.join.founders = map[string]roster.Member{own: mb.Me()}
	}
	round := mb.join.founders // A new ticket starts another, to which earlier answers do not count.
	for i, addr := range addrs {
		if _, ready := round[addr]; addr == own || (ready && i != 0 && i != mb.join.turn%len(addrs)) {
			continue
		}
		mb.node.Contact(addr, nil, func(by roster.Member, origin Origin) {
			seed := mb.identity.Seed
			if delete(round, addr); origin != 0 && origin == mb.Origin() && (seed == nil || seed.Founders[i].Name == by.Name) {
				round[addr] = by
				mb.found()
			}
		})
	}
	mb.join.turn++
}

func (mb *Member) missingFounders() []string {
	addrs, _ := mb.founderAddrs()
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return mb.join.founders[addr].Store != 0 })
}

// founders returns them in order. They must all be ready.
func (mb *Member) founders() (all []roster.Member) {
	addrs, _ := mb.founderAddrs()
	for _, addr := range addrs {
		all = append(all, mb.join.founders[addr])
	}
	return all
}

// found draws the cluster's ID, so no two foundings have the same. Empty disks need
// their ticket. Restored ones do not, since the restore was an operator's act.
func (mb *Member) found() {
	addrs, _ := mb.founderAddrs()
	if mb.join.founders[addrs[0]].Store != mb.Store.ID || len(mb.missingFounders()) > 0 ||
		mb.identity.Seed == nil && mb.heldTicket() != TicketOf(mb.founders()) {
		return
	}
	founders := mb.founders()
	kinds, placed := mb.cfg.Kinds, founders
	if seed := mb.identity.Seed; seed != nil {
		// The groups must be placed as the disks were filled, by the zones that the restore was told.
		kinds, placed = seed.Kinds, slices.Clone(seed.Founders)
		for i := range placed {
			placed[i].Store, placed[i].Build = founders[i].Store, founders[i].Build
		}
	}
	v, err := roster.Found(mb.Env.Random()|1, placed, kinds)
	if err == nil {
		// Even the first view has the real zones, so that no placement passes for safer than it is.
		for _, f := range founders {
			m, _ := v.Holder(f.Store)
			v.Members[m.ID-1].Zone = f.Zone
		}
		err = mb.chooseVersion(v)
	}
	if err == nil {
		// Saved before anyone hears of it, or a restart could found another.
		err = mb.saveIdentity(mb.Store.ID, v)
	}
	if mb.join.refusal = err; err != nil {
		mb.NoteDiskError("found the cluster", err)
		return
	}
	mb.Log.Info("founded the cluster", "id", fmt.Sprintf("%x", v.Cluster), "nodes", len(founders))
	mb.Learn(v)
}

// waitingForCluster is Waiting for a node that knows of no cluster.
func (mb *Member) waitingForCluster() string {
	if mb.identity.Seed != nil {
		return strings.TrimSuffix("waiting for the founders to create the cluster: "+strings.Join(mb.missingFounders(), ", "), ": ") +
			"; each must be restored from the same backup with the same --founders, and not have run since; " +
			"to join a cluster that already runs, empty this node's data directory and start it with --peers"
	}
	text := "waiting to hear of the cluster from " + strings.Join(mb.cfg.Peers, ", ")
	if mb.isFounder() && mb.claim.addr != "" && mb.mayBeClaimed() {
		text += "; another cluster still writes to this address, so stop all its nodes if it is to be replaced"
	} else if mb.isFounder() {
		text += `; if there has never been one, found it with "leasemap init"`
	}
	return text + "; if they have left it, restart this node with --peers naming a current member"
}

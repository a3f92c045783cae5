package diskcheck

import (
	"fmt"

	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// release3 is the rules of release 0.3.0, for three nodes. They can lose a write, and are kept to
// show that the search finds that. A node's fence, with how far it had come, was saved by its keeper alone.
type release3 struct {
	m       *machine
	patched bool // A keeper also reports a fence that it is still syncing.
	release3State
}

type release3State struct {
	boot           uint8
	running, floor bool
	witnesses      [4]witness3
	taken, kept    [4]order3
	unsynced       []sent3

	out     roster.StoreID
	order   order3
	ordered bool // The keeper has saved it.
}

type witness3 struct {
	rounds  int
	written bool
	fence   fence3
	excused bool
}

type fence3 struct {
	ID      uint64
	Out     roster.StoreID
	Written bool
}

type order3 struct {
	Boot, Serial uint8
	Fence        fence3
}

type sent3 struct {
	from  roster.StoreID
	order order3
}

type question3 struct {
	Round int
	Order order3
}

type answer3 struct {
	Written bool
	Kept    order3
}

func release3Rules(patched bool) ruleset {
	return func(m *machine, saved any) rules {
		r := &release3{m: m, patched: patched}
		r.kept, _ = saved.([4]order3)
		r.boot, r.running = m.boot, m.boot == 0
		return r
	}
}

func (r *release3) String() string { return fmt.Sprint(r.release3State) }
func (r *release3) status() status { return status{r.running, r.floor, r.out} }

func (r *release3) ask(to roster.StoreID, q question3) {
	r.m.asked = append(r.m.asked, envelope{to, q})
}

func (r *release3) orderFence(out roster.StoreID, f fence3) {
	r.out, r.order, r.ordered = out, order3{r.boot, r.order.Serial + 1, f}, false
}

func (r *release3) step() {
	peers := r.m.witnesses()
	if !r.running {
		r.check(peers)
		return
	}
	r.floor = r.floor && !r.m.memory().written
	for i, peer := range peers {
		if r.floor {
			r.ask(peer, question3{Round: surveyRounds})
		}
		if r.out == 0 && r.m.presence(peer) == Gone {
			r.orderFence(peer, fence3{r.m.newID(), peer, r.m.memory().written})
		}
		if r.out == peer && r.order.Fence.Out != 0 && r.m.presence(peer) == Here {
			r.orderFence(peer, fence3{})
		}
		if r.out == peer && r.ordered && r.order.Fence.Out == 0 {
			r.out = 0
		}
		if r.out == 0 || r.out == peer && !r.ordered {
			r.ask(peers[1-i], question3{Order: r.order})
		}
	}
}

func (r *release3) check(peers []roster.StoreID) {
	for i, peer := range peers {
		if w, f := &r.witnesses[peer], r.witnesses[peers[1-i]].fence; !w.excused && f.Out == peer {
			w.excused, w.written = true, f.Written
			if r.out == 0 {
				r.orderFence(peer, f)
			}
		}
	}
	for round := 1; round <= surveyRounds; round++ {
		for _, peer := range peers {
			if w := r.witnesses[peer]; !w.excused && w.rounds < round {
				r.ask(peer, question3{Round: round})
			}
		}
		if len(r.m.asked) > 0 {
			return
		}
	}
	r.running, r.floor = true, r.reported()
	if r.out == 0 {
		r.orderFence(0, fence3{})
	}
}

func (r *release3) reported() bool {
	return r.witnesses[1].written || r.witnesses[2].written || r.witnesses[3].written
}

func (r *release3) answer(from roster.StoreID, message any) any {
	q, taken := message.(question3), r.taken[from]
	if o := q.Order; o.Serial != 0 && r.running && (o.Boot != taken.Boot || o.Serial > taken.Serial) {
		r.taken[from] = o
		if o.Fence.Out == 0 && taken.Fence.Out == 0 && r.kept[from].Fence.Out == 0 {
			r.kept[from] = o
		} else {
			record, _ := r.m.memory().record.([4]order3)
			record[from], r.unsynced = o, append(r.unsynced, sent3{from, o})
			r.m.write(record)
		}
	}
	if r.patched && q.Round != 0 && taken.Fence.Out != 0 {
		return answer3{r.m.memory().written, taken}
	}
	return answer3{r.m.memory().written, r.kept[from]}
}

func (r *release3) heard(from roster.StoreID, question, answer any) {
	q, a := question.(question3), answer.(answer3)
	if q.Round == 0 {
		r.ordered = r.ordered || q.Order == r.order && a.Kept == r.order
		return
	}
	w := &r.witnesses[from]
	w.rounds, w.written, w.fence = max(w.rounds, q.Round), a.Written, a.Kept.Fence
	r.floor = r.floor && r.reported()
	if !r.running {
		r.step()
	}
}

func (r *release3) saved() {
	r.kept[r.unsynced[0].from], r.unsynced = r.unsynced[0].order, r.unsynced[1:]
}

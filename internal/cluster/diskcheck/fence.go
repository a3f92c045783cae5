package diskcheck

import (
	"maps"
	"slices"

	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// A fence lets a node restart without waiting for a peer that is long gone.
//
// The node stops taking Raft's messages from that peer, which ends its promises to it, and writes
// the fence in its own log. So a disk that has the fence has all those promises, unless the fence
// has been lifted since. The keepers, who are the other holders of the groups that the two share,
// vouch that it has not. Each asks for the fence once it has the same peer out itself. That is
// safe while these hold:
//
//   - The node counts the peer again only when no keeper's disk vouches for the fence any more.
//   - A keeper stops vouching for any fence but the one that its owner last named, so that a
//     keeper's old disk can't bring one back.
//   - Only the keepers of a group that has kept its voters, or else its placement, since the fence was
//     written can vouch for it. Any lifting has waited for them. With none, the fence is void.
//   - There is one fence at a time, so no keeper is ever excused itself.
type fence struct {
	ID   uint64
	Out  roster.StoreID
	View uint64 // The Index of the last view that placed a shared group, or changed its voters.
	// Floors are those that the node had yet to reach: the promises that its disk may lack.
	Floors []store.Progress
}

// A record is all that a node saves about fences. It vouches only while it has a fence itself.
type record struct {
	Fence   fence
	Vouched map[roster.StoreID]uint64 // The IDs of peers' fences. Never changed in place.
}

// A Claim names the sender's fence, if it has one that it is not lifting.
type Claim struct {
	ID uint64 `cbor:"1,keyasint,omitempty"`
	// Out is 0 until the sender has passed its check. Only then may a keeper begin to vouch,
	// since an old disk may have a fence that was lifted.
	Out roster.StoreID `cbor:"2,keyasint,omitempty"`
}

func (p *protocol) claim() Claim {
	switch f := p.record.Fence; {
	case p.withdrawn != nil:
		return Claim{}
	case p.passed:
		return Claim{f.ID, f.Out}
	default:
		return Claim{ID: f.ID}
	}
}

func (p *protocol) save(r record) {
	p.record = r
	p.saving++
	p.env.save(r)
}

// excused returns the witness that the fence answers for in the survey, or 0.
func (p *protocol) excused() roster.StoreID {
	f := p.record.Fence
	if p.claim().ID == 0 {
		return 0
	}
	keepers := p.env.standing(f)
	doubts := func(k roster.StoreID) bool { return p.survey.reports[k].vouched != f.ID }
	if len(keepers) == 0 || slices.ContainsFunc(keepers, doubts) {
		return 0
	}
	return f.Out
}

// tendFence puts up, renews or lifts this node's fence.
func (p *protocol) tendFence() {
	if p.out == 0 {
		p.putUp()
	}
	r := p.record
	if r.Fence.Out == 0 {
		return
	}
	keepers, placed := p.env.keepers(p.out)
	if p.withdrawn == nil && (len(keepers) == 0 || p.env.presence(p.out) == Here) {
		p.startLifting()
	}
	switch {
	case p.withdrawn != nil:
		if keepers = p.vouchers(); len(keepers) == 0 {
			p.withdrawn = nil
			clear(p.steady)
			p.save(record{})
		}
	case placed > r.Fence.View:
		r.Fence.View = placed
		p.save(r)
	}
	for _, k := range keepers {
		if p.withdrawn != nil || r.Vouched[k] == 0 {
			p.env.ask(k, Question{Fence: p.claim()})
		}
	}
	if p.claim().Out != 0 {
		p.env.ask(p.out, Question{Fence: p.claim()}) // Two followers might otherwise never hear of each other.
	}
}

// putUp fences off a peer that is gone, if all its keepers are there to vouch.
func (p *protocol) putUp() {
	for _, w := range p.env.gone() {
		keepers, placed := p.env.keepers(w)
		if len(keepers) == 0 || slices.ContainsFunc(keepers, p.missing) {
			continue
		}
		f := fence{ID: p.env.newID(), Out: w, View: placed}
		for _, g := range slices.SortedFunc(maps.Keys(p.floors), roster.GroupID.Compare) {
			f.Floors = append(f.Floors, store.Progress{Group: g, Last: p.floors[g]})
		}
		p.out = w
		p.save(record{Fence: f})
		return
	}
}

func (p *protocol) missing(peer roster.StoreID) bool { return p.env.presence(peer) >= Suspect }

func (p *protocol) startLifting() {
	p.env.forget()
	p.withdrawn = map[roster.StoreID]bool{}
}

// vouchers returns the keepers that the lifting of the fence waits for.
func (p *protocol) vouchers() []roster.StoreID {
	if p.withdrawn == nil {
		return nil
	}
	keepers, _ := p.env.keepers(p.out)
	return slices.DeleteFunc(keepers, func(k roster.StoreID) bool { return p.withdrawn[k] })
}

// vouch starts to vouch for the fence that a peer has named in an answer.
func (p *protocol) vouch(peer roster.StoreID, c Claim) {
	switch {
	case c.Out == 0 || c.Out != p.claim().Out || p.record.Vouched[peer] == c.ID:
	case !p.steady[peer]:
		// This answer may be older than a question that was told that nothing vouches. So ask again.
		p.steady[peer] = true
		p.env.forget()
	default:
		vouched := map[roster.StoreID]uint64{peer: c.ID}
		maps.Copy(vouched, p.record.Vouched)
		p.save(record{p.record.Fence, vouched})
	}
}

// withdraw stops vouching for a peer's fence if it names another, or none. That is always safe.
func (p *protocol) withdraw(peer roster.StoreID, c Claim) {
	if id := p.record.Vouched[peer]; id != 0 && id != c.ID {
		vouched := maps.Clone(p.record.Vouched)
		delete(vouched, peer)
		p.save(record{p.record.Fence, vouched})
	}
}

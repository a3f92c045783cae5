package lease

import (
	"math"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// newest is past every position.
const newest Position = math.MaxUint64

// Whois returns who the address's flows at the given time are charged to.
func (t *Table) Whois(a netip.Addr, at hop.Time) (Holder, error) {
	at = min(at, hop.Forever-1)
	holders, err := t.History(a, at, at+1)
	if err != nil {
		return Holder{}, err
	}
	return holders[0], nil
}

// History returns the address's holders that overlap [from, to), in order and
// without gaps.
func (t *Table) History(a netip.Addr, from, to hop.Time) ([]Holder, error) {
	holders, err := t.holders(a, from)
	// A sole owner is known to its first instant once its acquire is: the archive
	// after that holds its rivals. A gap may go back to any earlier lease.
	if i := slices.IndexFunc(holders, func(h Holder) bool { return h.Until > from }); i >= 0 {
		if since := holders[i].Acquired; since < min(from, t.Horizon()) {
			holders, err = t.holders(a, since)
		}
	}
	return slices.DeleteFunc(holders, func(h Holder) bool { return h.Until <= from || h.From >= to }), err
}

// holders returns holders for all time, of which those from since on are right.
func (t *Table) holders(a netip.Addr, since hop.Time) ([]Holder, error) {
	records, forgotten, err := t.appendRecords(nil, a.As16(), newest, since)
	if err != nil {
		return nil, err
	}
	holders := []Holder{{Until: hop.Forever, Service: api.Unattributed, Reason: NeverLeased}}
	add := func(h Holder) {
		h.From, h.Until = max(h.From, forgotten), hop.Forever
		if holders[len(holders)-1].From == h.From {
			holders = holders[:len(holders)-1]
		}
		if n := len(holders); n > 0 {
			if h.Reason != Owned && h.Reason == holders[n-1].Reason {
				holders[n-1].Until = hop.Forever
				return
			}
			holders[n-1].Until = h.From
		}
		holders = append(holders, h)
	}
	if forgotten > 0 {
		holders[0].Reason = Forgotten
		add(Holder{Service: api.Unattributed, Reason: NeverLeased})
	}
	for _, turn := range appendTurns(nil, appendClaims(nil, records)) {
		add(t.holder(turn, records))
	}
	return holders, nil
}

// holder describes a turn among records, which appendClaims has sorted.
func (t *Table) holder(turn turn, records []record) Holder {
	switch {
	case turn.count == 0:
		return Holder{From: turn.at, Service: api.Unattributed, Reason: BetweenTenants}
	case turn.count > 1:
		return Holder{From: turn.at, Service: api.Unattributed, Reason: TwoClaims}
	}
	owner := records[turn.id]
	return Holder{
		From: turn.at, Acquired: owner.time,
		Service: t.Name(owner.party.Service()), Workload: string(owner.workload), Role: owner.party.Role(),
	}
}

package lease

import (
	"math"
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// newest is past every position.
const newest Position = math.MaxUint64

// Holder returns who an IP's flows at the given time are charged to.
func (t *Table) Holder(a address.Address, at hop.Time) (Holder, error) {
	at = min(at, hop.Forever-1)
	holders, err := t.Holders(a, at, at+1)
	if err != nil {
		return Holder{}, err
	}
	return holders[0], nil
}

// Holders returns an IP's holders that overlap [from, to), in order and without gaps.
func (t *Table) Holders(a address.Address, from, to hop.Time) ([]Holder, error) {
	holders, err := t.holdersSince(a, from)
	// A sole owner is known to its first instant once its acquire is: the archive
	// after that holds its rivals. A gap may go back to any earlier lease.
	if i := slices.IndexFunc(holders, func(h Holder) bool { return h.Until > from }); i >= 0 {
		if since := min(holders[i].Acquired, holders[i].From); since < min(from, t.Horizon()) {
			holders, err = t.holdersSince(a, since)
		}
	}
	return slices.DeleteFunc(holders, func(h Holder) bool { return h.Until <= from || h.From >= to }), err
}

// holdersSince returns holders for all time, of which those from since on are right.
func (t *Table) holdersSince(a address.Address, since hop.Time) ([]Holder, error) {
	found, records, err := t.search(a, newest, interval{from: since, to: hop.Forever, whole: true})
	if err != nil {
		return nil, err
	}
	t.mu.RLock()
	forgotten, known := t.forgotten, t.dictionary
	t.mu.RUnlock()
	holders := []Holder{{Until: hop.Forever, Service: api.Unattributed, Reason: NeverLeased}}
	add := func(h Holder, from hop.Time) {
		if holders[len(holders)-1].From == from {
			holders = holders[:len(holders)-1]
		}
		if n := len(holders); n > 0 {
			last := &holders[n-1]
			h.From, h.Until = last.From, last.Until
			if h == *last {
				last.Until = hop.Forever
				return
			}
			last.Until = from
		}
		h.From, h.Until = from, hop.Forever
		holders = append(holders, h)
	}
	if forgotten > 0 {
		holders[0].Reason = Forgotten
		add(Holder{Service: api.Unattributed, Reason: NeverLeased}, forgotten)
	}
	for _, f := range found {
		add(known.describe(a, f, records), max(f.at, forgotten))
	}
	return holders, nil
}

// describe returns the holder that a search for a has found, but for its span.
func (d *dictionary) describe(a address.Address, f finding, records []record) Holder {
	h := Holder{Service: api.Unattributed}
	if f.hostBits != a.HostBits && f.owner != nobody {
		h.Prefix = a.Widen(int(f.hostBits)).Prefix()
	}
	switch party := f.party(records); {
	case f.owner == twoClaims:
		h.Reason, h.Sources = TwoClaims, d.rivalNames(f.rivals)
	case f.owner == unsure:
		h.Reason = Unsure
	case party.Service() != hop.Unattributed:
		owner := &records[f.owner]
		h.Service, h.Role = d.services.Name(party.Service()), party.Role()
		h.Workload, h.Acquired = string(owner.workload), owner.time
		if owner.is(isClaim) {
			h.Name, h.Node, h.Zone, h.Version = unpackLabels(owner.labels()).split()
			h.Acquired = new(owner.terms()).rank()
			break
		}
		var labels workloadLabels
		for i := int(f.owner); i < len(records) && sameEvent(owner, &records[i]); i++ {
			labels = labels.with(unpackLabels(records[i].labels()))
		}
		h.Name, h.Node, h.Zone, h.Version = labels.split()
	case f.owner == nobody || f.vacated:
		h.Reason = BetweenTenants
	default:
		h.Reason = Reserved
	}
	return h
}

// NetworksOf returns the sorted names of the networks in which the IP, or a range around
// it, has an acquire that is in memory or that matters from from on.
func (t *Table) NetworksOf(ip netip.Addr, from hop.Time) ([]string, error) {
	t.mu.RLock()
	networks, all := t.networks.list, t.widths
	t.mu.RUnlock()
	var addresses []address.Address
	for n := range networks {
		addresses = all.appendSearch(addresses, address.From(address.Network(n), ip))
	}
	slices.SortFunc(addresses, address.Address.Compare)
	records, forgotten, err := t.appendRecords(nil, addresses, newest, interval{from: from, to: hop.Forever, whole: true})
	var found []string
	for len(records) > 0 {
		_, own := recordsOn(records[0].addr, records)
		if id := own[0].addr.Network; (id == address.Shared || networks[id] != "") && len(remembered(appendOwnerships(nil, own), forgotten)) > 0 {
			found = append(found, networks[id])
		}
		records = records[len(own):]
	}
	slices.Sort(found)
	return slices.Compact(found), err
}

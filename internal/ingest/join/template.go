package join

import (
	"slices"
	"sync"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// ListedLeases is a lease table that says which changes it still lists.
type ListedLeases interface {
	Leases
	Listed() lease.Listed
}

// A Template is an address table that is kept current for joiners to copy. Making one from a million
// leases takes seconds, and a copy a few hundredths.
//
// Nothing holds back the archive for it, so it checks after each read that no change had left the lease table.
// The zero value is empty. One executor keeps it, and joiners on any may copy it.
type Template struct {
	mu     sync.Mutex
	leases ListedLeases
	owners *owners // Nil while it is empty.
	listed lease.Listed
	// Warm goes through all ids once, and then follows the changes.
	nextID     addressID
	nextChange serial
}

// Each Keep reads up to warmReads holders, which takes some 50 ms.
const warmReads = 1 << 14

// Keep makes the positions from oldest to head usable. It leaves the template empty, and returns false, if
// the lease table no longer lists their changes or if those are more than maxChanges.
func (t *Template) Keep(leases ListedLeases, oldest, head lease.Position, maxChanges int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.leases != leases || !t.advance(oldest, head) {
		t.leases, t.owners = leases, nil
		t.take(makeOwners(leases, oldest, head, maxChanges))
	} else if t.owners.isCrowded() { // It is renewed before its copies are full, and they may take the old one meanwhile.
		t.mu.Unlock()
		renewed, listed := makeOwners(leases, oldest, head, maxChanges)
		t.mu.Lock()
		t.take(renewed, listed)
	}
	return t.warm()
}

func (t *Template) take(o *owners, listed lease.Listed) {
	t.owners, t.listed, t.nextID, t.nextChange = o, listed, 0, 0
}

// warm reads the present holders of some more IPs. A copy's first counts would otherwise read each claim, and each IP that has changed hands.
func (t *Template) warm() bool {
	o := t.owners
	if o == nil {
		return false
	}
	var spare address.Address
	for reads := 0; reads < warmReads; {
		id := t.nextID
		if t.nextChange = max(t.nextChange, o.log.first); int(id) < len(o.slots) {
			t.nextID++
		} else if t.nextChange < o.log.end {
			id = o.log.at(t.nextChange).id
			t.nextChange++
		} else {
			break
		}
		if id != noID && o.slots[id] != 0 && o.tenures[id].last == unknown {
			o.holder(&o.tenures[id], o.address(id, &spare), hop.Forever-1, version{o.log.head, o.log.end})
			reads++
		}
	}
	return t.advance(0, 0) // That checks what was read.
}

// Drop frees its memory.
func (t *Template) Drop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.owners = nil
}

// advance takes in the changes up to head, and forgets those up to oldest. If it can't, it empties the template.
func (t *Template) advance(oldest, head lease.Position) bool {
	o := t.owners
	if o == nil {
		return false
	}
	from := o.log.head
	o.log.trim(min(max(oldest, o.log.base), from))
	if o.log.end > maxSerial || !o.advance(max(head, from)) || !t.leases.Listed().Continues(t.listed, from) {
		t.owners = nil
	}
	o.horizon = t.leases.Horizon()
	return t.owners != nil
}

func makeOwners(leases ListedLeases, oldest, head lease.Position, maxChanges int) (*owners, lease.Listed) {
	o, before := &owners{leases: leases, maxChanges: maxChanges}, leases.Listed()
	if !before.Continues(before, oldest) {
		return nil, before
	}
	if o.load(oldest, head, spareAddresses); !o.advance(head) || !leases.Listed().Continues(before, oldest) {
		return nil, before
	}
	o.horizon = leases.Horizon()
	return o, before
}

// copyTo starts o afresh from the template, and reports whether it did. The template must reach back to the
// position oldest, and have a newer table than o's. It may be nil. The copy's head may be past the one given.
func (t *Template) copyTo(o *owners, oldest, head lease.Position) bool {
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	from := t.owners
	if from == nil || from.leases != o.leases || oldest < from.log.base || o.table != nil && from.madeAt <= o.madeAt || !t.advance(0, head) {
		return false
	}
	table := *from.table
	table.slots, table.ordinals, table.wide = cloneTable(table.slots), cloneTable(table.ordinals), slices.Clone(table.wide)
	table.displaced = slices.Clone(table.displaced)
	o.table, o.tenures, o.log, o.past, o.former = &table, cloneTable(from.tenures), from.log.clone(), nil, nil
	for i := range o.tenures {
		o.tenures[i].unshare()
	}
	o.ranges, o.maxRanges = rangeMap[leasedRange]{}, from.maxRanges
	for _, network := range from.ranges.networks {
		if network == nil {
			continue
		}
		for _, r := range network.All() {
			own := o.ranges.intern(r.Address)
			*own = *r
			own.unshare()
		}
	}
	return true
}

// unshare gives a copied tenure spans of its own.
func (t *tenure) unshare() {
	if t.spans != nil {
		t.spans = new(slices.Clone(*t.spans))
	}
}

func (l changeLog) clone() changeLog {
	l.pages = slices.Clone(l.pages)
	for i, page := range l.pages {
		l.pages[i] = new(*page)
	}
	for _, c := range l.between(l.first, l.end) {
		c.before = slices.Clone(c.before)
	}
	return l
}

func cloneTable[T any](from []T) []T {
	to := platform.MakeTable[T](len(from))
	copy(to, from)
	return to
}

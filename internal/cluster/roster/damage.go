package roster

import "slices"

// A DiskLevel says how full a member's disk is.
type DiskLevel uint8

// The levels, beside zero.
const (
	DiskShort     DiskLevel = iota + 1 // It wants no more bulk writes.
	DiskExhausted                      // What is left is for the writes that free it.
)

// Sound reports whether every group has a quorum, and a whole copy from which to make another.
func (v *View) Sound() bool {
	return !slices.ContainsFunc(v.Groups, func(p Placement) bool { return !v.soundWithout(p, 0) })
}

// canDoWithout is Sound for the groups in which a store votes, were it gone.
func (v *View) canDoWithout(store StoreID) bool {
	return !slices.ContainsFunc(v.Groups, func(p Placement) bool {
		return (len(p.Voters) == 0 || slices.Contains(p.Voters, store)) && !v.soundWithout(p, store)
	})
}

// soundWithout counts a voter that lags because it is damaged, since that still votes and saves entries.
func (v *View) soundWithout(p Placement, store StoreID) bool {
	whole, damaged := 0, 0
	for _, voter := range p.Voters {
		switch m, ok := v.Holder(voter); {
		case !ok || m.Silent || voter == store:
		case slices.Contains(m.Trouble.Damaged, p.ID):
			damaged++
		case !slices.Contains(p.Lagging, voter):
			whole++
		}
	}
	return whole > 0 && whole+damaged > len(p.Voters)/2
}

// NextToRebuild returns the one member that may now give up its damaged store, or zero.
func (v *View) NextToRebuild() NodeID {
	m, _ := v.find(func(m *Member) bool { return m.Trouble.Damage != "" && !m.Silent && v.canDoWithout(m.Store) })
	return m.ID
}

// Cornered reports whether a group can commit only on a disk that is exhausted.
func (v *View) Cornered(p Placement) bool {
	roomy, exhausted := 0, false
	for _, voter := range p.Voters {
		if m, ok := v.Holder(voter); ok && !m.Silent && m.Trouble.Disk == DiskExhausted {
			exhausted = true
		} else if ok && !m.Silent {
			roomy++
		}
	}
	return exhausted && roomy <= len(p.Voters)/2
}

// ShortOfDisk reports whether a member that is there wants no more bulk writes.
func (v *View) ShortOfDisk() bool {
	_, some := v.find(func(m *Member) bool { return m.Trouble.Disk != 0 && !m.Silent })
	return some
}

// Starved reports whether any group is Cornered.
func (v *View) Starved() bool {
	_, some := v.find(func(m *Member) bool { return m.Trouble.Disk == DiskExhausted })
	return some && slices.ContainsFunc(v.Groups, v.Cornered)
}

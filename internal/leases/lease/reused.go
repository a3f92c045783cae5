package lease

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// A claim that is new to memory may have the name of an archived one, whose time it then takes back.
// Nearly all such claims are new altogether, so each file's claimNames spare them its blocks.

const (
	// With filterProbes and bitsPerName, under 1 in 100 new names pass for a file's.
	filterProbes = 3
	bitsPerName  = 16
	// maxFilterWords is 512 KiB, so the 122 files of 30 days take at most 61 MiB. That is bitsPerName for 10 claims a second.
	// Past it more names pass, and each costs the read of a block.
	maxFilterWords = 1 << 16
)

// claimNames rules out most names of claims that a file does not have. It is derived, and changes no answer.
type claimNames struct {
	// greatest has each source's last ID by compareIDs. That alone rules out the new names of a sender that counts its IDs.
	greatest map[sourceID][]byte
	// filter is a Bloom filter of fingerprints, whose length is a power of two. It has count of them.
	filter []uint64
	count  int
}

func newClaimNames() *claimNames { return &claimNames{greatest: map[sourceID][]byte{}} }

func compareIDs(a, b []byte) int { return cmp.Or(cmp.Compare(len(a), len(b)), bytes.Compare(a, b)) }

func (n *claimNames) add(r *record) {
	if !r.is(isClaim) || n.mayHave(r) {
		return
	}
	if n.count++; n.filter == nil {
		n.filter = make([]uint64, maxFilterWords)
	}
	if last, ok := n.greatest[r.source]; !ok || compareIDs(r.claimID(), last) > 0 {
		n.greatest[r.source] = bytes.Clone(r.claimID())
	}
	for _, at := range n.probes(r) {
		n.filter[at/64] |= 1 << (at % 64)
	}
}

// shrink follows the last add.
func (n *claimNames) shrink() {
	folded := make([]uint64, min(len(n.filter), 1<<bits.Len(uint(n.count*bitsPerName/64))))
	for i, word := range n.filter {
		folded[i%len(folded)] |= word
	}
	n.filter = folded
}

func (n *claimNames) probes(r *record) (all [filterProbes]uint64) {
	hash := r.fingerprint()
	for i := range all {
		all[i] = (hash + uint64(i)*(hash>>32|1)) % uint64(64*len(n.filter))
	}
	return all
}

// mayHave is true of every claim if n is nil.
func (n *claimNames) mayHave(r *record) bool {
	if n == nil {
		return true
	}
	if last, ok := n.greatest[r.source]; !ok || compareIDs(r.claimID(), last) > 0 {
		return false
	}
	probes := n.probes(r)
	return !slices.ContainsFunc(probes[:], func(at uint64) bool { return n.filter[at/64]&(1<<(at%64)) == 0 })
}

// A namesake is a batch's claim that the archive may have, and the Replaced of the last revision found there.
type namesake struct {
	record
	claim    *Claim
	replaced hop.Time
}

// follows notes what a claim drops of the revision before it.
func (c *Claim) follows(old *terms) {
	c.Subject.Drops = old.Possible.within(0, c.Terms.Possible.From).hull(old.Possible.within(c.Terms.Possible.Until, hop.Forever))
}

// findDropped fills in the Drops of a batch's claims. It passes over a damaged file, since
// no replica may have a whole one, and no source could then send a new claim.
func (t *Table) findDropped(b *Batch, segments []*segment) {
	all := t.namesakes(b)
	for _, s := range segments {
		var open []*namesake
		var addresses []address.Address
		names := s.names.Load()
		for i := range all {
			if n := &all[i]; names.mayHave(&n.record) && !isDamaged(s) {
				open, addresses = append(open, n), append(addresses, n.addr)
			}
		}
		_ = t.readSegment(s, slices.Compact(addresses), func(archived []record) {
			for ; len(open) > 0 && open[0].addr.Compare(archived[0].addr) <= 0; open = open[1:] {
				open[0].hear(archived)
			}
		})
	}
}

// namesakes returns, by address, the claims with a period that memory does not have. It
// fills in the Drops of those that it has with an end, since a cut may come before the batch does.
func (t *Table) namesakes(b *Batch) (all []namesake) {
	for i := range b.Claims {
		c := &b.Claims[i]
		if c.Subject.Kind == route || c.Terms.Possible.isEmpty() {
			continue
		}
		t.mu.RLock()
		r := t.claimRecord(b, c)
		old, v := t.store.newestRevision(&r)
		t.mu.RUnlock()
		if old.ref == 0 {
			all = append(all, namesake{record: r, claim: c})
		} else if v.Possible.Until != hop.Forever {
			c.follows(&v.terms)
		}
	}
	slices.SortFunc(all, func(a, b namesake) int { return a.addr.Compare(b.addr) })
	return all
}

// hear takes in one segment's sorted records of an address.
func (n *namesake) hear(archived []record) {
	first, _ := slices.BinarySearchFunc(archived, n, func(r record, n *namesake) int { return compareEvents(&r, &n.record) })
	for _, r := range copiesFrom(archived[first:], &n.record) {
		if old := r.terms(); old.Replaced > n.replaced {
			n.replaced = old.Replaced
			n.claim.follows(&old)
		}
	}
}

// dropped returns the fixed time that a claim takes from its archived revision. A resync may leave out what its source has vouched for.
func (t *Table) dropped(b *Batch, c *Claim, fixedBefore hop.Time) period {
	drops := c.Subject.Drops.within(max(b.VouchedBefore, t.expired), fixedBefore)
	if !drops.isEmpty() {
		if old, _ := t.store.newestRevision(new(t.claimRecord(b, c))); old.ref == 0 {
			return drops
		}
	}
	return period{}
}

package join

import (
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/wire"
)

// An addrID is an address's place in one table.
type addrID uint32

// A slot is all that most flows need to know of an address. Its low half is the tag.
// From bit 32 up it has the flags, and from bit 40 the party.
type slot uint64

const (
	usedFlag slot = 1 << (32 + iota)
	// wideFlag says that the tag is only a hash of the address. Otherwise the tag is
	// the IPv4 address itself.
	wideFlag
	// changingFlag says that the party may not be the only owner from the table's floor
	// on, and freshFlag that this is so even from its recent time on.
	changingFlag
	freshFlag

	identity = changingFlag - 1 // The tag and the flags that describe it.
	partyAt  = 40
)

func (s slot) party() hop.Party { return hop.Party(s >> partyAt) }

func (s slot) hash() uint32 { return uint32(s) * 0x9E3779B1 }

// A table maps addresses to slots by open addressing. It is probed twice for every
// flow, so what counts is how few cache lines it has: 7 MB for 350,000 addresses.
type table struct {
	slots []slot
	addrs []wire.Addr // By id. An IPv4 flow never needs them.
	used  int
	// inStripe counts the addresses whose home is in each stripe, and fullest is the most of those.
	inStripe [stripes]int
	fullest  int
	// touched keeps the loads that warm the cache from being optimized away.
	touched slot
}

// groupSlots is how many slots are compared without a branch. A probe starts at the
// first of a group.
const groupSlots = 4

// newTable returns a table that n addresses fill by half. It takes half as many again.
func newTable(n int) table {
	size := (2*n/groupSlots + 1) * groupSlots
	return table{slots: platform.MakeTable[slot](size), addrs: platform.MakeTable[wire.Addr](size)}
}

// crowd is how many addresses the table has, or would have if all stripes were like the
// fullest. A block fills one stripe at a time, and probes grow long in one that overflows.
func (t *table) crowd() int { return max(t.used, (t.fullest-chunkFlows)*stripes) }

func (t *table) hasRoom(n int) bool { return 4*(t.crowd()+n) <= 3*len(t.slots) }

func identify(a *wire.Addr) slot {
	if a.Is4() {
		return usedFlag | slot(a[3])
	}
	high, low := bits.Mul64(uint64(a[0])<<32|uint64(a[1])^0x9E3779B97F4A7C15, uint64(a[2])<<32|uint64(a[3])^0xC2B2AE3D27D4EB4F)
	return usedFlag | wideFlag | slot((high^low)*0x9E3779B97F4A7C15>>32)
}

func (t *table) home(s slot) addrID {
	return addrID(uint64(s.hash())*uint64(len(t.slots)/groupSlots)>>32) * groupSlots
}

// find returns a's id, or the one that it would get.
func (t *table) find(a *wire.Addr) (id addrID, found bool) {
	want := identify(a)
	for id = t.home(want); t.slots[id] != 0; {
		if t.slots[id]&identity == want && (want&wideFlag == 0 || t.addrs[id] == *a) {
			return id, true
		}
		if id++; int(id) == len(t.slots) {
			id = 0
		}
	}
	return id, false
}

func (t *table) insert(id addrID, a *wire.Addr) {
	t.slots[id], t.addrs[id] = identify(a), *a
	t.used++
	stripe := t.slots[id].hash() >> (32 - stripeBits)
	t.inStripe[stripe]++
	t.fullest = max(t.fullest, t.inStripe[stripe])
}

// resolveCommon joins one end of the flows that nearly all are: it is an IPv4 address, in
// the first group of its probe, and its slot has its party at the flow's time, given that
// this is not before recent. It appends the places of the other flows to rest.
func (t *table) resolveCommon(rest []uint8, flows []flow, e end, recent hop.Time) []uint8 {
	slots, groups := t.slots, uint64(len(t.slots)/groupSlots)
	e &= 1
	for i := range flows {
		w := flows[i].ends[e]
		if w&wideMark != 0 { // Its number is no address, and would lead outside the stripe.
			rest = append(rest, uint8(i))
			continue
		}
		first := uint64(slot(w).hash()) * groups >> 32 * groupSlots
		group := (*[groupSlots]slot)(slots[first : first+groupSlots : first+groupSlots])
		// This is written out so that it compiles to no loop and no branch.
		k := is(group[1], w) | is(group[2], w)*2 | is(group[3], w)*3
		s := group[k%groupSlots]
		if s&(identity|freshFlag) != slot(w&^portMask)|usedFlag || flows[i].time < recent {
			rest = append(rest, uint8(i))
			continue
		}
		flows[i].ends[e] = w.joined(addrID(first+k), s.party())
	}
	return rest
}

func is(s slot, w endWord) uint64 {
	if uint32(s) == uint32(w) {
		return 1
	}
	return 0
}

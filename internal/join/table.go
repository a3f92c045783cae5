package join

import (
	"math/bits"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/platform"
	"github.com/leasemap/leasemap/wire"
)

// An addrID is an address's place in one table.
type addrID uint32

// noGuess stands for an address that guess did not find.
const noGuess = ^addrID(0)

// A slot is all that most flows need to know of an address. Its low half is the tag.
// From bit 32 up it has the flags, and from bit 40 the party.
type slot uint64

const (
	usedFlag slot = 1 << (32 + iota)
	// wideFlag says that the tag is only a hash of the address. Otherwise the tag is
	// the IPv4 address itself.
	wideFlag
	// changingFlag says that the party is not the only owner from the table's floor
	// on, and freshFlag that it is not so even from its recent time on.
	changingFlag
	freshFlag

	identity = changingFlag - 1 // The tag and the flags that describe it.
	partyAt  = 40
)

func (s slot) party() hop.Party { return hop.Party(s >> partyAt) }

// A table maps addresses to slots by open addressing. It is probed twice for every
// flow, so what counts is how few cache lines it has: 7 MB for 350,000 addresses.
type table struct {
	slots []slot
	addrs []wire.Addr // By id. An IPv4 flow never needs them.
	used  int
	// touched keeps the loads that warm the cache from being optimized away.
	touched slot
}

// lineSlots is the slots in a cache line. A probe starts at the first of one.
const lineSlots = 8

// newTable returns a table that n addresses fill by half. It takes half as many again.
func newTable(n int) table {
	size := (2*n/lineSlots + 1) * lineSlots
	return table{slots: platform.MakeTable[slot](size), addrs: platform.MakeTable[wire.Addr](size)}
}

func (t *table) hasRoom(n int) bool { return 4*(t.used+n) <= 3*len(t.slots) }

func identify(a *wire.Addr) slot {
	if a[0]|a[1]|(a[2]^0xffff) == 0 {
		return usedFlag | slot(a[3])
	}
	high, low := bits.Mul64(uint64(a[0])<<32|uint64(a[1])^0x9E3779B97F4A7C15, uint64(a[2])<<32|uint64(a[3])^0xC2B2AE3D27D4EB4F)
	return usedFlag | wideFlag | slot((high^low)*0x9E3779B97F4A7C15>>32)
}

func (t *table) home(s slot) addrID {
	return addrID(uint64(uint32(s)*0x9E3779B1)*uint64(len(t.slots)/lineSlots)>>32) * lineSlots
}

// find returns a's id, or the one that it would get.
func (t *table) find(a *wire.Addr) (id addrID, found bool) {
	want := identify(a)
	for id = t.home(want); t.slots[id] != 0; {
		if t.slots[id]&identity == want && t.addrs[id] == *a {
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
}

// guess fills ids for the addresses that are in the first cache line of their probe,
// which nearly all are, and gives the rest noGuess. No branch in its loops waits for
// the table, so their cache misses overlap.
func (t *table) guess(ids []addrID, addrs []wire.Addr) {
	var wanted [chunkFlows]slot
	var all slot
	for i := range ids {
		want := identify(&addrs[i])
		wanted[i], ids[i], all = want, t.home(want), all|want
	}
	var touched slot
	for _, id := range ids {
		touched += t.slots[id]
	}
	t.touched = touched
	for i, first := range ids {
		line, want, id := (*[lineSlots]slot)(t.slots[first:]), wanted[i], noGuess
		for k := range addrID(lineSlots) {
			if line[k]&identity == want {
				id = first + k
			}
		}
		ids[i] = id
	}
	if all&wideFlag == 0 {
		return
	}
	for i, id := range ids {
		if wanted[i]&wideFlag != 0 && id != noGuess && t.addrs[id] != addrs[i] {
			ids[i] = noGuess
		}
	}
}

package join

import (
	"math"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// An addressID is an IP's place in one table.
type addressID uint32

// noID is in no table.
const noID addressID = math.MaxUint32

// A slot is all that most flows need to know of an IP. It starts with a key, which is
// the IP's endWord, except that in wideSpace the number is a hash. Then come slowFlag
// and, from extraAt, a party. An empty slot is zero.
type slot uint64

const (
	keyMask = slot(nameMask)
	// slowFlag says that the party is not to be used.
	slowFlag = keyMask + 1
)

func (s slot) party() hop.Party { return hop.Party(s >> extraAt) }

// hash must be given a bare key.
func (s slot) hash() uint32 { return uint32(uint64(s) * 0x9E3779B97F4A7C15 >> 32) }

// A table lists the IPs that have leases of their own, by open addressing. It is probed
// twice for every flow, so what counts is how few cache lines its slots have: 7 MB for
// 350,000 IPs. An IP never leaves it or changes its id.
type table struct {
	slots []slot
	// listings is by id. An IPv4 flow never needs it.
	listings []listing
	used     uint32
}

type listing struct {
	address.Address
	// ordinal is how many IPs the table had before this one.
	ordinal uint32
}

// groupSlots is how many slots are compared without a branch. A probe starts at the
// first of a group.
const groupSlots = 4

// newTable returns a table that n IPs fill by two fifths. It takes half as many again.
func newTable(n int) *table {
	size := (5*n/2/groupSlots + 1) * groupSlots
	return &table{slots: platform.MakeTable[slot](size), listings: platform.MakeTable[listing](size)}
}

func (t *table) isFull() bool { return 5*int(t.used+1) > 3*len(t.slots) }

func (t *table) home(key slot) addressID {
	return addressID(uint64(key.hash())*uint64(len(t.slots)/groupSlots)>>32) * groupSlots
}

// find returns the id of the IP with a key, or the one that it would get. Only a wide
// key needs the address.
func (t *table) find(key slot, a *address.Address) (id addressID, found bool) {
	for id = t.home(key); t.slots[id] != 0; {
		if t.slots[id]&keyMask == key && (!endWord(key).isWide() || t.listings[id].Address == *a) {
			return id, true
		}
		if id++; int(id) == len(t.slots) {
			id = 0
		}
	}
	return id, false
}

// intern returns a's id. The table must not be full.
func (t *table) intern(a *address.Address) addressID {
	key := keyOf(a)
	id, found := t.find(key, a)
	if !found {
		t.slots[id], t.listings[id] = key|slowFlag, listing{*a, t.used}
		t.used++
	}
	return id
}

// identify gives one end of the flows at some places its id, if it has none yet and the
// table lists it.
func (t *table) identify(flows []flow, places []uint8, e end, wide wideAddresses) {
	var keys [chunkFlows]slot
	var touched slot
	// No branch in this loop waits for the table, so its cache misses overlap.
	for _, i := range places {
		if w := flows[i].ends[e]; !w.hasID() {
			keys[i] = wide.key(w)
			home := t.home(keys[i])
			touched += t.slots[home]
			if w.isWide() {
				touched += slot(t.listings[home].ordinal)
			}
		}
	}
	keepLoads(uint64(touched))
	for _, i := range places {
		w := flows[i].ends[e]
		if w.hasID() {
			continue
		}
		var a *address.Address
		if w.isWide() {
			a = &wide[uint32(w)]
		}
		if id, found := t.find(keys[i], a); found {
			flows[i].ends[e] = w.withID(id)
		}
	}
}

// keepLoads stops the compiler from dropping loads that only warm the cache.
//
//go:noinline
func keepLoads(uint64) {}

// resolveCommon finds the id and the party at one end of the flows that nearly all are: the
// end is narrow, in the first group of its probe and not slow, and the flow is not before
// recent. It lists the places of the other flows in rest, and returns how many they are.
func (t *table) resolveCommon(rest *[chunkFlows]uint8, parties *[chunkFlows]hop.Party, flows []flow, e end, recent hop.Time) (n int) {
	var firsts [chunkFlows]addressID
	slots, groups := t.slots, uint64(len(t.slots)/groupSlots)
	e &= 1
	for i := range flows {
		w := flows[i].ends[e]
		// A wide end's number is no key, so its group is not worth fetching.
		firsts[uint8(i)] = addressID(uint64(slot(w&nameMask).hash())*groups>>32*oneIf(!w.isWide())) * groupSlots
	}
	keepLoads(fetch(slots, firsts[:len(flows)]))
	for i := range flows {
		f, first := &flows[i], firsts[uint8(i)]
		w := f.ends[e]
		key := slot(w & nameMask)
		group := (*[groupSlots]slot)(slots[first:][:groupSlots])
		// This is written out so that it compiles to no loop and no branch.
		k := oneIf(group[1].serves(key)) | oneIf(group[2].serves(key))*2 | oneIf(group[3].serves(key))*3
		s := group[k%groupSlots]
		if !s.serves(key) || f.time < recent || w.isWide() {
			rest[uint8(n)] = uint8(i)
			n++
			continue
		}
		f.ends[e], parties[uint8(i)] = w.withID(first+addressID(k)), s.party()
	}
	return n
}

// fetch loads some slots in a loop so short that many of its cache misses overlap.
//
//go:noinline
func fetch(slots []slot, ids []addressID) (sum uint64) {
	for _, id := range ids {
		sum += uint64(slots[id])
	}
	return sum
}

// serves reports whether the slot has the key, and is not slow.
func (s slot) serves(key slot) bool { return (s^key)<<(64-extraAt) == 0 }

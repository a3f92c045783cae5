package join

import (
	"math"
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// An addressID is an IP's place in one table.
type addressID uint32

// noID is in no table.
const noID addressID = math.MaxUint32

// A slot is all that most flows need to know of an IP. From its lowest bit it has a party,
// its place in its group, and a key: the IP's name in an endWord, except that in wideSpace
// the number is a hash. An empty slot is zero, and a bare key has nothing below keyAt.
type slot uint64

const (
	placeAt = 24
	keyAt   = 64 - nameBits

	// groupSlots is how many slots are compared without a branch. A probe starts at the
	// first of a group.
	groupSlots = 1 << (keyAt - placeAt)

	// slow stands in for a party that is not to be used. No party has its role.
	slow slot = 1<<placeAt - 1
	// noMatch is above every place and party, and has the party slow.
	noMatch = 1<<keyAt | slow
)

func (s slot) key() slot        { return s >> keyAt << keyAt }
func (s slot) party() hop.Party { return hop.Party(s & slow) }
func (s slot) isWide() bool     { return endWord(s >> keyAt).isWide() }

// hash must be given a bare key. The factor is 2^nameBits over the golden ratio.
func (s slot) hash() uint64 { return uint64(s) * 0x278DDE6E5F }

// A table lists the IPs that have leases of their own, by open addressing. It is probed
// twice for every flow, so what counts is how few cache lines its slots have: 5 MB for
// 350,000 IPs. An IP never leaves it or changes its id.
type table struct {
	slots []slot
	// ordinals has, by id, how many IPs of the same width the table had before each. Wide has the
	// addresses that a key can't hold, by ordinal.
	ordinals []uint32
	wide     []address.Address
	used     census
}

// A census counts narrow IPs, and wide ones.
type census [2]uint32

func (c *census) of(key slot) *uint32 { return &c[oneIf(key.isWide())] }

// newTable returns a table that n IPs fill by three fifths. It takes a third as many again.
func newTable(n int) *table {
	size := (5*n/3/groupSlots + 1) * groupSlots
	return &table{slots: platform.MakeTable[slot](size), ordinals: platform.MakeTable[uint32](size)}
}

// address returns a listed IP. A narrow one is put in spare.
func (t *table) address(id addressID, spare *address.Address) *address.Address {
	if s := t.slots[id]; !s.isWide() {
		return wideAddresses(nil).address(endWord(s>>keyAt), spare)
	}
	return &t.wide[t.ordinals[id]]
}

func (t *table) isFull() bool { return 5*int(t.used[0]+t.used[1]+1) > 4*len(t.slots) }

// home returns the first slot that a key may have, of n.
func home(key slot, n int) addressID {
	group, _ := bits.Mul64(key.hash(), uint64(n)/groupSlots)
	return addressID(group) * groupSlots
}

// match returns the place and party of the slot that has a key, in the group from first on.
// If none has, it returns noMatch.
func match(slots []slot, first int, key slot) slot {
	group := (*[groupSlots]slot)(slots[first : first+groupSlots : first+groupSlots])
	// Only a slot with the key leaves no high bits.
	s := min(min(group[0]^key, group[1]^key), min(group[2]^key, group[3]^key))
	if s >= 1<<keyAt {
		s = noMatch
	}
	return s
}

// find returns the id of the IP with a key, if the table lists it. Only a wide key needs the address.
func (t *table) find(key slot, a *address.Address) (id addressID, found bool) {
	if key.isWide() {
		return t.search(key, a)
	}
	for id = home(key, len(t.slots)); ; {
		if s := match(t.slots, int(id), key); s != noMatch {
			return id + addressID(s>>placeAt), true
		}
		if id += groupSlots; t.slots[id-1] == 0 { // A group fills in order.
			return noID, false
		}
		if int(id) == len(t.slots) {
			id = 0
		}
	}
}

// search is find, a slot at a time. For an IP that is not listed, it returns the id that it would get.
func (t *table) search(key slot, a *address.Address) (id addressID, found bool) {
	for id = home(key, len(t.slots)); t.slots[id] != 0; {
		if t.slots[id].key() == key && (!key.isWide() || t.wide[t.ordinals[id]] == *a) {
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
	id, found := t.search(key, a)
	if !found {
		t.slots[id], t.ordinals[id] = key|slot(id%groupSlots)<<placeAt|slow, *t.used.of(key)
		if *t.used.of(key)++; key.isWide() {
			t.wide = append(t.wide, *a)
		}
	}
	return id
}

// parties has one for each flow of a chunk.
type parties [chunkFlows]hop.Party

// A probe is the memory for looking up one end of a chunk of flows.
type probe struct {
	keys [chunkFlows]slot
	ids  [chunkFlows]addressID
	// rest has the places of the flows that need more than a glance.
	rest [chunkFlows]uint8
}

// identify gives one end of a chunk of flows its id, if the table lists it. It sets found
// to the parties in the slots, and returns the places of the flows whose slots are slow or missing.
//
// Each step is a loop of its own, and none has a branch that waits for memory. So the
// processor overlaps the cache misses of many flows.
func (t *table) identify(p *probe, found *parties, flows []flow, e end, wide wideAddresses) []uint8 {
	e &= 1
	p.aim(flows, e, wide, len(t.slots))
	platform.Prefetch(t.slots, p.ids[:len(flows)])
	t.glance(p, found, len(flows))
	if len(wide) > 0 {
		t.confirm(p, found, flows, e, wide)
	}
	rest := p.rest[:p.settle(found, flows, e)]
	for k, i := range rest {
		p.ids[uint8(k)] = p.ids[i] + groupSlots // K is at most i.
	}
	platform.Prefetch(t.slots, p.ids[:len(rest)])
	n := 0
	for _, i := range rest {
		w := &flows[i].ends[e]
		if id, listed := t.find(p.keys[i], wide.at(*w)); listed {
			*w, found[i] = w.withID(id), t.slots[id].party()
		}
		rest[n] = i
		n += int(oneIf(slot(found[i]) == slow))
	}
	return rest[:n]
}

// aim works out each key, and sets its id to its home.
func (p *probe) aim(flows []flow, e end, wide wideAddresses, slots int) {
	if len(wide) == 0 { // Without a call, the loop keeps all in registers.
		for i := range flows {
			key := slot(flows[i].ends[e&1]) << keyAt
			p.keys[uint8(i)], p.ids[uint8(i)] = key, home(key, slots)
		}
		return
	}
	for i := range flows {
		key := wide.key(flows[i].ends[e&1])
		p.keys[uint8(i)], p.ids[uint8(i)] = key, home(key, slots)
	}
}

// keepLoads stops the compiler from dropping loads that only warm the cache.
//
//go:noinline
func keepLoads(uint64) {}

// glance looks for each of n keys in its home's group, where 90% are. It sets the id and the
// party of those that are there, and the others' party to slow.
func (t *table) glance(p *probe, found *parties, n int) {
	slots := t.slots
	for i := range n {
		first := p.ids[uint8(i)]
		s := match(slots, int(first), p.keys[uint8(i)])
		p.ids[uint8(i)], found[uint8(i)] = first+addressID(s>>placeAt)%groupSlots, s.party()
	}
}

// confirm makes slow the wide ends whose glance found only an equal hash.
func (t *table) confirm(p *probe, found *parties, flows []flow, e end, wide wideAddresses) {
	var places [chunkFlows]uint8
	n := 0
	for i := range flows {
		places[uint8(n)] = uint8(i)
		n += int(oneIf(flows[i].ends[e].isWide()) & oneIf(slot(found[uint8(i)]) != slow))
	}
	var ordinals [chunkFlows]uint32
	for k, i := range places[:n] {
		ordinals[uint8(k)] = t.ordinals[p.ids[i]]
	}
	platform.Prefetch(t.wide, ordinals[:n])
	for k, i := range places[:n] {
		if t.wide[ordinals[uint8(k)]] != wide[uint32(flows[i].ends[e])] {
			found[i] = hop.Party(slow)
		}
	}
}

// settle gives the ends that are not slow their ids. It lists the others in rest, and
// returns how many they are.
//
//go:noinline
func (p *probe) settle(found *parties, flows []flow, e end) (n int) {
	for i := range flows {
		w := &flows[i].ends[e&1]
		isSlow := oneIf(slot(found[uint8(i)]) == slow)
		*w ^= (*w ^ endWord(p.ids[uint8(i)])) & nameMask & endWord(isSlow-1)
		p.rest[uint8(n)] = uint8(i)
		n += int(isSlow)
	}
	return n
}

// identifyRest gives ids to those ends of a chunk of flows that lack them, if the table lists them.
func (t *table) identifyRest(flows []flow, wide wideAddresses) {
	var homes [2 * chunkFlows]addressID
	n := 0
	for i := range flows {
		for _, w := range flows[i].ends {
			if !w.hasID() {
				homes[n] = home(wide.key(w), len(t.slots))
				n++
			}
		}
	}
	platform.Prefetch(t.slots, homes[:n])
	for i := 0; i < len(flows) && n > 0; i++ {
		for e, w := range flows[i].ends {
			if w.hasID() {
				continue
			}
			if id, listed := t.find(wide.key(w), wide.at(w)); listed {
				flows[i].ends[e] = w.withID(id)
			}
		}
	}
}

package join

import (
	"math"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// An addressID is an IP's place in one table.
type addressID uint32

// noID is in no table.
const noID addressID = math.MaxUint32

// A slot is all that most flows need to know of an IP. From its lowest bit it has a party and
// a key: the IP's name in an endWord, except that in wideSpace the number is a hash. An empty
// slot is zero, and a bare key has nothing below keyAt.
type slot uint64

const (
	keyAt = 64 - nameBits
	// slow stands in for a party that is not to be used. No party has its role.
	slow slot = 1<<24 - 1
)

func (s slot) key() slot        { return s >> keyAt << keyAt }
func (s slot) party() hop.Party { return hop.Party(s & slow) }
func (s slot) isWide() bool     { return endWord(s >> keyAt).isWide() }

// hash must be given a bare key. The factor is 2^nameBits over the golden ratio.
func (s slot) hash() uint64 { return uint64(s) * 0x278DDE6E5F }

// A table lists the IPs that have leases of their own, by open addressing. It is probed
// twice for every flow, so what counts is how few cache lines its slots have: 5 MB for
// 350,000 IPs. An IP never leaves it or changes its id.
//
// The IPs that it was made for are hashed perfectly, so one probe finds them. Others may be further on.
type table struct {
	slots []slot
	homes
	// displaced has a bit for each slot, which is set if it is the home of an IP that is further on.
	displaced []uint64
	// detours counts the lookups that went past a home, and then found their IP.
	detours int
	// ordinals has, by id, how many IPs of the same width the table had before each. Wide has the
	// addresses that a key can't hold, by ordinal.
	ordinals []uint32
	wide     []address.Address
	used     census
	// madeAt is the position whose IPs it was made for.
	madeAt lease.Position
}

// A census counts narrow IPs, and wide ones.
type census [2]uint32

func (c *census) of(key slot) *uint32 { return &c[oneIf(key.isWide())] }

// newTable returns an empty table that some keys, and spare others, fill by three fifths. It takes a third as many again.
func newTable(keys []slot, spare int) *table {
	homes := newHomes(keys, 5*(len(keys)+spare)/3)
	size := homes.size()
	return &table{slots: platform.MakeTable[slot](size), ordinals: platform.MakeTable[uint32](size), displaced: make([]uint64, size/64+1), homes: homes}
}

// address returns a listed IP. A narrow one is put in spare.
func (t *table) address(id addressID, spare *address.Address) *address.Address {
	if s := t.slots[id]; !s.isWide() {
		return wideAddresses(nil).address(endWord(s>>keyAt), spare)
	}
	return &t.wide[t.ordinals[id]]
}

func (t *table) len() int { return int(t.used[0] + t.used[1]) }

func (t *table) isFull() bool { return 5*(t.len()+1) > 4*int(t.span) }

// isCrowded reports whether newcomers have taken half of their room.
func (t *table) isCrowded() bool { return 10*t.len() > 7*int(t.span) }

// isWorn reports whether newcomers have cost more time than making the table anew would. That takes
// about as long for each IP as detoursPerIP do.
func (t *table) isWorn() bool { return t.detours > detoursPerIP*len(t.slots) }

const detoursPerIP = 50

// find returns the id of the IP with a key, or else the id that it would get. Only a wide key needs the address.
func (t *table) find(key slot, a *address.Address) (id addressID, found bool) {
	for id = t.home(key); t.slots[id] != 0; {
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
func (t *table) intern(a *address.Address) addressID { return t.internKey(keyOf(a), a) }

// internKey needs the address only for a wide key.
func (t *table) internKey(key slot, a *address.Address) addressID {
	id, found := t.find(key, a)
	if !found {
		t.slots[id], t.ordinals[id] = key|slow, *t.used.of(key)
		if home := t.home(key); id != home {
			t.displaced[home/64] |= 1 << (home % 64)
		}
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
	// After compare, keys has how each differs from its home's slot. That is the party, if the slot has the key.
	keys [chunkFlows]slot
	ids  [chunkFlows]addressID
	// rest has the places of the flows that need more than a glance.
	rest [chunkFlows]uint8
}

// identify gives one end of a chunk of flows its id, if the table lists it. It sets found
// to the parties in the slots, and returns the places of the flows whose slots are slow or missing.
//
// Each step is a loop of its own, so the processor overlaps the cache misses of many flows.
func (t *table) identify(p *probe, found *parties, flows []flow, e end, wide wideAddresses) []uint8 {
	e &= 1
	p.aim(flows, e, wide, &t.homes)
	platform.Prefetch(t.slots, p.ids[:len(flows)])
	if len(wide) > 0 {
		t.confirm(p, flows, e, wide)
	}
	p.compare(t.slots, len(flows))
	rest, n := p.rest[:p.glance(found, flows, e)], 0
	for _, i := range rest {
		w := &flows[i].ends[e]
		found[i] = hop.Party(slow)
		if home := p.ids[i]; p.keys[i] == slow {
			*w = w.withID(home)
		} else if t.displaced[home/64]>>(home%64)&1 != 0 {
			if id, listed := t.find(wide.key(*w), wide.at(*w)); listed {
				*w, found[i] = w.withID(id), t.slots[id].party()
				t.detours++
			}
		}
		rest[n] = i
		n += int(oneIf(slot(found[i]) == slow))
	}
	return rest[:n]
}

// aim works out each key, and sets its id to its home.
func (p *probe) aim(flows []flow, e end, wide wideAddresses, h *homes) {
	keys := p.keys[:len(flows)]
	for i := range flows {
		keys[i] = slot(flows[i].ends[e&1]) << keyAt
	}
	if len(wide) > 0 {
		hashWide(keys, wide)
	}
	h.homeAll(p.ids[:len(keys)], keys)
}

// hashWide turns the places of wide addresses into their keys. An address's family can't be predicted, so they are listed first.
func hashWide(keys []slot, wide wideAddresses) {
	var places [chunkFlows]uint8
	n := 0
	for i, key := range keys {
		places[uint8(n)] = uint8(i)
		n += int(oneIf(key.isWide()))
	}
	for _, i := range places[:n] {
		keys[i] = wideKey(&wide[uint32(keys[i]>>keyAt)])
	}
}

// keepLoads stops the compiler from dropping loads that only warm the cache.
//
//go:noinline
func keepLoads(uint64) {}

// confirm spoils the keys of the wide ends whose homes have only an equal hash.
func (t *table) confirm(p *probe, flows []flow, e end, wide wideAddresses) {
	var places [chunkFlows]uint8
	var ids [chunkFlows]addressID
	var ordinals [chunkFlows]uint32
	n := 0
	for i := range flows {
		id := p.ids[uint8(i)]
		places[uint8(n)], ids[uint8(n)] = uint8(i), id
		n += int(oneIf(flows[i].ends[e].isWide()) & oneIf(t.slots[id].key() == p.keys[uint8(i)]))
	}
	platform.Prefetch(t.ordinals, ids[:n])
	for k, id := range ids[:n] {
		ordinals[k] = t.ordinals[id]
	}
	platform.Prefetch(t.wide, ordinals[:n])
	platform.Prefetch(t.wide[min(1, len(t.wide)):], ordinals[:n]) // An address may end in the next line.
	for k, i := range places[:n] {
		if t.wide[ordinals[uint8(k)]] != wide[uint32(flows[i].ends[e])] {
			p.keys[i] = 0
		}
	}
}

// compare loads the slots at home. A processor may drop prefetches, and a loop this short still overlaps their misses.
//
//go:noinline
func (p *probe) compare(slots []slot, n int) {
	keys := p.keys[:n]
	for i, id := range p.ids[:n] {
		keys[i] ^= slots[id]
	}
}

// glance gives their ids and parties to the ends that are at home and not slow. It lists the
// others in rest, and returns how many they are.
//
//go:noinline
func (p *probe) glance(found *parties, flows []flow, e end) (n int) {
	e &= 1
	keys, ids, parties := p.keys[:len(flows)], p.ids[:len(flows)], found[:len(flows)]
	for i, party := range keys {
		if party < slow {
			w := &flows[i].ends[e]
			*w, parties[i] = w.withID(ids[i]), hop.Party(party)
		} else {
			p.rest[uint8(n)] = uint8(i)
			n++
		}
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
				homes[n] = t.home(wide.key(w))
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

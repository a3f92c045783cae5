package join

import (
	"encoding/binary"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A requestIndex is the part of an index that finds a block's requests. Each has two records, which
// are alike: one in its client's bucket, and one in its callee's. Buckets go by a hash of the address.
//
// A block has few middleboxes, so a change of one has all the clients' records read.
type requestIndex struct {
	ends [middlebox]index
	// middleboxes has the key of each, in order.
	middleboxes []slot
}

// A record has a request's last, how long before that its from is and its port, its upstream, its
// silence, its grade, its flags and which ends are wide, and then each end spelled out.
const (
	requestHeadBytes   = 8 + 8 + 4 + 2 + 1 + 1
	narrowRequestBytes = requestHeadBytes + requestEnds*narrowBytes
	wideFlagsAt        = 4
	// bucketRequests is as bucketFlows. A record is over four times as long as a flow's.
	bucketRequests = 32
)

func appendRequest(dst []byte, r *request, wide wideAddresses) []byte {
	le, flags := binary.LittleEndian, byte(r.flags)
	for e, w := range r.ends {
		flags |= byte(oneIf(w.isWide())) << (wideFlagsAt + e)
	}
	dst = le.AppendUint64(le.AppendUint64(dst, uint64(r.last)), uint64(r.last-r.from)<<portBits|uint64(r.port))
	dst = append(le.AppendUint16(le.AppendUint32(dst, r.upstream), r.silence), byte(r.grade), flags)
	for _, w := range r.ends {
		dst = appendSpelled(dst, w, wide)
	}
	return dst
}

// readRequest sets r to the first of some records, and returns the others.
func readRequest(r *request, records []byte, wide *wideAddresses) []byte {
	le, flags := binary.LittleEndian, records[requestHeadBytes-1]
	r.last, r.upstream, r.flags = hop.Time(le.Uint64(records)), le.Uint32(records[16:]), requestFlags(flags%(1<<wideFlagsAt))
	r.silence, r.grade = le.Uint16(records[20:]), hop.Grade(records[requestHeadBytes-2])
	span := le.Uint64(records[8:])
	r.from, r.port = r.last-hop.Time(span>>portBits), uint16(span)
	records = records[requestHeadBytes:]
	for e := range r.ends {
		n := narrowBytes + int(flags>>(wideFlagsAt+e)&1)*(wideBytes-narrowBytes)
		r.ends[e], records = wide.addSpelled(records[:n]), records[n:]
	}
	return records
}

// A requestIndexer collects a block's requests for its index.
type requestIndexer struct {
	// records has them in the order that they came, and filed says where each goes.
	records     []byte
	filed       []filing
	middleboxes []slot
}

type filing struct {
	hashes [middlebox]uint32
	size   uint32
}

func hashOf(key slot) uint32 { return uint32(key.hash() >> 32) }

// idOfHash is the id of the addresses with a hash, in one of a requestIndex's ends.
func (l *layout) idOfHash(hash uint32) addressID {
	return addressID(uint64(hash) * uint64(l.ids) >> 32)
}

func (x *requestIndexer) start() {
	x.records, x.filed, x.middleboxes = x.records[:0], x.filed[:0], x.middleboxes[:0]
}

// add takes a chunk of requests.
func (x *requestIndexer) add(requests []request, wide wideAddresses) {
	for i := range requests {
		r, before := &requests[i], len(x.records)
		x.records = appendRequest(x.records, r, wide)
		x.filed = append(x.filed, filing{[...]uint32{hashOf(wide.key(r.ends[client])), hashOf(wide.key(r.ends[callee]))}, uint32(len(x.records) - before)})
		if key, n := wide.key(r.ends[middlebox]), len(x.middleboxes); r.needsMiddlebox() && (n == 0 || x.middleboxes[n-1] != key) {
			x.middleboxes = append(x.middleboxes, key)
		}
	}
}

// finish returns the index of the requests, which is nil if there are none. It puts their records in
// the memory of records, which is empty. They will be written after so many bytes of the flows'.
func (x *requestIndexer) finish(records []byte, after uint32) (*requestIndex, []byte) {
	if len(x.filed) == 0 {
		return nil, records
	}
	slices.Sort(x.middleboxes)
	all := &requestIndex{middleboxes: slices.Clone(slices.Compact(x.middleboxes))}
	if size := len(all.ends) * len(x.records); cap(records) < size {
		records = platform.MakeTable[byte](size + size/8)[:0]
	}
	for e := range all.ends {
		const lowBits = 6
		ix, n := &all.ends[e], len(x.filed)/bucketRequests+1
		ix.layout = layout{ids: addressID(n << lowBits), lowBits: lowBits}
		ix.starts, ix.sums, ix.present = make([]uint32, n+2), make([]uint32, n), ix.makePresent()
		ix.starts[0], ix.starts[1] = uint32(len(records)), uint32(len(records))
		for i := range x.filed { // Starts is used to sort, much as in indexer.sortLane.
			id := ix.idOfHash(x.filed[i].hashes[e])
			ix.starts[2+id>>lowBits] += x.filed[i].size
			setPresent(ix.present, id, ix.presentScale())
		}
		for i := 2; i < len(ix.starts); i++ {
			ix.starts[i] += ix.starts[i-1]
		}
		records = records[:len(records)+len(x.records)]
		rest := x.records
		for filed := range slices.Chunk(x.filed, chunkFlows) {
			var places, lasts [chunkFlows]uint32
			for i := range filed {
				next := &ix.starts[1+ix.idOfHash(filed[i].hashes[e])>>lowBits]
				places[i], *next = *next, *next+filed[i].size
				lasts[i] = *next - 1
			}
			platform.Prefetch(records, lasts[:len(filed)])
			platform.Prefetch(records, places[:len(filed)])
			for i := range filed {
				if to := records[places[i]:]; filed[i].size == narrowRequestBytes { // A copy of a fixed size needs no call.
					*(*[narrowRequestBytes]byte)(to) = [narrowRequestBytes]byte(rest)
				} else {
					copy(to, rest[:filed[i].size])
				}
				rest = rest[filed[i].size:]
			}
		}
		ix.starts = ix.starts[:n+1]
		for i := range ix.sums {
			ix.sums[i] = platform.Checksum(0, records[ix.starts[i]:ix.starts[i+1]])
		}
		for i := range ix.starts {
			ix.starts[i] += after
		}
	}
	return all, records
}

// lookUpRequests finds the moves of the block's requests in its index. A request with several suspects
// is taken from its client's record if that end is one, and otherwise from its callee's.
func (m *mover) lookUpRequests(whole *index) error {
	all := whole.requests
	if all == nil {
		return nil
	}
	m.fillSieve()
	readAll := m.suspects.all || m.suspects.ranges != nil || slices.ContainsFunc(m.suspects.listed, func(s suspect) bool {
		_, found := slices.BinarySearch(all.middleboxes, s.key)
		return found
	})
	var r [1]request
	var wide wideAddresses
	read := func(e int, rest addressID, judge func()) error {
		ix := &all.ends[e]
		ix.place = whole.place
		m.buckets = ix.buckets(m.buckets[:0], m.touched.ids, rest, &m.wanted)
		return ix.read(&m.buffer, m.buckets, func(_ int, records []byte) error {
			for len(records) > 0 {
				wide = wide[:0]
				records = readRequest(&r[0], records, &wide)
				judge()
			}
			return nil
		})
	}
	ix := &all.ends[client] // Both ends have the same ids.
	if m.touched.reset(int(ix.ids)); readAll {
		return read(client, 0, func() { m.judgeSuspects(r[:], wide) })
	}
	for _, s := range m.suspects.listed {
		m.touched.add(ix.idOfHash(hashOf(s.key)))
	}
	// The id says that the end's bucket is read, and the sieve rules out most of its other addresses.
	suspected := func(e int) bool {
		key := wide.key(r[0].ends[e])
		return m.touched.has(ix.idOfHash(hashOf(key))) && m.sieve.passes(key)
	}
	for e := range all.ends {
		err := read(e, noID, func() {
			if suspected(e) && (e == client || !suspected(client)) {
				m.judgeRequest(&r[0], wide)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

package join

import (
	"fmt"
	"iter"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// chunkFlows is how many flows are worked on at a time. They and the cache lines that
// they fetch, 22 KiB in all, stay in the first-level cache until they are used.
const chunkFlows = 256

// A decoder turns stored batches into flows.
type decoder struct {
	leases Leases
	scopes scopes
	// book has the traits of the flows since the last reset, and networks the ids that those were first given.
	book     codebook
	networks map[string]address.Network
	mirrors  int // How many of those flows are mirrors.

	// These are of the batch that is being decoded.
	columns wire.Columns
	scope   *scope
	codes   []uint32
	union   uint32 // Has each mark that any of its records may have.
	// The last chunk refers to wide. Its flows have these ports, and these marks unless that is nil.
	ports, marks []uint32
	// marked has the places of those that have any mark, which are few.
	marked       []uint8
	markedMemory [chunkFlows]uint8
	chunk        [chunkFlows]flow
	requestChunk [chunkFlows]request
	wide         wideAddresses
	raw          wire.Columns // For rawFlows, since the chunks refer to the other columns' memory.
}

func (d *decoder) reset() {
	d.book.reset()
	d.networks, d.mirrors = nil, 0
}

// chunks yields the batch's flows that are in p, in order. Each chunk lasts until the next.
// A batch of requests has none.
func (d *decoder) chunks(b *wire.Batch, p Period) iter.Seq[[]flow] {
	return func(yield func([]flow) bool) {
		if b.Requests {
			return
		}
		d.open(b, p)
		times, ports := d.columns.Times(), d.columns.DstPorts()
		var marks []uint32
		if d.marks, d.marked, d.union = nil, nil, 0; d.columns.Marked() {
			marks, d.union = d.columns.Marks(), wire.MarkFailed
		}
		if b.Uncounted > 0 {
			d.union = unionOf(marks)
		}
		var srcs, dsts []wire.Addr
		srcs4, dsts4, narrow := d.columns.IPv4()
		if !narrow || !d.scope.isNarrow() {
			srcs, dsts = d.columns.Srcs(), d.columns.Dsts()
		}
		if records := len(times); d.union&wire.MarkUndirected != 0 {
			srcs, dsts = mirror(srcs, dsts, marks)
			srcs4, dsts4 = mirror(srcs4, dsts4, marks)
			_, ports = mirror(d.columns.SrcPorts(), ports, marks)
			times, marks = repeat(times, marks), repeat(marks, marks)
			d.mirrors += len(times) - records
		}
		d.codes = d.book.encode(d.codes, ports, marks, d.union)
		codes := d.codes
		for at := 0; at < len(times); at += chunkFlows {
			flows := d.chunk[:min(chunkFlows, len(times)-at)]
			if d.wide, d.ports = d.wide[:0], ports[at:at+len(flows)]; marks != nil {
				d.marks = marks[at : at+len(flows)]
				d.marked = placesOfMarked(&d.markedMemory, d.marks)
			}
			if srcs == nil {
				fillNarrow(flows, times[at:], srcs4[at:], dsts4[at:], codes[at:])
				d.scope.localize(flows)
			} else {
				d.fill(flows, times[at:], srcs[at:], dsts[at:], codes[at:])
			}
			if !yield(flows) {
				return
			}
		}
	}
}

func unionOf(marks []uint32) (union uint32) {
	for _, m := range marks {
		union |= m
	}
	return union
}

//go:noinline
func placesOfMarked(places *[chunkFlows]uint8, marks []uint32) []uint8 {
	n := 0
	for i, m := range marks {
		places[uint8(n)] = uint8(i)
		n += int(oneIf(m != 0))
	}
	return places[:n]
}

// counts reports whether the i'th record of the last chunk is in the totals of flows.
func (d *decoder) counts(i int) bool { return d.marks == nil || d.marks[i]&wire.MarksUncounted == 0 }

func openWithin(columns *wire.Columns, b *wire.Batch, p Period) {
	if err := columns.Open(b); err != nil {
		panic(fmt.Sprintf("BUG: stored batch %d of %q: %v", b.Seq, b.Source, err))
	}
	if hop.Time(b.Earliest) < p.From || hop.Time(b.Latest) >= p.Until {
		columns.Narrow(int64(p.From), int64(p.Until))
	}
}

func (d *decoder) open(b *wire.Batch, p Period) {
	openWithin(&d.columns, b, p)
	d.scope = d.scopes.of(b, d.leases)
	if s := d.scope; s != nil {
		if d.networks == nil {
			d.networks = map[string]address.Network{}
		}
		if _, met := d.networks[s.name]; !met {
			d.networks[s.name] = s.network
		}
	}
}

// fillNarrow makes flows between IPv4 addresses of the shared network.
func fillNarrow(flows []flow, times []int64, srcs, dsts, codes []uint32) {
	times, srcs, dsts, codes = times[:len(flows)], srcs[:len(flows)], dsts[:len(flows)], codes[:len(flows)]
	for i := range flows {
		f := &flows[i]
		f.time = hop.Time(times[i])
		f.ends[source] = ipv4Space | endWord(srcs[i])
		f.ends[destination] = endWord(codes[i])<<nameBits | ipv4Space | endWord(dsts[i])
	}
}

func (d *decoder) fill(flows []flow, times []int64, srcs, dsts []wire.Addr, codes []uint32) {
	for i := range flows {
		f := &flows[i]
		f.time, f.ends[source], f.ends[destination] = hop.Time(times[i]), 0, endWord(codes[i])<<nameBits
	}
	d.wide = slices.Grow(d.wide, 2*len(flows))
	d.name(flows, source, srcs)
	d.name(flows, destination, dsts)
}

// name adds the names of one end's addresses to its words. It has no branch on an address's
// family, which can't be predicted, and so stores each as if it were wide.
func (d *decoder) name(flows []flow, e end, ips []wire.Addr) {
	wide, n := d.wide[:cap(d.wide)], len(d.wide)
	for i := range flows {
		ip, network := (*address.IP)(&ips[i]), address.Shared
		if d.scope != nil && d.scope.isLocal(*ip) {
			network = d.scope.network
		}
		a := &wide[n]
		a.IP, a.Network = *ip, network
		narrow := oneIf(ip[0]|ip[1]|(ip[2]^0xffff) == 0) & oneIf(network < narrowNetworks)
		word := wideSpace | endWord(n)
		word ^= (word ^ (narrowSpace(network) | endWord(ip[3]))) & -endWord(narrow)
		flows[i].ends[e&1] |= word
		n += int(1 - narrow)
	}
	d.wide = wide[:n]
}

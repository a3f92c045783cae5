package join

import (
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/wire"
)

// An end is one side of a flow.
type end uint

const (
	source end = iota
	destination
)

// A flow is joined in place, an end at a time.
type flow struct {
	time hop.Time
	ends [2]endWord
}

// An endWord has a number in its low half, then a byte of the destination's port, and a
// party where a slot has it. Before the join, the number is an IPv4 address, or with
// wideMark an index into a wideAddrs. After it, the number is an addrID.
type endWord uint64

const (
	portBits         = 16
	portMask endWord = 0xff << 32
	wideMark endWord = 1 << partyAt
)

func (w endWord) id() addrID       { return addrID(w) }
func (w endWord) party() hop.Party { return hop.Party(w >> partyAt) }

func (w endWord) joined(id addrID, party hop.Party) endWord {
	return endWord(party)<<partyAt | w&portMask | endWord(id)
}

func (f *flow) set(time int64, src, dst, port uint32) {
	f.time = hop.Time(time)
	f.ends[source], f.ends[destination] = endWord(uint8(port))<<32|endWord(src), endWord(uint8(port>>8))<<32|endWord(dst)
}

func (f *flow) port() uint16 {
	return uint16(uint8(f.ends[source]>>32)) | uint16(f.ends[destination]>>32)<<8
}

func (f *flow) hop() hop.Key {
	return hop.NewKey(f.ends[source].party(), f.ends[destination].party(), f.port())
}

// wideAddrs has the IPv6 addresses of flows that are not joined yet.
type wideAddrs []wire.Addr

// fill is flow.set for addresses of either version.
func (w *wideAddrs) fill(f *flow, time int64, src, dst *wire.Addr, port uint32) {
	f.set(time, src[3], dst[3], port)
	for e, a := range [...]*wire.Addr{source: src, destination: dst} {
		if !a.Is4() {
			f.ends[e], *w = wideMark|f.ends[e]&portMask|endWord(len(*w)), append(*w, *a)
		}
	}
}

// read sets a to the address of an end that is not joined yet.
func (w wideAddrs) read(a *wire.Addr, e endWord) {
	if e&wideMark != 0 {
		*a = w[uint32(e)]
	} else {
		a[0], a[1], a[2], a[3] = 0, 0, 0xffff, uint32(e)
	}
}

// byWindow yields the flows of a chunk, a window at a time. It reorders them.
func byWindow(flows []flow) func(yield func(hop.Window, []flow) bool) {
	return func(yield func(hop.Window, []flow) bool) {
		for len(flows) > 0 {
			w, n := flows[0].time.Window(), 0
			start := w.Start()
			for i := range flows {
				if uint64(flows[i].time-start) < uint64(hop.WindowLength) {
					if i != n {
						flows[i], flows[n] = flows[n], flows[i]
					}
					n++
				}
			}
			if !yield(w, flows[:n]) {
				return
			}
			flows = flows[n:]
		}
	}
}

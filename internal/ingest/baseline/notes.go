package baseline

import (
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// An interval is 2.1 s of event time.
type interval uint32

const intervalShift = 31

func intervalOf(t hop.Time) interval { return interval(t >> intervalShift) }

func (i interval) start() hop.Time { return hop.Time(i) << intervalShift }

// A tenantKey is a hash of an address, and below it the address's supposed owner.
type tenantKey uint64

const ownerBits = 24

func (k tenantKey) service() hop.ServiceID { return hop.Party(k % (1 << ownerBits)).Service() }

func keyOf(a *address.Address, owner hop.Party) tenantKey {
	h := mix(uint64(a.IP[0])<<32|uint64(a.IP[1])) + uint64(a.Network)
	return tenantKey(mix(mix(h)^(uint64(a.IP[2])<<32|uint64(a.IP[3])))<<ownerBits | uint64(owner))
}

// An End is one side of a stray.
type End struct {
	address.Address
	// Unlisted means that the address has had no lease of its own.
	Unlisted bool
}

// A Page is the notes on one block's flows in one interval. Both kinds come in sheets of whole notes.
type Page struct {
	Interval interval
	// Usual has a tenantKey for each end of the sampled flows, and each stands for UsualWeight.
	Usual       [][]byte
	UsualWeight int
	// Strays has a hop and two ends for each, and each stands for StrayWeight.
	Strays      [][]byte
	StrayWeight int
}

// Bytes returns no less than the size of the page's encoding.
func (p *Page) Bytes() int {
	n := 32
	for _, sheet := range slices.Concat(p.Usual, p.Strays) {
		n += binary.MaxVarintLen32 + len(sheet)
	}
	return n
}

// Append appends the page's encoding.
func (p *Page) Append(dst []byte) []byte {
	dst = packed.Append(dst, uint64(p.Interval), uint64(p.UsualWeight), uint64(p.StrayWeight))
	for _, sheets := range [...][][]byte{p.Usual, p.Strays} {
		dst = packed.Append(dst, uint64(len(sheets)))
		for _, sheet := range sheets {
			dst = append(packed.Append(dst, uint64(len(sheet))), sheet...)
		}
	}
	return dst
}

// ReadPage reads what Append wrote, and shares its memory.
func ReadPage(r *packed.Reader) Page {
	p := Page{Interval: interval(r.Uint()), UsualWeight: int(r.Uint()), StrayWeight: int(r.Uint())}
	for _, sheets := range [...]*[][]byte{&p.Usual, &p.Strays} {
		for range r.Count(1) {
			*sheets = append(*sheets, r.Bytes(r.Count(1)))
		}
	}
	return p
}

// A sheet has notes of one kind and interval. A full one is followed by one twice as large, up to
// maxSheetBytes, so nothing is copied and little is left empty.
type sheet struct {
	at   interval
	data []byte
}

const minSheetBytes, maxSheetBytes = 64, 32 << 10

// sheets are one kind of notes. Flows come in nearly the order of their times, so the last two
// that were written on, by the parity of their intervals, are kept at hand.
type sheets struct {
	atHand [2]sheet
	aside  map[interval][]byte
	full   []sheet
}

// room returns the sheet for a time, with room for a stray.
func (s *sheets) room(t hop.Time) *sheet {
	i := intervalOf(t)
	h := &s.atHand[i%2]
	if h.at != i || cap(h.data)-len(h.data) < maxStrayBytes {
		s.turn(h, i)
	}
	return h
}

func (s *sheets) turn(h *sheet, i interval) {
	if h.at != i {
		if s.aside == nil {
			s.aside = map[interval][]byte{}
		}
		s.aside[h.at] = h.data
		*h = sheet{i, s.aside[i]}
		delete(s.aside, i)
	}
	if cap(h.data)-len(h.data) < maxStrayBytes {
		s.full = append(s.full, *h)
		h.data = make([]byte, 0, min(max(2*cap(h.data), minSheetBytes), maxSheetBytes))
	}
}

// all ends the sheets, and returns those that have notes.
func (s *sheets) all() map[interval][][]byte {
	all, list := map[interval][][]byte{}, slices.Concat(s.full, s.atHand[:])
	for at, data := range s.aside {
		list = append(list, sheet{at, data})
	}
	for _, h := range list {
		if len(h.data) > 0 {
			all[h.at] = append(all[h.at], h.data)
		}
	}
	return all
}

// Notes are taken on one block of flows.
type Notes struct {
	*Usual
	samples, strays sheets
	strayFlows      int64
	// phase moves by an irrational stride, so no pattern in the order of the flows can keep an
	// address out of a sample. Skip is how many flows come before the next that is sampled.
	phase uint64
	skip  int
}

// NewNotes returns empty notes. Blocks should differ in seed.
func NewNotes(u *Usual, seed uint64) *Notes {
	return &Notes{Usual: u, phase: mix(seed), skip: int(mix(seed) % uint64(u.Every))}
}

// Sample yields the places of the sampled flows among the next so many.
func (n *Notes) Sample(flows int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for n.skip < flows && yield(n.skip) {
			n.phase += golden
			gap, _ := bits.Mul64(n.phase, uint64(2*n.Every-1))
			n.skip += 1 + int(gap)
		}
		n.skip -= flows
	}
}

// AddUsual notes one end of a sampled flow on a usual hop.
func (n *Notes) AddUsual(t hop.Time, a *address.Address, owner hop.Party) {
	h := n.samples.room(t)
	h.data = binary.LittleEndian.AppendUint64(h.data, uint64(keyOf(a, owner)))
}

// AddStray notes a flow on a hop that is not usual.
func (n *Notes) AddStray(t hop.Time, k hop.Key, src, dst *End) {
	h := n.strays.room(t)
	h.data = appendStray(h.data, k, src, dst)
	n.strayFlows++
}

// Pages ends the notes on a block of so many flows.
func (n *Notes) Pages(flows int64) (pages []Page) {
	usual, strays := n.samples.all(), n.strays.all()
	weight := max(1, int(math.Ceil(float64(n.strayFlows)/(n.StrayShare*float64(max(1, flows))))))
	either := maps.Clone(usual)
	maps.Copy(either, strays)
	for _, i := range slices.Sorted(maps.Keys(either)) {
		for k, sheet := range strays[i] {
			strays[i][k] = n.thin(sheet, weight)
		}
		pages = append(pages, Page{i, usual[i], n.Every, strays[i], weight})
	}
	return pages
}

// thin keeps one in so many strays.
func (n *Notes) thin(data []byte, oneIn int) (kept []byte) {
	if oneIn == 1 {
		return data
	}
	var s [1]unusualFlow
	for len(data) > 0 {
		_, rest := decodeStrays(s[:], data)
		if n.phase += golden; n.phase <= math.MaxUint64/uint64(oneIn) {
			kept = append(kept, data[:len(data)-len(rest)]...)
		}
		data = rest
	}
	return kept
}

// An unusualFlow is a flow on a hop that is not usual.
type unusualFlow struct {
	hop  hop.Key
	ends [2]End
}

// An end is a byte of these flags, and then its IP's last word. If it is wide, the network
// and the other words follow.
const (
	unlistedFlag = 1 << iota
	wideFlag
	narrowBytes, wideBytes = 5, 19
	maxStrayBytes          = 8 + 2*wideBytes
)

func appendStray(data []byte, k hop.Key, src, dst *End) []byte {
	return dst.append(src.append(binary.LittleEndian.AppendUint64(data, uint64(k))))
}

func (e *End) append(dst []byte) []byte {
	le := binary.LittleEndian
	var flags byte
	if e.Unlisted {
		flags = unlistedFlag
	}
	if e.Network == address.Shared && e.IP.Is4() {
		return le.AppendUint32(append(dst, flags), e.IP[3])
	}
	dst = le.AppendUint16(le.AppendUint32(append(dst, flags|wideFlag), e.IP[3]), uint16(e.Network))
	return le.AppendUint32(le.AppendUint32(le.AppendUint32(dst, e.IP[0]), e.IP[1]), e.IP[2])
}

// decodeStrays fills dst, or a part of it, and returns the data that is left. A stray that is cut short ends it.
func decodeStrays(dst []unusualFlow, data []byte) (n int, rest []byte) {
	for ; n < len(dst); n++ {
		if len(data) < 8 {
			return n, nil
		}
		s := &dst[n]
		s.hop, data = hop.Key(binary.LittleEndian.Uint64(data)), data[8:]
		for i := range s.ends {
			took := s.ends[i].decode(data)
			if took == 0 {
				return n, nil
			}
			data = data[took:]
		}
	}
	return n, data
}

// decode returns how many bytes the end took, or 0 if there are too few.
func (e *End) decode(data []byte) int {
	le := binary.LittleEndian
	if len(data) < narrowBytes || data[0]&wideFlag != 0 && len(data) < wideBytes {
		return 0
	}
	*e = End{Address: address.Address{IP: address.IP{2: 0xffff, 3: le.Uint32(data[1:])}}, Unlisted: data[0]&unlistedFlag != 0}
	if data[0]&wideFlag == 0 {
		return narrowBytes
	}
	e.Network = address.Network(le.Uint16(data[5:]))
	e.IP[0], e.IP[1], e.IP[2] = le.Uint32(data[7:]), le.Uint32(data[11:]), le.Uint32(data[15:])
	return wideBytes
}

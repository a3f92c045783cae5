package character

import (
	"encoding/binary"
	"iter"
	"math"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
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

// A Page is the notes on one block's flows in one interval.
type Page struct {
	_        struct{} `cbor:",toarray"`
	Interval interval
	// Usual has a tenantKey for each end of the sampled flows, and each stands for UsualWeight.
	Usual       []byte
	UsualWeight int
	// Strays has a hop and two ends for each, and each stands for StrayWeight.
	Strays      []byte
	StrayWeight int
}

// Bytes returns about the page's size.
func (p *Page) Bytes() int { return len(p.Usual) + len(p.Strays) }

// Notes are taken on one block of flows.
type Notes struct {
	*Usual
	pages  []Page
	places map[interval]int
	last   *Page
	strays int64
	// A flow is sampled when phase wraps. Its stride is irrational, so no pattern in the
	// order of the flows can keep an address out.
	phase, limit uint64
}

// NewNotes returns empty notes. Blocks should differ in seed.
func NewNotes(u *Usual, seed uint64) *Notes {
	return &Notes{Usual: u, places: map[interval]int{}, phase: mix(seed), limit: math.MaxUint64 / uint64(u.Every)}
}

// Samples returns 1 if the next flow is in the sample, and otherwise 0.
func (n *Notes) Samples() int {
	if n.phase += golden; n.phase <= n.limit {
		return 1
	}
	return 0
}

func (n *Notes) page(t hop.Time) *Page {
	i := intervalOf(t)
	if n.last == nil || n.last.Interval != i {
		at, found := n.places[i]
		if !found {
			at, n.pages = len(n.pages), append(n.pages, Page{Interval: i, UsualWeight: n.Every, StrayWeight: 1})
			n.places[i] = at
		}
		n.last = &n.pages[at]
	}
	return n.last
}

// AddUsual notes one end of a sampled flow on a usual hop.
func (n *Notes) AddUsual(t hop.Time, a *address.Address, owner hop.Party) {
	p := n.page(t)
	p.Usual = binary.LittleEndian.AppendUint64(p.Usual, uint64(keyOf(a, owner)))
}

// AddStray notes a flow on a hop that is not usual.
func (n *Notes) AddStray(t hop.Time, k hop.Key, src, dst *End) {
	p := n.page(t)
	p.Strays = (&stray{k, [2]End{*src, *dst}}).append(p.Strays)
	n.strays++
}

// Pages ends the notes on a block of so many flows.
func (n *Notes) Pages(flows int64) []Page {
	weight := int(math.Ceil(float64(n.strays) / (n.StrayShare * float64(max(1, flows)))))
	for i := 0; weight > 1 && i < len(n.pages); i++ {
		p := &n.pages[i]
		var kept []byte
		for s := range p.strays() {
			if n.phase += golden; n.phase <= math.MaxUint64/uint64(weight) {
				kept = s.append(kept)
			}
		}
		p.Strays, p.StrayWeight = kept, weight
	}
	return n.pages
}

// A stray is a flow on a hop that is not usual.
type stray struct {
	hop  hop.Key
	ends [2]End
}

// An end is a byte of these flags, and then its IP's last word. If it is wide, the network
// and the other words follow.
const (
	unlistedFlag = 1 << iota
	wideFlag
	narrowBytes, wideBytes = 5, 19
)

func (s *stray) append(dst []byte) []byte {
	le := binary.LittleEndian
	dst = le.AppendUint64(dst, uint64(s.hop))
	for i := range s.ends {
		e := &s.ends[i]
		var flags byte
		if e.Unlisted {
			flags = unlistedFlag
		}
		if e.Network == address.Shared && e.IP.Is4() {
			dst = le.AppendUint32(append(dst, flags), e.IP[3])
			continue
		}
		dst = le.AppendUint16(le.AppendUint32(append(dst, flags|wideFlag), e.IP[3]), uint16(e.Network))
		dst = le.AppendUint32(le.AppendUint32(le.AppendUint32(dst, e.IP[0]), e.IP[1]), e.IP[2])
	}
	return dst
}

// strays yields the page's strays, up to any that is cut short. Each lasts until the next.
func (p *Page) strays() iter.Seq[*stray] {
	return func(yield func(*stray) bool) {
		var s stray
		for data := p.Strays; len(data) > 8; {
			s.hop, data = hop.Key(binary.LittleEndian.Uint64(data)), data[8:]
			for i := range s.ends {
				n := s.ends[i].decode(data)
				if n == 0 {
					return
				}
				data = data[n:]
			}
			if !yield(&s) {
				return
			}
		}
	}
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

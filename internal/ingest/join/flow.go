package join

import (
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// An end is one side of a flow.
type end uint

const (
	source end = iota
	destination
)

// A flow is decoded, and its ends may have been looked up.
type flow struct {
	time hop.Time
	ends [2]endWord
}

// An endWord names an address in its low nameBits: a number, and then the space that the
// number is in. Above that, the destination's word has the code of the flow's traits.
type endWord uint64

const (
	spaceAt           = 32
	nameBits          = 38
	nameMask  endWord = 1<<nameBits - 1
	spaceMask         = nameMask >> spaceAt << spaceAt
)

// The spaces. An end that has been looked up and is not in idSpace has no lease of its
// own, and is called unlisted.
const (
	// idSpace has the table's ids.
	idSpace endWord = iota << spaceAt
	// wideSpace has the indexes of a wideAddresses.
	wideSpace
	// From ipv4Space on, each of the first narrowNetworks has a space for its IPv4 addresses.
	ipv4Space

	narrowNetworks = address.Network((spaceMask-ipv4Space)>>spaceAt + 1)
)

func narrowSpace(n address.Network) endWord { return ipv4Space + endWord(n)<<spaceAt }

func (w endWord) id() addressID { return addressID(w) }
func (w endWord) hasID() bool   { return w&spaceMask == idSpace }
func (w endWord) isWide() bool  { return w&spaceMask == wideSpace }

func (w endWord) isNarrow() bool { return w&spaceMask >= ipv4Space }

func (w endWord) withID(id addressID) endWord { return w&^nameMask | endWord(id) }

func (f *flow) code() uint32 { return uint32(f.ends[destination] >> nameBits) }

func (f *flow) listed() bool { return (f.ends[source]|f.ends[destination])&spaceMask == idSpace }

// wideAddresses has the addresses that don't fit in a word: IPv6 ones, and those of the
// networks past narrowNetworks.
type wideAddresses []address.Address

func isNarrow(a *address.Address) bool { return a.Network < narrowNetworks && a.IP.Is4() }

func narrowName(a *address.Address) endWord { return narrowSpace(a.Network) | endWord(a.IP[3]) }

// add returns the word for a.
func (w *wideAddresses) add(a *address.Address) endWord {
	if isNarrow(a) {
		return narrowName(a)
	}
	*w = append(*w, *a)
	return wideSpace | endWord(len(*w)-1)
}

// adopt returns a copy of f that refers to w in place of from.
func (w *wideAddresses) adopt(f *flow, from wideAddresses) flow {
	adopted := *f
	for e, word := range f.ends {
		if word.isWide() {
			adopted.ends[e] = word&^nameMask | w.add(&from[uint32(word)])
		}
	}
	return adopted
}

// address returns what a word names, which must not be an id. A narrow one is put in spare.
func (w wideAddresses) address(e endWord, spare *address.Address) *address.Address {
	if e.isWide() {
		return &w[uint32(e)]
	}
	spare.IP[0], spare.IP[1], spare.IP[2], spare.IP[3] = 0, 0, 0xffff, uint32(e)
	spare.Network, spare.HostBits = address.Network((e&spaceMask-ipv4Space)>>spaceAt), 0
	return spare
}

// at returns the address of a wide word, or else nil.
func (w wideAddresses) at(e endWord) *address.Address {
	if e.isWide() {
		return &w[uint32(e)]
	}
	return nil
}

// key returns the table's key for a word that is not an id.
func (w wideAddresses) key(e endWord) slot {
	if e.isWide() {
		return wideKey(&w[uint32(e)])
	}
	return slot(e) << keyAt
}

func keyOf(a *address.Address) slot {
	if isNarrow(a) {
		return slot(narrowName(a)) << keyAt
	}
	return wideKey(a)
}

func wideKey(a *address.Address) slot {
	ip := &a.IP
	high, low := bits.Mul64(uint64(ip[0])<<32|uint64(ip[1])^0x9E3779B97F4A7C15, uint64(ip[2])<<32|uint64(ip[3])^0xC2B2AE3D27D4EB4F)
	return slot(wideSpace|endWord(((high^low)+uint64(a.Network))*0x9E3779B97F4A7C15>>32)) << keyAt
}

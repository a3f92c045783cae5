// Package wire is the compact binary form of a flow batch, and the framing of the
// streams that carry it. docs/formats/batch.md gives the bytes.
//
// A batch is stored as it was sent, so a node never re-encodes a flow.
package wire

import (
	"encoding/binary"
	"net/netip"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
)

// ContentType marks a POST /v1/flows whose body is one binary batch.
const ContentType = "application/vnd.leasemap.flows"

// Slots is how many groups the sources are hashed into. A slot belongs to one flow
// log, so a retry always meets its original.
const Slots = 1024

// Slot returns the slot of a source.
func Slot(source string) int { return int(xxhash.Sum64String(source) % Slots) }

// An Addr is an IPv6 or IPv4-mapped address, most significant word first.
type Addr [4]uint32

// Addr4 returns the IPv4 address a.
func Addr4(a uint32) Addr { return Addr{0, 0, 0xffff, a} }

// Is4 reports whether a is an IPv4 address.
func (a *Addr) Is4() bool { return a[0]|a[1]|(a[2]^0xffff) == 0 }

// AddrFrom converts a.
func AddrFrom(a netip.Addr) Addr {
	b, be := a.As16(), binary.BigEndian
	return Addr{be.Uint32(b[:]), be.Uint32(b[4:]), be.Uint32(b[8:]), be.Uint32(b[12:])}
}

// Netip converts a. An IPv4-mapped address becomes its IPv4 address.
func (a Addr) Netip() netip.Addr {
	var b [16]byte
	for i, word := range a {
		binary.BigEndian.PutUint32(b[4*i:], word)
	}
	return netip.AddrFrom16(b).Unmap()
}

// A Flow is an api.Flow without pointers. Time is in Unix nanoseconds.
type Flow struct {
	Time             int64
	Src, Dst         Addr
	SrcPort, DstPort uint16
	Failed           bool
	// Witness stands for api.KindWitness. Only a witness can be Translated.
	Witness, Undirected, Translated bool
}

// UnixNano returns the flow's time.
func (f Flow) UnixNano() int64 { return f.Time }

// Counts reports whether the record is in the totals of flows.
func (f Flow) Counts() bool { return !f.Witness && !f.Undirected }

func (f *Flow) marks() uint32 {
	return markIf(f.Failed, MarkFailed) | markIf(f.Witness && (!f.Translated || !f.Failed), MarkWitness) | markIf(f.Undirected, MarkUndirected) | markIf(f.Translated, MarkTranslated)
}

func (f Flow) withMarks(m uint32) Flow {
	const witnesses = MarkWitness | MarkTranslated
	f.Failed, f.Witness, f.Undirected, f.Translated = m&MarkFailed != 0 && m&witnesses != witnesses, m&witnesses != 0, m&MarkUndirected != 0, m&MarkTranslated != 0
	return f
}

func markIf(set bool, mark uint32) uint32 {
	if set {
		return mark
	}
	return 0
}

// FlowFrom converts f, which must have passed its Check.
func FlowFrom(f api.Flow) Flow {
	return Flow{
		f.Time.UnixNano(), AddrFrom(f.Src.Addr()), AddrFrom(f.Dst.Addr()), f.Src.Port(), f.Dst.Port(),
		f.Failed, f.Kind == api.KindWitness, f.Undirected, f.Translated,
	}
}

// API converts f.
func (f Flow) API() api.Flow {
	converted := api.Flow{
		Time:   timeFrom(f.Time),
		Src:    netip.AddrPortFrom(f.Src.Netip(), f.SrcPort),
		Dst:    netip.AddrPortFrom(f.Dst.Netip(), f.DstPort),
		Failed: f.Failed, Undirected: f.Undirected, Translated: f.Translated,
	}
	if f.Witness {
		converted.Kind = api.KindWitness
	}
	return converted
}

// A Header is an api.FlowRequest without its flows. Times are in Unix nanoseconds,
// and zero means that the field is left out.
type Header struct {
	Source, Run           string
	Seq                   uint64
	CompleteBefore, Clock int64
	Last, ClockSlow       bool
	Lost                  uint64
	WatchingSince         int64
	Blind                 string
	// Scope is left out of a batch that has no flows.
	Scope Scope
}

package wire

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"net/netip"
	"slices"
	"time"

	varint "github.com/leasemap/leasemap/internal/base/packed"
)

const (
	// MaxForwardingBytes bounds an encoded Forwarding.
	MaxForwardingBytes = math.MaxUint16
	// MaxForwards fit in that, if they have no sightings.
	MaxForwards = 1024
	// sightingTick is how exact a sighting's time is.
	sightingTick = int64(100 * time.Millisecond)
	// MaxUnseen bounds its gaps.
	MaxUnseen = 16
	// Forever is the end of the Unseen time of a probe that has stopped.
	Forever = math.MaxInt64
)

var errForwarding = errors.New("the list of forwards is malformed")

// Forwarding is what a probe says of the calls that other probed machines made to its machine's ports.
type Forwarding struct {
	// Forwards has all those that were forwarded before Through, or before the source's progress
	// if that is later, but for the Unseen times.
	Through  int64
	Unseen   []Unseen
	Forwards []Forward
	// Sweep is the time between the probe's samples of a busy connection. A probe of release 0.4.0
	// gives none, and its Forwards have no sightings and leave out some backends.
	Sweep time.Duration
}

// Unseen is a time [From, Until) that a probe did not watch, or has forgotten.
type Unseen struct{ From, Until int64 }

// A Forward says that calls to Socket went to Backend at the times First and Last.
type Forward struct {
	Socket, Backend netip.AddrPort
	First, Last     int64
	Protocol        uint8
	// Local says that Backend is in the probe's own network.
	Local bool
	// Sightings, unless empty, has every one of those calls, as PackSightings gives them.
	Sightings string
	// Onward, unless empty, has the Onward of each, in 4 bytes.
	Onward string
}

// A Sighting is one call. Its Mark is a number that both machines work out from the connection.
type Sighting struct {
	Mark uint32
	// Onward, unless it is 0, is the mark that masquerade gave it on the way to the backend.
	Onward uint32
	Time   int64
}

// PackSightings packs a Forward's calls. They must be in order, and the first at its time First.
func PackSightings(list []Sighting) string {
	var packed []byte
	for i, s := range list {
		ticks := (s.Time-list[0].Time)/sightingTick - (list[max(i-1, 0)].Time-list[0].Time)/sightingTick
		packed = binary.AppendUvarint(binary.LittleEndian.AppendUint32(packed, s.Mark), uint64(ticks))
	}
	return string(packed)
}

// PackOnward packs the same calls' marks for a Forward's Onward, which is empty if masquerade changed none.
func PackOnward(list []Sighting) string {
	if !slices.ContainsFunc(list, func(s Sighting) bool { return s.Onward != 0 }) {
		return ""
	}
	var marks []byte
	for _, s := range list {
		marks = binary.LittleEndian.AppendUint32(marks, s.Onward)
	}
	return string(marks)
}

// Calls yields the Sightings, as far as they are well formed.
func (w *Forward) Calls() iter.Seq[Sighting] {
	return func(yield func(Sighting) bool) {
		const markBytes = 4
		for b, onward, at := []byte(w.Sightings), []byte(w.Onward), w.First; len(b) > markBytes; {
			ticks, n := binary.Uvarint(b[markBytes:])
			if n <= 0 || ticks > uint64((w.Last-at)/sightingTick) {
				return
			}
			at += int64(ticks) * sightingTick
			s := Sighting{Mark: binary.LittleEndian.Uint32(b), Time: at}
			if len(onward) >= markBytes {
				s.Onward, onward = binary.LittleEndian.Uint32(onward), onward[markBytes:]
			}
			if !yield(s) {
				return
			}
			b = b[markBytes+n:]
		}
	}
}

// Append appends the encoding to dst.
func (f *Forwarding) Append(dst []byte) []byte {
	dst = varint.Append(dst, uint64(f.Through), uint64(len(f.Unseen)))
	for _, u := range f.Unseen {
		dst = varint.Append(dst, uint64(u.From), uint64(u.Until))
	}
	dst = varint.Append(dst, uint64(len(f.Forwards)))
	for _, w := range f.Forwards {
		dst = appendSocket(appendSocket(dst, w.Socket), w.Backend)
		dst = append(varint.Append(dst, uint64(w.First), uint64(w.Last-w.First)), w.Protocol, byte(varint.Bit(w.Local)))
	}
	if f.Sweep > 0 {
		dst = varint.Append(dst, uint64(f.Sweep))
		for _, w := range f.Forwards {
			dst = varint.AppendString(dst, w.Sightings)
		}
		if slices.ContainsFunc(f.Forwards, func(w Forward) bool { return w.Onward != "" }) {
			for _, w := range f.Forwards {
				dst = varint.AppendString(dst, w.Onward)
			}
		}
	}
	return dst
}

// ParseForwarding reads what Append wrote. No bytes at all give the zero Forwarding.
func ParseForwarding(data []byte) (f Forwarding, _ error) {
	if len(data) == 0 {
		return f, nil
	}
	r := varint.Reader{Rest: data}
	upTo := func(limit int64) int64 {
		n := r.Uint()
		if n > uint64(limit) {
			r.Fail()
			return 0
		}
		return int64(n)
	}
	socket := func() netip.AddrPort {
		s := readSocket(&r)
		if !s.IsValid() {
			r.Fail()
		}
		return s
	}
	f.Through = upTo(Forever)
	for range upTo(MaxUnseen) {
		f.Unseen = append(f.Unseen, Unseen{upTo(Forever), upTo(Forever)})
	}
	for n := upTo(MaxForwards); n > 0 && !r.Failed; n-- {
		w := Forward{Socket: socket(), Backend: socket(), First: upTo(Forever)}
		w.Last, w.Protocol, w.Local = w.First+upTo(Forever-w.First), r.Byte(), r.Byte() != 0
		f.Forwards = append(f.Forwards, w)
	}
	if len(r.Rest) > 0 {
		f.Sweep = time.Duration(upTo(Forever / 4))
		for i := range f.Forwards {
			f.Forwards[i].Sightings = r.Text()
		}
	}
	if len(r.Rest) > 0 {
		for i := range f.Forwards {
			f.Forwards[i].Onward = r.Text()
		}
	}
	if !r.Done() {
		return Forwarding{}, errForwarding
	}
	return f, nil
}

func appendSocket(dst []byte, s netip.AddrPort) []byte {
	return varint.Append(varint.AppendString(dst, string(s.Addr().AsSlice())), uint64(s.Port()))
}

// readSocket returns one that is not valid if it is empty or malformed.
func readSocket(r *varint.Reader) netip.AddrPort {
	ip, _ := netip.AddrFromSlice(r.Bytes(r.Count(1)))
	if port := r.Uint(); ip.IsValid() && port <= math.MaxUint16 {
		return netip.AddrPortFrom(ip, uint16(port))
	}
	return netip.AddrPort{}
}

package records

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/wire"
)

const (
	// maxSampled connections take about 3 MB, and measure a share to well within 1%.
	maxSampled = 1 << 15
	// A file is refused if one in so many of its connections has rows both ways. Two
	// real connections that mirror each other by chance are far rarer.
	mirroredOneIn = 20
)

// mirrors finds connections that a file lists in both directions, as NetFlow, packet
// captures and clouds' flow logs do. Each reply would be drawn as a call.
//
// It keeps the connections whose hashes end in enough zeros, so both directions of
// one are kept or neither is, however far apart their rows are.
type mirrors struct {
	zeros int
	ways  map[uint64]uint8 // A bit for each direction, by the connection's hash.
	// example is a flow whose mirror came before it.
	example wire.Flow
}

func endHash(address wire.Addr, port uint16) uint64 {
	var b [18]byte
	for i, word := range address {
		binary.LittleEndian.PutUint32(b[4*i:], word)
	}
	binary.LittleEndian.PutUint16(b[16:], port)
	return xxhash.Sum64(b[:])
}

func (m *mirrors) add(flows []wire.Flow) {
	if m.ways == nil {
		m.ways = map[uint64]uint8{}
	}
	for i := range flows {
		f := &flows[i]
		// Peers that send from their listening port, as NTP's do, call each other.
		if f.SrcPort == 0 || f.SrcPort == f.DstPort {
			continue
		}
		src, dst := endHash(f.Src, f.SrcPort), endHash(f.Dst, f.DstPort)
		key, way := src+dst, uint8(1)
		if bits.TrailingZeros64(key) < m.zeros {
			continue
		}
		if src > dst {
			way = 2
		}
		if m.ways[key]&^way != 0 && m.example == (wire.Flow{}) {
			m.example = *f
		}
		m.ways[key] |= way
		if len(m.ways) > maxSampled {
			m.zeros++
			maps.DeleteFunc(m.ways, func(key uint64, _ uint8) bool { return bits.TrailingZeros64(key) < m.zeros })
		}
	}
}

// check returns an error if many connections have rows both ways, and otherwise
// names one that has, if it saw any.
func (m *mirrors) check() (example string, _ error) {
	if m.example == (wire.Flow{}) {
		return "", nil
	}
	mirrored := 0
	for _, ways := range m.ways {
		if ways == 1|2 {
			mirrored++
		}
	}
	example = fmt.Sprintf("%v and %v", m.example.API().Dst, m.example.API().Src)
	if mirrored*mirroredOneIn < len(m.ways) {
		return example, nil
	}
	return "", fmt.Errorf("the file holds both directions of its connections, as between %s, so replies would be drawn as calls; "+
		"keep only the rows whose src opened the connection", example)
}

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
	// maxPorts listening ports take about 10 MB. The busy ones come early.
	maxPorts = 1 << 18
	// A file is refused if one in so many of its connections has rows both ways, or of its rows is a reply. Two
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
	// example is a flow whose mirror came before it, or that came from a port that others call.
	example wire.Flow

	// A sample of packets seldom has both directions of one connection. There, replies show
	// as rows from a port that other rows call, to a port in a higher range.
	rows  int
	ports map[uint64]portUse // By the hash of the end with the lower port.
}

// A portUse says whether an end was called, and counts the rows from it.
type portUse struct {
	called  bool
	replies int
}

func (m *mirrors) addPort(f *wire.Flow, src, dst uint64) {
	from, to := portClass(f.SrcPort), portClass(f.DstPort)
	key := dst
	if m.rows++; from < to {
		key = src
	}
	use, known := m.ports[key]
	if from == to || !known && len(m.ports) == maxPorts {
		return
	}
	if use.called = use.called || from > to; from < to {
		use.replies++
	}
	if m.ports[key] = use; use.called && use.replies > 0 && m.example == (wire.Flow{}) {
		m.example = *f
	}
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
		m.ways, m.ports = map[uint64]uint8{}, map[uint64]portUse{}
	}
	for i := range flows {
		f := &flows[i]
		// Peers that send from their listening port, as NTP's do, call each other. An undirected row is drawn as no call.
		if f.SrcPort == 0 || f.SrcPort == f.DstPort || f.Undirected {
			continue
		}
		src, dst := endHash(f.Src, f.SrcPort), endHash(f.Dst, f.DstPort)
		m.addPort(f, src, dst)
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
	replies := 0
	for _, use := range m.ports {
		if use.called {
			replies += use.replies
		}
	}
	example = fmt.Sprintf("%v and %v", m.example.API().Dst, m.example.API().Src)
	if mirrored*mirroredOneIn < len(m.ways) && replies*mirroredOneIn < m.rows {
		return example, nil
	}
	return "", fmt.Errorf("the file holds both directions of its connections, as between %s, so replies would be drawn as calls; "+
		"keep only the rows whose src opened the connection", example)
}

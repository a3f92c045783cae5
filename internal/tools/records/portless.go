package records

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math/bits"

	"github.com/leasemap/leasemap/wire"
)

// Only a source port ties a row to another row of its call. This file finds the signs that rows without one
// need such a tie. They prove nothing, so no row is changed, and an import asks for the user's word.

// crowds finds two observers of what may be one call. Either both its rows lack a port, or all of one observer's do.
type crowds struct {
	// byMinute is by a hash of two addresses and the callee's port, plus the minute.
	byMinute map[uint64]crowd
	// ported has the observers that give ports, and beside an example for each whose row with none lies near another's with one.
	ported map[uint64]bool
	beside map[uint64]string
	// example is of two rows with no port.
	example string
}

// A crowd has the first observer whose row had a port, and the first whose row had none. Zero is nobody.
type crowd struct{ ported, portless uint64 }

func newCrowds() crowds {
	return crowds{byMinute: map[uint64]crowd{}, ported: map[uint64]bool{}, beside: map[uint64]string{}}
}

func (s *Set) addToCrowds(file *File, scope wire.Scope, reports []report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(reports) && s.crowds.example == ""; i++ {
		s.crowds.add(file, scope, &reports[i])
	}
}

func (c *crowds) add(file *File, scope wire.Scope, r *report) {
	own := crowd{portless: r.observer}
	if r.SrcPort != 0 {
		own, c.ported[r.observer] = crowd{ported: r.observer}, true
	}
	key := maphash.Comparable(reporterSeed, sighting{Scope: scope, Flow: wire.Flow{Src: r.Src, Dst: r.Dst, DstPort: r.DstPort}}) + uint64(r.Time/ObserverSkew)
	before, seen := c.byMinute[key]
	if before == own {
		return
	}
	describe := func() string {
		return fmt.Sprintf("%s: several observers report calls from %v to %v, and no source port shows whether they are the same", file.Name, r.Src.Netip(), r.API().Dst)
	}
	for _, other := range [...]crowd{c.byMinute[key-1], before, c.byMinute[key+1]} {
		switch portless := cmp.Or(own.portless, other.portless); {
		case other.portless != 0 && other.portless != portless:
			c.example = describe()
		case portless != 0 && cmp.Or(own.ported, other.ported) != 0 && c.beside[portless] == "":
			c.beside[portless] = describe()
		}
	}
	if seen || len(c.byMinute) < maxCompared {
		c.byMinute[key] = crowd{cmp.Or(before.ported, own.ported), cmp.Or(before.portless, own.portless)}
	}
}

// check returns an example, if there is one.
func (c *crowds) check() string {
	example := c.example
	for observer, beside := range c.beside {
		if !c.ported[observer] {
			example = max(example, beside)
		}
	}
	return example
}

// A portSketch tells few ports from many. It has a bit for each remainder of a prime, since systems hand ports out in steps.
type portSketch [2]uint64

const (
	sketchBits = 127
	// fewPorts are more than a fleet's servers usually have in the callers' range, and manyPorts more than one machine's.
	fewPorts, manyPorts = 16, 120
)

func (p *portSketch) add(port uint16) { p[port%sketchBits/64] |= 1 << (port % sketchBits % 64) }

func (p *portSketch) with(o portSketch) portSketch { return portSketch{p[0] | o[0], p[1] | o[1]} }

func (p *portSketch) count() int { return bits.OnesCount64(p[0]) + bits.OnesCount64(p[1]) }

// echoes finds replies among the rows with no source port. They go back to a caller, at ever new ports of the highest range.
type echoes map[[2]wire.Addr]*traffic

// traffic is the rows from one address to another: those to the highest range, with their ports, and the others.
type traffic struct {
	high, low int
	ports     portSketch
}

func (e echoes) add(flows []wire.Flow) {
	for i := range flows {
		f := &flows[i]
		if f.SrcPort != 0 || !f.Counts() {
			continue
		}
		t := e[[2]wire.Addr{f.Src, f.Dst}]
		if t == nil {
			if len(e) == maxPorts {
				continue
			}
			t = new(traffic)
			e[[2]wire.Addr{f.Src, f.Dst}] = t
		}
		if portClass(f.DstPort) < portClass(1<<16-1) {
			t.low++
		} else {
			t.high++
			t.ports.add(f.DstPort)
		}
	}
}

// check names two addresses with replies, if one in mirroredOneIn of the rows seems to be such.
func (e echoes) check(where string) string {
	var example string
	var ports portSketch
	rows, replies, most := 0, 0, 0
	for ends, t := range e {
		rows += t.high + t.low
		calls := e[[2]wire.Addr{ends[1], ends[0]}]
		if calls == nil {
			continue
		}
		n, asked := t.ports.count(), calls.low // A port that is called again is a server's.
		if n >= fewPorts*calls.ports.count() { // That may be a high one too.
			asked += calls.high
		}
		if asked == 0 {
			continue
		}
		if n >= manyPorts {
			n = t.high
		}
		replies, ports = replies+min(n, asked), ports.with(t.ports)
		if n > most {
			most, example = n, fmt.Sprintf("from %v to %v", ends[0].Netip(), ends[1].Netip())
		}
	}
	if ports.count() < fewPorts || replies*mirroredOneIn < rows {
		return ""
	}
	return fmt.Sprintf("%s: many rows look like replies, as %s, and no source port shows whether they are", where, example)
}

// noteEchoes checks a file alone, so that no other hides its replies, and adds it to the set's.
func (s *Set) noteEchoes(file *File, e echoes) {
	untied := e.check(file.Name)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Untied = cmp.Or(s.Untied, untied)
	for ends, t := range e {
		if all := s.echoes[ends]; all != nil {
			*all = traffic{all.high + t.high, all.low + t.low, all.ports.with(t.ports)}
		} else if len(s.echoes) < maxPorts {
			s.echoes[ends] = t
		}
	}
}

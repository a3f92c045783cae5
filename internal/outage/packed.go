package outage

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Packed is a State at rest. Unless an outage goes on, its detectors are bytes: a sixth of the room, with nothing for the garbage
// collector to follow or the codec package to walk. The zero Packed knows nothing. It is never changed.
type Packed struct {
	// Live is the whole state, if an outage goes on.
	Live *State `cbor:",omitempty"`
	// Data has the numbers, and Text the strings one after another.
	Data []byte `cbor:",omitempty"`
	Text string `cbor:",omitempty"`
	// Withheld is the state's.
	Withheld hop.Window `cbor:",omitempty"`
	// Paths counts those of all its detectors.
	Paths int `cbor:",omitempty"`
}

// A Packer has the memory that packing works in.
type Packer struct {
	coder
	paths, spare [Unrelayed][]path
}

// Pack returns what needs none of the packer's memory.
func (p *Packer) Pack(s *State) Packed {
	if s.GoesOn() {
		live := *s
		for kind := range live.Lanes {
			l := &live.Lanes[kind]
			if l.spare = nil; cap(l.Paths) > 0 && cap(p.spare[kind]) > 0 && &l.Paths[:1][0] == &p.spare[kind][:1][0] {
				l.Paths = append([]path(nil), l.Paths...)
			}
		}
		return Packed{Live: &live, Withheld: s.Withheld(), Paths: s.countPaths()}
	}
	p.coder = coder{data: p.data[:0], text: p.text[:0]}
	p.state(s)
	return Packed{Data: append([]byte(nil), p.data...), Text: string(p.text), Withheld: s.Withheld(), Paths: s.countPaths()}
}

// Unpack returns a state that is good until the next call. So is the last that [Step] has made of it.
func (p *Packer) Unpack(from *Packed) (s State) {
	if from.Live != nil {
		return *from.Live
	}
	if len(from.Data) > 0 {
		for kind := range s.Lanes {
			s.Lanes[kind].Paths = p.paths[kind][:0]
		}
		c := coder{reading: true, data: from.Data, unread: from.Text}
		c.state(&s)
		for kind := range s.Lanes {
			if l := &s.Lanes[kind]; len(l.Paths) == 0 {
				l.Paths = nil
			} else {
				p.paths[kind], p.spare[kind] = l.Paths, slices.Grow(p.spare[kind][:0], roomFor(len(l.Paths)))
				l.spare = p.spare[kind]
			}
		}
	}
	return s
}

// A coder writes each field that it is given, or else reads it. So the layout is stated once.
type coder struct {
	reading    bool
	data, text []byte
	unread     string
	// base is the last window other than 0. Each is stored as its distance from that.
	base hop.Window
}

func (c *coder) state(s *State) {
	c.ports(&s.OpenPorts)
	c.ports(&s.Presumed)
	for kind := range s.Lanes {
		if l := &s.Lanes[kind]; c.has(len(l.Paths)+len(l.Past.Packed) > 0 || l.LastID != 0 || l.Past.From|l.Past.Last != 0 || l.Total != Count{} || l.Strangers != 0 || l.Withheld != 0 || l.Pools != [pools]pool{}) {
			c.detector(l)
		}
	}
}

func (c *coder) detector(l *detector) {
	number(c, &l.LastID)
	c.count(&l.Total)
	c.past(&l.Past)
	for i := range l.Pools {
		c.window(&l.Pools[i].Since)
		float(c, &l.Pools[i].Score)
	}
	float(c, &l.Strangers)
	c.window(&l.Withheld)
	for i := range list(c, &l.Paths) {
		c.path(&l.Paths[i])
	}
}

// path leaves out Outage and Hurt, which no free path has.
func (c *coder) path(p *path) {
	c.name(&p.Path)
	c.count(&p.Usual)
	c.window(&p.Last)
	c.window(&p.Cleared)
	c.cells(&p.Cells)
	c.past(&p.Past)
	c.window(&p.Through.Last)
	c.window(&p.Through.First)
	number(c, &p.Through.Windows)
	number(c, &p.Declined)
	c.flag(&p.Busy)
	if c.has(len(p.Ports)+len(p.RecentPorts)+len(p.RejectedAt) > 0 || p.Upstream != 0 || p.Elsewhere != 0 || p.Released != 0 || p.Recent != Count{} || p.Logged != Count{} || p.LoggedAt != 0) {
		c.ports(&p.Ports)
		c.ports(&p.RecentPorts)
		c.string(&p.RejectedAt)
		number(c, &p.Upstream)
		number(c, &p.Elsewhere)
		c.window(&p.Released)
		c.count(&p.Recent)
		c.count(&p.Logged)
		c.window(&p.LoggedAt)
	}
	if c.has(len(p.PastBehind)+len(p.Untried) > 0 || p.Rerouted != 0 || p.Carries != nil) {
		c.pastEntries(&p.PastBehind)
		c.pastEntries(&p.Untried)
		number(c, &p.Rerouted)
		if optional(c, &p.Carries) {
			c.relay(p.Carries)
		}
	}
}

func (c *coder) relay(r *relay) {
	c.cells(&r.Relayed)
	c.cells(&r.Stopped)
	number(c, &r.Silent)
	c.flag(&r.Unwatched)
	c.window(&r.Skipped)
	number(c, &r.Windows)
	number(c, &r.Longest)
}

func (c *coder) cells(cells *[]cell) {
	for i := range list(c, cells) {
		own := &(*cells)[i]
		c.window(&own.At)
		c.count(&own.Count)
		c.count(&own.Before)
		number(c, &own.Elsewhere)
		for k := range list(c, &own.Ports) {
			number(c, &own.Ports[k].Port)
			number(c, &own.Ports[k].Bad)
		}
		if !optional(c, &own.Relay) {
			continue
		}
		for k := range list(c, &own.Relay.Behind) {
			c.entry(&own.Relay.Behind[k])
		}
		for k := range list(c, &own.Relay.Erred) {
			c.name(&own.Relay.Erred[k])
		}
		c.flag(&own.Relay.Silent)
	}
}

func (c *coder) pastEntries(all *[]pastEntry) {
	for i := range list(c, all) {
		c.entry(&(*all)[i].Entry)
		c.past(&(*all)[i].Past)
	}
}

func (c *coder) entry(e *Entry) {
	c.name(&e.Path)
	number(c, &e.Calls)
	c.string(&e.Onward)
}

func (c *coder) name(p *Path) {
	c.string(&p.Caller)
	c.string(&p.Region)
	if c.has(p.Via != "" || p.Relay || p.RelayPort != 0) {
		c.string(&p.Via)
		c.flag(&p.Relay)
		number(c, &p.RelayPort)
	}
}

func (c *coder) past(p *past) {
	c.window(&p.Last)
	c.window(&p.From)
	if n := c.uint(uint64(len(p.Packed))); !c.reading {
		c.data = append(c.data, p.Packed...)
	} else if n > 0 {
		p.Packed, c.data = c.data[:n:n], c.data[n:]
	}
}

func (c *coder) string(s *string) {
	if n := c.uint(uint64(len(*s))); c.reading {
		*s, c.unread = c.unread[:n], c.unread[n:]
	} else {
		c.text = append(c.text, *s...)
	}
}

func (c *coder) ports(ports *[]uint16) {
	for i := range list(c, ports) {
		number(c, &(*ports)[i])
	}
}

func (c *coder) count(n *Count) {
	number(c, &n.Calls)
	number(c, &n.Bad)
}

func (c *coder) window(w *hop.Window) {
	var code uint64
	if by := int64(*w - c.base); *w != 0 {
		code = uint64(by<<1^by>>63) + 1
	}
	if code = c.uint(code); code == 0 {
		return
	}
	if code--; c.reading {
		*w = c.base + hop.Window(int64(code>>1)^-int64(code&1))
	}
	c.base = *w
}

func (c *coder) flag(b *bool) {
	if has := c.has(*b); c.reading {
		*b = has
	}
}

// has writes whether some fields follow, or reads that.
func (c *coder) has(some bool) bool { return c.uint(packed.Bit(some)) != 0 }

// uint writes a value, or else returns the next.
func (c *coder) uint(v uint64) uint64 {
	switch {
	case !c.reading:
		c.data = binary.AppendUvarint(c.data, v)
	case c.data[0] < 0x80:
		v, c.data = uint64(c.data[0]), c.data[1:]
	default:
		var n int
		v, n = binary.Uvarint(c.data)
		c.data = c.data[n:]
	}
	return v
}

func number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32](c *coder, n *T) {
	if v := c.uint(uint64(*n)); c.reading {
		*n = T(v)
	}
}

func float[T float32 | float64](c *coder, f *T) {
	if v := c.uint(math.Float64bits(float64(*f))); c.reading {
		*f = T(math.Float64frombits(v))
	}
}

// list codes a list's length, and returns it. A list that is read has so many zero items, in its own memory if that has room.
func list[T any](c *coder, items *[]T) int {
	n := int(c.uint(uint64(len(*items))))
	switch {
	case !c.reading || n == 0:
	case n <= cap(*items):
		*items = (*items)[:n]
		clear(*items)
	default:
		*items = make([]T, n)
	}
	return n
}

// optional codes whether a pointer is set, and returns that.
func optional[T any](c *coder, p **T) bool {
	has := c.has(*p != nil)
	if has && c.reading {
		*p = new(T)
	}
	return has
}

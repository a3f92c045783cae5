package outage

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Packed is a State at rest. Its detectors are bytes: under a sixth of the room, with nothing for the garbage
// collector to follow or the codec package to walk. The zero Packed knows nothing. It is never changed.
type Packed struct {
	// Live is set if an outage goes on.
	Live *Live `cbor:",omitempty"`
	// Data has the numbers, and Text the strings one after another.
	Data []byte `cbor:",omitempty"`
	Text string `cbor:",omitempty"`
	// Withheld is the state's.
	Withheld hop.Window `cbor:",omitempty"`
	// Paths counts those of all its detectors.
	Paths int `cbor:",omitempty"`
}

// A Live has what is not packed of a state in which an outage goes on. Most of that is shared with the state before.
type Live struct {
	// Open has each detector's outages, without their cells.
	Open [Unrelayed][]open
	// Relays has those paths in the order of Data. Each of their cells names all callers behind them.
	Relays []path `cbor:",omitempty"`
}

// liveBytes is about what a Live takes with one outage and its trace, and pathBytes what a relay adds.
const liveBytes, pathBytes = 1500, 1000

// BytesBeside returns about how much memory a state with an outage takes that the one before does not have too, or 0 for any other.
func (p *Packed) BytesBeside(before *Packed) (n int) {
	if p.Live == nil {
		return 0
	}
	if !bytes.Equal(p.Data, before.Data) {
		n += len(p.Data)
	}
	if p.Text != before.Text {
		n += len(p.Text)
	}
	return n + liveBytes + pathBytes*len(p.Live.Relays)
}

// A Packer has the memory that packing works in.
type Packer struct {
	coder
	paths, spare [Unrelayed][]path
	cells        slab
	// last was unpacked last.
	last Packed
}

// Pack returns what needs none of the packer's memory. It shares the bytes of the last that was unpacked, if they are the same.
func (p *Packer) Pack(s *State) Packed {
	p.coder = coder{data: p.data[:0], text: p.text[:0]}
	if s.GoesOn() {
		p.live = new(Live)
	}
	p.state(s)
	to := Packed{Live: p.live, Data: p.last.Data, Text: p.last.Text, Withheld: s.Withheld(), Paths: s.countPaths()}
	if !bytes.Equal(to.Data, p.data) {
		to.Data = append([]byte(nil), p.data...)
	}
	if to.Text != string(p.text) {
		to.Text = string(p.text)
	}
	return to
}

// Unpack returns a state that is good until the next call. So is the last that [Step] has made of it.
func (p *Packer) Unpack(from *Packed) (s State) {
	if p.last = *from; len(from.Data) == 0 {
		return s
	}
	for kind := range s.Lanes {
		s.Lanes[kind].Paths = p.paths[kind][:0]
	}
	p.cells.empty()
	c := coder{reading: true, data: from.Data, unread: from.Text, slab: &p.cells}
	if from.Live != nil {
		c.live = new(*from.Live)
	}
	c.state(&s)
	for kind := range s.Lanes {
		if l := &s.Lanes[kind]; len(l.Paths) == 0 {
			l.Paths = nil
		} else {
			p.paths[kind], p.spare[kind] = l.Paths, slices.Grow(p.spare[kind][:0], roomFor(len(l.Paths)))
			l.spare = p.spare[kind]
		}
	}
	return s
}

// A slab lends the memory for paths' cells.
type slab struct {
	blocks [][]cell
	// free is the rest of the last of so many blocks that are in use.
	free []cell
	used int
}

func (s *slab) empty() { s.free, s.used = nil, 0 }

// take returns an empty list with room for some cells and the next window's, or nil for none.
func (s *slab) take(n int) (cells []cell) {
	const blockCells = 4 * maxCells
	if n == 0 || n >= blockCells {
		return nil
	}
	if len(s.free) <= n {
		if s.used == len(s.blocks) {
			s.blocks = append(s.blocks, make([]cell, blockCells))
		}
		s.free, s.used = s.blocks[s.used], s.used+1
	}
	cells, s.free = s.free[:0:n+1], s.free[n+1:]
	return cells
}

// A coder writes each field that it is given, or else reads it. So the layout is stated once.
type coder struct {
	reading    bool
	data, text []byte
	unread     string
	// live is nil unless an outage goes on. A reader takes the relays off its own copy.
	live *Live
	slab *slab
	// base is the last window other than 0. Each is stored as its distance from that.
	base hop.Window
	// totals has the Before of the last cell of each window, by the window's remainder. All paths of a detector have the same.
	totals [maxCells + 8]Count
}

func (c *coder) state(s *State) {
	c.ports(&s.OpenPorts)
	c.ports(&s.Presumed)
	for kind := range s.Lanes {
		if l := &s.Lanes[kind]; c.has(len(l.Paths)+len(l.Past.Packed) > 0 || l.LastID != 0 || l.Past.From|l.Past.Last != 0 || l.Total != Count{} || l.Strangers != 0 || l.Withheld != 0 || l.Pools != [pools]pool{}) {
			c.detector(l)
		}
		if c.live != nil {
			c.outages(&s.Lanes[kind].Open, &c.live.Open[kind])
		}
	}
}

// outages codes the cells of a detector's, and has the rest of them apart.
func (c *coder) outages(whole, rest *[]open) {
	if c.reading {
		*whole = slices.Clone(*rest)
	}
	for i := range *whole {
		o := &(*whole)[i]
		c.cells(&o.Cells)
		if c.cells(&o.Stretch); !c.reading {
			*rest = append(*rest, *o)
			(*rest)[i].Cells, (*rest)[i].Stretch = nil, nil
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
		switch p := &l.Paths[i]; {
		case c.live == nil:
			c.path(p)
		case !c.has(p.Relay || p.Hurt != nil && len(p.Hurt.Behind) > 0):
			c.path(p)
			c.member(p)
		case c.reading:
			*p, c.live.Relays = c.live.Relays[0], c.live.Relays[1:]
			p.Cells = slices.Clip(p.Cells)
		default:
			c.live.Relays = append(c.live.Relays, *p)
			c.live.Relays[len(c.live.Relays)-1].Cells = slices.Clone(p.Cells) // They may be in the slab.
		}
	}
}

// member codes what no free path has.
func (c *coder) member(p *path) {
	if number(c, &p.Outage); optional(c, &p.Hurt) {
		c.window(&p.Hurt.Since)
		c.count(&p.Hurt.Count)
		c.window(&p.Hurt.LastBad)
	}
}

func (c *coder) path(p *path) {
	c.name(&p.Path)
	c.count(&p.Usual)
	c.window(&p.Last)
	c.window(&p.Cleared)
	if c.reading {
		p.Cells = c.slab.take(c.peek())
	}
	c.cells(&p.Cells)
	c.past(&p.Past)
	c.window(&p.Through.Last)
	c.window(&p.Through.First)
	number(c, &p.Through.Windows)
	signed(c, &p.Declined)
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

// A cell begins with these flags. A steady path's are then a byte each.
const nextWindow, knownTotal, sameCalls = 1, 2, 4

func (c *coder) cells(cells *[]cell) {
	last := new(cell)
	for i := range list(c, cells) {
		own := &(*cells)[i]
		var flags uint64
		if !c.reading {
			flags = packed.Bit(own.At == c.base+1)*nextWindow | packed.Bit(own.Before == *c.totalOf(own.At))*knownTotal | packed.Bit(own.repeats(last))*sameCalls
		}
		if flags = c.uint(flags); flags&nextWindow == 0 {
			c.window(&own.At)
		} else if c.base++; c.reading {
			own.At = c.base
		}
		if total := c.totalOf(own.At); flags&knownTotal == 0 {
			c.count(&own.Before)
			*total = own.Before
		} else if c.reading {
			own.Before = *total
		}
		if flags&sameCalls == 0 {
			c.calls(own)
		} else if c.reading {
			own.Count, own.Elsewhere, own.Ports = last.Count, last.Elsewhere, last.Ports
		}
		last = own
	}
}

func (c *coder) totalOf(w hop.Window) *Count { return &c.totals[uint64(w)%uint64(len(c.totals))] }

func (c *cell) repeats(last *cell) bool {
	return c.Relay == nil && c.Count == last.Count && c.Elsewhere == last.Elsewhere && slices.Equal(c.Ports, last.Ports)
}

func (c *coder) calls(own *cell) {
	c.count(&own.Count)
	number(c, &own.Elsewhere)
	for k := range list(c, &own.Ports) {
		number(c, &own.Ports[k].Port)
		number(c, &own.Ports[k].Bad)
	}
	if !optional(c, &own.Relay) {
		return
	}
	for k := range list(c, &own.Relay.Behind) {
		c.entry(&own.Relay.Behind[k])
	}
	for k := range list(c, &own.Relay.Erred) {
		c.name(&own.Relay.Erred[k])
	}
	c.flag(&own.Relay.Silent)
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

// peek returns the next value, and leaves it unread.
func (c *coder) peek() int {
	v, _ := binary.Uvarint(c.data)
	return int(v)
}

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

func signed(c *coder, n *int64) {
	if v := c.uint(uint64(*n<<1 ^ *n>>63)); c.reading {
		*n = int64(v>>1) ^ -int64(v&1)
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

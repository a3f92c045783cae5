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
	arena        arena
	// last was unpacked last.
	last Packed
}

// Room returns for how many paths it has memory.
func (p *Packer) Room() (paths int) {
	for _, own := range p.paths {
		paths += cap(own)
	}
	return paths
}

// Pack returns what needs none of the packer's memory. It shares the bytes of the last that was unpacked, if they are the same.
func (p *Packer) Pack(s *State) Packed {
	p.coder = coder{data: p.data[:cap(p.data)], text: p.text[:0], arena: heap}
	if s.GoesOn() {
		p.live = new(Live)
	}
	p.state(s)
	to := Packed{Live: p.live, Data: p.last.Data, Text: p.last.Text, Withheld: s.Withheld(), Paths: s.countPaths()}
	if !bytes.Equal(to.Data, p.written()) {
		to.Data = append([]byte(nil), p.written()...)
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
	p.arena.empty()
	c := coder{reading: true, data: from.Data, names: from.Text, arena: &p.arena, pathCells: &p.arena.cells}
	if from.Live != nil { // Its relays are shared with the next state.
		c.live, c.arena = new(*from.Live), heap
	}
	c.state(&s)
	for kind := range s.Lanes {
		if from.Live == nil {
			s.Lanes[kind].arena = &p.arena
		}
		if l := &s.Lanes[kind]; len(l.Paths) == 0 {
			l.Paths = nil
		} else {
			p.paths[kind], p.spare[kind] = l.Paths, slices.Grow(p.spare[kind][:0], roomFor(len(l.Paths)))
			l.spare = p.spare[kind]
		}
	}
	return s
}

// A coder writes each field that it is given, or else reads it. So the layout is stated once.
type coder struct {
	reading bool
	// The next number is in data at at. A writer adds its strings to text, and a reader's next is in names at nameAt.
	data, text []byte
	names      string
	at, nameAt int
	// live is nil unless an outage goes on. A reader takes the relays off its own copy.
	live *Live
	// A reader's lists come from the arena, but for each path's own cells.
	arena     *arena
	pathCells *slab[cell]
	// base is the last window other than 0. Each is stored as its distance from that.
	base hop.Window
	// lastName stands for all of the next but its caller, unless that says otherwise.
	lastName Path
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
	for i := range list(c, &l.Paths, new(slab[path])) {
		switch p := &l.Paths[i]; {
		case c.live == nil:
			c.path(p)
		case !c.has(p.Relay || p.Hurt != nil && len(p.Hurt.Behind) > 0):
			c.path(p)
			c.member(p)
		case c.reading:
			*p, c.live.Relays = c.live.Relays[0], c.live.Relays[1:]
			p.Cells = slices.Clip(p.Cells)
		case l.arena != nil:
			c.live.Relays = append(c.live.Relays, p.detached())
		default:
			c.live.Relays = append(c.live.Relays, *p)
			c.live.Relays[len(c.live.Relays)-1].Cells = slices.Clone(p.Cells) // They may be in the slab.
		}
	}
}

// detached returns a copy that has nothing in an arena.
func (p *path) detached() path {
	w := coder{arena: heap}
	w.path(p)
	own := path{Outage: p.Outage, Hurt: p.Hurt}
	r := coder{reading: true, data: slices.Clone(w.written()), names: string(w.text), arena: heap, pathCells: &heap.cells}
	r.path(&own)
	return own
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
	if c.reading && c.data[c.at] > 0 { // They get room for the next window's.
		n, _ := binary.Uvarint(c.data[c.at:])
		p.Cells = c.pathCells.take(int(n) + 1)
	}
	c.cells(&p.Cells)
	c.past(&p.Past)
	c.window(&p.Through.Last)
	c.window(&p.Through.First)
	number(c, &p.Through.Windows)
	signed(c, &p.Declined)
	c.flag(&p.Busy)
	if c.has(len(p.Ports)+len(p.RecentPorts)+len(p.RejectedAt)+len(p.RejectedPorts) > 0 || p.Upstream != 0 || p.Elsewhere != 0 || p.Released != 0 ||
		p.Recent != Count{} || p.Logged != Count{} || p.LoggedAt != 0) {
		c.ports(&p.Ports)
		c.ports(&p.RecentPorts)
		c.string(&p.RejectedAt)
		c.ports(&p.RejectedPorts)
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

var noCell cell

func (c *coder) cells(cells *[]cell) {
	last := &noCell
	for i := range list(c, cells, &c.arena.cells) {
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
	for k := range list(c, &own.Ports, &c.arena.failures) {
		number(c, &own.Ports[k].Port)
		c.flag(&own.Ports[k].Rejected)
		number(c, &own.Ports[k].Bad)
	}
	if !c.has(own.Relay != nil) {
		return
	} else if c.reading {
		own.Relay = c.arena.relays.one()
	}
	for k := range list(c, &own.Relay.Behind, &c.arena.entries) {
		c.entry(&own.Relay.Behind[k])
	}
	for k := range list(c, &own.Relay.Erred, new(slab[Path])) {
		c.name(&own.Relay.Erred[k])
	}
	c.flag(&own.Relay.Silent)
}

func (c *coder) pastEntries(all *[]pastEntry) {
	for i := range list(c, all, &c.arena.pasts) {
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
	last := &c.lastName
	if c.has(!c.reading && (p.Region != last.Region || p.Via != last.Via || p.Relay != last.Relay || p.RelayPort != last.RelayPort)) {
		c.string(&p.Region)
		c.string(&p.Via)
		c.flag(&p.Relay)
		number(c, &p.RelayPort)
		*last = *p
	} else if c.reading {
		p.Region, p.Via, p.Relay, p.RelayPort = last.Region, last.Via, last.Relay, last.RelayPort
	}
}

func (c *coder) past(p *past) {
	c.window(&p.Last)
	c.window(&p.From)
	n := int(c.uint(uint64(len(p.Packed))))
	if !c.reading {
		c.reserve(n)
		copy(c.data[c.at:], p.Packed)
	} else if n > 0 {
		p.Packed = c.data[c.at : c.at+n : c.at+n]
	}
	c.at += n
}

func (c *coder) string(s *string) {
	switch n := int(c.uint(uint64(len(*s)))); {
	case n == 0:
	case c.reading:
		*s = c.names[c.nameAt : c.nameAt+n]
		c.nameAt += n
	default:
		c.text = append(c.text, *s...)
	}
}

func (c *coder) ports(ports *[]uint16) {
	for i := range list(c, ports, new(slab[uint16])) {
		number(c, &(*ports)[i])
	}
}

func (c *coder) count(n *Count) {
	if calls, bad := c.uint(uint64(n.Calls)), c.uint(uint64(n.Bad)); c.reading {
		*n = Count{int64(calls), int64(bad)}
	}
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
	if c.reading {
		if next := c.data[c.at]; next < 0x80 { // Most take one byte.
			c.at++
			return uint64(next)
		}
	} else if v < 0x80 && c.at < len(c.data) {
		c.data[c.at] = byte(v)
		c.at++
		return v
	}
	return c.anyUint(v)
}

func (c *coder) anyUint(v uint64) uint64 {
	var n int
	if c.reading {
		v, n = binary.Uvarint(c.data[c.at:])
	} else {
		c.reserve(binary.MaxVarintLen64)
		n = binary.PutUvarint(c.data[c.at:], v)
	}
	c.at += n
	return v
}

// reserve gives a writer room for so many more bytes.
func (c *coder) reserve(n int) {
	if c.at+n > len(c.data) {
		c.data = append(make([]byte, 0, 2*(c.at+n)), c.written()...)
		c.data = c.data[:cap(c.data)]
	}
}

func (c *coder) written() []byte { return c.data[:c.at] }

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
func list[T any](c *coder, items *[]T, from *slab[T]) int {
	n := int(c.uint(uint64(len(*items))))
	if c.reading && n > 0 {
		if n > cap(*items) {
			*items = from.take(n)
		}
		*items = (*items)[:n]
		clear(*items)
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

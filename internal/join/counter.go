package join

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
)

const (
	// A busy window's rows take 4 MB, so counting flows as they come would miss the
	// cache for most. They are queued by hash instead, and each queue is counted at
	// once in a table of its own, which is a 32nd of that size.
	counterBits = 5
	// queueKeys bounds a queue, at 256 KiB.
	queueKeys = 32 << 10
	// fewKeys is how many flows a window may have before it gets the parts, which take
	// 3 KB. A step of old, sparse data can have a million windows.
	fewKeys = 64
)

// A counter sums one window's flows by hop.
type counter struct {
	// few has all the flows while parts is nil.
	few   counterPart
	parts *[1 << counterBits]counterPart
}

type counterPart struct {
	// added and taken are the hops of flows that are not yet in cells.
	added, taken []hop.Key
	// cells is open-addressed, and at most half full. Keys are stored inverted, so
	// that a zero cell is empty.
	cells []hop.Row
	used  int
}

func hashKey(k hop.Key) uint64 { return uint64(k^k>>32) * 0x9E3779B97F4A7C15 }

// add counts a flow for each key.
func (c *counter) add(keys []hop.Key) {
	parts := c.parts
	if parts == nil {
		c.few.added = append(c.few.added, keys...)
		if few := c.few; len(few.added)+len(few.taken) > fewKeys {
			*c = counter{parts: new([1 << counterBits]counterPart)}
			c.move(few.taken, few.added)
		}
		return
	}
	for _, k := range keys {
		p := &parts[hashKey(k)>>(64-counterBits)]
		if p.added = append(p.added, k); len(p.added) == queueKeys {
			p.flush()
		}
	}
}

// move takes a flow from each of was, and gives one to each of is.
func (c *counter) move(was, is []hop.Key) {
	if c.parts == nil {
		c.few.taken, was = append(c.few.taken, was...), nil
	}
	for _, k := range was {
		p := &c.parts[hashKey(k)>>(64-counterBits)]
		if p.taken = append(p.taken, k); len(p.taken) == queueKeys {
			p.flush()
		}
	}
	c.add(is)
}

// all yields the parts that are in use.
func (c *counter) all(yield func(*counterPart) bool) {
	if c.parts == nil {
		yield(&c.few)
		return
	}
	for i := range c.parts {
		if !yield(&c.parts[i]) {
			return
		}
	}
}

// rows counts a queued flow as a quarter of a row, which is about what corrections come to.
func (c *counter) rows() (n int) {
	for p := range c.all {
		n += p.used + (len(p.added)+len(p.taken)+3)/4
	}
	return n
}

func (c *counter) size() (cells int) {
	for p := range c.all {
		cells += len(p.cells)
	}
	return cells
}

// drain appends the rows that are not zero to dst, and empties the counter.
func (c *counter) drain(dst []hop.Row) []hop.Row {
	for p := range c.all {
		dst = p.drain(dst)
	}
	return dst
}

func (p *counterPart) flush() {
	p.count(p.added, 1)
	p.count(p.taken, -1)
	p.added, p.taken = p.added[:0], p.taken[:0]
}

func (p *counterPart) count(keys []hop.Key, flows int64) {
	for _, k := range keys {
		if 2*p.used >= len(p.cells) {
			p.grow()
		}
		p.cell(k).Flows += flows
	}
}

func (p *counterPart) cell(k hop.Key) *hop.Row {
	for at, _ := bits.Mul64(hashKey(k)<<counterBits, uint64(len(p.cells))); ; at++ {
		if at == uint64(len(p.cells)) {
			at = 0
		}
		cell := &p.cells[at]
		if cell.Key == 0 {
			cell.Key = ^k
			p.used++
		}
		if cell.Key == ^k {
			return cell
		}
	}
}

func (p *counterPart) grow() {
	old := p.cells
	p.cells, p.used = make([]hop.Row, len(old)*3/2+4), 0
	for _, r := range old {
		if r.Flows != 0 {
			p.cell(^r.Key).Flows = r.Flows
		}
	}
}

func (p *counterPart) drain(dst []hop.Row) []hop.Row {
	if len(p.added)+len(p.taken) < cap(p.added)/32 && p.used == 0 {
		// A burst is over, so its memory goes.
		*p = counterPart{added: slices.Clone(p.added), taken: slices.Clone(p.taken)}
	}
	p.flush()
	n := len(dst)
	dst = slices.Grow(dst, p.used+1)[:n+p.used+1]
	for _, r := range p.cells {
		dst[n] = hop.Row{Key: ^r.Key, Flows: r.Flows}
		if r.Flows != 0 {
			n++
		}
	}
	clear(p.cells)
	p.used = 0
	return dst[:n]
}

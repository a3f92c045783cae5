package join

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/hop"
	"github.com/leasemap/leasemap/internal/platform"
)

// A counter is an open-addressed table of one window's rows, at most two thirds full.
// Keys are stored inverted, so that a zero cell is empty.
type counter struct {
	cells []hop.Row
	used  int
	// touched keeps the loads that warm the cache from being optimized away.
	touched hop.Key
}

func (c *counter) home(k hop.Key) uint64 {
	at, _ := bits.Mul64(uint64(k^k>>32)*0x9E3779B97F4A7C15, uint64(len(c.cells)))
	return at
}

func (c *counter) add(keys []hop.Key, flows int64) {
	if need := (c.used + len(keys)) * 3 / 2; need >= len(c.cells) {
		c.resize(need + need/3 + 1)
	}
	var touched hop.Key
	for _, k := range keys {
		touched += c.cells[c.home(k)].Key
	}
	c.touched = touched
	for _, k := range keys {
		c.cell(k).Flows += flows
	}
}

func (c *counter) cell(k hop.Key) *hop.Row {
	for at := c.home(k); ; at++ {
		if at == uint64(len(c.cells)) {
			at = 0
		}
		cell := &c.cells[at]
		if cell.Key == 0 {
			cell.Key = ^k
			c.used++
		}
		if cell.Key == ^k {
			return cell
		}
	}
}

func (c *counter) resize(size int) {
	old := c.cells
	c.cells, c.used = platform.MakeTable[hop.Row](size), 0
	for _, r := range old {
		if r.Flows != 0 {
			c.cell(^r.Key).Flows = r.Flows
		}
	}
}

// drain appends the rows that are not zero to dst, and empties the counter.
func (c *counter) drain(dst []hop.Row) []hop.Row {
	n := len(dst)
	dst = slices.Grow(dst, c.used+1)[:n+c.used+1]
	for _, r := range c.cells {
		dst[n] = hop.Row{Key: ^r.Key, Flows: r.Flows}
		if r.Flows != 0 {
			n++
		}
	}
	if len(c.cells) > 32*c.used {
		c.cells = platform.MakeTable[hop.Row](len(c.cells) / 2)
	} else {
		clear(c.cells)
	}
	c.used = 0
	return dst[:n]
}

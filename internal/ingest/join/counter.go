package join

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// A cell is one measure of one hop.
type cell struct {
	key   hop.Key
	flows int64
}

// A counter is an open-addressed table of one measure in one window, at most two thirds full.
// Keys are stored inverted, so that a zero cell is empty.
type counter struct {
	cells []cell
	used  int
	// queues has flows that are yet to be summed, by a hash of their hops.
	queues *lanes[hop.Key]
}

func (c *counter) home(k hop.Key) uint64 {
	at, _ := bits.Mul64(uint64(k^k>>32)*0x9E3779B97F4A7C15, uint64(len(c.cells)))
	return at
}

// reserve makes room for n more rows, with at least spread cells for each two.
func (c *counter) reserve(n, spread int) {
	if need := (c.used + n) * spread / 2; need >= len(c.cells) {
		c.resize(need + need/2 + 1)
	}
}

// add takes up to a chunk of keys.
func (c *counter) add(keys []hop.Key, flows int64) {
	c.reserve(len(keys), dense)
	var homes [chunkFlows]uint32
	for i, k := range keys {
		homes[uint8(i)] = uint32(c.home(k))
	}
	platform.Prefetch(c.cells, homes[:len(keys)])
	c.put(keys, flows)
}

// put is add, once there is room. Whether a key is new can't be predicted, so only a collision branches.
func (c *counter) put(keys []hop.Key, flows int64) {
	cells, added := c.cells, 0
	for _, k := range keys {
		at := c.home(k)
		for min(cells[at].key, cells[at].key^^k) != 0 {
			if at++; at == uint64(len(cells)) {
				at = 0
			}
		}
		found := &cells[at]
		added += int(oneIf(found.key == 0))
		found.key, found.flows = ^k, found.flows+flows
	}
	c.used += added
}

// A window with over busyRows rows has more than the processor's cache holds. Its further
// flows wait in queues, and each of those is summed alone, in a table that fits even when sparse.
const (
	busyRows = 4096

	dense, sparse = 3, 8
)

// count is add for one flow of each key. It takes 8 bytes for each until the drain.
func (c *counter) count(keys []hop.Key) {
	if c.used < busyRows {
		c.add(keys, 1)
		return
	}
	if c.queues == nil {
		c.queues = new(lanes[hop.Key])
	}
	queues := c.queues
	queues.open()
	for _, k := range keys {
		*queues.claim(uint(uint64(k^k>>32) * 0xC2B2AE3D27D4EB4F >> (64 - laneBits))) = k
	}
}

// queueRoom returns for how many flows the queues have memory.
func (c *counter) queueRoom() int {
	if c.queues == nil {
		return 0
	}
	return cap(c.queues.items) + len(c.queues.stage)
}

// drainQueues appends the sums of the queues to dst, and empties them. Sum is its memory.
func (c *counter) drainQueues(dst []cell, sum *counter) []cell {
	if c.queues == nil {
		return dst
	}
	for lane := range laneCount {
		for keys := range c.queues.of(lane) {
			sum.reserve(len(keys), sparse)
			sum.put(keys, 1)
		}
		dst = sum.drain(dst)
	}
	c.queues.reset()
	return dst
}

func (c *counter) resize(size int) {
	old := c.cells
	c.cells, c.used = platform.MakeTable[cell](size), 0
	for _, r := range old {
		if r.flows != 0 {
			c.put([]hop.Key{^r.key}, r.flows)
		}
	}
}

// drain appends the rows that are not zero to dst, and empties the counter.
func (c *counter) drain(dst []cell) []cell {
	n := len(dst)
	dst = slices.Grow(dst, c.used+1)[:n+c.used+1]
	for _, r := range c.cells {
		dst[n] = cell{^r.key, r.flows}
		if r.flows != 0 {
			n++
		}
	}
	if len(c.cells) > 32*c.used {
		c.cells = platform.MakeTable[cell](len(c.cells) / 2)
	} else {
		clear(c.cells)
	}
	c.used = 0
	return dst[:n]
}

package join

import (
	"iter"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/wire"
)

const (
	// chunkFlows is how many flows are joined at a time. They and the cache lines that
	// they fetch, 22 KiB in all, stay in the first-level cache until they are used.
	chunkFlows = 256

	// A grid has 2^stripeBits rows and as many columns. With 350,000 addresses, one of
	// them needs 440 KB of the table.
	stripeBits = 4
	stripes    = 1 << stripeBits
	// Fewer flows than tiledFlows would share few cache lines, so they all go in one tile.
	tiledFlows = 1 << 15
)

// A grid holds a block's flows in tiles: the row is the stripe of the table that has
// the source, and the column the one that has the destination. Sources are looked up
// row by row and destinations column by column, so each stripe is fetched once and then
// stays in the processor's cache. The same goes for the buckets of the index.
type grid struct {
	tiles [stripes * stripes]tile
	// lastTile is the number of the last tile in use, and so a mask.
	lastTile uint32
	// pool is the memory of all chunks, of which taken flows' worth is in use.
	pool  []flow
	taken int
}

// A tile is some full chunks, and the first used flows of one more.
type tile struct {
	full []*[chunkFlows]flow
	last *[chunkFlows]flow
	used int
}

// reset empties the grid, and makes room for n flows.
func (g *grid) reset(n int) {
	if g.lastTile = 0; n >= tiledFlows {
		g.lastTile = uint32(len(g.tiles) - 1)
	}
	if need := n + int(g.lastTile+1)*chunkFlows; len(g.pool) < need {
		g.pool = platform.MakeTable[flow](need + need/8)
	}
	for i := range g.tiles {
		clear(g.tiles[i].full)
		g.tiles[i] = tile{full: g.tiles[i].full[:0], used: chunkFlows}
	}
	g.taken = 0
}

// tileOf returns the tile for a flow whose addresses have the given identities.
func (g *grid) tileOf(src, dst slot) *tile {
	return &g.tiles[(src.hash()>>(32-stripeBits)*stripes+dst.hash()>>(32-stripeBits))&g.lastTile]
}

// next returns the place for one more flow in t.
func (g *grid) next(t *tile) *flow {
	if t.used == chunkFlows {
		g.extend(t)
	}
	t.used++
	return &t.last[uint8(t.used-1)]
}

//go:noinline
func (g *grid) extend(t *tile) {
	if t.last != nil {
		t.full = append(t.full, t.last)
	}
	t.last, t.used = (*[chunkFlows]flow)(g.pool[g.taken:]), 0
	g.taken += chunkFlows
	platform.Warm(t.last[:])
}

// add takes the batch that c has open.
func (g *grid) add(c *wire.Columns, wide *wideAddrs) {
	times := c.Times()
	ports := c.DstPorts()[:len(times)]
	if srcs, dsts, ok := c.IPv4(); ok {
		srcs, dsts = srcs[:len(times)], dsts[:len(times)]
		for i, t := range times {
			src, dst := srcs[i], dsts[i]
			g.next(g.tileOf(slot(src), slot(dst))).set(t, src, dst, ports[i])
		}
		return
	}
	srcs, dsts := c.Srcs(), c.Dsts()
	for i, t := range times {
		wide.fill(g.next(g.tileOf(identify(&srcs[i]), identify(&dsts[i]))), t, &srcs[i], &dsts[i], ports[i])
	}
}

// stripe yields the flows that have one end in stripe s.
func (g *grid) stripe(e end, s int) iter.Seq[[]flow] {
	return func(yield func([]flow) bool) {
		for other := range stripes {
			t := &g.tiles[s*stripes+other]
			if e == destination {
				t = &g.tiles[other*stripes+s]
			}
			for _, chunk := range t.full {
				if !yield(chunk[:]) {
					return
				}
			}
			if t.last != nil && !yield(t.last[:t.used]) {
				return
			}
		}
	}
}

// all yields all the flows.
func (g *grid) all(yield func([]flow) bool) {
	for s := range stripes {
		for chunk := range g.stripe(source, s) {
			if !yield(chunk) {
				return
			}
		}
	}
}

// stripeOf returns the part of a table that stripe s needs, but for a few at its end.
func stripeOf[T any](table []T, s int) []T {
	return table[len(table)*s/stripes : len(table)*(s+1)/stripes]
}

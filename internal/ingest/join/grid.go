package join

import (
	"iter"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

const (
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
	// tiles has each tile's chunks, as ranges of pool.
	tiles [stripes * stripes][][]flow
	// next is the place in pool for each tile's next flow. At the start of a chunk, it says
	// that the tile needs another.
	next [stripes * stripes]uint32
	// lastTile is the number of the last tile in use, and so a mask.
	lastTile uint8
	// pool is the memory of all chunks, of which taken flows' worth is in use.
	pool  []flow
	taken uint32
}

// reset empties the grid, and makes room for n flows.
func (g *grid) reset(n int) {
	g.lastTile, g.taken = 0, 0
	if n >= tiledFlows {
		g.lastTile = uint8(len(g.tiles) - 1)
	}
	if need := n + (int(g.lastTile)+1)*chunkFlows; len(g.pool) < need {
		g.pool = platform.MakeTable[flow](need + need/8)
	}
	for i := range g.tiles {
		clear(g.tiles[i])
		g.tiles[i], g.next[i] = g.tiles[i][:0], 0
	}
}

func (g *grid) add(flows []flow, wide wideAddresses) {
	const shift = 32 - stripeBits
	pool := g.pool
	for i := range flows {
		f := &flows[i]
		src, dst := slot(f.ends[source]), slot(f.ends[destination]&nameMask)
		if len(wide) > 0 {
			src, dst = wide.key(f.ends[source]), wide.key(f.ends[destination])
		}
		tile := uint8(src.hash()>>shift*stripes+dst.hash()>>shift) & g.lastTile
		at := g.next[tile]
		if at%chunkFlows == 0 {
			at = g.extend(tile)
		}
		pool[at], g.next[tile] = *f, at+1
	}
}

// extend gives a tile another chunk, and returns its place.
//
//go:noinline
func (g *grid) extend(tile uint8) uint32 {
	chunk := g.pool[g.taken:][:chunkFlows]
	platform.Warm(chunk)
	g.tiles[tile] = append(g.tiles[tile], chunk)
	g.taken += chunkFlows
	return g.taken - chunkFlows
}

// close ends the adding.
func (g *grid) close() {
	for i, chunks := range g.tiles {
		if used := g.next[i] % chunkFlows; used > 0 {
			chunks[len(chunks)-1] = chunks[len(chunks)-1][:used]
		}
	}
}

// stripe yields the chunks of flows that have one end in stripe s. The caller may shorten them.
func (g *grid) stripe(e end, s int) iter.Seq[*[]flow] {
	return func(yield func(*[]flow) bool) {
		for other := range stripes {
			chunks := g.tiles[s*stripes+other]
			if e == destination {
				chunks = g.tiles[other*stripes+s]
			}
			for i := range chunks {
				if !yield(&chunks[i]) {
					return
				}
			}
		}
	}
}

// stripeOf returns the part of a table that stripe s needs, but for a few at its end.
func stripeOf[T any](table []T, s int) []T {
	return table[len(table)*s/stripes : len(table)*(s+1)/stripes]
}

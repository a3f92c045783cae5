package shard

import (
	"math/bits"
	"slices"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// lockstep is how many of a reading's searches run side by side.
const lockstep = 16

// These find, for each of some sorted rows, how many of the sorted keys are below its own. They
// count where they could branch, since which way a search goes can't be predicted.

// seek walks along the keys from a place, and returns where to go on from. It is for rows that are
// a few keys apart. It goes a block at a time, so that no row waits for the place of the one before.
func seek(places []uint32, keys []hop.Key, at int, rows []hop.Row) int {
	done := seekVectors(places, keys, at&^7, rows) // From the start of a cache line.
	if done > 0 {
		at = int(places[done-1])
	}
	for i := done; i < len(rows); i++ {
		for at+blockKeys <= len(keys) && keys[at+blockKeys-1] < rows[i].Key {
			at += blockKeys
		}
		places[i] = uint32(at)
	}
	refine(places[done:], keys, rows[done:])
	return at
}

// locate runs binary searches side by side. One alone waits for memory at each step.
func locate(places []uint32, keys []hop.Key, rows []hop.Row) {
	clear(places)
	for left := len(keys); left > 0; left /= 2 {
		probes, half := keys[(left-1)/2:], (left+1)/2
		for i := range places {
			places[i] += uint32(half & -below(probes[places[i]], rows[i].Key))
		}
	}
}

// refine is given a place that is less than a block before each.
func refine(places []uint32, keys []hop.Key, rows []hop.Row) {
	for i, start := range places {
		k, block := rows[i].Key, keys[start:]
		if len(block) < blockKeys {
			at, _ := slices.BinarySearch(block, k)
			places[i] += uint32(at)
			continue
		}
		at := 4 * (below(block[3], k) + below(block[7], k) + below(block[11], k))
		places[i] += uint32(at + below(block[at+2], k) + below(block[at+1], k) + below(block[at], k))
	}
}

// below is 1 if a is less than b, and otherwise 0.
func below(a, b hop.Key) int {
	_, borrow := bits.Sub64(uint64(a), uint64(b), 0)
	return int(borrow)
}

package shard

import (
	"math/bits"

	"github.com/leasemap/leasemap/internal/base/hop"
)

// lockstep is how many of a reading's searches run side by side.
const lockstep = 16

// These find, for each of some sorted rows, how many of the sorted keys are below its own. They
// count where they could branch, since which way a search goes can't be predicted.

// seek walks along the keys from a place, and returns the last that it found. It is for rows
// that are a few keys apart.
func seek(places []uint32, keys []hop.Key, at int, rows []hop.Row) int {
	const near = 8
	done := seekVectors(places, keys, at&^7, rows)
	if done > 0 {
		at = int(places[done-1])
	}
	for i := done; i < len(rows); i++ {
		k := rows[i].Key
		for at+near <= len(keys) && keys[at+near-1] < k {
			at += near
		}
		if at+near <= len(keys) {
			at += belowOf4(keys[at:], k) + belowOf4(keys[at+4:], k)
		}
		for at < len(keys) && keys[at] < k {
			at++
		}
		places[i] = uint32(at)
	}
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

// refine is given the start of the block that each place is in.
func refine(places []uint32, keys []hop.Key, rows []hop.Row) {
	for i, start := range places {
		k, block := rows[i].Key, keys[start:]
		if len(block) < blockKeys {
			seek(places[i:], keys, int(start), rows[i:])
			return
		}
		at := 4 * (below(block[3], k) + below(block[7], k) + below(block[11], k))
		places[i] = start + uint32(at+belowOf4(block[at:], k))
	}
}

func belowOf4(keys []hop.Key, k hop.Key) int {
	return below(keys[3], k) + below(keys[2], k) + below(keys[1], k) + below(keys[0], k)
}

// below is 1 if a is less than b, and otherwise 0.
func below(a, b hop.Key) int {
	_, borrow := bits.Sub64(uint64(a), uint64(b), 0)
	return int(borrow)
}

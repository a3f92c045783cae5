package hop

import (
	"encoding/binary"
	"math"

	"github.com/leasemap/leasemap/internal/base/packed"
)

// A Layout says over how many shards each window's hops are hashed. Shards are added for
// windows that have no flows yet, so no row ever moves. The first Era starts at window 0,
// and each later one has more shards. A Layout is never changed in place.
type Layout []Era

// An Era is the windows from From until the next Era.
type Era struct {
	_      struct{} `cbor:",toarray"`
	From   Window
	Shards int
}

// NewLayout returns the layout of a cluster that has always had that many shards.
func NewLayout(shards int) Layout { return Layout{{Shards: shards}} }

// At returns the number of shards that share window w, or 0 if l is empty.
func (l Layout) At(w Window) (shards int) {
	for _, era := range l {
		if era.From <= max(w, 0) {
			shards = era.Shards
		}
	}
	return shards
}

// Since returns the first window of w's era. The shards that share w have shared all from then on.
func (l Layout) Since(w Window) (from Window) {
	for _, era := range l {
		if era.From <= w {
			from = era.From
		}
	}
	return from
}

// Shards returns how many there are in all.
func (l Layout) Shards() int { return l.At(math.MaxInt64) }

// UpTo returns the layout as it was when there were at most that many shards.
func (l Layout) UpTo(shards int) Layout {
	for len(l) > 0 && l.Shards() > shards {
		l = l[: len(l)-1 : len(l)-1]
	}
	return l
}

// Start returns the first window that a shard has rows of. It is past all others for a
// shard that l has yet to include, and 0 if l is empty.
func (l Layout) Start(shard int) Window {
	start := Window(0)
	for _, era := range l {
		if start = Forever.Window(); shard < era.Shards {
			return era.From
		}
	}
	return start
}

func (l Layout) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(l)))
	for _, era := range l {
		dst = packed.Append(dst, uint64(era.From), uint64(era.Shards))
	}
	return dst
}

func readLayout(r *packed.Reader, dst Layout) Layout {
	for range r.Count(2) {
		dst = append(dst, Era{From: Window(r.Uint()), Shards: int(uint16(r.Uint()))})
	}
	return dst
}

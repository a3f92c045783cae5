// Package piece carries an entry of any size through a replicated log. A large one is
// stored as several pieces, and takes effect whole when the last is applied.
package piece

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/base/packed"
)

const (
	// maxBytes is the most of an entry that one piece holds. It is more than a step of a
	// healthy cluster needs, and leaves a group's 64 MiB of proposals room for other work.
	maxBytes = 4 << 20
	// marker is a piece's first byte. No other entry may start with it.
	marker = 0xff
)

var errMalformed = errors.New("malformed piece of an entry")

// Split returns the entries to store in place of entry, in order. Senders that may be
// sending to one log at the same time must have different numbers.
func Split(sender uint16, entry []byte) [][]byte {
	if len(entry) <= maxBytes {
		return [][]byte{entry}
	}
	var pieces [][]byte
	sum, count := xxhash.Sum64(entry), (len(entry)+maxBytes-1)/maxBytes
	for data := range slices.Chunk(entry, maxBytes) {
		header := packed.Append([]byte{marker}, uint64(sender), sum, uint64(len(pieces)), uint64(count))
		pieces = append(pieces, append(header, data...))
	}
	return pieces
}

// Send submits each piece once the one before it is stored. Done gets the first error,
// or the result of the last piece.
func Send(pieces [][]byte, submit func([]byte, func([]byte, error)), done func([]byte, error)) {
	submit(pieces[0], func(result []byte, err error) {
		if err != nil || len(pieces) == 1 {
			done(result, err)
			return
		}
		Send(pieces[1:], submit, done)
	})
}

// A Joiner has the first pieces of at most one entry for each sender. It is part of a
// replicated state, so snapshots must include it. The zero Joiner is empty.
type Joiner map[uint16]unfinished

type unfinished struct {
	Sum    uint64
	Pieces [][]byte
}

// Add takes a committed entry, which it may keep, and returns what to apply: the entry
// itself if it is no piece, the whole that it completes, or nil.
//
// A piece that is repeated or out of turn is ignored, so a sender may always start
// again. The first piece of another entry replaces what that sender left unfinished.
func (j *Joiner) Add(entry []byte) ([]byte, error) {
	if len(entry) == 0 {
		return nil, errMalformed
	}
	if entry[0] != marker {
		return entry, nil
	}
	r := packed.Reader{Rest: entry[1:]}
	number, sum, index, count := r.Uint(), r.Uint(), r.Uint(), r.Uint()
	if len(r.Rest) == 0 || number > math.MaxUint16 || index >= count {
		return nil, errMalformed
	}
	sender := uint16(number)
	u := (*j)[sender]
	if u.Sum != sum {
		u = unfinished{Sum: sum}
	}
	if index != uint64(len(u.Pieces)) {
		return nil, nil
	}
	if u.Pieces = append(u.Pieces, r.Rest); index+1 < count {
		if *j == nil {
			*j = Joiner{}
		}
		(*j)[sender] = u
		return nil, nil
	}
	j.Forget(sender)
	whole := slices.Concat(u.Pieces...)
	if xxhash.Sum64(whole) != sum {
		return nil, errMalformed
	}
	return whole, nil
}

// Forget frees what a sender left unfinished, once it has gone on to something else.
func (j *Joiner) Forget(sender uint16) { delete(*j, sender) }

// Clone returns a copy that later entries do not change. It can only be encoded.
func (j *Joiner) Clone() Joiner { return maps.Clone(*j) }

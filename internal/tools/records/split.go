package records

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// EachFlow visits a file's flows in the file's order, with the scope of each. A flow is valid during its visit.
func (s *Set) EachFlow(ctx context.Context, f *File, visit func(*wire.Flow, wire.Scope)) error {
	return eachRecord(ctx, s, f, s.Flows, visit)
}

func eachRecord[R any](ctx context.Context, s *Set, f *File, read func([]R, *Batch) ([]R, error), visit func(*R, wire.Scope)) (err error) {
	var all []R
	for _, b := range f.Batches {
		if all, err = read(all[:0], b); err == nil {
			err = putInFileOrder(s, all, b)
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
		for i := range all {
			visit(&all[i], b.Scope)
		}
	}
	return nil
}

// placesOf returns the index of each of a batch's flows in the order of their times, in 2 bytes. It is nil if they are in that order.
func placesOf(flows []wire.Flow) (places []byte) {
	if slices.IsSortedFunc(flows, func(a, b wire.Flow) int { return cmp.Compare(a.Time, b.Time) }) {
		return nil
	}
	order := make([]uint16, len(flows))
	for i := range order {
		order[i] = uint16(i)
	}
	slices.SortFunc(order, func(a, b uint16) int { return cmp.Or(cmp.Compare(flows[a].Time, flows[b].Time), cmp.Compare(a, b)) })
	places, _ = binary.Append(nil, binary.LittleEndian, order)
	return places
}

// putInFileOrder reorders the records of a batch.
func putInFileOrder[R any](s *Set, all []R, b *Batch) error {
	if b.places.size == 0 {
		return nil
	}
	places, err := s.get(b.places)
	if err != nil {
		return err
	}
	for i, record := range slices.Clone(all) {
		all[binary.LittleEndian.Uint16(places[2*i:])] = record
	}
	return nil
}

// Split deals a file's flows out by their keys, which it returns in the order in which they came.
// Each part has the ID and the batches that a file of just its flows would have.
func Split[K comparable](ctx context.Context, s *Set, f *File, keyOf func(*wire.Flow, wire.Scope) K) (keys []K, parts []*File, err error) {
	collectors := map[K]*collector{}
	partOf := func(flow *wire.Flow, scope wire.Scope) *collector {
		key := keyOf(flow, scope)
		if collectors[key] == nil {
			keys, collectors[key] = append(keys, key), newCollector(s, f.Name)
		}
		return collectors[key]
	}
	if len(f.Batches) > 0 && f.Batches[0].Logged {
		err = s.eachRequest(ctx, f, func(r *wire.Request, scope wire.Scope) { partOf(new(standIn(r)), scope).addLogged(scope, r) })
	} else {
		err = s.EachFlow(ctx, f, func(flow *wire.Flow, scope wire.Scope) { partOf(flow, scope).addFlows(scope, []wire.Flow{*flow}) })
	}
	for _, key := range keys {
		parts, err = append(parts, collectors[key].file), cmp.Or(err, collectors[key].seal())
	}
	return keys, parts, err
}

// A Digest works out the ID of a file of one scope, as that file grows. The zero Digest has no flows.
type Digest struct {
	// Flows counts those added.
	Flows   int
	hash    hash.Hash
	scratch []byte
}

// Add appends a flow.
func (d *Digest) Add(flow *wire.Flow) {
	if d.Flows++; d.hash == nil {
		d.hash = sha256.New()
	}
	d.scratch = AppendForHash(d.scratch[:0], []wire.Flow{*flow})
	d.hash.Write(d.scratch)
}

// ID returns that of the flows so far, of which there must be some.
func (d *Digest) ID(scope wire.Scope) string {
	ended, _ := d.hash.(hash.Cloner).Clone() // SHA-256 can always be cloned.
	ended.Write([]byte(scope))
	return hex.EncodeToString(ended.Sum(nil)[:idBytes])
}

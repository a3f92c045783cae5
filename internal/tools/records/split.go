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
	return s.EachRow(ctx, f, func(flow *wire.Flow, scope wire.Scope, _ Position) { visit(flow, scope) })
}

// EachRow is EachFlow with positions.
func (s *Set) EachRow(ctx context.Context, f *File, visit func(*wire.Flow, wire.Scope, Position)) (err error) {
	var flows []wire.Flow
	for _, b := range f.Batches {
		if flows, err = s.flowsAt(flows[:0], b.extent); err == nil {
			flows, err = inFileOrder(s, b, flows)
		}
		positions, positionsErr := s.get(b.positions)
		if err = cmp.Or(err, positionsErr, context.Cause(ctx)); err != nil {
			return err
		}
		at := Position{Row: b.rows.Start - 1}
		for i := range flows {
			at, positions = cutPosition(positions, at)
			visit(&flows[i], b.Scope, at)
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

// inFileOrder returns the flows or the requests that were read from a batch, in the order of their rows.
func inFileOrder[R any](s *Set, b *Batch, all []R) ([]R, error) {
	places, err := s.get(b.places)
	if err != nil || len(places) == 0 {
		return all, err
	}
	for i, record := range slices.Clone(all) {
		all[binary.LittleEndian.Uint16(places[2*i:])] = record
	}
	return all, nil
}

// Split deals a file's flows out by their keys, which it returns in the order in which they came.
// Each part has the ID and the batches that a file of just its flows would have, and they keep their positions. keyOf may change
// a flow, unless it stands in for a request, which goes with it.
func Split[K comparable](ctx context.Context, s *Set, f *File, keyOf func(*wire.Flow, wire.Scope, Position) K) (keys []K, parts []*File, err error) {
	collectors := map[K]*collector{}
	for i := 0; i < len(f.Batches) && err == nil; i++ {
		var requests []wire.Request
		if b := f.Batches[i]; b.Logged {
			if requests, err = s.Requests(nil, b); err == nil {
				requests, err = inFileOrder(s, b, requests)
			}
		}
		if err != nil {
			break
		}
		err = s.EachRow(ctx, &File{Batches: f.Batches[i : i+1]}, func(flow *wire.Flow, scope wire.Scope, at Position) {
			key := keyOf(flow, scope, at)
			if collectors[key] == nil {
				keys, collectors[key] = append(keys, key), newCollector(s, f.Name)
			}
			part := collectors[key].stream(scope)
			if len(requests) > 0 {
				part.logged, requests = append(part.logged, requests[0]), requests[1:]
			}
			collectors[key].addAt(part, flow, at)
		})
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

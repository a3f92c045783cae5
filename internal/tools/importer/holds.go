package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// holdWord parts a flow hold's name. Before it is the lease hold's, and after it the opening that is all of a stream.
const holdWord = "-hold-"

// streamsOf parts a file's batches by scope. Each such stream grows only at its end when the file does.
func streamsOf(f *records.File) (streams [][]*records.Batch) {
	for i, b := range f.Batches {
		if i == 0 || b.Scope != f.Batches[i-1].Scope {
			streams = append(streams, nil)
		}
		streams[len(streams)-1] = append(streams[len(streams)-1], b)
	}
	return streams
}

// openings returns a name for a stream's first so many flows, for each of the ascending counts that it
// exceeds, and then one for all of them.
func (im *importer) openings(stream []*records.Batch, counts []int) (names []string, err error) {
	total := 0
	for _, b := range stream {
		total += b.Flows
	}
	shorter, _ := slices.BinarySearch(counts, total)
	counts = append(counts[:shorter:shorter], total)
	var flows []wire.Flow
	var data []byte
	digest, n := xxhash.New(), 0
	for _, b := range stream {
		if flows, err = im.set.Flows(flows[:0], b); err != nil {
			return nil, err
		}
		scope, _ := b.Scope.API()
		for i := 0; i < len(flows) && len(counts) > 0; i++ {
			data = append(records.AppendForHash(data[:0], flows[i:i+1]), networkOf(&flows[i], scope)...)
			_, _ = digest.Write(data)
			if n++; n == counts[0] {
				names, counts = append(names, fmt.Sprintf("%d-%016x", n, digest.Sum64())), counts[1:]
			}
		}
	}
	return names, nil
}

// openingsOf returns the openings that a file's own holds are named after, and all of those whose holds it may end.
func (im *importer) openingsOf(f *records.File, counts []int) (held, all []string, err error) {
	if len(f.Batches) == 0 {
		return nil, nil, nil
	}
	// Joined captures are held one by one, so that more may join them, unless they don't stand for all its flows.
	whole := len(f.Parts) == 0 || f.Mixed || slices.ContainsFunc(f.Parts, func(p *records.File) bool { return p.Flows == 0 })
	for _, part := range withParts(f) {
		for _, stream := range streamsOf(part) {
			names, err := im.openings(stream, counts)
			if err != nil {
				return nil, nil, err
			}
			if all = append(all, names...); im.leaseSource != "" && whole == (part == f) {
				held = append(held, names[len(names)-1])
			}
		}
	}
	return held, all, nil
}

// findHolds names the holds for each file's windows while the events go, and finds those of earlier attempts
// that this import may end. It must have all of a hold's flows: that very stream, or the stream grown.
func (im *importer) findHolds(context.Context) error {
	earlier, counts := map[string][]string{}, map[int]bool{}
	for _, name := range im.earlier.Sources {
		_, opening, _ := strings.Cut(name, holdWord)
		count, _, _ := strings.Cut(opening, "-")
		if n, err := strconv.Atoi(count); err == nil && n > 0 {
			earlier[opening], counts[n] = append(earlier[opening], name), true
		}
	}
	if im.leaseSource == "" && len(earlier) == 0 {
		return nil
	}
	lengths := slices.Sorted(maps.Keys(counts))
	own, left := map[string]int64{}, map[string]bool{}
	for _, f := range im.files {
		held, all, err := im.openingsOf(f, lengths)
		if err != nil {
			return err
		}
		for _, opening := range held {
			name := im.leaseSource + holdWord + opening
			own[name] = min(watchingSince(f), cmp.Or(own[name], math.MaxInt64))
			im.heldBefore = im.heldBefore || f.LastSeen == 0 && !im.begun(f.ID) && slices.Contains(im.earlier.Sources, name)
		}
		for _, opening := range all {
			for _, name := range earlier[opening] {
				left[name] = true
				im.heldBefore = im.heldBefore || strings.HasPrefix(name, im.leaseSource+holdWord) && slices.Contains(im.earlier.Sources, im.leaseSource)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(own)) {
		im.holds = append(im.holds, source{name: name, watchingSince: own[name]})
		delete(left, name)
	}
	for _, name := range slices.Sorted(maps.Keys(left)) {
		im.leftHolds = append(im.leftHolds, source{name: name})
	}
	return nil
}

// withEarlierHolds makes a refusal [Unfinished] if an earlier attempt with these files may still hold the windows.
func (im *importer) withEarlierHolds(refusal error) error {
	held := im.heldBefore
	marks, _ := im.earlierMarks()
	for _, m := range marks {
		held = held || im.hasFile(m.id) && !im.begun(m.id)
	}
	if !held {
		return refusal
	}
	left := &Unfinished{Err: refusal, FlowSources: im.knownSources()}
	if slices.Contains(im.earlier.Sources, im.leaseSource) {
		left.LeaseSource = im.leaseSource
	}
	return left
}

func (im *importer) holdFlows(ctx context.Context) error {
	im.sources = append(im.sources, im.holds...)
	return im.state(ctx, im.holds, wire.Header{CompleteBefore: im.holdAt})
}

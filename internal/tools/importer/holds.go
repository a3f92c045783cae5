package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// holdWord parts a flow hold's name. Before it is the lease hold's, and after it the opening that is a whole file.
const holdWord = "-hold-"

// openings returns a name for a file's first so many flows, for each of the ascending counts that it reaches.
func (im *importer) openings(f *records.File, counts []int) (names []string, err error) {
	var flows []wire.Flow
	var data []byte
	digest, n := xxhash.New(), 0
	for _, b := range f.Batches {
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

// findHolds names a hold for each file's windows while the events go, and finds those of earlier attempts
// that this import may end. It must have all of a hold's flows: that very file, or the file grown.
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
	for _, f := range im.files {
		flows := 0
		for _, b := range f.Batches {
			flows += b.Flows
		}
		if flows == 0 {
			continue
		}
		shorter, _ := slices.BinarySearch(lengths, flows)
		names, err := im.openings(f, append(lengths[:shorter:shorter], flows))
		if err != nil {
			return err
		}
		own := im.leaseSource + holdWord + names[len(names)-1]
		if im.leaseSource != "" {
			im.holds = append(im.holds, source{name: own, watchingSince: watchingSince(f)})
		}
		for _, opening := range names {
			for _, name := range earlier[opening] {
				if name != own {
					im.leftHolds = append(im.leftHolds, source{name: name})
				}
			}
		}
	}
	return nil
}

func (im *importer) holdFlows(ctx context.Context) error {
	im.sources = append(im.sources, im.holds...)
	return im.state(ctx, im.holds, wire.Header{CompleteBefore: im.holdAt})
}

package importer

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

func bareSum(flow *wire.Flow) uint64 {
	var room [64]byte
	return xxhash.Sum64(records.AppendForHash(room[:0], []wire.Flow{*flow}))
}

// checkOtherRanges refuses a file that is another with a local range more or less, which moves flows
// between its network and the shared one. That takes one such sample with a source port, or else all of them.
func (im *importer) checkOtherRanges(ctx context.Context, f *records.File, marks []mark) error {
	if !slices.ContainsFunc(f.Batches, func(b *records.Batch) bool { return b.Scope != "" }) &&
		!slices.ContainsFunc(marks, func(m mark) bool { return m.Samples != m.Bare }) {
		return nil
	}
	type sample struct{ mark, i int }
	sampled := map[uint64][]sample{}
	for at := range marks {
		for i, sum := range marks[at].Bare {
			sampled[sum] = append(sampled[sum], sample{at, i})
		}
	}
	matches := make([]struct {
		found           [samples]bool
		moved, withPort bool
	}, len(marks))
	if err := im.eachFlow(ctx, f, func(flow *wire.Flow, network string, sum uint64) {
		for _, s := range sampled[bareSum(flow)] {
			m, match := &marks[s.mark], &matches[s.mark]
			moved := (network == "") != (m.Samples[s.i] == m.Bare[s.i])
			match.found[s.i] = match.found[s.i] || moved || sum == m.Samples[s.i]
			match.moved, match.withPort = match.moved || moved, match.withPort || moved && flow.SrcPort != 0
		}
	}); err != nil {
		return err
	}
	for at, match := range matches {
		if match.withPort || match.moved && !slices.Contains(match.found[:], false) {
			return mayRepeat(f, marks[at].title(), "they have equal rows, which only one of them puts in a network's local ranges")
		}
	}
	return nil
}

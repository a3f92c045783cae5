package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// This file has the cases in which a file may repeat another's flows, and nothing proves it. Such a
// file is refused unless its user knows better.

var errMayRepeat = errors.New("if it has other calls, give --distinct")

func mayRepeat(f *records.File, other, why string) error {
	return fmt.Errorf("%s may repeat flows of %s, and those would count twice: %s. Give each line only once, or %w", f.Name, other, why, errMayRepeat)
}

// checkDoubts holds a file, or a capture that is joined in it, against the other files' marks.
func (im *importer) checkDoubts(ctx context.Context, f *records.File, marks []mark, found map[uint64]*sighting) error {
	if err := im.checkOtherRanges(ctx, f, marks); err != nil {
		return err
	}
	first, last := spanOf(f)
	var suspects []*mark
	for i := range marks {
		m := &marks[i]
		if s := m.likeness(found, first, last); s != nil {
			if err := im.doubt(ctx, f, m, s.Time%1e9 == 0); err != nil {
				return err
			}
		} else if m.endIn(found) != nil {
			suspects = append(suspects, m)
		}
	}
	suspects, err := im.possibleOrigins(ctx, f, suspects)
	for _, m := range suspects {
		if err == nil {
			err = im.doubt(ctx, f, m, m.endIn(found).Time%1e9 == 0)
		}
	}
	if err != nil {
		return err
	}
	if err := im.checkExcerpt(ctx, f, marks); err != nil {
		return err
	}
	return im.checkMixed(ctx, f, marks)
}

// checkExcerpt refuses a file with flows that could still count, unless no earlier file can have one of those.
func (im *importer) checkExcerpt(ctx context.Context, f *records.File, marks []mark) error {
	first, last := spanOf(f)
	marks = slices.DeleteFunc(slices.Clone(marks), func(m mark) bool { return m.file != nil || m.First > last || m.Last < windowStart(first) })
	if len(marks) == 0 {
		return nil
	}
	var origin *mark
	isNew, open := false, im.finalBefore()
	err := im.eachFlow(ctx, f, func(flow *wire.Flow, network string, sum uint64) {
		if isNew || flow.Time < open {
			return
		}
		t, earliest := traceOf(flow, network, sum), flow.Time
		// A capture dates a flow by its first event in the window, and a longer one may have an earlier event.
		if f.LastSeen != 0 && windowStart(flow.Time) == windowStart(f.FirstSeen) {
			t.flow.rank, t.port, earliest = 0, 0, windowStart(flow.Time)
		}
		for i := range marks {
			if m := &marks[i]; m.First <= flow.Time && earliest <= m.Last && !m.Sketch.lacks(t) {
				origin = m
				return
			}
		}
		isNew = true
	})
	if err != nil || isNew || origin == nil {
		return err
	}
	return im.doubt(ctx, f, origin, false)
}

// sampleHolders has the files of this import that have each sampled flow, to a fraction of a second.
type sampleHolders map[uint64][]*records.File

func (h sampleHolders) add(f *records.File, found map[uint64]*sighting) {
	for sum, s := range found {
		if s.Time%1e9 != 0 {
			h[sum] = append(h[sum], f)
		}
	}
}

// checkScattered refuses a new file of this import if the others, between them, have all that its mark samples.
func (h sampleHolders) checkScattered(marks []mark, checked map[string]bool) error {
	for _, m := range marks {
		var others []*records.File
		for _, sum := range m.Samples {
			if i := slices.IndexFunc(h[sum], func(f *records.File) bool { return f.ID != m.id }); i >= 0 {
				others = append(others, h[sum][i])
			}
		}
		if len(others) == samples && m.file != nil && !checked[m.id] {
			return mayRepeat(m.file, others[0].Name, "they have equal rows, and no source ports to tell calls apart")
		}
	}
	return nil
}

// doubt refuses a file. But rows with whole seconds are often equal by chance, so then two files that
// are both at hand are compared in full.
func (im *importer) doubt(ctx context.Context, f *records.File, m *mark, wholeSeconds bool) error {
	if m.file == nil {
		return mayRepeat(f, m.title(), "their times overlap, and the cluster keeps too little of that file to tell them apart")
	}
	if wholeSeconds {
		if differ, err := im.eachHasMore(ctx, f, m.file); differ || err != nil {
			return err
		}
	}
	return mayRepeat(f, m.title(), "they have equal rows, and no source ports to tell calls apart")
}

// likeness returns a flow that a file shares with the marked one, if it has all that are sampled, or
// if both begin or end with it, to a fraction of a second.
func (m *mark) likeness(found map[uint64]*sighting, first, last int64) *sighting {
	for i, end := range [...]int64{earliest: first, latest: last} {
		if s := found[m.Samples[i]]; s != nil && s.Time == end && end%1e9 != 0 {
			return s
		}
	}
	if slices.ContainsFunc(m.Samples[:], func(sum uint64) bool { return found[sum] == nil }) {
		return nil
	}
	return found[m.Samples[latest]]
}

// endIn returns the marked file's last or first flow, if it was found.
func (m *mark) endIn(found map[uint64]*sighting) *sighting {
	if s := found[m.Samples[latest]]; s != nil {
		return s
	}
	return found[m.Samples[earliest]]
}

// possibleOrigins returns the marked files that may have every flow that f has in their time, if any of
// those could still count. The instant at which one file goes on from another is no time of both.
func (im *importer) possibleOrigins(ctx context.Context, f *records.File, suspects []*mark) ([]*mark, error) {
	if len(suspects) == 0 {
		return nil, nil
	}
	counts, open := map[*mark]bool{}, im.finalBefore()
	err := im.eachFlow(ctx, f, func(flow *wire.Flow, network string, sum uint64) {
		suspects = slices.DeleteFunc(suspects, func(m *mark) bool {
			if flow.Time <= m.First || flow.Time >= m.Last {
				return false
			}
			counts[m] = counts[m] || flow.Time >= open
			return m.Sketch.lacks(traceOf(flow, network, sum))
		})
	})
	return slices.DeleteFunc(suspects, func(m *mark) bool { return !counts[m] }), err
}

// eachHasMore reports whether each file has a flow more often than the other, within the time of both.
// Then they are not stretches of one log, and neither is an excerpt of the other.
func (im *importer) eachHasMore(ctx context.Context, a, b *records.File) (bool, error) {
	aFirst, aLast := spanOf(a)
	bFirst, bLast := spanOf(b)
	balances := make([]int64, 1<<16)
	for f, weight := range map[*records.File]int64{a: 1, b: -1} {
		if err := im.eachFlow(ctx, f, func(flow *wire.Flow, _ string, sum uint64) {
			if max(aFirst, bFirst) < flow.Time && flow.Time < min(aLast, bLast) {
				balances[uint16(sum)] += weight
			}
		}); err != nil {
			return false, err
		}
	}
	return slices.Min(balances) < 0 && slices.Max(balances) > 0, nil
}

// checkUnmarked refuses a file that shares open time with one that left no mark, as up to release
// 0.4.0. It may be that very file, read otherwise now.
func (im *importer) checkUnmarked(ctx context.Context, f *records.File, marked map[string]bool) error {
	first, last := spanOf(f)
	for _, name := range slices.Sorted(maps.Keys(im.earlier.Stored)) {
		times := im.earlier.Stored[name]
		from, newest := max(times.From.UnixNano(), im.finalBefore()), times.Newest.UnixNano()
		if marked[idOf(name)] || from > min(last, newest) || first > newest {
			continue
		}
		// A file of one window may be of one instant.
		shares, brief := last == newest, windowStart(newest) == times.From.UnixNano()
		if err := im.eachFlow(ctx, f, func(flow *wire.Flow, _ string, _ uint64) {
			shares = shares || from <= flow.Time && flow.Time < newest || brief && flow.Time == newest
		}); err != nil {
			return err
		}
		if shares {
			return mayRepeat(f, "a file that an earlier release imported", "both have flows up to "+time.Unix(0, min(last, newest)).UTC().Format(time.RFC3339)+
				", and the cluster keeps nothing of that file to tell them apart")
		}
	}
	return nil
}

func spanOf(f *records.File) (first, last int64) {
	from, to := records.FlowSpan(f)
	return from.UnixNano(), to.UnixNano()
}

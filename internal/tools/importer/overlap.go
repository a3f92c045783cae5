package importer

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// The flows of a file that its mark samples. The last two have the least fingerprints.
const (
	earliest = iota
	latest
	chance
	samples = chance + 2
)

// A mark is what a cluster keeps of a file, as the name of a source, so that a later import can
// tell that its own file is that one grown, sorted or cut. It holds the fingerprints of a few flows.
type mark struct {
	id      string
	flows   int
	samples [samples]uint64
	// file is set if the mark is of this import.
	file *records.File
}

const markWord = "has"

func (m *mark) name() string {
	data, _ := binary.Append(nil, binary.LittleEndian, m.samples)
	return fmt.Sprintf("%s%s-%s-%d-%s", api.ImportPrefix, m.id, markWord, m.flows, base64.RawURLEncoding.EncodeToString(data))
}

func parseMark(name string) (m mark, ok bool) {
	parts := strings.SplitN(strings.TrimPrefix(name, api.ImportPrefix), "-", 4)
	if len(parts) < 4 || parts[1] != markWord {
		return m, false
	}
	m.id = parts[0]
	m.flows, _ = strconv.Atoi(parts[2])
	data, _ := base64.RawURLEncoding.DecodeString(parts[3])
	_, err := binary.Decode(data, binary.LittleEndian, &m.samples)
	return m, err == nil
}

// eachFlow visits the flows that the cluster would take of a file, with their fingerprints.
func (im *importer) eachFlow(ctx context.Context, f *records.File, expiredBefore int64, visit func(*wire.Flow, uint64)) (err error) {
	var flows []wire.Flow
	var data []byte
	for _, b := range f.Batches {
		if flows, err = im.set.Flows(flows[:0], b); err != nil {
			return err
		}
		if slices.ContainsFunc(flows, func(f wire.Flow) bool { return f.Time < expiredBefore }) {
			continue
		}
		for i := range flows {
			flows[i].Failed = false // A longer capture may judge a call otherwise.
			data = append(records.AppendForHash(data[:0], flows[i:i+1]), b.Scope...)
			visit(&flows[i], xxhash.Sum64(data))
		}
	}
	return context.Cause(ctx)
}

func (im *importer) markOf(ctx context.Context, f *records.File, expiredBefore int64) (mark, error) {
	m := mark{id: f.ID, file: f}
	var first, last int64
	err := im.eachFlow(ctx, f, expiredBefore, func(flow *wire.Flow, sum uint64) {
		s := &m.samples
		if m.flows++; m.flows == 1 {
			*s, first, last = [samples]uint64{sum, sum, sum, sum}, flow.Time, flow.Time
		}
		if flow.Time < first {
			s[earliest], first = sum, flow.Time
		}
		if flow.Time >= last {
			s[latest], last = sum, flow.Time
		}
		if sum < s[chance] {
			s[chance], s[chance+1] = sum, s[chance]
		} else if sum != s[chance] && (sum < s[chance+1] || s[chance] == s[chance+1]) {
			s[chance+1] = sum
		}
	})
	return m, err
}

// sharedWith returns a flow that shows a file, with flows from first to last, to repeat some of the
// marked one's. Found has those of its flows that any mark samples.
//
// Distinct calls give equal rows if those have no source port, or in the instant at which a log was
// cut in two. So a single sample counts only with a port, where the two files' times overlap.
func (m *mark) sharedWith(found map[uint64]wire.Flow, first, last int64) (_ wire.Flow, ok bool) {
	all := true
	for i, sum := range m.samples {
		flow, has := found[sum]
		if has && flow.SrcPort != 0 && (i == earliest || flow.Time > first) && (i == latest || flow.Time < last) {
			return flow, true
		}
		all = all && has
	}
	return found[m.samples[latest]], all
}

// checkOverlap refuses a file that shares flows with another, of this import or an earlier one.
// A cluster knows only whole files again, and would count those flows twice.
func (im *importer) checkOverlap(ctx context.Context) error {
	expiredBefore, marks := im.expiredBefore(), map[string]mark{}
	for _, name := range im.earlier.Sources {
		if m, ok := parseMark(name); ok {
			marks[m.id] = m
		}
	}
	for _, f := range im.set.Files {
		m, err := im.markOf(ctx, f, expiredBefore)
		if err != nil {
			return err
		}
		if m.flows > 0 {
			marks[m.id] = m
			im.marks = append(im.marks, source{name: m.name(), watchingSince: watchingSince(f)})
		}
	}
	sampled, ids := map[uint64]bool{}, slices.Sorted(maps.Keys(marks))
	for _, m := range marks {
		for _, sum := range m.samples {
			sampled[sum] = true
		}
	}
	for _, f := range im.set.Files {
		found := map[uint64]wire.Flow{}
		if err := im.eachFlow(ctx, f, expiredBefore, func(flow *wire.Flow, sum uint64) {
			if sampled[sum] {
				found[sum] = *flow
			}
		}); err != nil {
			return err
		}
		first, last := records.FlowSpan(f)
		for _, id := range ids {
			m := marks[id]
			if flow, shared := m.sharedWith(found, first.UnixNano(), last.UnixNano()); shared && id != f.ID {
				return m.refusal(f, flow.API())
			}
		}
	}
	return nil
}

func (m *mark) refusal(f *records.File, shared api.Flow) error {
	other := english.Sprintf("a file of %d flows that was imported before", m.flows)
	advice := "import only the new lines, after finishing that import if it was interrupted"
	if m.file != nil {
		other, advice = m.file.Name, "give each line only once"
	}
	return fmt.Errorf("%s repeats flows of %s, such as that from %v to %v at %s, and they would count twice; %s",
		f.Name, other, shared.Src, shared.Dst, shared.Time.UTC().Format("2006-01-02T15:04:05.999999999Z"), advice)
}

// placeMarks goes before the flows, so that an import that is interrupted is known too.
func (im *importer) placeMarks(ctx context.Context) error {
	im.sources = append(im.sources, im.marks...)
	return im.holdFlows(ctx)
}

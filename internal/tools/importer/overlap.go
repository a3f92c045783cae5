package importer

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/netip"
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
	id    string
	flows int
	traits
	// attempt is that of the import which placed it, and may withdraw it.
	attempt string
	// file is set if the mark is of this import.
	file *records.File
}

type traits struct {
	Samples     [samples]uint64
	First, Last int64
	Sketch      sketch
	// Bare has the fingerprints that the sampled flows would have in the shared network.
	Bare [samples]uint64
	// Continues is as in a [records.Capture].
	Continues bool
	// Shared says that these are a rotated capture's flows alone, and that the file is its share of the joined ones.
	Shared bool
}

const markWord = "has"

func (m *mark) name() string {
	data, _ := binary.Append(nil, binary.LittleEndian, m.traits)
	return fmt.Sprintf("%s%s-%s-%d-%s-%s", api.ImportPrefix, m.id, markWord, m.flows, m.attempt, base64.RawURLEncoding.EncodeToString(data))
}

func parseMark(name string) (m mark, ok bool) {
	parts := strings.SplitN(strings.TrimPrefix(name, api.ImportPrefix), "-", 5)
	if len(parts) < 5 || parts[1] != markWord {
		return m, false
	}
	m.id, m.attempt = parts[0], parts[3]
	m.flows, _ = strconv.Atoi(parts[2])
	data, _ := base64.RawURLEncoding.DecodeString(parts[4])
	_, err := binary.Decode(data, binary.LittleEndian, &m.traits)
	return m, err == nil
}

// eachFlow visits the flows that the cluster would take of a file, with their networks and fingerprints.
func (im *importer) eachFlow(ctx context.Context, f *records.File, visit func(*wire.Flow, string, uint64)) (err error) {
	expiredBefore := im.expiredBefore()
	var flows []wire.Flow
	var data []byte
	for _, b := range f.Batches {
		if flows, err = im.set.Flows(flows[:0], b); err != nil {
			return err
		}
		if slices.ContainsFunc(flows, func(f wire.Flow) bool { return f.Time < expiredBefore }) {
			continue
		}
		scope, _ := b.Scope.API()
		for i := range flows {
			network := networkOf(&flows[i], scope)
			flows[i].Failed = false // A longer capture may judge a call otherwise.
			data = append(records.AppendForHash(data[:0], flows[i:i+1]), network...)
			visit(&flows[i], network, xxhash.Sum64(data))
		}
	}
	return context.Cause(ctx)
}

// networkOf returns the scope's network if an end of a flow is in it. Its other ranges make no other flow of that.
func networkOf(flow *wire.Flow, scope api.Scope) string {
	if len(scope.Local) == 0 {
		return ""
	}
	ends := flow.API()
	if slices.ContainsFunc(scope.Local, func(r netip.Prefix) bool { return r.Contains(ends.Src.Addr()) || r.Contains(ends.Dst.Addr()) }) {
		return scope.Network
	}
	return ""
}

func (im *importer) markOf(ctx context.Context, f *records.File) (mark, error) {
	m := mark{id: f.ID, attempt: im.attempt, file: f}
	m.Continues = f.Hubble.Continues
	err := im.eachFlow(ctx, f, func(flow *wire.Flow, network string, sum uint64) {
		m.Sketch.add(traceOf(flow, network, sum))
		s := &m.Samples
		take := func(i int) { s[i], m.Bare[i] = sum, bareSum(flow) }
		if m.flows++; m.flows == 1 {
			for i := range s {
				take(i)
			}
			m.First, m.Last = flow.Time, flow.Time
		}
		if flow.Time < m.First {
			take(earliest)
			m.First = flow.Time
		}
		if flow.Time >= m.Last {
			take(latest)
			m.Last = flow.Time
		}
		if sum < s[chance] {
			s[chance+1], m.Bare[chance+1] = s[chance], m.Bare[chance]
			take(chance)
		} else if sum != s[chance] && (sum < s[chance+1] || s[chance] == s[chance+1]) {
			take(chance + 1)
		}
	})
	return m, err
}

// A sighting is a file's flow that some mark samples.
type sighting struct {
	wire.Flow
	// recurs says that the file has these addresses and ports at another time too.
	recurs bool
}

// sightings returns those of a file's flows whose fingerprints are sampled.
func (im *importer) sightings(ctx context.Context, f *records.File, sampled map[uint64]bool) (map[uint64]*sighting, error) {
	found, byEnds := map[uint64]*sighting{}, map[wire.Flow][]*sighting{}
	ends := func(flow wire.Flow) wire.Flow { flow.Time = 0; return flow }
	err := im.eachFlow(ctx, f, func(flow *wire.Flow, _ string, sum uint64) {
		if sampled[sum] && found[sum] == nil {
			found[sum] = &sighting{Flow: *flow}
			byEnds[ends(*flow)] = append(byEnds[ends(*flow)], found[sum])
		}
	})
	if err != nil || len(found) == 0 {
		return nil, err
	}
	return found, im.eachFlow(ctx, f, func(flow *wire.Flow, _ string, _ uint64) {
		for _, s := range byEnds[ends(*flow)] {
			s.recurs = s.recurs || s.Time != flow.Time
		}
	})
}

// sharedWith returns a flow that shows a file, with flows from first to last, to repeat some of the
// marked one's.
//
// Distinct calls give equal rows if those have no source port, or one that is used again and again
// in the instant at which a log was cut in two. So a single sample with a port counts unless it is
// such a one. In the whole second of the cut it is not sure, since the other file's uses can't be seen.
func (m *mark) sharedWith(found map[uint64]*sighting, first, last int64) (shared *sighting, sure bool) {
	for i, sum := range m.Samples {
		if s := found[sum]; s != nil && s.SrcPort != 0 {
			inside := (i == earliest || s.Time > first) && (i == latest || s.Time < last)
			if inside || !s.recurs && s.Time%1e9 != 0 {
				return s, true
			}
			if !s.recurs {
				shared = s
			}
		}
	}
	if s := m.likeness(found, first, last); s != nil && s.SrcPort != 0 {
		return s, true
	}
	return shared, false
}

// withParts returns a file, and each capture that is joined in it.
func withParts(f *records.File) []*records.File { return append([]*records.File{f}, f.Parts...) }

// gatherMarks returns the cluster's marks and this import's, by name. A file's marks from an earlier
// attempt are this import's too, so that it ends them: they differ if history has moved on since.
// It relies on one only if that attempt got as far as the file's own sources, and so won't withdraw it.
func (im *importer) gatherMarks(ctx context.Context) (map[string]mark, error) {
	marks, withdrawn := im.earlierMarks()
	byID := map[string][]mark{}
	for _, all := range []map[string]mark{marks, withdrawn} {
		for _, m := range all {
			byID[m.id] = append(byID[m.id], m)
		}
	}
	im.oldMarks, im.newMarks = nil, nil
	done := map[string]bool{}
	for _, f := range im.files {
		if len(f.Batches) == 0 {
			continue
		}
		for _, old := range byID[f.ID] {
			im.oldMarks = append(im.oldMarks, old.source(f))
		}
		begun := im.begun(f.ID)
		for _, part := range withParts(f) {
			m, err := im.markOf(ctx, part)
			if err != nil {
				return nil, err
			}
			if m.id = f.ID; m.flows == 0 {
				continue
			}
			m.Shared = part != f && len(f.Parts) == 1
			placed := done[m.name()]
			for _, old := range byID[f.ID] {
				if _, stands := marks[old.name()]; stands && old.attempt != m.attempt && old.flows == m.flows && old.traits == m.traits {
					delete(marks, old.name())
					placed = placed || begun
				}
			}
			if marks[m.name()], done[m.name()] = m, true; !placed {
				im.newMarks = append(im.newMarks, m.source(f))
			}
		}
	}
	return marks, nil
}

func (m *mark) source(f *records.File) source {
	return source{name: m.name(), watchingSince: watchingSince(f), endsAt: m.Last}
}

// checkedFiles has the IDs of the files that have passed the checks in some import. A mark alone does
// not show that, since its import may not have had its second look.
func (im *importer) checkedFiles() map[string]bool {
	checked := map[string]bool{}
	marks, _ := im.earlierMarks()
	for _, name := range im.earlier.Sources {
		if _, stored := im.earlier.Stored[name]; stored || marks[name].id != "" && im.begun(idOf(name)) {
			checked[idOf(name)] = true
		}
	}
	return checked
}

// checkOverlap refuses a file that shares flows with another, of this import or an earlier one.
// A cluster knows only whole files again, and would count those flows twice.
func (im *importer) checkOverlap(ctx context.Context) error {
	return im.checkOverlapSince(ctx, im.checkedFiles())
}

func (im *importer) checkOverlapSince(ctx context.Context, checked map[string]bool) error {
	marks, err := im.gatherMarks(ctx)
	if err != nil {
		return err
	}
	sampled, marked := map[uint64]bool{}, map[string]bool{}
	var all []mark
	for _, name := range slices.Sorted(maps.Keys(marks)) {
		m := marks[name]
		all, marked[m.id] = append(all, m), true
		for _, sum := range m.Samples {
			sampled[sum] = true
		}
	}
	var doubt error
	holders := sampleHolders{}
	for _, f := range im.files {
		others := slices.DeleteFunc(slices.Clone(all), func(m mark) bool { return m.id == f.ID || follows(f, im.forerunners[m.id]) })
		// A file that has passed need not doubt what came later: that one's import must doubt it.
		passed := func(m mark) bool { return checked[f.ID] && (checked[m.id] || m.file == nil) }
		for _, part := range withParts(f) {
			found, err := im.sightings(ctx, part, sampled)
			if err != nil {
				return err
			}
			holders.add(f, found)
			err = im.checkShared(part, others, found, passed)
			if errors.Is(err, errRepeats) {
				return err
			}
			doubt = cmp.Or(doubt, err)
			switch {
			case doubt != nil || im.Distinct || len(part.Batches) == 0:
			case checked[f.ID]: // It has passed before, beside all that the cluster has.
				doubt = im.checkDoubts(ctx, part, slices.DeleteFunc(slices.Clone(others), passed), found)
			default:
				doubt = cmp.Or(im.checkDoubts(ctx, part, others, found), im.checkUnmarked(ctx, part, marked))
			}
		}
	}
	if im.Distinct || doubt != nil {
		return doubt
	}
	if err := holders.checkScattered(all, checked); err != nil {
		return err
	}
	return im.checkEqualRows(ctx, checked)
}

// checkShared refuses a file that has a sampled flow of another. A pair that has passed before is not doubted again.
func (im *importer) checkShared(f *records.File, others []mark, found map[uint64]*sighting, passed func(mark) bool) (doubt error) {
	first, last := spanOf(f)
	for i := range others {
		m := &others[i]
		if s, sure := m.sharedWith(found, first, last); sure {
			return m.refusal(f, s.API())
		} else if s != nil && !im.Distinct && !passed(*m) {
			doubt = mayRepeat(f, m.title(), "they have an equal row in the second in which they meet")
		}
	}
	return doubt
}

func (m *mark) title() string {
	if m.file != nil {
		return m.file.Name
	}
	return english.Sprintf("a file of %d flows that was imported before", m.flows)
}

var errRepeats = errors.New("they would count twice")

func (m *mark) refusal(f *records.File, shared api.Flow) error {
	advice := "import only the new lines, after finishing that import if it was interrupted"
	if m.file != nil {
		advice = "give each line only once"
	}
	return fmt.Errorf("%s repeats flows of %s, such as that from %v to %v at %s, and %w; %s",
		f.Name, m.title(), shared.Src, shared.Dst, shared.Time.UTC().Format("2006-01-02T15:04:05.999999999Z"), errRepeats, advice)
}

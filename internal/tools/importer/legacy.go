package importer

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

// Releases up to 0.4.1 kept no record of an import but the names of its sources:
//
//	import-ID-N                          the batches of the file with that ID
//	import-ID-has-FLOWS-ATTEMPT-TRAITS   that file's length and times (0.4.1)
//	import-HASH                          a lease source, which held settling
//	import-HASH-hold-FLOWS-CHECKSUM      held a file's windows while the lease events went (0.4.1)

// importOf returns the name of the import that a flow source belongs to.
func importOf(source string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(source, api.ImportPrefix), "-")
	return name
}

func isLegacy(i *api.Import) bool { return i.Source == "" }

// legacyImports returns those imports as the default feed's, and the lengths that they may have. Each has the most
// Flows that it may have, or 0 if none was saved. One that is unfinished counts as abandoned, since it covers those that were.
func legacyImports(earlier *api.ImportsAnswer) (imports []api.Import, lengths map[int]bool) {
	sources, lengths := map[string][]api.Source{}, map[int]bool{}
	for _, s := range earlier.Sources {
		sources[importOf(s.Name)] = append(sources[importOf(s.Name)], s)
	}
	for _, i := range earlier.Imports {
		delete(sources, i.Name)
	}
	for _, id := range slices.Sorted(maps.Keys(sources)) {
		i := api.Import{Name: id, Digest: id, Feed: api.DefaultFeed, File: "a file that an earlier release imported", State: api.ImportDone}
		var saved, stated []int64
		for _, s := range sources[id] {
			if s.State != api.SourceEnded {
				i.State = api.ImportAbandoned
			}
			if flows, times, ok := parseTraits(s.Name); ok {
				lengths[flows], i.Flows, stated = true, max(i.Flows, flows), append(stated, times.first, times.last)
			} else if s.Stored != nil && !s.Stored.Newest.IsZero() {
				saved = append(saved, s.Stored.From.UnixNano(), s.Stored.Newest.UnixNano())
			}
		}
		switch {
		case len(saved) == 0:
			i.State, i.Flows = api.ImportAbandoned, 0
		case len(stated) > 0:
			saved = stated
			fallthrough
		default:
			i.Flows, i.First, i.Last = cmp.Or(i.Flows, math.MaxInt32), time.Unix(0, slices.Min(saved)), time.Unix(0, slices.Max(saved))
		}
		if i.State != api.ImportDone || !i.Last.Before(earlier.ExpiredBefore) { // Sources outlast the record of an import that has expired.
			imports = append(imports, i)
		}
	}
	return imports, lengths
}

func parseTraits(source string) (flows int, times span, ok bool) {
	var traits struct {
		Samples     [4]uint64
		First, Last int64
	}
	parts := strings.SplitN(source, "-", 6)
	if len(parts) < 6 || parts[2] != "has" {
		return 0, times, false
	}
	flows, _ = strconv.Atoi(parts[3])
	data, _ := base64.RawURLEncoding.DecodeString(parts[5])
	_, err := binary.Decode(data, binary.LittleEndian, &traits)
	return flows, span{traits.First, traits.Last}, err == nil
}

// legacyHolds returns the sources that earlier releases' unfinished imports have left.
func (im *importer) legacyHolds() []api.Source {
	current := map[string]bool{}
	for _, i := range im.earlier.Imports {
		for n := range sourcesPerFile {
			current[sourceName(i.Name, n)] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(im.earlier.Sources), func(s api.Source) bool {
		return !holds(s) || current[s.Name] || strings.HasPrefix(s.Name, commandPrefix)
	})
}

// endLegacyHolds ends those for which this command has sent what they wait for, and tells the result of the others.
func (im *importer) endLegacyHolds(ctx context.Context) error {
	for _, s := range im.legacyHolds() {
		sent, err := im.hasSentFor(ctx, s)
		switch {
		case !sent:
			im.result.Holding = append(im.result.Holding, s.Name)
		case s.Kind == api.LeaseSource:
			_, err = im.post(ctx, api.LeaseRequest{Source: s.Name, Run: im.name, CompleteBefore: s.Progress})
			_, ended := im.post(ctx, api.LeaseRequest{Source: s.Name, Run: im.name, Last: true})
			err = cmp.Or(err, ended)
		default:
			err = im.state(ctx, []source{{name: s.Name}}, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// hasSentFor goes by the flows that a hold is named after. Events, and a capture's flows, are read
// otherwise by each release. Their holds are known by the instant held, which was the command's first record.
func (im *importer) hasSentFor(ctx context.Context, s api.Source) (bool, error) {
	heldAt := s.Progress.UnixNano()
	sameStart := heldAt == im.oldestEvent.UnixNano() || slices.ContainsFunc(im.set.Files, func(f *records.File) bool { return spanOf(f).first == heldAt })
	if s.Kind == api.LeaseSource {
		return sameStart && !im.oldestEvent.IsZero(), nil
	}
	if slices.ContainsFunc(im.pieces, func(p *piece) bool {
		sameCapture := sameStart && p.file.LastSeen != 0 && s.Stored != nil && s.Stored.Newest.IsZero() && s.Stored.From.UnixNano() == windowStart(p.First.UnixNano())
		return p.Name == importOf(s.Name) || sameCapture
	}) {
		return true, nil
	}
	_, opening, isHold := strings.Cut(s.Name, "-hold-")
	if !isHold {
		return false, nil
	}
	return im.hasOpening(ctx, opening)
}

// hasOpening reports whether a file's flows of one scope, as some release read them, begin with those that have a FLOWS-CHECKSUM.
func (im *importer) hasOpening(ctx context.Context, opening string) (bool, error) {
	for _, p := range im.pieces { // Such a one has the very batches that the file had before it grew.
		if found, err := im.opensWith(ctx, p.flows, opening); found || err != nil {
			return found, err
		}
	}
	for _, f := range im.set.Files {
		found, err := im.opensWith(ctx, f, opening)
		for _, b := range slices.CompactFunc(slices.Clone(f.Batches), func(a, b *records.Batch) bool { return a.Scope == b.Scope }) {
			var former *records.File
			if !found && err == nil {
				former, err = im.set.AsReadBy(ctx, records.Release041, f, b.Scope)
			}
			if former != nil && err == nil {
				found, err = im.opensWith(ctx, former, opening)
			}
		}
		if found || err != nil {
			return found, err
		}
	}
	return false, nil
}

// opensWith takes each batch in the order of its times, as release 0.4.1 did.
func (im *importer) opensWith(ctx context.Context, f *records.File, opening string) (found bool, err error) {
	var length int
	var want uint64
	_, _ = fmt.Sscanf(opening, "%d-%x", &length, &want)
	var data []byte
	var flows []wire.Flow
	sum, n := xxhash.New(), 0
	for i, b := range f.Batches {
		if i > 0 && b.Scope != f.Batches[i-1].Scope {
			sum, n = xxhash.New(), 0
		}
		flows, err = im.set.Flows(flows[:0], b)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return false, err
		}
		scope, _ := b.Scope.API()
		for j := range flows {
			data = append(records.AppendForHash(data[:0], flows[j:j+1]), networkOf(&flows[j], scope)...)
			_, _ = sum.Write(data)
			n++
			found = found || n == length && sum.Sum64() == want
		}
	}
	return found, nil
}

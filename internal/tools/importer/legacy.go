package importer

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Releases up to 0.4.1 kept no record of an import but the names of its sources:
//
//	import-ID-N                          the batches of the file with that ID
//	import-ID-has-FLOWS-ATTEMPT-TRAITS   that file's length and times (0.4.1)
//	import-HASH                          a lease source, which held settling
//	import-HASH-hold-FLOWS-CHECKSUM      held a file's windows while the lease events went (0.4.1)

// legacyCommand matches the last three, which no later release has.
var legacyCommand = regexp.MustCompile(`^import-[0-9a-f]+($|-has-|-hold-)`)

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

// checkLegacyHolds refuses to import beside an unfinished command of those releases. Nothing shows which files it had, so no command can finish it.
func (im *importer) checkLegacyHolds() error {
	for _, s := range im.legacyHolds() {
		if legacyCommand.MatchString(s.Name) {
			return errors.New("release 0.4.1 or an earlier one left an import unfinished; this one can't finish it, so give up each of its sources first")
		}
	}
	return nil
}

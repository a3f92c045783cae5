package control

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// unleasedLabelsLast is how long labels are sure to be kept for a name that the lease table does not have.
const unleasedLabelsLast = 24 * time.Hour

// reviewLabelsEvery paces a pass over the lease table, which is made only while sources disagree or have yet to lease what they have labelled.
const reviewLabelsEvery = 10 * time.Second

// A Catalogue has the team and tier that each lease source has last given each service. Labels have no history, and
// no window waits for them. A peer's source gives that region's, under the services' own names.
type Catalogue struct {
	// Entries are sorted by service and source. The slice is replaced, never changed.
	Entries []catalogued `cbor:",omitempty"`
	// OwnAt is the position at which a source of this cluster last changed its labels.
	OwnAt lease.Position `cbor:",omitempty"`
	// ReviewedAt is the uptime at which the entries were last compared with the leases.
	ReviewedAt time.Duration `cbor:",omitempty"`
}

type catalogued struct {
	_               struct{} `cbor:",toarray"`
	Service, Source string
	Team, Tier      string
	StatedAt        hop.Time
	// Leased says that the source has had a lease for the service. Moved says that it has none now, while another that has labelled it has.
	Leased, Moved bool
}

// MarshalCBOR ends at StatedAt, as release 0.6.0 requires, unless the rest is in use.
func (e catalogued) MarshalCBOR() ([]byte, error) { return codec.EncodeGrown(&e, 5) }

// UnmarshalCBOR also reads those that end at StatedAt.
func (e *catalogued) UnmarshalCBOR(data []byte) error {
	type fields catalogued
	return codec.DecodeGrown(data, (*fields)(e))
}

func (e catalogued) labels() api.ServiceLabels {
	return api.ServiceLabels{Service: e.Service, Labels: api.Labels{Team: e.Team, Tier: e.Tier}}
}

func (e catalogued) compare(o catalogued) int {
	return cmp.Or(strings.Compare(e.Service, o.Service), strings.Compare(e.Source, o.Source))
}

// Of returns a service's labels. Where sources disagree, it has each of their values.
func (c *Catalogue) Of(service string) api.Labels {
	first := sort.Search(len(c.Entries), func(i int) bool { return c.Entries[i].Service >= service })
	var teams, tiers []string
	for _, e := range c.Entries[first:] {
		if e.Service != service {
			break
		}
		if !e.Moved {
			teams, tiers = append(teams, e.Team), append(tiers, e.Tier)
		}
	}
	return api.Labels{Team: joinLabels(teams), Tier: joinLabels(tiers)}
}

func joinLabels(values []string) string {
	slices.Sort(values)
	return strings.TrimPrefix(strings.Join(slices.Compact(values), api.LabelSeparator), api.LabelSeparator)
}

// All yields, by service, each word that counts and its source.
func (c *Catalogue) All() iter.Seq2[string, api.ServiceLabels] {
	return func(yield func(string, api.ServiceLabels) bool) {
		for _, e := range c.Entries {
			if !e.Moved && !yield(e.Source, e.labels()) {
				return
			}
		}
	}
}

// SaidBy returns a source's words, by service, whether or not they count.
func (c *Catalogue) SaidBy(source string) (said []api.ServiceLabels) {
	for _, e := range c.Entries {
		if e.Source == source {
			said = append(said, e.labels())
		}
	}
	return said
}

// labelled returns the catalogue with a source's word on some services, which replaces all that it has said of those.
// A service may be listed more than once, as when a peer's own sources disagree.
func (c *core) labelled(source string, said []api.ServiceLabels) (Catalogue, *api.Error) {
	if len(said) == 0 {
		return c.Catalogue, nil
	}
	spoken, fresh := map[string]bool{}, map[catalogued]bool{}
	for _, s := range said {
		if spoken[s.Service] = true; s.Labels != (api.Labels{}) {
			fresh[catalogued{Service: s.Service, Source: source, Team: s.Team, Tier: s.Tier, StatedAt: c.Clock}] = true
		}
	}
	added := slices.SortedFunc(maps.Keys(fresh), func(a, b catalogued) int {
		return cmp.Or(a.compare(b), strings.Compare(a.Team, b.Team), strings.Compare(a.Tier, b.Tier))
	})
	next := c.Catalogue
	next.Entries = make([]catalogued, 0, len(c.Catalogue.Entries)+len(added))
	for _, e := range c.Catalogue.Entries {
		for ; len(added) > 0 && added[0].compare(e) <= 0; added = added[1:] {
			if added[0].compare(e) == 0 {
				added[0].Leased, added[0].Moved = e.Leased, e.Moved
			}
			next.Entries = append(next.Entries, added[0])
		}
		if (e.Source != source || !spoken[e.Service]) && (c.Regions.Copies(source) || !c.hasLapsed(&e)) {
			next.Entries = append(next.Entries, e)
		}
	}
	if next.Entries = append(next.Entries, added...); len(next.Entries) > api.MaxLabelledServices {
		return c.Catalogue, api.Errorf(api.CodeInvalid, "a cluster takes the labels of %d services, each counted once for each source", api.MaxLabelledServices)
	}
	if !c.Regions.Copies(source) {
		next.OwnAt = c.Position
	}
	return next, nil
}

// hasLapsed reports whether an entry's name has left retention, or never came. A peer takes its own entries back.
func (c *core) hasLapsed(e *catalogued) bool {
	if c.Clock <= e.StatedAt.Add(unleasedLabelsLast) || c.Regions.Copies(e.Source) {
		return false
	}
	_, known := c.table.Service(e.Service)
	return !known
}

// unlabel takes back all of a source's labels.
func (c *core) unlabel(source string) {
	if of := func(e catalogued) bool { return e.Source == source }; slices.ContainsFunc(c.Catalogue.Entries, of) {
		c.Catalogue = Catalogue{Entries: slices.DeleteFunc(slices.Clone(c.Catalogue.Entries), of), OwnAt: c.Position}
	}
}

// reviewLabels follows a tick. A service that no source holds keeps the labels that last counted.
//
// Invariant: after it, not all of a service's entries have Moved.
func (c *core) reviewLabels() {
	entries := c.Catalogue.Entries
	if c.beforeTurns() || len(entries) == 0 || c.Catalogue.ReviewedAt != 0 && c.Uptime < c.Catalogue.ReviewedAt+reviewLabelsEvery {
		return
	}
	c.Catalogue.ReviewedAt = c.Uptime
	asked := map[lease.Sourced]bool{}
	for group := range byService(entries) {
		disputed := slices.ContainsFunc(group, func(e catalogued) bool { return e.labels() != group[0].labels() })
		for _, e := range group {
			if disputed || !e.Leased {
				asked[lease.Sourced{Service: e.Service, Source: e.Source}] = disputed
			}
		}
	}
	holds := c.table.SourcesHolding(asked, max(c.Clock, c.table.Horizon()))
	next := slices.Clone(entries)
	for group := range byService(next) {
		held := slices.ContainsFunc(group, func(e catalogued) bool { return holds[lease.Sourced{Service: e.Service, Source: e.Source}] })
		orphaned := !slices.ContainsFunc(group, func(e catalogued) bool { return !e.Moved })
		for i := range group {
			e := &group[i]
			key := lease.Sourced{Service: e.Service, Source: e.Source}
			holding, leased := holds[key]
			moved := e.Moved && asked[key] && !orphaned
			if e.Leased = e.Leased || leased; held {
				moved = e.Leased && !holding
			}
			if moved != e.Moved && !c.Regions.Copies(e.Source) {
				c.Catalogue.OwnAt = c.Position
			}
			e.Moved = moved
		}
	}
	c.Catalogue.Entries = next
}

// byService yields the runs of some sorted entries that are of one service.
func byService(entries []catalogued) iter.Seq[[]catalogued] {
	return func(yield func([]catalogued) bool) {
		for start, end := 0, 0; start < len(entries); start = end {
			for end < len(entries) && entries[end].Service == entries[start].Service {
				end++
			}
			if !yield(entries[start:end]) {
				return
			}
		}
	}
}

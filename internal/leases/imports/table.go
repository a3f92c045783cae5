// Package imports is the record of what has been imported into a cluster, and of the holds
// that unfinished imports have on its watermarks. The control group replicates it.
package imports

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// maxHolds bounds the work of each entry of the control log, which looks at them all. Beyond it a command is refused.
const maxHolds = 1024

// endedHoldsKept is how many ended holds are remembered, so that a delayed copy of a beginning can't place one again.
const endedHoldsKept = 256

// supersededKept is how many held records of a feed's unfinished commands stay beside a later one's that has their flows.
const supersededKept = 8

// A Table has the imports and their holds. The zero Table has none. Its invariants are:
//
//  1. Each instant of a feed belongs to at most one import, unless a request has named the imports that
//     share it together, or has called the later one distinct in sight of the earlier, or its window was final before that one began.
//  2. Every open import has a hold, at or before its first record. Every hold has an
//     open import or held flows, or else awaits the next command of its feed.
//  3. Held flows have the hold of their source, until a command settles them or the source is retired.
//  4. A command that says HeldAfter has seen all that its feed has of its time as it begins, and from then on
//     all its flows are in an import or held. So it does not matter when it finishes, or whether.
//
// Views and snapshots share the slices, so they are replaced and never changed.
type Table struct {
	All   []Record `cbor:",omitempty"`
	Held  []Record `cbor:",omitempty"`
	Holds []Hold   `cbor:",omitempty"`
	// Ended names the last holds that ended, oldest first.
	Ended []string `cbor:",omitempty"`
}

// A Record is an api.Import as it is logged and stored.
type Record struct {
	_                           struct{} `cbor:",toarray"`
	Name, Feed, Network, Digest string
	From, First, Last, To       hop.Time
	Flows, Uncounted            int
	Distinct                    bool
	File                        string
	State                       api.ImportState
	Source                      string
	Origin                      api.ImportOrigin
}

// UnmarshalCBOR also reads those of release 0.5.0, which end at Source.
func (r *Record) UnmarshalCBOR(data []byte) error {
	type fields Record
	return codec.DecodeGrown(data, (*fields)(r))
}

// complete takes what release 0.5.0 did not record from a later copy, if there is one.
func (r *Record) complete(again *Record) {
	if again != nil {
		r.Origin = cmp.Or(r.Origin, again.Origin)
	}
}

func (r *Record) api() *api.Import {
	i := &api.Import{
		Name: r.Name, Feed: r.Feed, Network: r.Network, Digest: r.Digest, Flows: r.Flows, Uncounted: r.Uncounted,
		Distinct: r.Distinct, File: r.File, State: r.State, Source: r.Source, Origin: r.Origin,
	}
	if r.Flows > 0 {
		i.From, i.First, i.Last, i.To = r.From.UTC(), r.First.UTC(), r.Last.UTC(), r.To.UTC()
	}
	return i
}

// A Hold keeps leases from being fixed, and windows from closing, from At on.
type Hold struct {
	Source, Feed string
	At           hop.Time
	// PlacedAt is an uptime.
	PlacedAt time.Duration
	// More says that its command has finished, and that it awaits the feed's next.
	More bool `cbor:",omitempty"`
}

// A Request is an api.ImportRequest as it is logged, without its gaps.
type Request struct {
	Hold    Hold
	Imports []Record
	Finish  bool
	// PlannedAfter is nil in the entries of 0.5.0.
	PlannedAfter *string `cbor:",omitempty"`
	// HeldAfter is nil in the entries of cluster version 8, where only one that finishes has Held.
	HeldAfter *string `cbor:",omitempty"`
	// Entries up to 0.5.1 have neither Held nor Settles.
	Held    []Record `cbor:",omitempty"`
	Settles []string `cbor:",omitempty"`
}

// NewRequest converts a request that has been checked.
func NewRequest(r *api.ImportRequest) Request {
	return Request{
		Hold: Hold{Source: r.Source, Feed: r.Feed, At: hop.At(r.HoldAt), More: r.More}, Finish: r.Finish, PlannedAfter: r.PlannedAfter, HeldAfter: r.HeldAfter,
		Imports: newRecords(r.Imports, api.ImportOpen, r.Source), Held: newRecords(r.Held, api.ImportHeld, r.Source), Settles: r.Settles,
	}
}

func newRecords(all []api.Import, state api.ImportState, source string) (records []Record) {
	for _, i := range all {
		record := Record{
			Name: i.Name, Feed: i.Feed, Network: i.Network, Digest: i.Digest, Flows: i.Flows, Uncounted: i.Uncounted,
			Distinct: i.Distinct, File: i.File, State: state, Source: source, Origin: i.Origin,
		}
		if i.Flows > 0 {
			record.From, record.First, record.Last, record.To = hop.At(i.From), hop.At(i.First), hop.At(i.Last), hop.At(i.To)
		}
		records = append(records, record)
	}
	return records
}

// Apply takes a request at the uptime now. If it refuses, it changes nothing.
func (t *Table) Apply(r Request, final hop.Time, now time.Duration) *api.Error {
	named := make(map[string]*Record, len(r.Imports))
	for i := range r.Imports {
		named[r.Imports[i].Name] = &r.Imports[i]
	}
	if r.Hold.PlacedAt = now; r.Finish {
		t.finish(r, named)
		return nil
	}
	return t.begin(r, named, final)
}

// begin opens the request's imports, but for those that are done, and takes over those that are open.
func (t *Table) begin(r Request, named map[string]*Record, final hop.Time) *api.Error {
	hold := r.Hold
	if t.hold(hold.Source) != nil || slices.Contains(t.Ended, hold.Source) {
		return nil
	}
	leaseDigests := map[string]bool{}
	for _, i := range r.Imports {
		leaseDigests[i.Digest] = i.Flows == 0
	}
	var all, unnamed []Record
	known, seen := map[string]bool{}, 0 // The sender's plan has seen so many of the unnamed.
	for _, old := range t.All {
		again := named[old.Name] != nil || old.Flows == 0 && leaseDigests[old.Digest]
		if again && old.State == api.ImportOpen {
			hold.At = min(hold.At, t.hold(old.Source).At)
		}
		old.complete(named[old.Name])
		switch {
		case again && old.Flows == 0:
			continue // The request's lease events take the place of these.
		case again && old.State != api.ImportDone:
			old.State, old.Source = api.ImportOpen, hold.Source
		case !again && old.Flows > 0 && old.Feed == hold.Feed:
			unnamed = append(unnamed, old)
		}
		if r.PlannedAfter == nil || *r.PlannedAfter == old.Name {
			seen = len(unnamed)
		}
		all, known[old.Name] = append(all, old), true
	}
	unseen := newCoverage(slices.Clone(unnamed[seen:]))
	taken := newCoverage(unnamed)
	for _, i := range r.Imports {
		if known[i.Name] {
			continue
		}
		other := unseen.overlap(&i, final)
		if !i.Distinct {
			other = taken.overlap(&i, final)
		}
		if other != nil {
			return api.Errorf(api.CodeConflict, "%s shares time with the import %s, of %s, in the feed %q", i.File, other.Name, other.File, i.Feed)
		}
		all = append(all, i)
	}
	if refusal := t.checkHeld(r, unseen, final); refusal != nil {
		return refusal
	}
	excess := len(all) - api.MaxImports
	all = slices.DeleteFunc(all, func(i Record) bool {
		forget := excess > 0 && i.State != api.ImportOpen && i.Last < final // A repeat of it can only be late.
		if forget {
			excess--
		}
		return forget
	})
	if excess > 0 || len(t.Holds) >= maxHolds {
		return api.Errorf(api.CodeTooLarge, "a cluster takes %d imports whose windows are not final, and %d unfinished commands", api.MaxImports, maxHolds)
	}
	t.Held = append(t.withoutSuperseded(r), r.Held...)
	t.replace(all, append(slices.Clone(t.Holds), hold))
	return nil
}

// withoutSuperseded returns a copy of Held without the oldest records of unfinished commands whose flows a beginning has too.
// So a job whose every run fails leaves only a few holds. The newest stay, since their commands may yet finish.
func (t *Table) withoutSuperseded(r Request) []Record {
	held, kept := slices.Clone(t.Held), 0
	slices.Reverse(held)
	held = slices.DeleteFunc(held, func(i Record) bool {
		if r.HeldAfter == nil || i.Feed != r.Hold.Feed || !slices.Contains(r.Settles, i.Name) || cmp.Or(t.hold(i.Source), new(Hold)).More {
			return false
		}
		kept++
		return kept > supersededKept
	})
	slices.Reverse(held)
	return held
}

// checkHeld refuses a beginning that may send what another command has held back since its plan, or hold back what one sends.
func (t *Table) checkHeld(r Request, unseen coverage, final hop.Time) *api.Error {
	if r.HeldAfter == nil {
		return nil
	}
	last := ""
	for _, i := range t.Held {
		if i.Feed == r.Hold.Feed {
			last = i.Name
		}
	}
	if last != *r.HeldAfter || slices.ContainsFunc(r.Held, func(i Record) bool { return unseen.overlap(&i, final) != nil }) {
		return api.Errorf(api.CodeConflict, "another command has changed what the feed %q holds back", r.Hold.Feed)
	}
	return nil
}

// finish takes any command's word that the records are in, since each command sends all of them.
func (t *Table) finish(r Request, named map[string]*Record) {
	var all []Record
	for _, i := range t.All {
		if sent := named[i.Name]; sent != nil && sent.Digest == i.Digest && i.State != api.ImportDone {
			i.State, i.Uncounted = api.ImportDone, sent.Uncounted
		}
		all = append(all, i)
	}
	hold, holds := r.Hold, slices.Clone(t.Holds)
	if !slices.Contains(t.Ended, hold.Source) {
		before := t.Held
		t.Held = append(slices.DeleteFunc(slices.Clone(t.Held), func(i Record) bool { return i.Feed == hold.Feed && slices.Contains(r.Settles, i.Name) }), r.Held...)
		holds = slices.DeleteFunc(holds, func(h Hold) bool {
			settled := h.Feed == hold.Feed && !hasAny(t.Held, h.Source, api.ImportHeld)
			switch heldAsItBegan := !h.More && hasAny(before, h.Source, api.ImportHeld); {
			case heldAsItBegan && h.Source == hold.Source:
				return hold.More
			case heldAsItBegan && settled && !hasAny(all, h.Source, api.ImportOpen): // It has been overtaken, so its own finish must place no hold.
				t.end(h.Source)
			case h.More && settled && !hasFlows(named): // The feed's last flow is still the same.
				hold.At = min(hold.At, h.At)
			}
			return h.More && settled
		})
		if t.end(hold.Source); hold.More {
			holds = append(holds, hold)
		}
	}
	t.replace(all, holds)
}

func hasAny(records []Record, source string, state api.ImportState) bool {
	return slices.ContainsFunc(records, func(i Record) bool { return i.Source == source && i.State == state })
}

func hasFlows(named map[string]*Record) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(named)), func(i *Record) bool { return i.Flows > 0 })
}

// Abandon ends a source's hold, and returns the imports that were open or held under it. Those of lease
// events have the hold's time as their First. It reports whether the source has or had one.
func (t *Table) Abandon(source string) (abandoned []Record, known bool) {
	if t.hold(source) == nil {
		return nil, slices.Contains(t.Ended, source)
	}
	all := slices.Clone(t.All)
	for n := range all {
		if i := &all[n]; i.Source == source && i.State == api.ImportOpen {
			if i.State = api.ImportAbandoned; i.Flows == 0 {
				i.First = t.hold(source).At
			}
			abandoned = append(abandoned, *i)
		}
	}
	t.Held = slices.DeleteFunc(slices.Clone(t.Held), func(i Record) bool {
		if i.Source == source {
			abandoned = append(abandoned, i)
		}
		return i.Source == source
	})
	t.end(source)
	t.replace(all, slices.DeleteFunc(slices.Clone(t.Holds), func(h Hold) bool { return h.Source == source }))
	return abandoned, true
}

func (t *Table) end(source string) {
	t.Ended = append(slices.Clone(t.Ended[max(0, len(t.Ended)+1-endedHoldsKept):]), source)
}

// replace takes slices that nothing shares, and drops the lease imports and the holds that are over.
func (t *Table) replace(all []Record, holds []Hold) {
	holding := map[string]bool{}
	for _, i := range all {
		if i.State == api.ImportOpen {
			holding[i.Source] = true
		}
	}
	for _, i := range t.Held {
		holding[i.Source] = true
	}
	t.All = slices.DeleteFunc(all, func(i Record) bool { return i.Flows == 0 && i.State != api.ImportOpen })
	t.Holds = slices.DeleteFunc(holds, func(h Hold) bool { return !h.More && !holding[h.Source] })
}

// Forget drops the imports that are not open, and whose last flow is in [from, to).
func (t *Table) Forget(from, to hop.Time) {
	drop := func(i Record) bool { return from <= i.Last && i.Last < to && i.State != api.ImportOpen }
	if slices.ContainsFunc(t.All, drop) {
		t.All = slices.DeleteFunc(slices.Clone(t.All), drop)
	}
}

func (t *Table) hold(source string) *Hold {
	if i := slices.IndexFunc(t.Holds, func(h Hold) bool { return h.Source == source }); i >= 0 {
		return &t.Holds[i]
	}
	return nil
}

// HeldAt returns the earliest hold's time, or hop.Forever.
func (t *Table) HeldAt() hop.Time {
	at := hop.Forever
	for _, h := range t.Holds {
		at = min(at, h.At)
	}
	return at
}

// Sources returns the holds as the lease sources that users see, at the uptime now.
func (t *Table) Sources(now time.Duration) (sources []api.Source) {
	for _, h := range t.Holds {
		sources = append(sources, api.Source{
			Name: h.Source, Kind: api.LeaseSource, State: api.SourceActive, Progress: h.At.UTC(), Stated: true, IdleSeconds: (now - h.PlacedAt).Seconds(),
		})
	}
	return sources
}

// List returns the imports in the order in which they began.
func (t *Table) List() []api.Import { return list(t.All) }

// ListHeld returns the flows that are held back.
func (t *Table) ListHeld() []api.Import { return list(t.Held) }

func list(records []Record) []api.Import {
	all := make([]api.Import, len(records))
	for i := range all {
		all[i] = *records[i].api()
	}
	return all
}

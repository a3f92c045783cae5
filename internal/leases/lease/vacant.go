package lease

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// eachAsked calls f with the sorted records of each IP and range that a request asks about.
func (t *Table) eachAsked(req *api.LeaseRequest, f func(p netip.Prefix, records []record, known *dictionary)) {
	var records []record
	scope := req.Normal()
	ask := func(p netip.Prefix) {
		var err error
		a := address.FromPrefix(t.Network(scope.NetworkOf(p)), p)
		if records, _, err = t.appendRecords(records[:0], []address.Address{a}, newest, stretch{from: t.Horizon(), to: hop.Forever}); err != nil {
			return
		}
		t.mu.RLock()
		known := t.dictionary
		t.mu.RUnlock()
		f(p, records, &known)
	}
	for _, ip := range req.AskVacant {
		ask(api.Event{Address: ip}.Range())
	}
	for _, p := range req.AskRanges {
		ask(api.Event{Prefix: p}.Range())
	}
}

// Vacancies returns those of the IPs and ranges that a request asks about whose own leases give no owner.
// One is unsure if a source that has leased it, and not until released, lags behind the time since when.
func (t *Table) Vacancies(req *api.LeaseRequest, lags func(source string, behind hop.Time) bool) (vacant []api.Vacancy) {
	t.eachAsked(req, func(p netip.Prefix, records []record, known *dictionary) {
		last := turn{owner: nobody}
		if turns := appendTurns(make([]turn, 0, 2*usualEvents), records); len(turns) > 0 {
			last = turns[len(turns)-1]
		}
		if last.owner >= 0 {
			return
		}
		since := max(last.at, t.Horizon())
		if last.owner == nobody && releasedAt(records, since, func(s sourceID) bool { return known.sources.name(s) == req.Source }) {
			since++ // That release would end the asker's acquire at the same instant.
		}
		v := api.Vacancy{Address: p.Addr(), Since: since.UTC(), Contested: last.owner == twoClaims}
		if !p.IsSingleIP() {
			v.Address, v.Prefix = netip.Addr{}, p
		}
		v.Unsure = !v.Contested && slices.ContainsFunc(records, func(r record) bool {
			return !r.is(isRelease|promised) && lags(known.sources.name(r.source), since)
		})
		vacant = append(vacant, v)
	})
	return vacant
}

// releasedAt reports whether a workload that some source has acquired for was released at a time.
func releasedAt(records []record, at hop.Time, sources func(sourceID) bool) bool {
	workloads := map[string]bool{}
	for i := range records {
		if r := &records[i]; !r.is(isRelease) && sources(r.source) {
			workloads[string(r.workload)] = true
		}
	}
	return slices.ContainsFunc(records, func(r record) bool { return r.is(isRelease) && r.time == at && workloads[string(r.workload)] })
}

// Rivals returns the acquires that nothing has ended, and that its source has not sent, of what a request asks about.
func (t *Table) Rivals(req *api.LeaseRequest) (rivals []api.Event) {
	t.eachAsked(req, func(p netip.Prefix, records []record, known *dictionary) {
		isOwn, previous := func(s sourceID) bool { return known.sources.name(s) == req.Source }, int32(-1)
		for _, c := range appendTenures(make([]tenure, 0, usualEvents), records) {
			if c.until != hop.Forever || c.first == previous || sentBy(copiesOf(records, c), isOwn) || len(rivals) == api.MaxEvents {
				continue
			}
			r := &records[c.first]
			e := api.Event{
				Kind: api.Acquire, Time: r.time.UTC(), Address: p.Addr(), Workload: string(r.workload),
				Service: known.services.Name(r.party.Service()), Role: api.RoleService,
			}
			for name, role := range roles {
				if role == r.party.Role() {
					e.Role = name
				}
			}
			if !p.IsSingleIP() {
				e.Address, e.Prefix = netip.Addr{}, p
			}
			rivals, previous = append(rivals, e), c.first
		}
	})
	return rivals
}

package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// A version that is gone for less than restartGap has only restarted.
	restartGap = time.Minute
	// maxStints bounds a service's archived stints, and so how many deploys back its history goes.
	maxStints = 64
	// A lease in memory may have run between two archived stints of a version, so up to maxApart are not taken for one.
	maxApart = 8
)

// A Stint is a time [From, Until) in which some workload of a service had a version.
type Stint struct {
	_           struct{} `cbor:",toarray"`
	Version     string
	From, Until hop.Time
}

// A Deploy is the time at which a service got a version, after it had had another.
type Deploy struct {
	Version, Previous string
	Since             hop.Time
}

// stints has, by the service's name, those of the leases that have left memory. It and its lists are replaced, never changed.
type stints map[string][]Stint

// note adds the stints before a horizon of one address's sorted records.
func (all stints) note(records []record, names *dictionary, horizon hop.Time) {
	if all == nil || records[0].addr.IsRange() || !slices.ContainsFunc(records, func(r record) bool { return unpackLabels(r.labels()).version != "" }) {
		return
	}
	turns := append(appendOwnerships(nil, records), ownership{at: horizon})
	for i, now := range turns[:len(turns)-1] {
		if now.owner < 0 || now.at >= horizon {
			continue
		}
		r := &records[now.owner]
		if h := names.describe(r.addr, finding{ownership: now, hostBits: r.addr.HostBits}, records); h.Version != "" && h.Role != hop.VirtualIP {
			all[h.Service] = append(all[h.Service], Stint{Version: h.Version, From: now.at, Until: min(turns[i+1].at, horizon)})
		}
	}
}

// with returns the stints and some more, without the services that have had none since a time.
func (all stints) with(more stints, before hop.Time) stints {
	if len(all)+len(more) == 0 {
		return nil
	}
	next := stints{}
	maps.Copy(next, all)
	for service, list := range more {
		if list = joinStints(slices.Concat(list, all[service]), false); len(list) > maxApart {
			list = joinStints(list, true)
		}
		next[service] = slices.Clone(list[max(0, len(list)-maxStints):])
	}
	maps.DeleteFunc(next, func(_ string, list []Stint) bool {
		return !slices.ContainsFunc(list, func(s Stint) bool { return s.Until >= before })
	})
	return next
}

// beside returns the stints and some more, where still others of their time may follow.
func (all stints) beside(more stints) stints {
	if len(more) == 0 {
		return all
	}
	next := stints{}
	maps.Copy(next, all)
	for service, list := range more {
		next[service] = joinStints(slices.Concat(list, all[service]), false)
	}
	return next
}

// joinStints sorts them in place by their starts, and joins each to the last of its version if that had not
// ended or, if the list is whole, no other version has run since.
func joinStints(list []Stint, whole bool) []Stint {
	slices.SortFunc(list, func(a, b Stint) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Version, b.Version)) })
	joined, last := list[:0], map[string]int{}
	for _, s := range list {
		if i, had := last[s.Version]; had && (whole && i == len(joined)-1 && outlasting(joined, i) < 0 || s.From.Add(-restartGap) < joined[i].Until) {
			joined[i].Until = max(joined[i].Until, s.Until)
		} else {
			last[s.Version], joined = len(joined), append(joined, s)
		}
	}
	return joined
}

// outlasting returns the place of the latest stint before the i'th that ran through that one's end and went on for restartGap, or -1.
func outlasting(list []Stint, i int) int {
	for k, s := range slices.Backward(list[:i]) {
		if s.Until.Add(-restartGap) >= list[i].Until {
			return k
		}
	}
	return -1
}

// DeploysOf returns, in order, the deploys that one service's workloads and earlier stints show. Versions
// that are first seen within a window of each other were only listed together. The end of the newest, while an older one goes on, is a rollback.
func DeploysOf(workloads []Workload, earlier []Stint) (deploys []Deploy) {
	list := slices.Clone(earlier)
	for _, w := range workloads {
		if w.Version != "" {
			list = append(list, Stint{Version: w.Version, From: w.From, Until: w.Until})
		}
	}
	list = joinStints(list, true)
	current := 0
	for i := 1; i <= len(list); i++ {
		for list[current].From.Add(-hop.WindowLength) >= list[0].From && (i == len(list) || list[current].Until <= list[i].From) {
			older := outlasting(list, current)
			if older < 0 {
				break
			}
			deploys, current = append(deploys, Deploy{list[older].Version, list[current].Version, list[current].Until}), older
		}
		if i < len(list) && list[i].From.Add(-hop.WindowLength) >= list[0].From {
			deploys = append(deploys, Deploy{list[i].Version, list[current].Version, list[i].From})
		}
		current = i
	}
	return deploys
}

// Deploys returns those of a service, in order. It does not read the disk.
func (t *Table) Deploys(service hop.ServiceID) []Deploy {
	var held variety
	t.census.mu.Lock()
	if t.updateCensus(); t.census.versions[service] != nil {
		held = *t.census.versions[service]
	}
	t.census.mu.Unlock()
	name := t.Name(service)
	archived := func() []Stint {
		t.mu.RLock()
		defer t.mu.RUnlock()
		return slices.Concat(t.stints[name], t.cutting.Stints[name])
	}
	// Most services have no deploy in memory.
	if had := archived(); held.first == "" || !held.many && !slices.ContainsFunc(had, func(s Stint) bool { return s.Version != held.first }) {
		return DeploysOf(nil, had)
	}
	workloads := t.Workloads(service, hop.Forever)
	return DeploysOf(workloads, archived()) // In this order, a cut meanwhile loses none.
}

// Versioned returns, in order, the services that may have deploys.
func (t *Table) Versioned() (services []hop.ServiceID) {
	t.census.mu.Lock()
	t.updateCensus()
	services = slices.Collect(maps.Keys(t.census.versions))
	t.census.mu.Unlock()
	t.mu.RLock()
	archived, cut := t.stints, t.cutting.Stints
	t.mu.RUnlock()
	archived = archived.beside(cut)
	for name, list := range archived {
		if id, known := t.Service(name); known && len(list) > 1 {
			services = append(services, id)
		}
	}
	slices.Sort(services)
	return slices.Compact(services)
}

package control

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Asked answers a request's questions about addresses.
func (m *Machine) Asked(req *api.LeaseRequest) (vacant []api.Vacancy, rivals []api.Event) {
	v := m.View() // It is no newer than the table, so its progress vouches for events that are there.
	return m.Leases().Vacancies(req, v.lags), m.Leases().Rivals(req)
}

// lags reports whether a source may yet send a tenant's acquire from before a time. The agents, which alone
// have ReleaseOnRetire, are left out: they send a tenant that is not until released as soon as they see it.
func (v *View) lags(source string, behind hop.Time) bool {
	i, known := slices.BinarySearchFunc(v.LeaseSources, source, func(s api.Source, name string) int { return cmp.Compare(s.Name, name) })
	if !known || v.marks[i].releaseOnRetire {
		return false
	}
	s := &v.LeaseSources[i]
	return s.State != api.SourceEnded && s.State != api.SourceRetired && max(hop.At(s.Progress), v.FixedBefore) < behind
}

// releasedSources returns those whose retirement has taken back all their leases.
func (c *core) releasedSources() (names []string) {
	for i := range c.Sources {
		if s := &c.Sources[i]; s.ReleaseOnRetire && s.State == api.SourceRetired {
			names = append(names, s.Name)
		}
	}
	return names
}

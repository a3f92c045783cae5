package lease

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Vacancies returns those of the IPs that a request asks about whose own leases have all ended.
func (t *Table) Vacancies(req *api.LeaseRequest) (vacant []api.Vacancy) {
	var spans []Span
	scope := req.Normal()
	for _, ip := range req.AskVacant {
		var err error
		a := address.From(t.Network(scope.NetworkOf(api.Event{Address: ip}.Range())), ip)
		if spans, err = t.Spans(spans[:0], a, newest, t.Horizon(), hop.Forever); err == nil && spans[len(spans)-1].Vacant {
			vacant = append(vacant, api.Vacancy{Address: ip, Since: spans[len(spans)-1].From.UTC()})
		}
	}
	return vacant
}

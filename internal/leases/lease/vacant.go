package lease

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/address"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// Vacancies returns those of the IPs that a request asks about whose own leases give no owner.
func (t *Table) Vacancies(req *api.LeaseRequest) (vacant []api.Vacancy) {
	var spans []Span
	scope := req.Normal()
	for _, ip := range req.AskVacant {
		var err error
		a := address.From(t.Network(scope.NetworkOf(api.Event{Address: ip}.Range())), ip)
		if spans, err = t.Spans(spans[:0], a, newest, t.Horizon(), hop.Forever); err != nil {
			continue
		}
		if last := spans[len(spans)-1]; last.Party == 0 {
			vacant = append(vacant, api.Vacancy{Address: ip, Since: last.From.UTC(), Contested: !last.Vacant})
		}
	}
	return vacant
}

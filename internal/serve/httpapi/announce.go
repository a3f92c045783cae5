package httpapi

import (
	"net/http"

	"github.com/leasemap/leasemap/api"
)

func (s *server) postAnnouncements(_ http.ResponseWriter, r *http.Request, b *body) reply {
	var request api.AnnounceRequest
	if refusal := decode(b.data, &request, api.MaxFlows); refusal != nil {
		return refuse(refusal)
	}
	return outcome(await(r.Context(), func(done func(api.AnnounceResponse, *api.Error)) { s.Node.Announce(request, done) }))
}

package httpapi

import (
	"net/http"

	"github.com/leasemap/leasemap/api"
)

func (s *server) postProbed(_ http.ResponseWriter, r *http.Request, b *body) reply {
	return outcome(await(r.Context(), func(done func(api.ProbedAnswer, *api.Error)) { s.Node.Probed(b.data, done) }))
}

package httpapi

import (
	"net/http"

	"github.com/leasemap/leasemap/api"
)

func (s *server) postProbed(_ http.ResponseWriter, r *http.Request, b *body) reply {
	return outcome(await(r.Context(), func(done func(api.ProbedAnswer, *api.Error)) { s.Node.Probed(b.data, done) }))
}

func (s *server) postForwards(_ http.ResponseWriter, _ *http.Request, b *body) reply {
	var q api.ForwardsQuery
	if refusal := decode(b.data, &q, api.MaxForwardsAsked); refusal != nil {
		return refuse(refusal)
	}
	if err := q.Check(); err != nil {
		return refuse(api.Errorf(api.CodeInvalid, "%v", err))
	}
	return outcome(s.Node.Forwards(&q))
}

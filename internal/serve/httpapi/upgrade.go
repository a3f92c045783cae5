package httpapi

import (
	"net/http"

	"github.com/leasemap/leasemap/api"
)

func (s *server) postUpgrade(w http.ResponseWriter, r *http.Request, b *body) reply {
	u, refusal := decodeAdminCommand[api.Upgrade](b)
	if re, isAnswered := s.vouch(w, r, refusal, api.TicketRequest{Upgrade: &u}, &u.Ticket); isAnswered {
		return re
	}
	return carryOut(r, nil, u, s.Node.Finalize)
}

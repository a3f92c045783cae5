package httpapi

import (
	"net/http"

	"github.com/leasemap/leasemap/api"
)

func (s *server) postUpgrade(_ http.ResponseWriter, r *http.Request, b *body) reply {
	u, refusal := decodeAdminCommand[api.Upgrade](b)
	if refusal == nil {
		refusal = s.vouch(r.Context(), api.TicketRequest{Upgrade: &u}, &u.Ticket)
	}
	return carryOut(r, refusal, u, s.Node.Finalize)
}

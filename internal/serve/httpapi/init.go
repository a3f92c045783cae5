package httpapi

import (
	"net/http"
	"strconv"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/membership"
)

func (s *server) postInit(_ http.ResponseWriter, r *http.Request, b *body) reply {
	adminCommand, refusal := decodeAdminCommand[api.InitRequest](b)
	if refusal != nil {
		return refuse(refusal)
	}
	ticket, _ := strconv.ParseUint(adminCommand.Ticket, 16, 64) // It was checked, and none gives 0.
	return outcome(await(r.Context(), func(done func(api.InitAnswer, *api.Error)) {
		s.Host.Init(membership.Ticket(ticket), func(p membership.Progress, err error) {
			switch {
			case err != nil:
				done(api.InitAnswer{}, api.Errorf(api.CodeConflict, "%v", err))
			case p.Cluster != 0:
				done(api.InitAnswer{ClusterID: strconv.FormatUint(p.Cluster, 16)}, nil)
			case p.Ticket != 0:
				done(api.InitAnswer{Ticket: strconv.FormatUint(uint64(p.Ticket), 16)}, nil)
			default:
				done(api.InitAnswer{Obstacle: p.Obstacle}, nil)
			}
		})
	}))
}

package node

import (
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

// Version is replica.Host.Version.
func (n *Node) Version() compat.Version { return n.Host().Version() }

// Finalize raises the cluster's version.
func (n *Node) Finalize(u api.Upgrade, done func(*api.Error)) {
	n.withIdempotencyKey(api.TicketRequest{Upgrade: &u}, u.Ticket, done, func(t idempotencyKey) {
		to := compat.Version(u.ClusterVersion)
		n.Host().CheckBuilds(max(to, n.Version()), func(err error) {
			if err != nil && to > n.Version() {
				t.Refusal = api.Errorf(api.CodeConflict, "%v", err)
			}
			command := roster.Command{Rules: roster.CurrentRules, Ticket: &t.IdempotencyKey, Finalize: to}
			n.submitAdminCommand(roster.Group, codec.Append(nil, command), decodeRefusal, done)
		})
	})
}

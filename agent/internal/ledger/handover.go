package ledger

import (
	"context"
	"maps"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
)

// handOver gives the state the source's new identity, from the stated progress on. The state changes
// only once the old identity has ended, so a handover is safe to repeat, and to give up.
func (s *source) handOver(ctx context.Context, snapshot *Snapshot) error {
	b, now := s.state, hop.At(snapshot.Taken)
	s.Log.Info("the settings have changed, so the claims are ended and made anew", "old", b.identity, "new", s.identity())
	switch err := s.endIdentity(ctx, now); {
	case api.CodeOf(err) == api.CodeConflict && b.Source != s.Source:
		s.Log.Warn("another instance has the old name, so that is not ended; retire it if no agent uses it", "source", b.Source)
	case err != nil:
		return err
	}
	s.withdrawFormerProbes(snapshot)
	if b.summary = b.withoutPast(); b.Source != s.Source {
		b.Forgotten = Span{1, 1} // This map has had the past under the old name, but a later one may lack it.
	}
	b.identity, s.sender = s.identity(), nil
	b.claimAnewFrom(b.Stated)
	return s.connect(ctx)
}

// claimAnewFrom raises the state's Floor, and gives what its claims say of the time since new IDs.
func (b *state) claimAnewFrom(floor hop.Time) {
	b.Floor = max(b.Floor, floor)
	rest := Span{b.Floor, hop.Forever}
	for address, ts := range b.addresses {
		for _, t := range ts {
			var claims []claim
			for _, c := range t.Claims {
				c.ID = b.newID()
				claims = appendClaim(claims, c.within(rest))
			}
			t.Claims = claims
		}
		b.markUnsent(address)
	}
	for l, claims := range b.routes {
		for i, c := range claims {
			claims[i].ID, claims[i].Span = b.newID(), c.within(rest)
		}
		b.setRouteClaims(l, claims)
	}
}

// endIdentity leaves nothing standing under the state's identity.
func (s *source) endIdentity(ctx context.Context, now hop.Time) error {
	b := s.state
	sender := s.newSender(b.identity)
	standing, err := s.ask(ctx, sender.Open)
	// A map that knows nothing of this identity, or more than the state does, is listed nothing.
	if progress := hop.At(standing.Progress); err == nil && progress != 0 && progress <= b.Stated {
		err = s.listEnded(ctx, sender, now)
	} else if progress == 0 {
		sender.Forgotten = b.withoutPast().forgotten()
	}
	if err == nil && b.Source != s.Source {
		_, err = s.ask(ctx, func(ctx context.Context) (api.LeaseResponse, error) { return api.LeaseResponse{}, sender.Close(ctx) })
	}
	return err
}

// listEnded lists the claims as ending at the stated progress.
//
// An address that leaves its network stays possible there until now. Its flows of that time were
// sent in that network, and would go to another fleet that has the same addresses.
func (s *source) listEnded(ctx context.Context, sender *client.ClaimSource, now hop.Time) error {
	b := s.state
	ended, leaving := view{b.identity, Span{0, b.Stated}}, view{b.identity, Span{b.Stated, now}}
	for part := range slices.Chunk(slices.Collect(maps.Keys(b.addresses)), keysPerSend) {
		var claims []api.Claim
		for _, address := range part {
			if claims = ended.appendAddress(claims, address, b.addresses[address]); b.NetworkOf(address) == s.Scope.NetworkOf(address) {
				continue
			}
			for _, c := range leaving.appendAddress(nil, address, b.addresses[address]) {
				c.ID, c.Sure = c.ID+"-moved", api.Period{}
				claims = append(claims, c)
			}
		}
		if err := s.sendPart(ctx, sender, claims, nil, 0); err != nil {
			return err
		}
	}
	var claims []api.Claim
	for l, routes := range b.routes {
		claims = ended.appendRoutes(claims, l, routes)
	}
	var gone []statusChange
	if b.ServicePrefix != s.ServicePrefix || b.Source != s.Source {
		for service, was := range b.statuses {
			if was.Readiness == Ready {
				gone = append(gone, statusChange{service, status{Unready, max(now, was.Since+1)}})
			}
		}
	}
	return s.sendPart(ctx, sender, claims, ended.readiness(slices.Concat(b.pending, gone)), b.Stated)
}

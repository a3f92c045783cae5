package ledger

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/hop"
)

const (
	// sendTimeout bounds one try at sending, so that an outage shows in the log.
	sendTimeout = time.Minute
	// keysPerSend bounds the addresses or listeners of a request, at about 1 MB, and what is sent again after a failure.
	keysPerSend = 2500
	// maxHalvings is how often failures halve that, so that a link of 5 kB/s carries a part within sendTimeout.
	maxHalvings = 3
	// maxBacklog bounds the revisions that pile up while the map takes none, at up to 300 bytes each.
	// Past it, no snapshot is taken until they are sent.
	maxBacklog = 200_000
)

// ask makes a request, and keeps watch while it waits for the answer.
func (s *source) ask(ctx context.Context, request func(context.Context) (api.LeaseResponse, error)) (answer api.LeaseResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		answer, err = request(ctx)
	}()
	for {
		select {
		case <-done:
			return answer, err
		case <-time.Tick(s.Interval):
			s.keepWatch()
		}
	}
}

// keepWatch adds a round while the map does not answer, since a later snapshot would not show what
// came and went. A new state must first learn where it stands.
func (s *source) keepWatch() {
	b := s.state
	if b.Known == 0 || b.backlog >= maxBacklog {
		return
	}
	snapshot, err := s.look()
	if err != nil {
		return // The next step reports it.
	}
	b.update(snapshot, s.Delay)
	_ = s.store.save(b) // Sending tries again, and reports a failure.
}

func (s *source) newSender(id identity) *client.ClaimSource {
	sender := s.Client.NewClaimSource(id.Source)
	sender.Scope, sender.Instance, sender.Resumes = id.Scope, s.state.Instance, true
	sender.Forgotten = s.state.forgotten()
	sender.SharesScope = true // That may be wider than the pools, which the source reserves itself.
	return sender
}

// send saves the state, and then sends what the map lacks of it, and its progress.
func (s *source) send(ctx context.Context) error {
	// Rounds may be added while it waits. Their progress is for the next send.
	b, complete := s.state, s.state.Complete
	b.Stated, b.acknowledged = complete, 0 // They must forget nothing that is on its way.
	if err := s.store.save(b); err != nil {
		return err
	}
	v := view{b.identity, Span{s.first, hop.Forever}}
	size := keysPerSend >> min(s.failedSends, maxHalvings)
	s.failedSends++
	if err := drain(&b.unsent.addresses, size, func(addresses []netip.Prefix) error {
		claims := make([]api.Claim, 0, len(addresses))
		for _, address := range addresses {
			claims = v.appendAddress(claims, address, b.addresses[address])
		}
		return s.sendPart(ctx, s.sender, claims, nil, 0)
	}); err != nil {
		return err
	}
	if err := drain(&b.unsent.listeners, size, func(listeners []Listener) error {
		var claims []api.Claim
		for _, l := range listeners {
			claims = v.appendRoutes(claims, l, b.routes[l])
		}
		return s.sendPart(ctx, s.sender, claims, nil, 0)
	}); err != nil {
		return err
	}
	if err := s.announceProbes(ctx); err != nil {
		return err
	}
	if err := s.sendLabels(ctx); err != nil {
		return err
	}
	events, unwatched := len(b.pending), b.Unwatched
	s.sender.Unwatched, s.sender.Unreported, s.sender.Forgotten = unwatched.period(), b.statedUnreported(), b.forgotten()
	if err := s.sendPart(ctx, s.sender, nil, v.readiness(b.pending), complete); err != nil {
		return err
	}
	if s.failedSends, s.delivered = 0, complete; b.Unwatched == unwatched {
		b.Unwatched = Span{}
	}
	b.pending, b.acknowledged, b.backlog = slices.Clone(b.pending[events:]), complete, 0
	if complete != 0 {
		b.Forgotten = Span{cmp.Or(b.Forgotten.From, b.Dropped.From, complete), complete}
	}
	b.Dropped, s.lacksDropped = b.Dropped.hull(unwatched), s.lacksDropped && complete == 0
	b.dropUnreported(complete)
	return nil
}

// announceProbes tells the map of the probes that are new to the epoch.
func (s *source) announceProbes(ctx context.Context) (err error) {
	all := make(map[api.ExpectedProbe]bool, len(s.state.probes))
	for _, p := range s.state.probes {
		if all[p] = true; !s.announced[p] {
			s.sender.Probes = append(s.sender.Probes, p)
		}
	}
	if len(s.sender.Probes) > 0 {
		err = s.sendPart(ctx, s.sender, nil, nil, 0)
	}
	if s.sender.Probes = nil; err == nil {
		s.announced = all
	}
	return err
}

// drain empties a set, and sends its keys in parts. It puts back those that it has failed to send.
func drain[K comparable](set *map[K]bool, size int, send func([]K) error) error {
	keys := slices.AppendSeq(make([]K, 0, len(*set)), maps.Keys(*set))
	for *set = map[K]bool{}; len(keys) > 0; keys = keys[min(len(keys), size):] {
		if err := send(keys[:min(len(keys), size)]); err != nil {
			for _, key := range keys {
				(*set)[key] = true
			}
			return err
		}
	}
	return nil
}

func (s *source) sendPart(ctx context.Context, sender *client.ClaimSource, claims []api.Claim, events []api.Event, complete hop.Time) error {
	if scope := s.state.statedScope(); scope.IsStated() {
		// With no pools, the scope has only the addresses that the state still has.
		scope.Unbounded = scope.Unbounded || s.lacksDropped && len(s.state.pools) == 0
		sender.SetLeaseScope(scope)
	}
	answer, err := s.ask(ctx, func(ctx context.Context) (api.LeaseResponse, error) {
		return sender.Send(ctx, claims, events, optionalTime(complete))
	})
	if late := answer.TooLateClaims; len(late) > 0 {
		s.Log.Warn("claims came after their windows had settled; if this goes on, raise --delay", "claims", len(late), "first", claims[late[0].Index])
	}
	return err
}

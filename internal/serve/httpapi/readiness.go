package httpapi

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// A node looks at its contact with the cluster this often, and is cut off after cutOffAfter
	// bad looks in a row. That outlasts an election, and a pause of its own counts as one look.
	contactEvery = 500 * time.Millisecond
	cutOffAfter  = 10
	// It then sheds its streams at doubling intervals of up to this many looks, since a balancer takes
	// a while to notice. If the whole cluster is down, that must not keep it busy with handshakes.
	maxShedGap = 120
	// A node may hear the others and yet store nothing, as with a hung disk or a link that passes only
	// small packets. It is then cut off too, once its news of the control log stands still at this age,
	// or is this old while most nodes keep up.
	maxBehind = 20 * time.Second
)

// readiness is what a node remembers in order to say whether clients should use it.
type readiness struct {
	// caughtUp is set once all of this node's replicas have been current.
	caughtUp atomic.Bool
	// alone counts the bad looks in a row. Position, which is the last that was seen, is the looker's own.
	alone    atomic.Int64
	position lease.Position
}

func (r *readiness) cutOff() bool { return r.alone.Load() >= cutOffAfter }

// unready returns why this node should get no traffic, or nil. It is about this node
// alone: if readiness followed the cluster's health, one lost node would take all
// the others out of service. For the same reason it stays ready while it takes on
// further copies.
func (s *server) unready() *api.Error {
	if expires := s.Credentials.Expires(); !expires.IsZero() && time.Now().After(expires) {
		return api.Errorf(api.CodeUnavailable, "this node's certificate expired at %s", expires.Format(time.RFC3339))
	}
	switch local := s.Host.Status(); {
	case !local.Ready: // It was removed, or has given up its store.
		s.ready.caughtUp.Store(false)
	case !slices.ContainsFunc(local.Groups, func(g replica.GroupStatus) bool { return !g.Current }) && s.engine.View() != nil:
		s.ready.caughtUp.Store(true)
	}
	switch {
	case !s.ready.caughtUp.Load():
		return s.engine.NotReady()
	case s.ready.cutOff():
		return api.Errorf(api.CodeUnavailable, "this node is not ready: it is cut off from most of the cluster, or can't store its news")
	}
	return nil
}

func (s *server) getReady(*http.Request) reply { return done(s.unready()) }

func (s *server) watchContact() {
	for ticks := time.Tick(contactEvery); ; {
		select {
		case <-s.Stopped:
			return
		case <-ticks:
			s.checkContact()
		}
	}
}

// checkContact sends away the senders of a node that can store nothing for them. Behind a load
// balancer they have no other address to turn to, and only a new connection reaches another node.
func (s *server) checkContact() {
	local, seen := s.Host.Status(), s.ready.position
	if view := s.engine.View(); view != nil {
		s.ready.position = view.Position
	}
	catchingUp := s.ready.position != seen && (!local.Trails || s.Node.Behind() < maxBehind)
	if !local.Ready {
		s.ready.caughtUp.Store(false)
	} else if !local.Unheard && (catchingUp || hasMajority(local.Peers) && s.Node.Behind() < maxBehind) {
		s.ready.alone.Store(0)
		return
	}
	looks := s.ready.alone.Add(1) - cutOffAfter + 1
	if doubled := looks&(looks-1) == 0; looks > 0 && (doubled || looks%maxShedGap == 0) && s.Shed != nil {
		s.Shed()
	}
}

func hasMajority(peers []replica.PeerStatus) bool {
	reached := 1
	for _, p := range peers {
		if p.Up {
			reached++
		}
	}
	return 2*reached > len(peers)+1
}

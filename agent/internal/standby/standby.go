// Package standby lets one of two copies of a lease source send at a time, so that it outlives a machine or a zone.
package standby

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	coordinationclient "k8s.io/client-go/kubernetes/typed/coordination/v1"

	"github.com/leasemap/leasemap/internal/base/wait"
)

const (
	// interval is the time between two looks at the turn.
	interval = 5 * time.Second
	// patience is how many looks in a row must find a turn unrenewed. Those 90 s outlast a restart, and the minute for which a
	// map refuses a source's name to another directory. They end before the map passes the source over.
	patience = 18
	// lapse is how many looks in a row may fail to renew a turn. The minute for which a map then still refuses the other copy ends with its patience.
	lapse = 3
)

// ErrReplaced says that the other copy has taken the turn.
var ErrReplaced = errors.New("the other copy of this source has taken over")

// A Pair is one copy's view of whose turn it is, which a Kubernetes Lease records.
//
// Invariant: a copy takes the turn only after the API server has shown it unrenewed for all its patience, and gives it up only on
// seeing it taken. So an outage of the API server moves nothing. If both do run for a moment, the map refuses one.
type Pair struct {
	Leases coordinationclient.LeaseInterface
	// Name is the Lease's. IsStandby says that this is the second copy, which leaves the first turn to the other.
	Name      string
	IsStandby bool
	Log       *slog.Logger

	// unrenewed counts the looks that have found the Lease at version.
	version   string
	unrenewed int
	// missed counts the looks since this copy last renewed its turn.
	missed atomic.Int32
	unfit  atomic.Bool
	// held says that this copy has had the turn.
	held atomic.Bool
}

// IsAwaited reports whether this copy has yet to get the turn.
func (p *Pair) IsAwaited() bool { return !p.held.Load() }

// HasLapsed reports whether the other copy may be about to take the turn, or have taken it unseen.
func (p *Pair) HasLapsed() bool { return p.missed.Load() >= lapse }

// SetFit says whether this copy can do its work. While it can't, it renews no turn, so that the other takes over.
func (p *Pair) SetFit(fit bool) { p.unfit.Store(!fit) }

// Run waits until it knows whose turn it is, and then runs work until that returns or this copy loses the turn.
func (p *Pair) Run(ctx context.Context, work func(context.Context) error) error {
	p.Log.Info("waiting for this copy's turn", "lease", p.Name)
	for p.look(ctx) == unknown {
		if !wait.For(ctx, interval) {
			return nil
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() {
		for wait.For(ctx, interval) {
			if p.look(ctx) == theirs && !p.IsAwaited() {
				stop(ErrReplaced)
			}
		}
	}()
	err := work(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, ErrReplaced) {
		return cause
	}
	return err
}

// A turn is whose it is.
type turn int

const (
	unknown turn = iota
	mine
	theirs
)

// look renews this copy's turn, or takes one that has lapsed.
func (p *Pair) look(ctx context.Context) turn {
	ctx, cancel := context.WithTimeout(ctx, interval)
	defer cancel()
	p.missed.Add(1)
	me := "first"
	if p.IsStandby {
		me = "standby"
	}
	lease, err := p.Leases.Get(ctx, p.Name, metav1.GetOptions{})
	missing := apierrors.IsNotFound(err)
	if missing {
		lease = &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{Name: p.Name}, Spec: coordinationv1.LeaseSpec{HolderIdentity: new("first")}}
	} else if err != nil {
		return p.fail(err)
	}
	if p.unrenewed++; lease.ResourceVersion != p.version {
		p.version, p.unrenewed = lease.ResourceVersion, 0
	}
	if holder := lease.Spec.HolderIdentity; (holder == nil || *holder != me) && p.unrenewed < patience {
		if p.unrenewed == patience/2 {
			p.Log.Warn("the other copy is silent, and this one will take over unless it returns", "lease", p.Name)
		}
		return theirs
	}
	if p.unfit.Load() {
		return unknown
	}
	lease.Spec.HolderIdentity, lease.Spec.RenewTime = &me, new(metav1.NowMicro())
	if missing {
		_, err = p.Leases.Create(ctx, lease, metav1.CreateOptions{})
	} else {
		_, err = p.Leases.Update(ctx, lease, metav1.UpdateOptions{}) // It fails if the other copy has written since.
	}
	if err != nil {
		return p.fail(err)
	}
	p.missed.Store(0)
	p.held.Store(true)
	return mine
}

func (p *Pair) fail(err error) turn {
	p.Log.Warn("it is unknown which copy's turn it is", "lease", p.Name, "reason", err)
	p.unrenewed = 0
	return unknown
}

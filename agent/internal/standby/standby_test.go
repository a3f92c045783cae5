package standby

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	coordinationclient "k8s.io/client-go/kubernetes/typed/coordination/v1"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// patientLeases waits for the API server however long it takes, so that a look fails only if its context was cancelled before it.
type patientLeases struct {
	coordinationclient.LeaseInterface
}

func withoutDeadline(ctx context.Context) context.Context {
	if errors.Is(ctx.Err(), context.Canceled) {
		return ctx
	}
	return context.WithoutCancel(ctx)
}

func (l patientLeases) Get(ctx context.Context, name string, o metav1.GetOptions) (*coordinationv1.Lease, error) {
	return l.LeaseInterface.Get(withoutDeadline(ctx), name, o)
}

func (l patientLeases) Create(ctx context.Context, lease *coordinationv1.Lease, o metav1.CreateOptions) (*coordinationv1.Lease, error) {
	return l.LeaseInterface.Create(withoutDeadline(ctx), lease, o)
}

func (l patientLeases) Update(ctx context.Context, lease *coordinationv1.Lease, o metav1.UpdateOptions) (*coordinationv1.Lease, error) {
	return l.LeaseInterface.Update(withoutDeadline(ctx), lease, o)
}

func startPair(t *testing.T) [2]*Pair {
	k := rig.StartEmptyKubernetes(t)
	k.CreateNamespace(t, "maps")
	leases, log := patientLeases{k.CoordinationV1().Leases("maps")}, slog.New(slog.DiscardHandler)
	return [2]*Pair{{Leases: leases, Name: "turn", Log: log}, {Leases: leases, Name: "turn", IsStandby: true, Log: log}}
}

// In each spell one copy is away, or neither reaches the API server.
func TestTheTurnMovesOnlyOnceItsHolderHasBeenAwayForLong(t *testing.T) {
	t.Parallel()
	copies, holder, random := startPair(t), 0, rand.New(rand.NewPCG(1, 1))
	unreachable, cancel := context.WithCancel(t.Context())
	cancel()
	if copies[1].look(t.Context()) != theirs {
		t.Fatal("the standby has the first turn")
	}
	for spell := range 40 {
		for range 2 {
			if own, other := copies[holder].look(t.Context()), copies[1-holder].look(t.Context()); own != mine || other != theirs {
				t.Fatalf("before spell %d, the holder sees %v and the other %v", spell, own, other)
			}
		}
		away, looks := random.IntN(3), []int{1, patience - 1, patience, 2 * patience}[random.IntN(4)]
		for range looks {
			for i, c := range copies {
				if away == 2 {
					c.look(unreachable)
				} else if i != away {
					c.look(t.Context())
				}
			}
		}
		if away == 2 {
			copies[1-holder].look(t.Context()) // It is the first to reach the server again.
		} else if away == holder && looks >= patience {
			holder = 1 - holder
		}
	}
}

func TestWorkEndsWhenTheTurnIsTaken(t *testing.T) {
	t.Parallel()
	copies := startPair(t)
	err := copies[0].Run(t.Context(), func(ctx context.Context) error {
		rig.Eventually(t, func() error {
			for range patience {
				copies[1].look(ctx)
			}
			return rig.Unless(copies[1].look(t.Context()) == mine, "the standby has no turn")
		})
		<-ctx.Done()
		return nil
	})
	if !errors.Is(err, ErrReplaced) {
		t.Errorf("got %v", err)
	}
}

func TestACopyThatCannotWorkLetsItsTurnLapse(t *testing.T) {
	t.Parallel()
	copies := startPair(t)
	if copies[0].look(t.Context()) != mine || copies[0].HasLapsed() {
		t.Fatal("the first copy has no turn")
	}
	copies[0].SetFit(false)
	for range patience + 1 {
		copies[0].look(t.Context())
		copies[1].look(t.Context())
	}
	if !copies[0].HasLapsed() || copies[0].look(t.Context()) != theirs || copies[1].HasLapsed() {
		t.Error("the standby has not taken over")
	}
}

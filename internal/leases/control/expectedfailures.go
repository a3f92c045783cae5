package control

import (
	"cmp"
	"slices"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/base/once"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

// ExpectedFailures is immutable, and sorted by callee, caller and port. Some may have run out.
type ExpectedFailures []expectedFailure

// An expectedFailure is an api.ExpectedFailure, with 0 for no end.
type expectedFailure struct {
	_              struct{} `cbor:",toarray"`
	Caller, Callee string
	Port           uint16
	Why            string
	Until          hop.Time
}

type expectedFailureChange struct {
	_       struct{} `cbor:",toarray"`
	Failure expectedFailure
	Remove  bool
}

func (e expectedFailure) overAt(t hop.Time) bool { return e.Until != 0 && e.Until <= t }

func (e expectedFailure) compare(other expectedFailure) int {
	return cmp.Or(cmp.Compare(e.Callee, other.Callee), cmp.Compare(e.Caller, other.Caller), cmp.Compare(e.Port, other.Port))
}

func (e expectedFailure) public() api.ExpectedFailure {
	public := api.ExpectedFailure{Caller: e.Caller, Callee: e.Callee, Port: e.Port, Why: e.Why}
	if e.Until != 0 {
		public.Until = e.Until.UTC()
	}
	return public
}

// Why returns the reason for which a caller's failures are expected at a time. They must be so at every one
// of the distinct ports at which they happened. If no port is known, only a declaration for any port covers them.
func (f ExpectedFailures) Why(caller, callee string, ports []uint16, at hop.Time) (why string, expected bool) {
	var covered []uint16
	for _, e := range f {
		if e.overAt(at) || e.Port != 0 && (!slices.Contains(ports, e.Port) || slices.Contains(covered, e.Port)) ||
			!lease.NewPattern(e.Callee).Matches(callee) || !lease.NewPattern(e.Caller).Matches(caller) {
			continue
		}
		if covered = append(covered, e.Port); e.Port == 0 || len(covered) == len(ports) {
			return e.Why, true
		}
	}
	return "", false
}

// Of returns those that may be about a callee.
func (f ExpectedFailures) Of(callee string) (own ExpectedFailures) {
	for _, e := range f {
		if lease.NewPattern(e.Callee).Matches(callee) {
			own = append(own, e)
		}
	}
	return own
}

// List returns those that stand at a time.
func (f ExpectedFailures) List(at hop.Time) []api.ExpectedFailure {
	list := []api.ExpectedFailure{}
	for _, e := range f {
		if !e.overAt(at) {
			list = append(list, e.public())
		}
	}
	return list
}

// EncodeExpectedFailureChange returns the entry for a checked order. DecodeSourceResult reads its result.
func EncodeExpectedFailureChange(c api.ExpectedFailureChange, t *once.IdempotencyKey) []byte {
	e := expectedFailure{Caller: c.Caller, Callee: c.Callee, Port: c.Port, Why: c.Why}
	if !c.Until.IsZero() {
		e.Until = max(hop.At(c.Until), 1)
	}
	return entry{ExpectedFailure: &expectedFailureChange{Failure: e, Remove: c.Action == api.RemoveExpected}, Ticket: t}.encode()
}

func (c *core) obeyExpectedFailure(change expectedFailureChange, t *once.IdempotencyKey) *result {
	e := change.Failure
	calls := e.public().Calls()
	return c.obey(t, calls, func() *api.Error {
		list := slices.DeleteFunc(slices.Clone(c.ExpectedFailures), func(e expectedFailure) bool { return e.overAt(c.Clock) })
		i, found := slices.BinarySearchFunc(list, e, expectedFailure.compare)
		switch {
		case change.Remove && !found:
			return api.Errorf(api.CodeNotFound, "no failure is expected of just the %s", calls)
		case change.Remove:
			list = slices.Delete(list, i, i+1)
		case e.overAt(c.Clock):
			return api.Errorf(api.CodeInvalid, "until has passed already")
		case found:
			list[i] = e
		case len(list) >= api.MaxExpectedFailures:
			return api.Errorf(api.CodeConflict, "a cluster keeps %d expected failures at most; remove some, or join them in a pattern", len(list))
		default:
			list = slices.Insert(list, i, e)
		}
		c.ExpectedFailures = list
		return nil
	})
}

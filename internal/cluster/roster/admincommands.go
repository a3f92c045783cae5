package roster

import (
	"cmp"
	"errors"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/once"
)

// ApplyAdminCommand is Apply for a Drain, Resume, Remove or Finalize that has an idempotency key. A refused admin command
// gives a new view too, which records the refusal.
func (v *View) ApplyAdminCommand(index uint64, c Command) (*View, *api.Error) {
	next := *v
	next.Index = index
	e := once.Entry{Ticket: c.Ticket, Index: index, Subject: "node " + cmp.Or(c.Drain, c.Resume, c.Remove)}
	if c.Finalize != 0 {
		e.Subject = "the cluster's version"
	}
	record, refusal := v.Orders.Once(e, func() *api.Error {
		changed, err := v.Apply(index, c)
		switch {
		case errors.Is(err, ErrNoNode):
			return api.Errorf(api.CodeNotFound, "%v", err)
		case err != nil:
			return api.Errorf(api.CodeConflict, "%v", err)
		}
		next = *changed
		return nil
	})
	next.Orders = record
	return &next, refusal
}

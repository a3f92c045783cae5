package records

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// Some names of an end are for a plan, and some for what has happened. The others may be either.
var (
	plannedEnds = []string{"until", "expires", "expiresat"}
	actualEnds  = []string{"endedat", "releasedat", "stoppedat", "finishedat", "deletedat"}
)

func (c *column) isActualEnd() bool { return slices.Contains(actualEnds, c.plain) }

// A rowEnd is one that a row gives. Its column is nil if there is none.
type rowEnd struct {
	*column
	text cell
	at   time.Time
}

// earliestEnd reads those of a row's ends that count.
func (p *parser) earliestEnd(r *row, counts func(*column) bool) (first rowEnd, err error) {
	err = r.takeEach(fieldEnd, func(c *column, value cell) (bool, error) {
		if !counts(c) {
			return false, nil
		}
		at, err := p.parseTime(c.name, value)
		if first.column == nil || at.Before(first.at) || at.Equal(first.at) && c.isActualEnd() {
			first = rowEnd{c, value, at}
		}
		return true, err
	})
	return first, err
}

// readEnd gives an acquire the end of its term.
func (p *parser) readEnd(acquire *Event, r *row) error {
	a := acquire.Event
	if a.Kind != api.Acquire {
		return fmt.Errorf("%s can't be part of a row of the kind %s; give its end a row of its own, "+
			"such as a route with an empty backend, or ready", r.from[fieldEnd].name, a.Kind)
	}
	first, err := p.earliestEnd(r, func(*column) bool { return true })
	switch {
	case err != nil:
		return err
	case first.at.Before(a.Time):
		return fmt.Errorf("end %q is before the lease's start", first.text)
	}
	acquire.Event.End, acquire.Actual = first.at.UTC(), first.isActualEnd()
	return acquire.Event.Check()
}

// releaseTime reads the time of a release that has an end. It may repeat its lease's start and planned end.
func (p *parser) releaseTime(r *row) (time.Time, error) {
	if r.has(fieldTime) {
		at, timeErr := p.timeOf(r, false)
		actual, err := p.earliestEnd(r, (*column).isActualEnd)
		if err = cmp.Or(timeErr, err); err == nil && actual.column != nil && !actual.at.Equal(at) {
			err = fmt.Errorf("%s and %s differ; keep only the time at which the lease was released", r.from[fieldTime].name, actual.name)
		}
		return at, err
	}
	first, err := p.earliestEnd(r, func(c *column) bool { return !slices.Contains(plannedEnds, c.plain) })
	switch {
	case err != nil:
		return time.Time{}, err
	case first.column == nil:
		return time.Time{}, fmt.Errorf("this release has %s, and nothing that says when it took place; give it a time", r.from[fieldEnd].name)
	}
	return p.recordTime(first.text)
}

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
	plannedEnds = []string{"until", "expires", "expiresat", "expire", "expiry", "validto", "validuntil"}
	actualEnds  = []string{"endedat", "releasedat", "stoppedat", "finishedat", "deletedat", "terminatedat"}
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
	acquire.Event.Sighted, err = parseBool(fieldSighted, r.take(fieldSighted))
	return cmp.Or(err, acquire.Event.Check())
}

// checkNoEnd refuses an acquire with no end if a column that may be one has a time.
func (p *parser) checkNoEnd(e api.Event, r *row) error {
	return r.takeEach(fieldMaybeEnd, func(c *column, value cell) (bool, error) {
		if _, err := p.parseTime(c.name, value); err == nil && e.Kind == api.Acquire {
			return false, fmt.Errorf("%s may be the lease's end; if so, call it end, and otherwise take it out", c.name)
		}
		return false, nil
	})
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

package fleet

import (
	"slices"
	"time"

	"github.com/leasemap/leasemap/api"
)

// A delivery is a lease event on its way from the scheduler.
type delivery struct {
	event   api.Event
	arrives time.Time
	// canaries is the second whose canaries the event corrects, or notCanary.
	canaries int
}

const notCanary = -1

// A transit holds deliveries by the Unix second of their arrival, so that taking
// some costs little however many are on their way.
type transit map[int64]*arrivals

type arrivals struct {
	deliveries []delivery
	earliest   time.Time // Of their events.
}

func (t transit) add(deliveries ...delivery) {
	for _, d := range deliveries {
		a := t[d.arrives.Unix()]
		if a == nil {
			a = &arrivals{earliest: d.event.Time}
			t[d.arrives.Unix()] = a
		}
		if a.deliveries = append(a.deliveries, d); d.event.Time.Before(a.earliest) {
			a.earliest = d.event.Time
		}
	}
}

// take removes the deliveries that have arrived by now, and returns them in that order.
func (t transit) take(now time.Time) (arrived []delivery) {
	for second, a := range t {
		if second <= now.Unix() {
			arrived = append(arrived, a.deliveries...)
			delete(t, second)
		}
	}
	slices.SortStableFunc(arrived, func(a, b delivery) int { return a.arrives.Compare(b.arrives) })
	n := len(arrived)
	for n > 0 && arrived[n-1].arrives.After(now) {
		n--
	}
	t.add(arrived[n:]...)
	return arrived[:n]
}

// earliest returns the time of the earliest event in transit, or limit if that is earlier.
func (t transit) earliest(limit time.Time) time.Time {
	for _, a := range t {
		if a.earliest.Before(limit) {
			limit = a.earliest
		}
	}
	return limit
}

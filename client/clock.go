package client

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
)

// clockTolerance is how slow the cluster lets a clock be.
const clockTolerance = time.Second

// A clockCheck measures whether this machine's clock is slow, which a node can't tell from a delay.
// Invariant: a delay never makes the clock seem slow, since a reading only gets older on its way here.
type clockCheck struct {
	last atomic.Pointer[clockReading]
}

// A clockReading is the cluster's clock in an answer, and the monotonic time at which that came.
type clockReading struct{ cluster, heardAt time.Time }

func (c *clockCheck) read(answer http.Header) {
	if cluster, err := time.Parse(time.RFC3339Nano, answer.Get(api.ClockHeader)); err == nil {
		c.last.Store(&clockReading{cluster: cluster, heardAt: time.Now()})
	}
}

// slow moves the reading on by the monotonic clock, so it notices at once if the wall clock is set back.
func (c *clockCheck) slow() bool {
	r := c.last.Load()
	return r != nil && time.Until(r.cluster.Add(time.Since(r.heardAt))) > clockTolerance
}

// clockIsSlow keeps measuring while the clock is slow, since streams bring no readings.
func (r *router) clockIsSlow() bool {
	slow := r.clock.slow()
	if slow {
		r.renew()
	}
	return slow
}

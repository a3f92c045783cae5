package fleet

import (
	"errors"
	"time"
)

// outageTail is the end of an outage that is played in real time at any speed, so that
// the cluster is at rest when the source returns.
const outageTail = 10 * time.Second

// An Outage keeps lease events back for Length, while the flows go on.
type Outage struct {
	Length time.Duration
	// Silent, unless 0, confines it to so many schedulers. They are the last ones, so the canaries' goes on.
	Silent int `json:",omitempty"`
	// Relist has each scheduler send all its leases again as it returns.
	Relist bool `json:",omitempty"`
	// Speed is how much faster than the clock it is played. At any speed the cluster ends up
	// with the same flows, windows and missing events. But it counts a few times in each
	// second of the clock, so a faster outage leaves it fewer and larger blocks of flows.
	Speed int
}

func (p *Plan) checkOutage() error {
	switch o := p.Outage; {
	case o == Outage{}:
		return nil
	case o.Length <= 0 || o.Length >= p.Duration || o.Speed < 1:
		return errors.New("an outage must end before the load does, and can't be played slower than the clock")
	case o.Silent < 0 || o.Silent >= p.Shape.allSchedulers():
		return errors.New("the silent schedulers must be fewer than all the schedulers")
	case o.Silent > 0 && o.Speed > 1 && !p.Stated:
		return errors.New("schedulers that go on through a fast outage must state their progress")
	}
	return nil
}

func (p *Plan) silences(s *scheduler) bool {
	o := p.Outage
	return o.Length > 0 && (o.Silent == 0 || s.number >= p.Shape.allSchedulers()-o.Silent)
}

// Timed returns how far into the plan the canaries' waits begin to mean something: after an
// outage that holds their leases back, or that is played faster than the clock.
func (o Outage) Timed() time.Duration {
	if o.Silent > 0 && o.Speed == 1 {
		return 0
	}
	return o.Length
}

// gain returns how much less time the outage takes than it lasts.
func (o Outage) gain() time.Duration {
	if o.Speed <= 1 || o.Length <= outageTail {
		return 0
	}
	quick := o.Length - outageTail
	return quick - quick/time.Duration(o.Speed)
}

// Return returns when the lease source is back. With no outage that is the start.
func (p *Plan) Return() time.Time { return p.Start.Add(p.Outage.Length) }

// SendAt returns when to send what is due at t.
func (p *Plan) SendAt(t time.Time) time.Time {
	if gain := p.Outage.gain(); gain > 0 {
		if paced := p.Start.Add(gain + t.Sub(p.Start)/time.Duration(p.Outage.Speed)); paced.After(t) {
			return paced
		}
	}
	return t
}

// playedAt is the inverse of SendAt: it returns how far the plan has got at a time of the clock.
func (p *Plan) playedAt(now time.Time) time.Time {
	if gain := p.Outage.gain(); gain > 0 && now.Before(p.Return().Add(-outageTail)) {
		return p.Start.Add(max(0, now.Sub(p.Start)-gain) * time.Duration(p.Outage.Speed))
	}
	return now
}

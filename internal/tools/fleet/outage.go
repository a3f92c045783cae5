package fleet

import "time"

// outageTail is the end of an outage that is played in real time at any speed, so that
// the cluster is at rest when the source returns.
const outageTail = 10 * time.Second

// An Outage keeps all lease events back for Length, while the flows go on.
type Outage struct {
	Length time.Duration
	// Speed is how much faster than the clock it is played. At any speed the cluster ends up
	// with the same flows, windows and missing events. But it counts a few times in each
	// second of the clock, so a faster outage leaves it fewer and larger blocks of flows.
	Speed int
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

// sendAt returns when to send what is due at t.
func (p *Plan) sendAt(t time.Time) time.Time {
	if gain := p.Outage.gain(); gain > 0 {
		if paced := p.Start.Add(gain + t.Sub(p.Start)/time.Duration(p.Outage.Speed)); paced.After(t) {
			return paced
		}
	}
	return t
}

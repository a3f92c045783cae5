package fleet

import (
	"errors"
	"time"
)

// RecoveryTime is how long after an upset the map must be live again.
const RecoveryTime = 5 * time.Second

// maxSurge bounds an upset's Times.
const maxSurge = 100

// An Upset is a while that leaves every probe with a backlog. Its times count from the
// plan's start.
type Upset struct {
	From, Until time.Duration
	// Times is how many batches a probe makes in place of each one. With Cut, it sends none.
	Times int  `json:",omitempty"`
	Cut   bool `json:",omitempty"`
}

func (p *Plan) checkUpset() error {
	switch u := p.Upset; {
	case u == Upset{}:
		return nil
	case u.Cut == (u.Times != 0) || u.Times < 0 || u.Times > maxSurge:
		return errors.New("an upset is either a cut, or a surge of 1 to 100 times the rate")
	case u.From < 0 || u.Until <= u.From || u.Until+RecoveryTime >= p.Duration:
		return errors.New("an upset must begin, and then end, over 5 s before the load does")
	case p.GiveUp:
		return errors.New("probes that give up batches keep no backlog, so they can't have an upset")
	}
	return nil
}

func (u Upset) covers(due time.Duration) bool { return due >= u.From && due < u.Until }

func (u Upset) cutsOff(due time.Duration) bool { return u.Cut && u.covers(due) }

// extras returns how many more batches fall due with one.
func (u Upset) extras(due time.Duration) int {
	if u.Times == 0 || !u.covers(due) {
		return 0
	}
	return u.Times - 1
}

// Recovered reports whether the plan has an upset, and the map should be live again at t.
func (p *Plan) Recovered(t time.Time) bool {
	return p.Upset != Upset{} && t.Sub(p.Start) >= p.Upset.Until+RecoveryTime
}

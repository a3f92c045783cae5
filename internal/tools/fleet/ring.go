package fleet

import "time"

// reuseAfter is how long an address stays free while restarts are going on, or a
// tenth of a container's life if that is shorter.
const reuseAfter = 3 * time.Second

// A ring restarts its seats in turn, for ever. A seat is a place for one container
// of a service, and a tenure is one container's life in it.
//
// Tenure n sits in seat n mod seats and holds address n mod addresses. It lasts from
// restart n to restart n+seats. There are a few more addresses than seats, so the
// address that it gives up goes to another seat a few restarts later.
type ring struct {
	seats, addresses        int64
	firstSeat, firstAddress uint32
	// Restart n happens at phase + n/seats*lap + n%seats*step, in Unix nanoseconds.
	// A ring that rests between laps has lap > seats*step.
	phase, lap, step int64
}

func newRing(seats int, at time.Time, lap, step time.Duration) ring {
	r := ring{seats: int64(seats), lap: int64(lap), step: int64(step)}
	r.addresses = r.seats + min(r.seats, max(1, int64(min(reuseAfter, lap/10)/step)))
	r.phase = at.UnixNano()%r.lap - 2*r.lap // So that every seat has a tenure at all times since 1970.
	return r
}

// newSteadyRing returns a ring that never rests.
func newSteadyRing(seats int, step time.Duration) ring {
	return newRing(seats, time.Unix(0, 0), time.Duration(seats)*step, step)
}

// restartTime returns when tenure n begins.
func (r *ring) restartTime(n int64) int64 {
	return r.phase + n/r.seats*r.lap + n%r.seats*r.step
}

// newest returns the last tenure to have begun by t.
func (r *ring) newest(t int64) int64 {
	since := t - r.phase
	return since/r.lap*r.seats + min(r.seats-1, since%r.lap/r.step)
}

// tenure returns the one that a seat of this ring has at t.
func (r *ring) tenure(seat uint32, t int64) int64 {
	turn := int64(seat - r.firstSeat)
	return int64(uint64(t-r.phase-turn*r.step)/uint64(r.lap))*r.seats + turn
}

func (r *ring) seat(tenure int64) uint32 { return r.firstSeat + uint32(tenure%r.seats) }

func (r *ring) address(tenure int64) uint32 {
	return r.firstAddress + uint32(uint64(tenure)%uint64(r.addresses))
}

package fleet

import (
	"errors"
	"fmt"
	"time"
)

// The kinds of incident.
const (
	// Drain moves the largest region's traffic to the others, which start new containers for it. That region then goes dark.
	Drain = "drain"
	// Cut splits the backbone between the first two regions and the last two. Calls across it fail, and both sides redeploy.
	Cut = "cut"
	// Reboot restarts most machines, with their probes and containers, while most schedulers are silent.
	Reboot = "reboot"
)

const (
	// DrainedRegion is the largest.
	DrainedRegion = 0
	// rebootedShare of the machines reboot, and one scheduler in liveSchedulerIn goes on meanwhile.
	rebootedShare   = 0.6
	liveSchedulerIn = 5
)

// restartedShares are those of the containers that restart in an incident's wave. At full size and in a minute, the
// drain's make 15,000 lease events a second. The cut's are those of a Kestrel redeploy.
var restartedShares = map[string]float64{Drain: 0.257, Cut: 0.057, Reboot: rebootedShare}

// An Incident strikes a fleet with regions. Its times count from the plan's start. It begins with a wave, in
// which the traffic moves and containers restart. At Until all that was dark, cut off or silent returns.
type Incident struct {
	Kind      string
	At, Until time.Duration
}

// Wave returns the length of the wave: a minute, or half of a short incident.
func (i Incident) Wave() time.Duration { return min(time.Minute, (i.Until-i.At)/2) }

// Downtime returns how long a machine takes to reboot.
func (i Incident) Downtime() time.Duration { return i.Wave() / 3 }

// AwayFrom returns when the regions that it separates lose each other.
func (i Incident) AwayFrom() time.Duration {
	if i.Kind == Drain {
		return i.At + i.Wave()
	}
	return i.At
}

func (i Incident) isAway(into time.Duration) bool { return into >= i.AwayFrom() && into < i.Until }

// Separates reports whether it cuts the link between two regions.
func (i Incident) Separates(a, b int) bool {
	return i.Kind == Cut && a/2 != b/2 || i.Kind == Drain && (a == DrainedRegion) != (b == DrainedRegion)
}

// Stage adds an incident to a plan. Its wave takes the place of the redeploys.
func (p *Plan) Stage(i Incident) error {
	s := &p.Shape
	if s.Incident = i; i == (Incident{}) {
		return nil
	}
	s.Redeploy = Redeploy{
		Every: p.Duration + time.Hour, Length: i.Wave(), Containers: int(restartedShares[i.Kind] * float64(s.Containers)), Fresh: i.Kind == Drain,
	}
	return p.checkIncident()
}

func (p *Plan) checkIncident() error {
	switch i := p.Shape.Incident; {
	case p.Shape.Regional && (p.Outage != Outage{} || p.HotProbe || p.GiveUp):
		return errors.New("a fleet with regions has no lease outage or hot probe, and gives up no batch")
	case p.Shape.Regional && p.ordinaryProbes() < cells:
		return fmt.Errorf("a fleet with regions needs at least %d probes; raise the rate or make the batches smaller", cells)
	case i == Incident{}:
	case restartedShares[i.Kind] == 0:
		return fmt.Errorf("incident %q is not %s, %s or %s", i.Kind, Drain, Cut, Reboot)
	case !p.Shape.Regional:
		return errors.New("an incident needs the shape \"fleet\"")
	case i.At <= 0 || i.Until < i.At+time.Second || i.Until >= p.Duration:
		return errors.New("an incident must begin after the load does, last a second or more, and end before the load does")
	}
	return nil
}

// intoIncident returns a time as an incident's own are given.
func (s *Shape) intoIncident(t int64) time.Duration {
	return time.Duration(t-s.Redeploy.At.UnixNano()) + s.Incident.At
}

// drainedBy returns the share of the drained region's traffic that has left it by t. It does not come back.
func (s *Shape) drainedBy(t int64) float64 {
	if s.Incident.Kind != Drain {
		return 0
	}
	return min(1, max(0, float64(s.intoIncident(t)-s.Incident.At)/float64(s.Incident.Wave())))
}

// batchSize returns what a drain makes of the size of a network's batches. A drained probe still sees one flow.
func (s *Shape) batchSize(network, size int, t int64) int {
	moved := s.drainedBy(t) * float64(size)
	if gone := Regions[DrainedRegion].Cells; moved == 0 || s.regionOf(network) != DrainedRegion {
		return size + int(moved*float64(gone)/float64(cells-gone)+0.5)
	}
	return max(1, size-int(moved))
}

// RebootAt returns how far into the plan a machine that reboots goes down.
func (s *Shape) RebootAt(machine uint64) time.Duration {
	return s.Incident.At + time.Duration(mix(machine^mix(s.Seed+6))%uint64(s.Incident.Wave()))
}

// probeIsOff reports whether a probe's machine is off as a batch falls due. It then has no such batch.
func (p *Plan) probeIsOff(probe int, due time.Time) bool {
	s, into := &p.Shape, due.Sub(p.Start)
	switch s.Incident.Kind {
	case Drain:
		return s.regionOf(probe%cells) == DrainedRegion && s.Incident.isAway(into)
	case Reboot:
		down := into - s.RebootAt(uint64(probe))
		return mix(uint64(probe)^mix(s.Seed+7))>>32 < odds(rebootedShare) && down >= 0 && down < s.Incident.Downtime()
	}
	return false
}

// isSilent reports whether an incident keeps the scheduler's events back at a time.
func (s *scheduler) isSilent(now time.Time) bool {
	i := s.plan.Shape.Incident
	return i.isAway(now.Sub(s.plan.Start)) &&
		(i.Kind == Drain && s.world.shape.regionOf(s.network) == DrainedRegion || i.Kind == Reboot && (s.number+1)%liveSchedulerIn != 0)
}

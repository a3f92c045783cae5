package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/leasemap/leasemap/api"
)

const (
	// DefaultBatch is what each of 20,000 probes sends a second, at 5M flows a second.
	DefaultBatch = 250
	// MaxLateness is how late the fleet's scheduler can be.
	MaxLateness = 90 * time.Second
	// FirstRedeploy is how far into a run its first redeploy begins. The last of
	// that one's lease events arrives 170 s into the run.
	FirstRedeploy = 20 * time.Second

	maxSources = 1_000_000
	maxZones   = 9

	// A hot probe sends under several names, as the Go client does for one.
	hotProbeNames = 16
	hotProbeEvery = time.Second / 4
)

// A Plan says what a fleet sends, and when. Generators that share a Plan agree.
type Plan struct {
	Shape Shape
	// Start is the time of the first flows. Whatever is due already is sent at once.
	Start    time.Time
	Duration time.Duration
	// Warmup is the part of Duration that is left out of rates and latencies.
	Warmup time.Duration
	// Rate is the whole fleet's flows a second. Each probe sends about Batch of them.
	Rate, Batch int
	// Witnesses is the share of flows that a second probe reports as a witness, beyond Rate.
	Witnesses float64 `json:",omitempty"`
	// Zones, unless 0, is how many the probes are spread over, in turn.
	Zones int `json:",omitempty"`
	// HotProbe has one probe send a fifth of all flows.
	HotProbe bool
	// ProbeLife, unless 0, is how long a probe lasts before one with a new name takes its place.
	// With Vanish it goes without a word, and its source is ended only when the plan ends.
	ProbeLife time.Duration `json:",omitempty"`
	Vanish    bool          `json:",omitempty"`
	// Stated makes sources state their progress, where the cluster would infer it.
	Stated bool
	// GiveUp drops a batch that is refused for overload, so that the offered rate holds.
	GiveUp bool
	// Upset, unless zero, is a surge or a cut.
	Upset Upset `json:",omitzero"`
	// Canaries adds the flows and leases that a [Canaries] describes.
	Canaries bool

	// Preroll is how long before Start the scheduler's knowledge begins.
	Preroll time.Duration
	// Each lease event is between MinLate and MaxLate late.
	MinLate, MaxLate time.Duration
	// DeliverEvery, unless 0, holds events further, until the clock's next multiple of it.
	DeliverEvery time.Duration `json:",omitempty"`
	// Calm, unless 0, puts the first redeploy so far into the run. Until then lease events
	// are only a few seconds late.
	Calm time.Duration `json:",omitempty"`
	// Burst holds back all events from a redeploy's first MaxLate, then sends them at once.
	Burst bool
	// Outage, unless its length is 0, has schedulers' senders down as the plan begins.
	Outage Outage `json:",omitzero"`
}

// Check returns why the plan can't be played.
func (p *Plan) Check() error {
	switch {
	case p.Rate < 1:
		return errors.New("the rate must be at least 1 flow a second")
	case !(p.Witnesses >= 0 && p.Witnesses <= 1):
		return errors.New("the share of flows with a witness must be from 0 to 1")
	case p.Witnesses > 0 && 2*p.Batch >= api.MaxFlows:
		return fmt.Errorf("a batch with witnesses holds under %d flows, not %d", api.MaxFlows/2, p.Batch)
	case p.Batch < 1 || p.Batch >= api.MaxFlows:
		return fmt.Errorf("a batch holds 1 to %d flows, not %d", api.MaxFlows-1, p.Batch)
	case p.Duration < time.Second:
		return errors.New("the duration must be at least 1s")
	case p.Rate/p.Batch > maxSources:
		return fmt.Errorf("%d flows a second in batches of %d would need over %d probes", p.Rate, p.Batch, maxSources)
	case p.MinLate < 0 || p.MaxLate < p.MinLate || p.DeliverEvery < 0:
		return errors.New("the leases' lateness is not a range")
	case !p.Stated && p.lateness() > MaxLateness:
		return fmt.Errorf("leases may be at most %v late, unless their source states its progress", MaxLateness)
	case p.Zones < 0 || p.Zones > maxZones || p.Zones > 0 && p.Shape.Regional:
		return fmt.Errorf("a fleet has up to %d zones, and none if it has regions", maxZones)
	case p.ProbeLife < 0:
		return errors.New("a probe's life can't be negative")
	}
	return cmp.Or(p.checkOutage(), p.checkUpset(), p.checkIncident(), p.Shape.check())
}

// lateness returns the longest that a lease event can take.
func (p *Plan) lateness() time.Duration { return max(p.MaxLate, minCanaryAge) + p.DeliverEvery }

// Schedule starts the plan after lead, unless it has a Start, and times its first redeploy.
// If it begins faster than the clock, Start goes back by as much as that gains.
func (p *Plan) Schedule(lead time.Duration) {
	if p.Start.IsZero() {
		p.Start = time.Now().Add(lead).UTC()
	}
	p.Start = p.Start.Add(-p.Outage.gain())
	p.Shape.Redeploy.At = p.Start.Add(cmp.Or(p.Shape.Incident.At, p.Calm, FirstRedeploy))
}

// Seconds returns how many batches an ordinary probe sends.
func (p *Plan) Seconds() int { return int(p.Duration / time.Second) }

// Steady returns the span over which rates and latencies are measured.
func (p *Plan) Steady() (from, until time.Time) {
	return p.Start.Add(p.Warmup), p.Start.Add(p.Duration)
}

// End returns when the last batch is due. Every flow is earlier.
func (p *Plan) End() time.Time { return p.Start.Add(p.Duration + time.Second) }

// A schedule is one source's batches. Batch k holds the flows of the kth stretch of
// time from first, and is due when that stretch ends.
type schedule struct {
	number  int
	name    string
	first   time.Time
	every   time.Duration
	size    int
	batches int
}

func (s schedule) due(batch int) time.Time { return s.first.Add(time.Duration(batch+1) * s.every) }

// sourceName returns the name that a source's kth batch is sent under. The probes' lives
// are staggered, so that they are replaced at an even rate.
func (p *Plan) sourceName(s schedule, k int) string {
	if p.ProbeLife == 0 {
		return s.name
	}
	age := time.Duration(mix(uint64(s.number)^mix(p.Shape.Seed+4)) % uint64(p.ProbeLife))
	return fmt.Sprintf("%s-%d", s.name, (age+time.Duration(k)*s.every)/p.ProbeLife)
}

func (p *Plan) hotRate() int {
	if p.HotProbe {
		return p.Rate / 5
	}
	return 0
}

func (p *Plan) ordinaryProbes() int { return (p.Rate - p.hotRate() + p.Batch - 1) / p.Batch }

// Sources returns how many flow sources the whole fleet has, each with a connection.
func (p *Plan) Sources() int {
	if p.HotProbe {
		return p.ordinaryProbes() + hotProbeNames
	}
	return p.ordinaryProbes()
}

// schedule returns that of source n. The sources are spread evenly over the second.
func (p *Plan) schedule(n int) schedule {
	s := schedule{number: n, name: fmt.Sprintf("probe-%d", n), every: time.Second}
	peers, rate := p.ordinaryProbes(), p.Rate-p.hotRate()
	if n >= peers {
		n, peers, rate = n-peers, hotProbeNames, p.hotRate()
		s.name, s.every = fmt.Sprintf("probe-hot.%d", n), hotProbeEvery
	}
	perSecond := int(time.Second / s.every)
	s.first = p.Start.Add(s.every * time.Duration(n) / time.Duration(peers))
	s.size, s.batches = (rate*(n+1)/peers-rate*n/peers)/perSecond, p.Seconds()*perSecond
	return s
}

// A Part is one generator's share of the sources: those whose number is Index modulo Of.
type Part struct{ Index, Of int }

// Whole is the only part of an undivided fleet.
var Whole = Part{0, 1}

// Split divides the part into n.
func (p Part) Split(n int) []Part {
	parts := make([]Part, n)
	for i := range parts {
		parts[i] = Part{p.Index + i*p.Of, n * p.Of}
	}
	return parts
}

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Index, p.Of) }

// Set parses "i/n". Parts may be numbered from 0 or from 1: n/n is the same as 0/n.
func (p *Part) Set(text string) error {
	var parsed Part
	_, err := fmt.Sscanf(text, "%d/%d", &parsed.Index, &parsed.Of)
	if err != nil || parsed.String() != text || parsed.Of < 1 || parsed.Index < 0 || parsed.Index > parsed.Of {
		return errors.New("a part is i/n, such as 0/4, with i from 0 to n-1")
	}
	*p = Part{parsed.Index % parsed.Of, parsed.Of}
	return nil
}

// Type names the form of a part in a command's help.
func (Part) Type() string { return "i/n" }

package outagetest

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/outage"
)

// A Fleet is a story of services whose calls go to workloads, each with a node, a zone, a region and a version.
type Fleet struct {
	Story
	Deployments []*Deployment
	// Pages has the alerts that on-call would want: a service's name, or a place such as "zone b".
	Pages []string
	// SteadyFrom is the window from which no fault is near the share that pages, until SteadyUntil.
	SteadyFrom, SteadyUntil int
	// LastPageBy, unless it is 0, is the window by which the last of Pages is due.
	LastPageBy int
}

// A Deployment is a service in one region.
type Deployment struct {
	Service, Region string
	// Broken has the labels of the workloads that a fault broke, if it chose them by any.
	Broken outage.Site

	fleet            *Fleet
	pods             []*pod
	rate, background float64
	// bot is the part of the calls that a second caller makes from some time on. They all fail, and that is expected.
	bot float64
	// From mild on, unless it is 0, a further mildShare of all calls fail, or 6%.
	mild, mildShare float64
	calls           [][]podCalls
}

type pod struct {
	outage.Site
	ip hop.IPHash
	// Its lease is known from lag seconds after it begins.
	held, broken span
	lag, weight  float64
}

type podCalls struct {
	pod *pod
	outage.Count
	ofBot int64
}

const (
	// Bot is a caller whose failures are expected.
	Bot          = "bot"
	fleetWindows = 90
	// Faults begin in the minute after faultFrom, when each service's usual calls are known.
	faultFrom = 240
)

// FleetKinds has the names of the stories.
var FleetKinds = []string{
	"canary", "harmless deploy", "lost zone", "lost machine", "one-zone service", "lost region", "zone, then all of one service",
	"zone, and one stays down", "zone beside a canary", "two bad workloads", "bad certificate", "canary in a mild outage",
	"long zone loss, then all of one service", "long zone loss, then some of one service", "steady mild outage",
	"two in a region, then a third", "two in a zone, then a third", "even fault, and a zone gets most calls", "even fault, and a new version gets most calls",
	"lost zone that gets most calls", "lost zone that most fail over from",
}

// NewFleet generates a story of a kind.
func NewFleet(kind string, seed uint64) *Fleet {
	f := &Fleet{Story: Story{Name: kind, Windows: fleetWindows, random: rand.New(rand.NewPCG(seed, 68))}}
	f.SteadyUntil = Never
	regions := []string{""}
	if strings.Contains(kind, "region") || f.chance(0.3) {
		regions = []string{"east", "west"}
	}
	zones := 2 + f.random.IntN(2)
	for i := range 8 + f.random.IntN(12) {
		for _, region := range regions {
			d := &Deployment{Service: fmt.Sprint("svc-", i), Region: region, fleet: f, rate: f.spread(4, 40), background: []float64{0, 0.002, 0.015}[f.random.IntN(3)]}
			if i > 3 && kind != "bad certificate" && f.chance(0.5) { // It is quiet, and may not show a fault at all.
				d.rate = f.spread(0.05, 2)
			}
			pods := 3 * (1 + f.random.IntN(3))
			if i%4 == 3 || kind == "bad certificate" { // It lives in one zone.
				pods = 1
			}
			for n := range pods {
				d.add(string(rune('a'+(n+i/4)%zones)), "v1", span{-Never, Never})
			}
			f.Deployments = append(f.Deployments, d)
		}
	}
	home := slices.DeleteFunc(slices.Clone(f.Deployments), func(d *Deployment) bool { return d.Region != regions[0] })
	since := faultFrom + f.between(0, 60)
	f.plot(home, span{since, since + f.between(150, 240)})
	for _, d := range f.Deployments {
		d.play()
	}
	return f
}

// plot gives the first region its faults.
func (f *Fleet) plot(home []*Deployment, during span) {
	one, region := home[0], home[0].Region
	lose := func(site outage.Site, name string) {
		for _, d := range home {
			d.harm(site, span{during.from, during.to + f.between(0, 40)})
		}
		f.Pages = append(f.Pages, name)
	}
	canary := func(at float64) {
		one.deploy(at-f.between(0, 120), 1+len(one.pods)/4, false)
		one.harm(outage.NewSite("", "", "", "v2"), span{at, during.to})
		f.Pages = append(f.Pages, one.Service)
	}
	zoneB := outage.NewSite("", "b", "", "")
	switch f.Name {
	case "canary":
		canary(during.from)
	case "canary in a mild outage":
		const later = 720
		f.Windows, f.Deployments, during.to = f.Windows+later/windowSeconds, home[:1], during.to+later
		one.mild, one.rate = during.from-120, 40
		canary(during.from + later)
		f.SteadyFrom, f.SteadyUntil = int(during.from+later)/windowSeconds+3, int(during.to)/windowSeconds
		for _, p := range one.pods {
			p.weight = map[bool]float64{false: 0.5, true: 2}[p.broken != span{}]
		}
	case "harmless deploy":
		one.deploy(during.from-f.between(30, 200), 3, false)
		one.harm(outage.Site{}, during)
		f.Pages = []string{one.Service}
	case "lost zone":
		home[2].bot = f.between(0, 0.1)
		home[1].deploy(during.from-f.between(60, 200), len(home[1].pods), true)
		lose(zoneB, "zone b")
	case "lost machine":
		for _, d := range home[:4] {
			d.pods[0].Site[outage.Node], d.pods[0].Site[outage.Zone] = region+"lost", "a"
		}
		lose(outage.NewSite(region+"lost", "", "", ""), "node "+region+"lost")
	case "one-zone service":
		home[3].harm(outage.Site{}, during)
		f.Pages = []string{home[3].Service}
	case "lost region":
		lose(outage.NewSite("", "", region, ""), "region "+region)
	case "two in a region, then a third":
		home[1].harm(outage.Site{}, during)
		home[2].harm(outage.Site{}, during)
		one.harm(outage.Site{}, span{during.from + 100, during.to})
		f.Pages = []string{home[1].Service, home[2].Service, one.Service}
		busy(home[4:8])
	case "two in a zone, then a third": // Each is a fault of a service's only workload there.
		for i, d := range home[:3] {
			d.pods, d.rate = nil, max(d.rate, 8)
			for n, zone := range []string{"a", "b", "a"} {
				d.add(zone, "v1", span{-Never, Never})
				d.pods[n].Site[outage.Node] = fmt.Sprint("own-", i, n)
			}
			d.harm(zoneB, span{during.from + 20*float64(i*i), during.to})
			f.Pages = append(f.Pages, d.Service)
		}
		busy(home[4:8])
	case "even fault, and a zone gets most calls":
		f.Deployments = home[:3]
		for _, d := range f.Deployments {
			d.skew(outage.Zone, "b")
			d.mild, d.mildShare, f.Pages = during.from, f.between(0.12, 0.3), append(f.Pages, d.Service)
		}
	case "even fault, and a new version gets most calls":
		one.deploy(during.from-f.between(120, 200), 2, false)
		one.skew(outage.Region+1, "v2")
		f.Deployments, f.Pages, one.mild, one.mildShare = home[:1], []string{one.Service}, during.from, f.between(0.12, 0.3)
	case "lost zone that gets most calls":
		for _, d := range home[:3] {
			d.skew(outage.Zone, "b")
		}
		lose(zoneB, "zone b")
	case "lost zone that most fail over from":
		failOver(home[3:], "b")
		home = home[:3]
		lose(zoneB, "zone b")
	case "zone, then all of one service":
		lose(zoneB, "zone b")
		one.harm(outage.Site{}, span{during.from + 70, during.to})
		f.Pages = append(f.Pages, one.Service)
	case "steady mild outage":
		f.Windows, f.Deployments, f.Pages = 360, home[:1], []string{one.Service}
		one.mild, one.background, one.rate = during.from, 0, f.spread(8, 100)
	case "long zone loss, then all of one service", "long zone loss, then some of one service": // Its only other workload in the zone is idle.
		const later = 3000
		f.Windows, f.Deployments, during.to = f.Windows+later/windowSeconds, home[:3], during.to+later
		one.pods, one.background = one.pods[:3], 0.015
		one.add("b", "v1", span{-Never, Never})
		one.pods[3].Site[outage.Node], one.pods[3].weight = "idle", 0
		lose(zoneB, "zone b")
		if f.Name == "long zone loss, then all of one service" {
			one.harm(outage.Site{}, span{during.from + later, during.to})
		} else { // It is too little to make another outage, and so many workloads are idle that the zone is never proven.
			one.mild, one.rate, one.Broken, one.pods[1].weight = during.from+later, 120, outage.Site{}, 0.3
			one.pods = append(one.pods, slices.Repeat(one.pods[3:], 40)...)
		}
		f.Pages, f.LastPageBy = append(f.Pages, one.Service), int(during.from+later)/windowSeconds+2
	case "zone, and one stays down":
		lose(zoneB, "zone b")
		one.harm(zoneB, span{during.from, Never})
		f.Pages = append(f.Pages, one.Service)
	case "zone beside a canary":
		home = home[1:]
		lose(zoneB, "zone b")
		one.pods = slices.DeleteFunc(one.pods, func(p *pod) bool { return p.Site[outage.Zone] == "b" })
		canary(during.from + f.between(0, 70))
	case "two bad workloads":
		for i, d := range home[:2] {
			d.pods[i].Site[outage.Node], d.pods[i].weight = fmt.Sprint("own-", i), 2
			d.harm(outage.NewSite(fmt.Sprint("own-", i), "", "", ""), during)
			f.Pages = append(f.Pages, d.Service)
		}
	case "bad certificate":
		for _, d := range f.Deployments {
			d.harm(outage.Site{}, during)
			f.Pages = append(f.Pages, d.Service)
		}
	}
}

// busy gives some deployments enough calls to show that they are well.
func busy(all []*Deployment) {
	for _, d := range all {
		d.rate = max(d.rate, 10)
	}
}

// failOver makes some deployments busy, and gives their workloads in a zone no calls if they have others. Those keep their leases.
func failOver(all []*Deployment, zone string) {
	busy(all)
	for _, d := range all {
		for _, p := range d.pods {
			if p.Site[outage.Zone] == zone && len(d.pods) > 1 {
				p.weight = 0
			}
		}
	}
}

// skew sends 80 to 95% of the calls to the workloads with a label. Some calls usually fail, since no row shows where good ones go.
func (d *Deployment) skew(l outage.Level, label string) {
	var inside float64
	for _, p := range d.pods {
		if p.Site[l] == label {
			inside++
		}
	}
	rest := d.fleet.between(0.05, 0.2)
	for _, p := range d.pods {
		if p.weight = 2; p.Site[l] != label {
			p.weight = 2 * inside * rest / (1 - rest) / (float64(len(d.pods)) - inside)
		}
	}
	d.rate, d.background = max(d.rate, 10), d.fleet.between(0.005, 0.015)
}

func (d *Deployment) add(zone, version string, held span) {
	f := d.fleet
	node := fmt.Sprint(d.Region, zone, f.random.IntN(6))
	d.pods = append(d.pods, &pod{Site: outage.NewSite(node, zone, d.Region, version), ip: hop.IPHash(f.random.IntN(hop.MaxServices)), held: held, weight: f.between(0.7, 1.4)})
}

// deploy adds workloads of a new version, whose leases may be late. They may replace the old ones, and then take their addresses.
func (d *Deployment) deploy(at float64, pods int, replace bool) {
	for n := range pods {
		d.add(d.pods[n%len(d.pods)].Site[outage.Zone], "v2", span{at + float64(n), Never})
		p := d.pods[len(d.pods)-1]
		if p.lag = d.fleet.between(0, 25); replace {
			p.ip, d.pods[n].held.to = d.pods[n].ip, p.held.from
		}
	}
}

// harm breaks the workloads that have some labels.
func (d *Deployment) harm(site outage.Site, during span) {
	for _, p := range d.pods {
		chosen := true
		for l, label := range site {
			chosen = chosen && (label == "" || p.Site[l] == label)
		}
		if chosen && p.held.to > during.from {
			if d.Broken = site; p.broken != (span{}) {
				p.broken = span{p.broken.from, max(p.broken.to, during.to)}
			} else {
				p.broken = during
			}
		}
	}
}

func (d *Deployment) fails(p *pod, t float64) bool {
	return p.broken.has(t) || d.fleet.chance(d.background) || d.mild != 0 && t >= d.mild && d.fleet.chance(cmp.Or(d.mildShare, 0.06))
}

func (d *Deployment) play() {
	f := d.fleet
	for w := range f.Windows {
		calls := make([]podCalls, len(d.pods))
		for t := float64(w * windowSeconds); ; {
			if t += f.random.ExpFloat64() / d.rate; t >= float64((w+1)*windowSeconds) {
				break
			}
			i := f.random.IntN(len(d.pods))
			for !d.pods[i].held.has(t) || !f.chance(d.pods[i].weight/2) {
				i = f.random.IntN(len(d.pods))
			}
			p := d.pods[i]
			ofBot := t > faultFrom/2 && f.chance(d.bot)
			if ofBot {
				calls[i].ofBot++
			}
			if calls[i].pod, calls[i].Calls = p, calls[i].Calls+1; ofBot || d.fails(p, t) {
				calls[i].Bad++
			}
		}
		d.calls = append(d.calls, calls)
	}
}

// A View is a deployment as the leases that have come by a time show it. It is an outage.Roster.
type View struct {
	*Deployment
	Now float64
}

func (v View) knows(p *pod) bool { return p.held.from+p.lag <= v.Now }

// Window returns the i'th. Calls to an address that no known lease gives to the service are not its own.
func (v View) Window(i int, finality outage.Finality) (w outage.Window, hits []outage.Hit) {
	bot, row := outage.Row{Path: outage.Path{Caller: Bot}, Port: ownPort}, outage.Row{Path: outage.Path{Caller: "web"}, Port: ownPort}
	for _, c := range v.calls[i] {
		if c.Calls > 0 && slices.ContainsFunc(v.pods, func(p *pod) bool { return p.ip == c.pod.ip && v.knows(p) }) {
			bot.Calls, bot.Bad = bot.Calls+c.ofBot, bot.Bad+c.ofBot
			if row.Calls, row.Bad = row.Calls+c.Calls-c.ofBot, row.Bad+c.Bad-c.ofBot; c.Bad > 0 {
				hits = append(hits, outage.Hit{IP: c.pod.ip, Port: ownPort, Bad: c.Bad})
			}
		}
	}
	w = outage.Window{At: First + hop.Window(i), Finality: finality, Flows: outage.Signal{Rows: []outage.Row{bot, row}}}
	if row.Bad < row.Calls {
		w.OpenPorts = []uint16{ownPort}
	}
	return w, hits
}

func timeAt(seconds float64) hop.Time {
	return First.Start() + hop.Time(min(max(seconds, -1e6), 1e6)*1e9)
}

// Workloads ends a lease only once its successor's has come.
func (v View) Workloads(from, to hop.Time, elsewhere bool) (all []outage.Workload) {
	for _, d := range v.fleet.Deployments {
		for _, p := range d.pods {
			if d.Service == v.Service && (d != v.Deployment) == elsewhere && v.knows(p) && timeAt(p.held.from) < to &&
				(timeAt(p.held.to) > from || slices.ContainsFunc(d.pods, func(q *pod) bool { return q.ip == p.ip && !v.knows(q) })) {
				all = append(all, outage.Workload{Site: p.Site, IP: p.ip})
			}
		}
	}
	return all
}

// HasMany is that of an outage.Roster.
func (v View) HasMany(l outage.Level) bool { return l != outage.Region || v.Region != "" }

// Well is that of an outage.Roster.
func (v View) Well(at hop.Window, _ outage.Kind, l outage.Level, name string) int {
	return outage.CountWell(func(yield func(outage.Count, func() []outage.Workload) bool) {
		for _, d := range v.fleet.Deployments {
			other := View{d, v.Now}
			w, _ := other.Window(int(at-First), outage.Open)
			if d.Region == v.Region && !yield(w.Flows.Rows[1].Count, func() []outage.Workload { return other.Workloads(at.Start(), at.End(), false) }) {
				return
			}
		}
	}, l, name)
}

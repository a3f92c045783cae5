package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/leasemap/leasemap/api"
)

// In each incident a proxy relays nothing in every third window, and refuses some quiet callers then. They call
// either its busiest port, or a lesser one that may be its own while all other calls get through.
func TestGeneratedRefusalsAtAnIdleProxyPageForItsBackendOnlyFromItsMainPort(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for seed := *incidentSeed; seed < *incidentSeed+uint64(*incidentCount/8); seed++ {
		random := rand.New(rand.NewPCG(seed, 24))
		c := &episode{
			seed: seed, layout: byProxy, fault: []fault{someRefused, noFault}[seed%2], gap: noGap, began: 600 + random.IntN(600), ended: historyEnd,
			callers: 1 + random.IntN(4), period: oneOf(random, 5.0, 10), history: h, addresses: map[string]netip.Addr{},
		}
		c.lease()
		c.ownPortRefuses = c.fault == noFault
		port, phase := map[fault]uint16{someRefused: 80, noFault: 9100}[c.fault], random.IntN(3)
		for at := 0.0; at < historyEnd; at += c.period {
			idle := int(at)/10 >= c.began/10 && int(at)/10%3 == phase
			for i := range c.callers {
				c.flow(at, port, fmt.Sprint("caller", i), "lb", idle, false)
				c.relayIf(!idle, at, 80, "lb", "pod0")
				c.relayIf(c.fault == noFault, at, 80, "tv", "lb")
				c.relayIf(c.fault == noFault, at+1, 80, "tv", "lb")
			}
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(_ int, v *verdicts) {
		if v.fault == noFault {
			v.checkCalm(v.name("app"))
		} else {
			v.check()
		}
	})
}

// A proxy with no route refuses all calls for app. It goes on relaying those for search or, in the second incident, only tries app.
func TestRefusalsConfirmNoCallerInTheRadiusOfAServiceThatItsProxyStillReaches(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for seed := range uint64(2) {
		c := &episode{seed: seed, layout: byProxy, fault: refusedOnWay, began: 1000, ended: historyEnd, callers: 3, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		for at := 600.0; at < historyEnd; at++ {
			c.relay(at, 80, "tv", "caller0")
			c.flow(at, 80, "caller0", "lb", c.down(at), false)
			if !c.down(at) || seed == 1 {
				c.flow(at, 80, "lb", "pod0", c.down(at), false)
			}
			c.relayIf(seed == 0 || int(at)%60 == 0, at, 81, "caller1", "lb", "search", "caller2")
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(i int, v *verdicts) {
		for _, end := range []float64{1200, settledEnd} {
			for root, want := range []map[string]api.Certainty{{"search": api.Possible, "caller2": api.Possible, "lb": api.Confirmed}, {"app": api.Confirmed}}[i] {
				a := lastMinutes[api.BlastAnswer](v, "blast", end, "service", v.name(root))
				wanted := map[string]api.Certainty{"caller0": want, "tv": want}
				if root != "app" {
					wanted["caller1"] = api.Confirmed
				}
				for service, certainty := range wanted {
					if !slices.ContainsFunc(slices.Concat(a.Confirmed, a.Doubtful), func(d api.Dependent) bool { return d.Service == v.name(service) && d.Certainty == certainty }) {
						v.breach("wrong radius", "at %v, %s is not %s in that of %s", end, service, certainty, root)
					}
				}
			}
		}
	})
}

func TestAProxysBusyOwnPortNeitherPagesForItsBackendNorHidesAVictim(t *testing.T) {
	t.Parallel()
	h := &incidentHistory{start: hoursAgo(1)}
	for i, fault := range []fault{noFault, noFault, refusing} {
		c := &episode{seed: uint64(i), layout: byProxy, fault: fault, began: 1000, ended: historyEnd, callers: 1, history: h, addresses: map[string]netip.Addr{}}
		c.lease()
		for at := 600.0; at < historyEnd; at += 5 {
			if fault == noFault { // One of three replicas refuses its scrapes.
				c.flow(at, 9100, "tv", "lb", int(at)%15 == 0, false)
				c.relayIf(at < 1000 || i == 1 && int(at)%60 == 50, at, 80, "caller0", "lb", "pod0")
				continue
			}
			c.flow(at, 80, "caller0", "lb", c.down(at), false)
			c.flow(at, 80, "lb", "pod0", c.down(at), false)
			c.relay(at, 9100, "tv", "lb")
			c.relay(at+1, 9100, "tv", "lb")
		}
		h.incidents = append(h.incidents, c)
	}
	h.judge(t, func(_ int, v *verdicts) {
		a := lastMinutes[api.BlastAnswer](v, "blast", settledEnd, "service", v.name("app"))
		if v.fault == noFault && v.pages(v.name("app"), settledEnd) {
			v.breach("needless page", "%+v", a.Failing)
		}
		if v.fault != noFault && !slices.ContainsFunc(a.Confirmed, func(d api.Dependent) bool { return d.Service == v.caller(0) }) {
			v.breach("wrong radius", "it doubts %+v", a.Doubtful)
		}
	})
}

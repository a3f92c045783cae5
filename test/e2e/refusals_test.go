package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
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

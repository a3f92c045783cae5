package main

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// defaultLoneSilence is the product's --silence.
	defaultLoneSilence = 5 * time.Minute
	// returnEvery leaves time for closing to jump after each probe's return.
	returnEvery = 6 * time.Second
)

// trickle cuts half of the probes for longer than the cluster waits for a lone one, and lets
// them back one by one. They got stuck together, so the last is awaited as the first is.
func trickle(t *trial, _ *node) {
	t.cutProbes(func() {
		time.Sleep(t.silenceOfOne() + t.length())
		for _, half := range rand.Perm(probeCount / 2) {
			t.log.fault("  %s returns", t.work.probeName(2*half))
			t.work.returned[2*half].Store(true)
			time.Sleep(returnEvery)
		}
	})
	for i := range t.work.returned {
		t.work.returned[i].Store(false)
	}
}

// silenceOfOne is the cluster's --silence.
func (o options) silenceOfOne() time.Duration {
	return min(o.Silence, cmp.Or(o.loneSilence, defaultLoneSilence))
}

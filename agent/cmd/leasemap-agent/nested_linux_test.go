package main

import (
	"testing"
	"time"
)

func TestGuestThatRunsAProbeOfItsOwnIsNamed(t *testing.T) {
	f := newFleet(t)
	f.cart.Track()
	f.startProbes(&host{workload: f.cart, name: "nested", dir: t.TempDir()})
	called := time.Now()
	f.cart.Call("10.244.2.9:8080", 1)
	wantBlind(t, f.Final(t, f.began), called, "10.244.1.7 may count twice")
}

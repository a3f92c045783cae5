package main

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

func TestServiceThatHasLeftAMachineWithNoProbeGetsNoAllClearForItsTimeThere(t *testing.T) {
	f := newFleet(t)
	tell := func(kind api.EventKind, service, address string) {
		rig.Check(t, f.send(api.Event{Kind: kind, Address: netip.MustParseAddr(address), Workload: address, Service: service, Node: "some"}))
	}
	warns := func(callee string, from, to time.Time, want bool) error {
		answer, err := f.Edges(t.Context(), client.Query{From: from, To: to, Callee: callee})
		warned := slices.ContainsFunc(answer.Warnings, func(w api.Warning) bool { return w.Code == api.WarnCalleeUnprobed })
		return errors.Join(err, rig.Unless(warned == want && !answer.FinalBefore.Before(to), "%s is final before %v, with the warnings %+v", callee, answer.FinalBefore, answer.Warnings))
	}
	tell(api.Acquire, "registry", "172.17.5.5")
	tell(api.Acquire, "search", "10.244.2.30")
	came := time.Now()
	// Beside an address on a probed machine, only the record of the other gives this warning.
	tell(api.Acquire, "registry", "10.244.1.31")
	rig.Eventually(t, func() error { return warns("registry", came, came.Add(10*time.Second), true) })
	// The cluster logs it at the first search after that time is final.
	found := time.Now()
	rig.Eventually(t, func() error { return warns("registry", found, found.Add(10*time.Second), true) })

	tell(api.Release, "registry", "172.17.5.5")
	tell(api.Release, "search", "10.244.2.30")
	tell(api.Acquire, "search", "10.244.1.30")
	rig.Eventually(t, func() error {
		all, err := f.Edges(t.Context(), client.Query{From: came})
		final := all.FinalBefore
		return errors.Join(err, warns("registry", final.Add(-time.Second), final, false), warns("registry", came, found, true), warns("search", came, final, false))
	})
}

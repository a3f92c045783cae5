package main

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// The caller's probe sees what it would if legacy were the server, and no lease says that legacy is a machine.
func TestServiceWithAContainerOnAnUnnamedMachineSaysSoBesideItsCallers(t *testing.T) {
	f := newFleet(t)
	inventory := f.NewLeaseSource("inventory")
	for address, on := range map[string]rig.Bridge{"172.17.5.5": f.legacy.Bridge("172.17.5.1/24"), "10.244.2.30": f.b.pods} {
		on.Join(address).Serve(address + ":8080")
		_, err := inventory.Send(t.Context(), []api.Event{{Kind: api.Acquire, Time: time.Now(), Address: netip.MustParseAddr(address), Workload: address, Service: "search"}}, time.Now())
		rig.Check(t, err)
	}
	_, err := inventory.Close(t.Context())
	rig.Check(t, err)
	f.legacy.Nft(`table ip docker { chain before { type nat hook prerouting priority -100; tcp dport 5000 dnat to 172.17.5.5:8080; }; }`)
	f.call(f.cart, "192.168.0.9:5000", "legacy", 2)
	f.call(f.web, "10.244.2.30:8080", "search", 2)
	warns := func(callee string, want bool) error {
		answer, err := f.Edges(t.Context(), client.Query{From: f.began, Callee: callee})
		if err != nil {
			return err
		}
		warned := slices.ContainsFunc(answer.Warnings, func(w api.Warning) bool {
			return w.Code == api.WarnCalleeUnprobed && strings.Contains(w.Message, "172.17.5.5")
		})
		return rig.Unless(warned == want && answer.AsDialled, "%s has as_dialled %v and the warnings %+v", callee, answer.AsDialled, answer.Warnings)
	}
	f.wantMap()
	rig.Eventually(t, func() error { return warns("search", true) })
	rig.Check(t, errors.Join(warns("web", false), warns("legacy", false), warns("", false)))
}

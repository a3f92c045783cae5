package main

import (
	"testing"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/roster"
)

func TestTheGuardSparesANodeOnlyIfTheRestCanServe(t *testing.T) {
	detour := roster.View{Members: []roster.Member{{ID: 1, Name: "a", Trouble: roster.Trouble{Detours: []roster.NodeID{2}}}, {ID: 2, Name: "b"}}}
	for name, tc := range map[string]struct {
		status api.Status
		spares bool
	}{
		"a drained node is stopped":  {api.Status{Nodes: []api.NodeStatus{{Up: true, Copies: 5}, {}}}, true},
		"a node with copies is away": {api.Status{Nodes: []api.NodeStatus{{Up: true, Copies: 5}, {Copies: 5}}}, false},
		"a node is slow":             {api.Status{Nodes: []api.NodeStatus{{Up: true, Copies: 5, Slow: "cpu"}}}, false},
		"a link is broken":           {api.Status{Troubles: detour.Troubles()}, false},
		"a certificate expires soon": {api.Status{Troubles: []string{"the certificate of node a expires"}}, true},
	} {
		tc.status.Healthy = true
		if err := whyNoSpare(&tc.status); (err == nil) != tc.spares {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

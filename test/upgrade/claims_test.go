package upgrade

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/leasemap/leasemap/api"
)

// The fixtures of 0.5.0 and later also have claims, a virtual IP, witnesses, an import and an announced probe.

const claimer, announced = "claimer", "announced"

var (
	virtualIP = netip.MustParseAddr("10.0.1.1")
	handedOn  = netip.MustParseAddr("10.0.1.2")
	withdrawn = netip.MustParseAddr("10.0.1.3")
	// handover is when handedOn surely has its second tenant. For 5 s before that it may have either.
	handover = lastDay.Add(5*time.Minute + 20*time.Second)
)

func claim(address netip.Addr, service string) api.Claim {
	return api.Claim{Address: api.Range(address), Workload: service + "-0", Service: service, Sure: api.Period{From: firstDay}, Since: firstDay}
}

// standingClaims returns the claimer's claims as it last revised them.
func standingClaims() []api.Claim {
	portal, first, second := claim(virtualIP, "portal"), claim(handedOn, "cart"), claim(handedOn, "search")
	portal.Role = api.RoleFront
	first.Sure.Until, first.Possible, first.Yields = handover.Add(-5*time.Second), api.Period{From: firstDay}, api.YieldForGood
	second.Sure.From, second.Since = handover, handover
	return []api.Claim{portal, first, second, {Service: "portal", Port: 443, Backend: "billing", BackendPort: 80, Sure: api.Period{From: firstDay}}}
}

// listClaims opens an epoch, and lists claims in it.
func (c *cluster) listClaims(claims []api.Claim, progress time.Time) {
	c.t.Helper()
	c.Epoch = c.sendLeases(api.LeaseRequest{
		Source: claimer, Run: fmt.Sprint("run-", len(c.Leases)), Open: true, Claims: claims, CompleteBefore: progress, Events: []api.Event{},
	}).Epoch
}

// makeClaims leaves an epoch open, in which one claim was revised and one retracted.
func (c *cluster) makeClaims() {
	retracted := claim(withdrawn, "mail")
	c.listClaims([]api.Claim{claim(handedOn, "cart"), retracted}, firstDay)
	retracted.Sure, retracted.Since = api.Period{}, time.Time{}
	c.sendLeases(api.LeaseRequest{Source: claimer, Epoch: c.Epoch, Claims: append(standingClaims(), retracted), Events: []api.Event{}})
}

// announceProbe announces a probe, which holds the open windows until it speaks.
func (c *cluster) announceProbe() {
	c.sendLeases(api.LeaseRequest{Source: scheduler, Probes: []api.ExpectedProbe{{Source: announced, Since: c.Next}}, Events: []api.Event{}})
}

// witnessesIn returns records that count in no total. The round at lastDay gets none, since a late
// flow accounts for a witness, and a recomputation has no late flows.
func witnessesIn(start time.Time) []api.Flow {
	if start.Equal(lastDay) {
		return nil
	}
	records := flowsIn(start, 2)
	records[0].Kind = api.KindWitness
	records[1].Undirected = true
	return records
}

// importFlows has the cluster's program import a file.
func (c *cluster) importFlows(flows []api.Flow) {
	c.t.Helper()
	var lines []byte
	for _, flow := range flows {
		lines = append(append(lines, must(json.Marshal(flow))...), '\n')
	}
	path := filepath.Join(c.t.TempDir(), "flows.jsonl")
	c.check(os.WriteFile(path, lines, 0o600))
	c.run("import", path, "--feed", "firewall", "--to", c.Addr(0))
	c.Imported = append(c.Imported, flows...)
}

// imports returns the state of each import, by its name.
func (c *cluster) imports() map[string]string {
	c.t.Helper()
	var answer api.ImportsAnswer
	c.eventually(func() error { return c.client.Get(c.t.Context(), "/v1/imports", nil, &answer) })
	states := map[string]string{}
	for _, i := range answer.Imports {
		states[i.Name] = fmt.Sprint(i.State, " ", i.Feed, " ", i.Digest, " ", i.Flows)
	}
	return states
}

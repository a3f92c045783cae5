package bench

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

type givenTruths map[fleet.Caller]*fleet.Proof

func (givenTruths) Calls(caller, _ string, _ time.Time) bool { return caller == fleet.Cart }

func (g givenTruths) EachCaller(_ string, visit func(fleet.Caller, []fleet.Proof)) {
	for c, p := range g {
		visit(c, []fleet.Proof{*p})
	}
}

func TestJudgeFindsEachPlantedFlaw(t *testing.T) {
	const east, west, europe = 0, 2, 3
	now := time.Now()
	ago := func(seconds float64) time.Time { return now.Add(-time.Duration(seconds * float64(time.Second))) }
	// In a trial east is asked, and the cart has called in east and in west.
	type trial struct {
		exchange
		given  api.EdgesAnswer
		inWest fleet.Proof
		reach  reachLog
	}
	lack := func(t *trial) { t.given.Edges[0].Regions = t.given.Edges[0].Regions[:1] }
	for name, c := range map[string]struct {
		plant func(*trial)
		want  verdict
	}{
		"right":                   {func(*trial) {}, verdict{callers: 2}},
		"new in west":             {func(t *trial) { t.given.Edges[0].Regions[1].Unconfirmed = true }, verdict{callers: 2, unconfirmed: 1}},
		"a ghost is confirmed":    {func(t *trial) { t.given.Edges[1].Confirmed = true }, verdict{flaw: FalseCaller, callers: 2}},
		"a ghost is last known":   {func(t *trial) { t.given.Edges[1].LastKnown = true }, verdict{flaw: FalseCaller, callers: 2}},
		"a false relay":           {func(t *trial) { t.given.Relays = []api.Relay{{Caller: "lb", Confirmed: true}} }, verdict{flaw: FalseCaller, callers: 2}},
		"late":                    {func(t *trial) { t.due = ago(1.01) }, verdict{flaw: Slow, callers: 2}},
		"refused":                 {func(t *trial) { t.err = errors.New("busy") }, verdict{flaw: Unanswered}},
		"west's flows are lost":   {lack, verdict{flaw: MissingCaller, callers: 2, unconfirmed: 1}},
		"they are too new":        {func(t *trial) { lack(t); t.inWest.Known = ago(1.9).UnixNano() }, verdict{callers: 1}},
		"they are too old":        {func(t *trial) { lack(t); t.inWest.Time = ago(301).UnixNano() }, verdict{callers: 1}},
		"west was just cut off":   {func(t *trial) { lack(t); t.reach.add(&gap{a: east, b: west, from: ago(4)}) }, verdict{callers: 1}},
		"the cut is not named":    {func(t *trial) { lack(t); t.reach.add(&gap{a: east, b: west, from: ago(6)}) }, verdict{flaw: Unwarned, callers: 1}},
		"the cut has long healed": {func(t *trial) { lack(t); t.reach.add(&gap{a: east, b: west, from: ago(9), until: ago(2.1)}) }, verdict{flaw: MissingCaller, callers: 2, unconfirmed: 1}},
		"another link is cut":     {func(t *trial) { lack(t); t.reach.add(&gap{a: europe, b: west, from: ago(9)}) }, verdict{flaw: MissingCaller, callers: 2, unconfirmed: 1}},
		"their lease is beyond it": {func(t *trial) {
			lack(t)
			t.inWest.LeasedIn = europe
			t.reach.add(&gap{a: europe, b: west, from: ago(9)})
		}, verdict{callers: 1}},
		"the cut is named": {func(t *trial) {
			lack(t)
			t.given.Partial, t.given.Regions = true, []api.RegionCoverage{{Name: "west"}}
			t.reach.add(&gap{a: east, b: west, from: ago(6)})
		}, verdict{callers: 1}},
		"possible by its proxy": {func(t *trial) {
			lack(t)
			t.inWest.Proxy, t.given.PossibleCallers = "lb", []api.PossibleCaller{{Caller: fleet.Cart, Via: "lb"}}
		}, verdict{callers: 2, unconfirmed: 1}},
		"possible by chance": {func(t *trial) {
			lack(t)
			t.given.PossibleCallers = []api.PossibleCaller{{Caller: fleet.Cart}}
		}, verdict{flaw: MissingCaller, callers: 2, unconfirmed: 1}},
	} {
		one := &trial{exchange: exchange{due: now, asked: now, answered: now}, inWest: fleet.Proof{Time: ago(30).UnixNano(), Known: ago(2.1).UnixNano(), LeasedIn: west}}
		one.given.Edges = []api.Edge{{Caller: fleet.Cart, Confirmed: true, Regions: []api.RegionFlows{{Caller: "east"}, {Caller: "west"}}}, {Caller: "ghost"}}
		c.plant(one)
		data, err := json.Marshal(one.given)
		if err = errors.Join(err, one.answer.decode(data)); err != nil {
			t.Fatal(err)
		}
		truths := givenTruths{{Name: fleet.Cart, Region: east}: {Time: ago(9).UnixNano()}, {Name: fleet.Cart, Region: west}: &one.inWest}
		got := judge{truths, &one.reach}.judge(&one.exchange)
		if got.detail = ""; got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

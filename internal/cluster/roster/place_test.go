package roster

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// BenchmarkZoneReturns times one command, as every node applies it, while a zone is rebuilt elsewhere and then returns.
func BenchmarkZoneReturns(b *testing.B) {
	for _, nodes := range []int{33, 102, 300} {
		b.Run(fmt.Sprint(nodes), func(b *testing.B) {
			c, commands := &cluster{zones: 3}, 0
			var founders []Member
			for i := range nodes {
				founders = append(founders, c.member(i))
			}
			c.View, _ = Found(1, founders, []KindInfo{{Kind: control, Everywhere: true, Count: 1}, {Kind: logs, PerNode: true}, {Kind: shards, Count: nodes / 3}})
			do := func(command Command) {
				command.Rules, commands = CurrentRules, commands+1
				c.View, _ = c.Apply(c.Index+1, command)
			}
			for b.Loop() {
				for _, down := range []bool{true, false} {
					for i := 0; i < nodes; i += 3 {
						do(Command{Presence: &Presence{Store: c.member(i).Store, Silent: down, Down: down}})
					}
					unsettled := func(p Placement) bool { return !c.Settled(p) }
					for i := slices.IndexFunc(c.Groups, unsettled); i >= 0; i = slices.IndexFunc(c.Groups, unsettled) {
						p := c.Groups[i]
						do(Command{Report: &GroupReport{p.ID, Report{Leader: p.Replicas[0], Voters: c.Stores(p.Replicas), ConfIndex: p.ConfIndex + 1, Seen: p.Changed}}})
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(commands), "µs/command")
		})
	}
}

// Every node replays the roster's log, so a faster planner must give the very same views.
func TestGeneratedHistoriesArePlacedAsRelease041PlacedThem(t *testing.T) {
	const digestOf041 = "28bb355466684866"
	digest := sha256.New()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, 3+random.IntN(40), random.IntN(6))
		c.rules = Rules(seed % uint64(mindMajorities+1))
		for range 150 {
			m, p := c.Members[random.IntN(len(c.Members))], c.Groups[random.IntN(len(c.Groups))]
			if i := slices.IndexFunc(c.Groups, func(p Placement) bool { return !c.Settled(p) }); i >= 0 {
				p = c.Groups[i]
			}
			report := Report{Leader: p.Replicas[random.IntN(len(p.Replicas))], Voters: c.Stores(p.Replicas), ConfIndex: p.ConfIndex + 1, Seen: p.Changed}
			command := Command{Report: &GroupReport{p.ID, report}}
			switch random.IntN(16) {
			case 0:
				command = Command{Join: &Join{Member: c.member(len(c.Members))}}
			case 1:
				command = Command{Presence: &Presence{Store: m.Store, Silent: true, Down: random.IntN(8) > 0}}
			case 2, 3, 4:
				command = Command{Presence: &Presence{Store: m.Store}}
			case 5:
				command = Command{Drain: m.Name}
			case 6, 7:
				command = Command{Resume: m.Name}
			}
			_ = c.try(command) // A refusal leaves the view as it was.
			for _, p := range c.Groups {
				_, _ = fmt.Fprint(digest, p.ID, p.Replicas, p.Changed)
			}
		}
	}
	if got := fmt.Sprintf("%.8x", digest.Sum(nil)); got != digestOf041 {
		t.Errorf("the placements have the digest %s, and not %s", got, digestOf041)
	}
}

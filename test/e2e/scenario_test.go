package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
)

func TestScenariosInAnyOrder(t *testing.T) {
	t.Parallel()
	playScripts(t, "testdata")
}

func TestScenariosFromAnotherFolder(t *testing.T) {
	t.Parallel()
	dir := os.Getenv("LEASEMAP_CASES")
	if dir == "" {
		t.Skip("LEASEMAP_CASES names no folder of scripts")
	}
	playScripts(t, dir)
}

// stageLength is more event time than any script takes.
const stageLength = 3 * time.Minute

type performance struct {
	script
	stage
	order string
}

func (p performance) ask(c *cluster, ready func(api.EdgesAnswer) bool) api.EdgesAnswer {
	c.t.Helper()
	return c.edges(p.start, p.start.Add(stageLength), ready)
}

// playScripts performs each script in three orders, side by side on one cluster. A
// flow is seen in an answer before the script's next line is sent, so later leases
// have to correct it.
func playScripts(t *testing.T, dir string) {
	t.Helper()
	c, start, random := startCluster(t), hoursAgo(6), rand.New(rand.NewPCG(1, 2))
	var all []performance
	for _, s := range readScripts(t, dir) {
		for _, order := range []string{"given", "reversed", "shuffled"} {
			p := performance{s, stage{start.Add(time.Duration(len(all)) * stageLength), byte(len(all))}, order}
			switch p.records = slices.Clone(s.records); order {
			case "reversed":
				slices.Reverse(p.records)
			case "shuffled":
				random.Shuffle(len(p.records), func(i, j int) { p.records[i], p.records[j] = p.records[j], p.records[i] })
			}
			all = append(all, p)
		}
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: start})
	for line, sent := 0, make([]int64, len(all)); slices.ContainsFunc(all, func(p performance) bool { return line < len(p.records) }); line++ {
		for i, p := range all {
			if line < len(p.records) {
				sent[i] += p.send(c, line)
			}
		}
		for i, p := range all {
			p.ask(c, func(a api.EdgesAnswer) bool { return flowsIn(a) == sent[i] })
		}
	}
	end := start.Add(time.Duration(len(all)) * stageLength)
	for _, p := range all {
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: p.prefix() + "probe", CompleteBefore: end})
	}
	ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", CompleteBefore: end})
	for _, p := range all {
		a := p.ask(c, final)
		if got := p.lines(a); !slices.Equal(got, p.want) || slices.ContainsFunc(a.Edges, func(e api.Edge) bool { return e.Provisional || !e.Confirmed }) {
			t.Errorf("%s, %s, gives\n%s\nand should give, final and confirmed,\n%s\n%+v", p.name, p.order, strings.Join(got, "\n"), strings.Join(p.want, "\n"), a.Edges)
		}
	}
}

// send returns how many flows the line has.
func (p performance) send(c *cluster, line int) int64 {
	c.t.Helper()
	words := p.records[line]
	if words[0] == "flow" {
		ok[api.FlowResponse](c, "/v1/flows", api.FlowRequest{Source: p.prefix() + "probe", Run: "r", Seq: uint64(line + 1), Flows: []api.Flow{p.flow(words)}})
		return 1
	}
	if a := ok[api.LeaseResponse](c, "/v1/leases", api.LeaseRequest{Source: "scheduler", Events: []api.Event{p.event(words)}}); len(a.TooLate) > 0 {
		c.t.Fatal(fmt.Sprint(words), "came too late, before its source had said so")
	}
	return 0
}

func flowsIn(a api.EdgesAnswer) int64 {
	flows := a.Flows
	for _, r := range a.Relays {
		flows += r.Flows
	}
	return flows
}

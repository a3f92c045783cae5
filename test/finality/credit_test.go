package finality

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/query"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

// waitForCredit has a stream of a source wait on a node, with a flow of some second, until another.
func (c *cluster) waitForCredit(node int, source string, flow, until int) {
	var w flowlog.Waiting
	w.Add(wire.Slot(source), hop.At(at(flow)))
	for n := c.nodes[node]; c.Now().Before(at(until)); c.wait(time.Second) {
		n.Room(n.LogOf(wire.Slot(source)), &w)
	}
}

func (c *cluster) problems(node int) string { return fmt.Sprint(c.status(node).Problems) }

func (c *cluster) status(node int) (status *api.Status) {
	n := c.nodes[node]
	query.New(query.Config{Node: n, Host: n.Host(), Now: c.Now}).Status(func(s *api.Status, _ *api.Error) { status = s })
	c.RunUntil(time.Minute, func() bool { return status != nil })
	return status
}

// One of the nodes leads the source's log, and the others forward.
func TestAStreamThatWaitsHoldsItsOwnWindowsAndPausesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for node := range names {
		c := start(t)
		c.scheduler()
		probes := c.probes(3, false)
		c.waitUntil(100)
		probes[0].stopped = true

		c.waitForCredit(node, "new", 95, 200)
		if final := c.view().FinalBefore.UTC(); !final.Equal(at(90)) || !strings.Contains(c.problems(0), "credit") {
			t.Fatalf("on node %d: windows are final before %v, and the problems are %s", node, final, c.problems(0))
		}
		// Were this time its silence, it would be passed over at 400.
		c.waitForCredit(node, probes[0].name, 200, 480)
		probes[0].stopped = false
		probes[0].every(2*time.Second, probes[0].sendFlow)
		if c.wait(15 * time.Second); c.lag() > 45*time.Second || c.problems(0) != "[]" {
			t.Errorf("on node %d: finality is %v behind, and the problems are %s", node, c.lag(), c.problems(0))
		}
		c.wantNotices("")
	}
}

func TestWindowsCloseWhileAStreamWaitsWithNewerFlows(t *testing.T) {
	c := start(t)
	c.scheduler()
	c.probes(3, false)
	c.waitUntil(100)
	for second := 110; second <= 200; second += 10 {
		c.waitForCredit(0, "probe-0", second-10, second)
	}
	if c.lag() > 45*time.Second {
		t.Errorf("finality is %v behind", c.lag())
	}
}

func TestNodesShortOfMemoryRefuseFlowsSaySoAndRecover(t *testing.T) {
	c := start(t)
	c.scheduler()
	c.probes(3, false)
	c.waitUntil(100)
	set := func(used int64) (rooms string) {
		for _, host := range c.hosts {
			host.SetMemory(platform.Memory{Used: used << 20, Limit: 500 << 20})
		}
		for range 3 {
			c.wait(time.Second)
			rooms = ""
			for _, n := range c.nodes {
				rooms += fmt.Sprint(n.Room(0, new(flowlog.Waiting)).Live > 0, " ")
			}
		}
		return rooms
	}
	rooms := set(450)
	var reply wire.Reply
	c.nodes[0].IngestOnCredit(new(wire.Encoder).Append(nil, c.sender("other").next(), []wire.Flow{flowAt(c.Now())}), func(r wire.Reply) { reply = r })
	c.wait(20 * time.Second)
	if rooms != "false false false " || reply.Err == nil || reply.Err.Code != api.CodeOverloaded || !strings.Contains(c.problems(1), "short of memory") {
		t.Fatalf("the nodes give credit: %s; a batch got %+v; the problems are %s", rooms, reply, c.problems(1))
	}
	rooms = set(300)
	if c.wait(time.Minute); rooms != "true true true " || c.lag() > 45*time.Second {
		t.Errorf("the nodes give credit: %s; finality is %v behind", rooms, c.lag())
	}
}

func TestBatchKeepsItsCreditThroughAnyNode(t *testing.T) {
	c := start(t)
	for _, host := range c.hosts {
		host.Kill()
		host.SetMemory(platform.Memory{Limit: 40 << 10}) // A log then has room for 100 flows, or twice that on credit.
	}
	c.boot(false)
	c.wait(5 * time.Second)
	p := c.sender("probe")
	for i, n := range c.nodes {
		var replies []string
		send := func(ingest func([]byte, func(wire.Reply)), flows int) {
			at := len(replies)
			replies = append(replies, "")
			ingest(new(wire.Encoder).Append(nil, p.next(), slices.Repeat([]wire.Flow{flowAt(c.Now())}, flows)), func(r wire.Reply) {
				replies[at] = cmp.Or(string(r.Status), "refused")
			})
		}
		send(n.Ingest, 150)
		send(n.Ingest, 1)
		send(n.IngestOnCredit, 1)
		if c.wait(5 * time.Second); fmt.Sprint(replies) != "[saved refused saved]" {
			t.Errorf("through node %d the batches were %v", i, replies)
		}
	}
}

package finality

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/testkit/slowtest"
	"github.com/leasemap/leasemap/wire"
)

var histories = flag.Uint64("histories", 8, "how many histories of senders that are kept out to generate")

// A dialer is a simulated network that can tell, as TCP can, that a machine is beyond a cut.
type dialer struct {
	mesh.Network
	cutOff map[[2]string]bool
}

func (d dialer) Unreachable(peer string) bool {
	return d.cutOff[[2]string{d.Addr(), peer}] || d.cutOff[[2]string{peer, d.Addr()}]
}

// A storm is a cluster whose faults follow each other closely, while probes start that nobody has announced.
type storm struct {
	*cluster
	rand            *rand.Rand
	story           []string
	started, inside int
}

// reach returns a node, or the next one while it is stopped. No hold is promised for a probe that knows only a stopped node.
func (s *storm) reach(node int) int {
	for range s.hosts {
		if !s.hosts[node].Up() {
			node = (node + 1) % len(s.hosts)
		}
	}
	return node
}

// startProbe has a new probe try its only flow each second, at one node. It may be late only if its window says so.
func (s *storm) startProbe() {
	s.started++
	name, node, began, stored := fmt.Sprint("new-", s.started), s.rand.IntN(len(s.hosts)), s.Now(), false
	data := new(wire.Encoder).Append(nil, wire.Header{Source: name, Run: "r", Seq: 1, Last: true}, []wire.Flow{flowAt(began)})
	p := s.sender(name)
	p.every(time.Second, func() {
		p.node = s.reach(node)
		p.deliver(func() {
			s.nodes[p.node].Ingest(data, func(r wire.Reply) {
				if r.Err != nil || stored {
					return
				}
				second := int(began.Sub(at(0)).Seconds())
				if stored, p.stopped, s.inside = true, true, s.inside+1; r.Status == api.Late && !s.marked(second, control.Restored) {
					s.Errorf("a probe at node %s that began at %d s is late at %v, after %q", names[node], second, s.Elapsed(), s.story)
				}
			})
		})
	})
}

func (s *storm) restart(lasts time.Duration, nodes ...int) {
	for _, i := range nodes {
		s.hosts[i].Crash()
	}
	s.wait(lasts)
	for _, i := range nodes {
		s.nodes[i], s.endpoints[i] = s.bootOne(s.hosts[i])
	}
}

func (s *storm) cut(from, to int) {
	s.Cut(names[from], names[to])
	s.cutOff[[2]string{names[from], names[to]}] = true
}

func (s *storm) fault() {
	node, lasts := s.rand.IntN(len(names)), time.Duration(5+s.rand.IntN(70))*time.Second
	next, third := (node+1)%3, (node+2)%3
	kind := []string{"partition", "deaf", "mute", "crash", "power cut", "memory", "restore"}[s.rand.IntN(7)]
	s.story = append(s.story, fmt.Sprintf("%s of %s at %v for %v", kind, names[node], s.Elapsed().Round(time.Second), lasts))
	switch kind {
	case "partition", "deaf", "mute":
		for _, other := range []int{next, third} {
			if kind != "deaf" {
				s.cut(node, other)
			}
			if kind != "mute" {
				s.cut(other, node)
			}
		}
		s.wait(lasts)
		s.Heal()
		clear(s.cutOff)
	case "crash":
		s.restart(lasts, node)
	case "power cut":
		s.restart(lasts, node, next, third)
	case "memory":
		s.hosts[node].SetMemory(platform.Memory{Used: 450 << 20, Limit: 500 << 20})
		s.wait(lasts)
		s.hosts[node].SetMemory(platform.Memory{})
	case "restore":
		s.wait(20 * time.Second)
		archive := s.backUp()
		s.wait(lasts)
		s.restore(archive)
	}
}

// keepUp sends heartbeats of a lease source and a probe to every node, so that no cut stops closing by silencing those.
func (s *storm) keepUp() {
	scheduler := s.sender("scheduler")
	scheduler.every(2*time.Second, func() {
		beat := new(wire.Encoder).Append(nil, wire.Header{Source: "probe", CompleteBefore: s.Now().UnixNano()}, nil)
		for i, n := range s.nodes {
			if !s.hosts[i].Up() {
				continue
			}
			s.endpoints[i].Do(func() {
				n.Ingest(beat, func(wire.Reply) {})
				n.SubmitLeases(api.LeaseRequest{Source: scheduler.name, CompleteBefore: s.Now(), Listed: scheduler.restoredAt}, func(answer api.LeaseResponse, err *api.Error) {
					if err == nil {
						scheduler.restoredAt = answer.RestoredAt
					}
				})
			})
		}
	})
}

func TestNoProbeThatFaultsKeepOutIsLateWithoutANotice(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &storm{cluster: start(t), rand: rand.New(rand.NewPCG(seed, 0))}
			s.keepUp()
			s.waitUntil(50)
			fleet := s.sender("fleet").every(4*time.Second, s.startProbe)
			for range 3 { // Together they last under outage-pause.
				s.fault()
				s.wait(time.Duration(s.rand.IntN(2)*s.rand.IntN(40)) * time.Second)
			}
			fleet.stopped = true
			if !s.RunUntil(7*time.Minute, func() bool { return s.inside == s.started && s.view() != nil && s.lag() < 45*time.Second }) {
				t.Errorf("after %q, %d of %d probes are in, and finality is %v behind", s.story, s.inside, s.started, s.lag())
			}
		})
	}
}

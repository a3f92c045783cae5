package hubble

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

// meshScene plays 60 s of a mesh, in which each call is seen by the nodes of its pods' clusters. A caller in no cluster is no pod.
func meshScene(t *testing.T, cfg func(*Config), reachesAll bool) (*scene, map[call]bool) {
	s, calls, random := newScene(t, 1), map[call]bool{}, rand.New(rand.NewPCG(1, 2))
	cfg(&s.cfg)
	s.nodes = nil
	nodes := map[string]*simulatedNode{"east": s.addNode("east/n1"), "west": s.addNode("west/n1")}
	for name, n := range nodes {
		if n.every, n.started = math.MaxInt, n.started-1000*second; !reachesAll && name != s.cfg.Cluster {
			n.cutUntil = math.MaxInt64
		}
	}
	end := func(cluster string) []byte {
		if cluster == "" {
			return proto(4, "reserved:world")
		}
		return proto(4, "k8s:app=cart", 4, "k8s:io.cilium.k8s.policy.cluster="+cluster, 5, "cart")
	}
	for connection := 1; connection <= 600; connection++ {
		if connection%10 == 1 {
			s.play(1)
		}
		from, to := []string{"east", "west", ""}[random.IntN(3)], []string{"east", "west"}[random.IntN(2)]
		body := proto(5, proto(1, callerOf(connection), 2, "10.255.0.1"), 6, proto(1, proto(1, 40000+connection, 2, 80, 3, proto(5, 1))), 8, end(from), 9, end(to), 26, "")
		s.now++
		calls[call{connection, s.now / window}] = true
		for name, n := range nodes {
			if name == from || name == to || from == "" { // A stranger's call may come in at either cluster.
				n.ring = append(n.ring, response(n.name, s.now, 1, body))
			}
		}
	}
	return s, calls
}

func TestEachCallInAMeshCountsOnce(t *testing.T) {
	for _, reachesAll := range []bool{true, false} {
		east, calls := meshScene(t, func(c *Config) { c.Cluster = "east" }, reachesAll)
		west, _ := meshScene(t, func(c *Config) { c.Cluster, c.CiliumCluster = "west", "west" }, reachesAll)
		e, w, checked := east.outcome(), west.outcome(), 0
		for c := range calls {
			if c.window < max(e.first, w.first) || c.window >= min(e.end, w.end) {
				continue
			}
			if checked++; e.counts[c]+w.counts[c] != 1 {
				t.Fatalf("%+v counts %d times in east and %d in west", c, e.counts[c], w.counts[c])
			}
		}
		if checked < 200 || len(e.noticed)+len(w.noticed) > 0 {
			t.Errorf("%d calls are in closed windows, and the notices are on %v and %v", checked, e.noticed, w.noticed)
		}
	}
}

func TestAMeshIsRefusedUnlessItsClusterIsKnown(t *testing.T) {
	for _, given := range []string{"", "north"} {
		s, _ := meshScene(t, func(c *Config) { c.Cluster, c.CiliumCluster = "production", given }, true)
		if err := s.f.refusal(); err == nil || !strings.Contains(err.Error(), "east and west") || len(s.outcome().counts) > 0 {
			t.Errorf("with %q, %d calls count, and the follower says %v", given, len(s.outcome().counts), err)
		}
	}
}

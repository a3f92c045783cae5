package hubble

import "testing"

func TestANodesCallIsOnlyWitnessedWhileAnotherNodesEventsAreMissing(t *testing.T) {
	s := newScene(t, 1)
	fromNode := func(connection int) call {
		// No pod calls this port, so it can't be taken for a pod's call under a mask.
		changes, n := proto(6, proto(1, proto(1, 40000, 2, 81, 3, proto(5, 1))), 8, proto(4, "reserved:remote-node")), s.nodes[1]
		n.ring = append(n.ring, response(n.name, s.now+1, 1, append(packetOf(connection), changes...)))
		return call{connection, s.now / window}
	}
	s.play(20)
	before := fromNode(50)
	s.play(20)
	s.nodes[0].slowUntil = s.after(30)
	s.play(1)
	during := fromNode(51)
	s.play(60)
	after := fromNode(52)
	s.play(20)
	if o := s.outcome(); o.counts[before] != 1 || o.counts[during] != 0 || !o.noticed[during.window] || o.counts[after] != 1 {
		t.Errorf("the calls count %d, %d and %d times, with notices on %v", o.counts[before], o.counts[during], o.counts[after], o.noticed)
	}
}

func TestACallEndsAtANodePortOnlyIfNoNodeHoldsBackAnEventOfThatTime(t *testing.T) {
	for _, held := range []bool{false, true} {
		s := newScene(t, 1)
		s.play(20)
		front, back := s.nodes[0], s.nodes[1]
		back.every = 1 << 30
		s.play(20)
		toNodePort := proto(6, proto(1, proto(1, 40000, 2, 30080, 3, proto(5, 1))), 9, proto(4, "reserved:host"))
		front.ring = append(front.ring, response(front.name, s.now+1, 1, append(packetOf(50), toNodePort...)))
		c := call{50, s.now / window}
		if held {
			back.ring = append(back.ring, response(back.name, s.now+2, 1, packetOf(50)))
		}
		s.play(60)
		if o := s.outcome(); (o.counts[c] == 0) != held || o.noticed[c.window] != held {
			t.Errorf("held back: %v; the call counts %d times, with notices on %v", held, o.counts[c], o.noticed)
		}
	}
}

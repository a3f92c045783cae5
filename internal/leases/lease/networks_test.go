package lease

import "testing"

func TestANetworkPastRetentionMakesRoomForAnother(t *testing.T) {
	s := newScenario(t)
	s.maxNetworks, s.scope = 3, east
	const other = pod + "9"
	s.send(acquired(10, pod, "cart-1"), released(20, pod, "cart-1"), acquired(10, other, "cart-4"), released(20, other, "cart-4"))
	s.scope.Network = "recent"
	s.send(acquired(10, pod, "cart-2"), released(3*anHour, pod, "cart-2"))
	s.scope.Network = "live"
	s.send(acquired(10, pod, "cart-3"))
	freed := s.Network("east")
	s.age(5*anHour, anHour)

	s.scope.Network = "west"
	s.send(acquired(5*anHour, pod, "search-1"))
	if s.Network("west") != freed || s.NetworkName(s.Network("east")) != "" || s.networks.count() != 3 {
		t.Fatalf("the networks are %q", s.networks.list)
	}
	if found, err := s.NetworksOf(shared(other).IP.Netip(), 0); err != nil || len(found) > 0 {
		t.Errorf("an address of the former name's is in the networks %q, %v", found, err)
	}
	west := shared(pod)
	west.Network = freed
	if h, err := s.Holder(west, sec(4*anHour)); err != nil || h.Reason != NeverLeased {
		t.Errorf("before its first lease the holder is %+v, %v", h, err)
	}
	if h, err := s.Holder(west, sec(5*anHour)); err != nil || h.Workload != "search-1" {
		t.Errorf("the holder is %+v, %v", h, err)
	}
}

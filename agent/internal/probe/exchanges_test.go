package probe

import (
	"net/netip"
	"strconv"
	"strings"
	"testing"
)

// Each step is a datagram from a port of a or b to one of the other, what conntrack says of its sender, and the verdict.
func TestDatagramsDirection(t *testing.T) {
	for name, steps := range map[string][]string{
		"a server on a high port":         {"a40000 b51820 began call", "b51820 a40000 answers reply"},
		"a client on a low port":          {"a2000 b8125 began call", "b8125 a2000 answers reply"},
		"no entry":                        {"a40000 b9000 untracked undirected", "b9000 a40000 untracked undirected"},
		"no entry, and ports alike":       {"a2000 b9000 untracked undirected", "b9000 a2000 untracked undirected"},
		"no entry, and a low client":      {"a800 b2049 untracked undirected", "b2049 a800 untracked undirected"},
		"an entry that goes":              {"a40000 b9000 began call", "b9000 a40000 untracked reply", "a40000 b9000 untracked call"},
		"the ports against conntrack":     {"a2000 b51820 began undirected", "b51820 a2000 answers undirected"},
		"a late reply to a fixed port":    {"a5062 b5060 began call", "b5060 a5062 began undirected"},
		"peers that take turns":           {"a7946 b7946 began call", "b7946 a7946 began undirected", "a7946 b7946 answers undirected"},
		"a call to a socket that called":  {"a50000 b7000 began call", "b40000 a50000 began undirected", "a50000 b40000 answers reply"},
		"a server that spoke first":       {"a40000 b51820 began call", "b51820 a40000 began undirected", "a40000 b51820 answers undirected"},
		"that, with the ports against it": {"a40000 b9000 began call", "b9000 a40000 began undirected", "a40000 b9000 answers undirected"},
		"a client after a lone push":      {"b5683 a40000 began undirected", "a40000 b5683 began undirected", "a40001 b5683 began call"},
		"an entry that comes back":        {"a40000 b51820 untracked undirected", "a40000 b51820 began call"},
		"a client on a reserved port":     {"a700 b45000 began undirected", "b45000 a700 answers undirected"},
		"high ports that take turns":      {"a51820 b51820 began call", "b51820 a51820 began undirected", "a51820 b51820 answers undirected"},
		"a client of a socket that calls": {"a7946 b7000 began call", "b40000 a7946 began undirected", "c40000 a7946 began call"},
	} {
		var es exchanges
		end := func(text string) netip.AddrPort {
			port, _ := strconv.ParseUint(text[1:], 10, 16)
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, text[0]}), uint16(port))
		}
		for _, step := range steps {
			words := strings.Fields(step)
			c := call{opener: end(words[0]), dialled: end(words[1]), callee: end(words[1]), protocol: protoUDP}
			e, got := entry{original: c.dialledEnds(), reply: c.dialledEnds().reversed()}, "call"
			if words[2] == "answers" {
				e.original, e.reply = e.reply, e.original
			}
			if es.direct(&c, e, words[2] != "untracked") {
				got = "reply"
			} else if c.direction != directed {
				got = "undirected"
			}
			if got != words[3] {
				t.Errorf("%s: %s: got %s", name, step, got)
			}
		}
	}
}

// Only a maybeCall gives a failed witness.
func TestEitherOfTwoUntrackedPeersMayBeTheCaller(t *testing.T) {
	var es exchanges
	a, b := socket("10.0.0.7:7946"), socket("10.0.0.8:7946")
	for range 4 {
		c := call{opener: a, dialled: b, callee: b, protocol: protoUDP}
		if a, b = b, a; es.direct(&c, entry{}, false) || c.direction != maybeCall {
			t.Errorf("%v has the direction %d", c.opener, c.direction)
		}
	}
}

func TestStreamThatLostItsFirstEntryCountsWithTheNext(t *testing.T) {
	var es exchanges
	for _, want := range []direction{maybeCall, directed} {
		c := call{opener: socket("10.0.0.7:40000"), dialled: socket("10.0.0.8"), callee: socket("10.0.0.8"), protocol: protoUDP}
		if es.direct(&c, entry{original: c.dialledEnds(), reply: c.dialledEnds().reversed()}, want == directed) || c.direction != want {
			t.Errorf("got the direction %d, want %d", c.direction, want)
		}
	}
}

func TestFloodOfUsualExchangesDoesNotMakeAServerItsClientsCaller(t *testing.T) {
	var es exchanges
	begin := func(from, to netip.AddrPort) direction {
		c := call{opener: from, dialled: to, callee: to, protocol: protoUDP}
		es.direct(&c, entry{original: c.dialledEnds(), reply: c.dialledEnds().reversed()}, true)
		return c.direction
	}
	phone, server := socket("10.0.0.7:5062"), socket("10.0.0.8:5060")
	begin(phone, server)
	for i := range uint16(2*maxRemembered + 1) {
		if begin(netip.AddrPortFrom(socket("10.0.0.6").Addr(), ephemeralPorts+i/2), netip.AddrPortFrom(server.Addr(), 8125+i%2)) != directed {
			t.Fatal("a usual exchange has no direction")
		}
	}
	if begin(server, phone) == directed {
		t.Error("the server's push is a call")
	}
}

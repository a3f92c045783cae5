package httpapi

import (
	"testing"
)

func TestANodeThatWasPausedTakesOnlyOrdersWithTickets(t *testing.T) {
	f := newFixture(t, nil)
	f.node.stalled.Store(true)
	f.want(429, "paused", "POST /v1/sources", `{"name":"probe","kind":"flows","action":"retire"}`)
	f.want(429, "paused", "POST /v1/settings", `{"name":"retention","value":"2h","yes":true}`)
	f.want(429, "paused", "POST /v1/nodes", `{"name":"node-1","action":"drain"}`)
	f.want(429, "paused", "POST /v1/nodes", `{"name":"node-0","action":"override"}`)
	f.want(200, "made here", "POST /v1/tickets", `{"node":{"name":"node-1","action":"resume"}}`)
	f.want(200, "ok", "POST /v1/nodes", `{"name":"node-1","action":"resume","ticket":"made here"}`)
	if got := f.node.told(); got != "resume node-1" {
		t.Error(got)
	}
}

func TestAnExpectedFailureNeedsItsCallsAndAReason(t *testing.T) {
	f := newFixture(t, nil)
	f.want(400, "why is missing", "POST /v1/expected", `{"action":"add","caller":"a","callee":"b"}`)
	f.want(400, "a caller and a callee", "POST /v1/expected", `{"action":"add","callee":"b","why":"old"}`)
	f.want(400, "action", "POST /v1/expected", `{"caller":"a","callee":"b","why":"old"}`)
	f.want(400, "port", "POST /v1/expected", `{"action":"add","caller":"a","callee":"b","port":70000,"why":"old"}`)
	f.want(400, "ports", "POST /v1/expected", `{"action":"add","caller":"a","callee":"b","ports":9090,"why":"old"}`)
	f.want(200, "ok", "POST /v1/expected", `{"action":"add","caller":"*","callee":"(unattributed)","port":9090,"why":"old"}`)
	if got := f.node.told(); got != `add calls from "*" to port 9090 of "(unattributed)"` {
		t.Error(got)
	}
}

func TestATicketIsForExactlyOneOrder(t *testing.T) {
	f := newFixture(t, nil)
	f.want(400, "exactly one", "POST /v1/tickets", `{}`)
	f.want(400, "exactly one", "POST /v1/tickets", `{"node":{"name":"a","action":"drain"},"setting":{"name":"slack","value":"1s"}}`)
	f.want(400, "override", "POST /v1/tickets", `{"node":{"name":"a","action":"override"}}`)
	f.want(400, "kind", "POST /v1/tickets", `{"source":{"name":"a","action":"retire"}}`)
}

func TestARequestOfAnOutdatedSenderHasItsRunRefused(t *testing.T) {
	f := newFixture(t, nil)
	f.want(400, "upgrade the agent", "POST /v1/leases", `{"source":"agent","run":"old","ask_vacant":["10.0.0.7"]}`)
	if got := f.node.told(); got != "agent is refused in old" {
		t.Errorf("the node was told %q", got)
	}
}

// The manual of 0.6.0 says so, and curl follows no redirect.
func TestAnOrderWithoutATicketIsOneOfItsOwn(t *testing.T) {
	f := newFixture(t, nil)
	if f.want(200, "ok", "POST /v1/nodes", `{"name":"node-1","action":"resume"}`, "User-Agent", "curl/8.5.0"); f.node.told() != "resume node-1" {
		t.Error("it changes nothing")
	}
}

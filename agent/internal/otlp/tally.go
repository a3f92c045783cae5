package otlp

import (
	"fmt"
	"strings"
)

// An outcome says what became of a span.
type outcome uint8

const (
	counted outcome = iota
	repeated
	notClient
	// The rest are rejected: each may have been a call, and is in no count.
	noPeer
	noClient
	loopback
	noID
	badTimes
	tooNew
	tooOld
	outcomes
)

var outcomeNames = [outcomes]struct{ label, text string }{
	counted:   {"counted", "counted"},
	repeated:  {"repeated", "counted before"},
	notClient: {"not_client", "not client spans"},
	noPeer:    {"no_peer_address", "with no IP address for the callee in network.peer.address, server.address or url.full"},
	noClient:  {"no_client_address", "with no IP address for the caller in network.local.address of the span or its resource; set that, or use --direct"},
	loopback:  {"loopback", "to a loopback address"},
	noID:      {"no_id", "with no span id"},
	badTimes:  {"bad_times", "with no start, or an end before it"},
	tooNew:    {"too_new", "that end over 30s ahead of the agent's clock"},
	tooOld:    {"too_old", "too old to be told from those that were counted"},
}

// A tally counts spans by their outcome.
type tally [outcomes]int64

// rejected counts the spans that may have been calls and are left out, and says why.
func (t *tally) rejected() (spans int64, why string) {
	var reasons []string
	for o := noPeer; o < outcomes; o++ {
		if t[o] > 0 {
			spans, reasons = spans+t[o], append(reasons, fmt.Sprintf("%d %s", t[o], outcomeNames[o].text))
		}
	}
	if spans == 0 {
		return 0, ""
	}
	return spans, "client spans left out: " + strings.Join(reasons, ". ")
}

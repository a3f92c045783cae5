package cilium

import (
	"net/netip"
	"time"

	flowpb "github.com/cilium/cilium/api/v1/flow"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const window = 10 * time.Second

// pod has the usual labels, which are most of an event's bytes.
var pod = &flowpb.Endpoint{Identity: 31337, Namespace: "shop", PodName: "checkout-7f9c6d5b4-x2x9z", Labels: []string{
	"k8s:app.kubernetes.io/name=checkout", "k8s:io.cilium.k8s.namespace.labels.kubernetes.io/metadata.name=shop",
	"k8s:io.cilium.k8s.policy.cluster=default", "k8s:io.cilium.k8s.policy.serviceaccount=checkout", "k8s:io.kubernetes.pod.namespace=shop",
}}

// A connection is between pods on two nodes, which both see it.
type connection struct {
	from, to       *node
	caller, callee netip.AddrPort
}

func (c connection) packet(reply bool, flags *flowpb.TCPFlags) *flowpb.Flow {
	src, dst := c.caller, c.callee
	if reply {
		src, dst = dst, src
	}
	return &flowpb.Flow{
		Verdict: flowpb.Verdict_FORWARDED, Source: pod, Destination: pod, IsReply: wrapperspb.Bool(reply),
		IP: &flowpb.IP{Source: src.Addr().String(), Destination: dst.Addr().String()},
		L4: &flowpb.Layer4{Protocol: &flowpb.Layer4_TCP{TCP: &flowpb.TCP{SourcePort: uint32(src.Port()), DestinationPort: uint32(dst.Port()), Flags: flags}}},
	}
}

// open makes six events.
func (c connection) open(at time.Time) {
	for _, n := range []*node{c.from, c.to} {
		n.see(at, c.packet(false, &flowpb.TCPFlags{SYN: true}), c.packet(true, &flowpb.TCPFlags{SYN: true, ACK: true}))
	}
	c.talk(at)
}

func (c connection) talk(at time.Time) {
	for _, n := range []*node{c.from, c.to} {
		n.see(at, c.packet(false, &flowpb.TCPFlags{ACK: true}))
	}
}

func (c connection) refuse(at time.Time) {
	c.from.see(at, c.packet(false, &flowpb.TCPFlags{SYN: true}), c.packet(true, &flowpb.TCPFlags{RST: true, ACK: true}))
}

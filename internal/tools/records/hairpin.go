package records

import (
	"net/netip"
	"slices"

	"github.com/leasemap/leasemap/wire"
)

// ciliumLoopback is the address that Cilium gives by default to a pod that reaches itself through a Service.
var ciliumLoopback = wire.AddrFrom(netip.MustParseAddr("169.254.42.1"))

// unmaskHairpins gives such a call, as it arrives, its true caller. It is then a call to a Service's backend like any other.
func unmaskHairpins(calls []directed) {
	toServices := map[end][]directed{}
	for _, call := range calls {
		if call.atService && call.served || call.onlyReplies() {
			toServices[call.key.src()] = append(toServices[call.key.src()], call)
		}
	}
	for i := range calls {
		call := &calls[i]
		own := end{call.key.Dst, call.key.SrcPort, call.key.protocol}
		if call.key.Src == ciliumLoopback || call.kindOf(callerEnd) != podEnd && slices.ContainsFunc(toServices[own], call.comesBackFrom) {
			call.key.Src, call.ends[call.place(callerEnd)], call.atService = call.key.Dst, podEnd, false
		}
	}
}

// comesBackFrom reports whether d is a call that its callee made to a Service from d's own port number. A stranger may
// call from that number just then, so d must come from no stranger's address, unless a reply shows which backend was chosen.
func (d directed) comesBackFrom(out directed) bool {
	shown := out.onlyReplies() && out.key.Dst == out.key.Src
	return d.beganWith(out) && (shown || out.atService && (d.key.Src == out.key.Dst || d.key.Src.Netip().IsLinkLocalUnicast()))
}

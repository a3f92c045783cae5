package records

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/netip"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A hubbleLine is a line of `hubble observe -o jsonpb` or of Hubble's export file,
// which wrap the flow, or of the older `-o json`, which does not.
type hubbleLine struct {
	hubbleFlow
	Flow *struct {
		hubbleFlow
		Time   cell           `json:"time"`
		Source hubbleEndpoint `json:"source"`
	} `json:"flow"`
	LostEvents *struct {
		Count cell `json:"num_events_lost"`
	} `json:"lost_events"`
	NodeStatus *struct{} `json:"node_status"`
	AgentEvent *struct{} `json:"agent_event"`
	DebugEvent *struct{} `json:"debug_event"`
}

type hubbleFlow struct {
	Verdict cell `json:"verdict"`
	IP      *struct {
		Source      cell `json:"source"`
		Destination cell `json:"destination"`
	} `json:"IP"`
	L4 *struct {
		TCP, UDP, SCTP *hubblePorts
	} `json:"l4"`
	L7          *struct{}       `json:"l7"`
	Destination *hubbleEndpoint `json:"destination"`
	// IsReply is absent if the direction is unknown. Reply is its forerunner, which
	// is false both for a call and for an unknown direction.
	IsReply *bool `json:"is_reply"`
	Reply   bool  `json:"reply"`
}

type hubblePorts struct {
	Source      uint16                  `json:"source_port"`
	Destination uint16                  `json:"destination_port"`
	Flags       struct{ SYN, ACK bool } `json:"flags"`
}

type hubbleEndpoint struct {
	Namespace string                  `json:"namespace"`
	Pod       string                  `json:"pod_name"`
	Labels    []string                `json:"labels"`
	Workloads []struct{ Name string } `json:"workloads"`
}

// hubbleEvents is what a block holds of Hubble's.
type hubbleEvents struct {
	packets       []packet
	sightings     []sighting
	skipped, lost uint64
}

// A packet is one event on a connection. Its flow runs the way that it went.
type packet struct {
	wire.Flow
	protocol uint8
	evidence evidence
	reply    bool
}

// evidence is how surely an event shows which end opened its connection.
type evidence uint8

const (
	noEvidence evidence = iota
	// byTracking is Hubble's is_reply, which comes from connection tracking.
	byTracking
	// byHandshake is a SYN. It outranks tracking, which may have begun midway.
	byHandshake
)

// A sighting is a pod that Hubble named at an address.
type sighting struct {
	address netip.Addr
	time    int64
	pod     string
	service serviceName
}

// A serviceName has a rank, and the lowest that any event gives a pod is used.
type serviceName struct {
	rank int
	name string
}

func (o *object) isHubble() bool {
	return o.Flow != nil || o.IP != nil || o.L4 != nil || o.Verdict != "" && !o.isFlow() ||
		o.LostEvents != nil || o.NodeStatus != nil || o.AgentEvent != nil || o.DebugEvent != nil
}

func (o *object) addHubble(h *hubbleEvents, opts *Options) error {
	switch {
	case o.Flow != nil:
		return o.Flow.addTo(h, opts, o.Flow.Time, &o.Flow.Source)
	case o.LostEvents != nil:
		lost, _ := strconv.ParseUint(string(o.LostEvents.Count), 10, 32)
		h.lost += max(lost, 1)
		return nil
	}
	var source hubbleEndpoint
	if o.Source != nil {
		if err := json.Unmarshal(o.Source, &source); err != nil {
			return fmt.Errorf("source is not one of Hubble's endpoints: %.40s", o.Source)
		}
	}
	return o.hubbleFlow.addTo(h, opts, o.Time, &source)
}

func (f *hubbleFlow) addTo(h *hubbleEvents, opts *Options, when cell, source *hubbleEndpoint) error {
	protocol, ports := f.ports()
	// A socket event has no source port, and repeats what its packets will show.
	if f.IP == nil || ports == nil || ports.Source == 0 {
		h.skipped++
		return nil
	}
	at, timeErr := opts.recordTime(when)
	src, srcErr := parseAddress("IP.source", f.IP.Source)
	dst, dstErr := parseAddress("IP.destination", f.IP.Destination)
	flow := api.Flow{Time: at, Src: netip.AddrPortFrom(src, ports.Source), Dst: netip.AddrPortFrom(dst, ports.Destination)}
	if err := cmp.Or(timeErr, srcErr, dstErr, flow.Check()); err != nil {
		return err
	}
	p := packet{Flow: wire.FlowFrom(flow), protocol: protocol}
	p.evidence, p.reply = f.direction(ports)
	h.packets = append(h.packets, p)
	if !opts.HubbleLeases {
		return nil
	}
	return cmp.Or(h.sight(source, src, p.Time), h.sight(f.Destination, dst, p.Time))
}

func (f *hubbleFlow) ports() (protocol uint8, _ *hubblePorts) {
	if f.L4 != nil {
		for i, ports := range []*hubblePorts{f.L4.TCP, f.L4.UDP, f.L4.SCTP} {
			if ports != nil {
				return uint8(i), ports
			}
		}
	}
	return 0, nil
}

func (f *hubbleFlow) direction(ports *hubblePorts) (_ evidence, reply bool) {
	reply = f.Reply || f.IsReply != nil && *f.IsReply
	switch {
	case ports.Flags.SYN:
		return byHandshake, ports.Flags.ACK
	case !reply && f.IsReply == nil:
		return noEvidence, false
	case reply && f.L7 != nil:
		// Here is_reply describes a message in a proxy's log, not the way that a packet went.
		return noEvidence, false
	}
	return byTracking, reply
}

func (h *hubbleEvents) sight(e *hubbleEndpoint, address netip.Addr, at int64) error {
	if e == nil || e.Pod == "" {
		return nil
	}
	prefix := ""
	if e.Namespace != "" {
		prefix = e.Namespace + "/"
	}
	s := sighting{address.Unmap(), at, prefix + e.Pod, e.service()}
	s.service.name = prefix + s.service.name
	h.sightings = append(h.sightings, s)
	return cmp.Or(api.CheckName("pod_name", s.pod), api.CheckName("the pod's service", s.service.name))
}

var serviceLabels = []string{"k8s:app.kubernetes.io/name=", "k8s:app=", "k8s:k8s-app="}

// service names a pod's service after its workload, a label, or else the pod itself.
func (e *hubbleEndpoint) service() serviceName {
	if len(e.Workloads) > 0 && e.Workloads[0].Name != "" {
		return serviceName{0, e.Workloads[0].Name}
	}
	for i, key := range serviceLabels {
		for _, label := range e.Labels {
			if name, ok := strings.CutPrefix(label, key); ok && name != "" {
				return serviceName{1 + i, name}
			}
		}
	}
	return serviceName{1 + len(serviceLabels), e.Pod}
}

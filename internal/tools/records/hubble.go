package records

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/wire"
)

// A hubbleLine is a line of `hubble observe -o jsonpb` or of Hubble's export file,
// which wrap the flow, or of the older `-o json`, which does not.
type hubbleLine struct {
	hubbleFlow
	Flow       *hubbleFlow   `json:"flow"`
	LostEvents *hubbleLoss   `json:"lost_events"`
	NodeStatus *hubbleStatus `json:"node_status"`
}

type hubbleFlow struct {
	Time       jsontext.Value `json:"time"`
	Verdict    string         `json:"verdict"`
	DropReason string         `json:"drop_reason_desc"`
	IP         *hubbleIP      `json:"IP"`
	L4         *hubbleL4      `json:"l4"`
	L7         *struct{}      `json:"l7"`
	// IsReply is absent if the direction is unknown. Reply is its forerunner, which
	// is false both for a call and for an unknown direction.
	IsReply *bool `json:"is_reply"`
	Reply   bool  `json:"reply"`

	Source             hubbleEndpoint `json:"source"`
	SourceService      hubbleService  `json:"source_service"`
	SourceNames        []string       `json:"source_names"`
	Destination        hubbleEndpoint `json:"destination"`
	DestinationService hubbleService  `json:"destination_service"`
	DestinationNames   []string       `json:"destination_names"`
	// Node is the reporting node, which the label reserved:host stands for.
	Node string `json:"node_name"`

	TracePoint   string       `json:"trace_observation_point"`
	SocketPoint  string       `json:"sock_xlate_point"`
	SocketCookie hubbleNumber `json:"socket_cookie"`
}

type hubbleIP struct {
	Source      cell `json:"source"`
	Destination cell `json:"destination"`
	Translated  cell `json:"source_xlated"`
}

type hubbleL4 struct {
	TCP, UDP, SCTP *hubblePorts
	ICMPv4, ICMPv6 *hubbleICMP
}

type hubblePorts struct {
	Source      hubblePort                             `json:"source_port"`
	Destination hubblePort                             `json:"destination_port"`
	Flags       struct{ SYN, ACK, RST, FIN, PSH bool } `json:"flags"`
}

// A hubblePort is read as a row's is, since tools such as pandas rewrite numbers.
type hubblePort uint16

func (p *hubblePort) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return nil
	}
	port, err := parsePort("", "port", cell(unquote(string(data))))
	*p = hubblePort(port)
	return err
}

// A hubbleNumber may be in quotes. It is 0 for what is no whole number.
type hubbleNumber uint64

func (n *hubbleNumber) UnmarshalJSON(data []byte) error {
	number, _ := strconv.ParseUint(unquote(string(data)), 10, 64)
	*n = hubbleNumber(number)
	return nil
}

type hubbleEndpoint struct {
	Identity  hubbleNumber `json:"identity"`
	Namespace string       `json:"namespace"`
	Pod       string       `json:"pod_name"`
	PodUID    string       `json:"pod_uid"`
	Cluster   string       `json:"cluster_name"`
	Labels    []string     `json:"labels"`
	Workloads []struct {
		Name string `json:"name"`
		Kind string `json:"kind"`
	} `json:"workloads"`
}

func (e *hubbleEndpoint) kind() endKind {
	switch {
	case e.Pod != "":
		return podEnd
	case slices.Contains(e.Labels, "reserved:host") || slices.Contains(e.Labels, "reserved:remote-node"):
		return nodeEnd
	}
	return otherEnd
}

// podHash is 0 if the endpoint names no pod.
func (e *hubbleEndpoint) podHash() uint32 {
	if e.Pod == "" {
		return 0
	}
	return uint32(xxhash.Sum64String(e.Namespace+"/"+e.Pod)) | 1
}

func (e *hubbleEndpoint) hasLabel(prefix string) bool {
	return slices.ContainsFunc(e.Labels, func(label string) bool { return strings.HasPrefix(label, prefix) })
}

func (e *hubbleEndpoint) identity() identity {
	return identity{uint32(e.Identity), e.Pod == "" && e.hasLabel("k8s:") && !e.hasLabel("reserved:")}
}

type hubbleService struct {
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
}

// hubbleOptions also take protobuf's other spelling, such as isReply.
var hubbleOptions = json.JoinOptions(append([]json.Options{json.MatchCaseInsensitiveNames(true)}, lenientJSON...)...)

// hubbleEvents is what a block holds of Hubble's.
type hubbleEvents struct {
	packets  []packet
	sockets  []socketEvent
	errors   []icmpError
	tenures  tenures
	skipped  Skipped
	lost     uint64
	coverage coverage
}

// The socket events on the way out: before and after a Service's address is replaced by a backend's.
const (
	beforeTranslation = "SOCK_XLATE_POINT_PRE_DIRECTION_FWD"
	afterTranslation  = "SOCK_XLATE_POINT_POST_DIRECTION_FWD"
)

// The other names of Hubble's that matter. The two reasons for a policy's drop both begin with policyDenial.
const (
	toProxy, toEndpoint = "TO_PROXY", "TO_ENDPOINT"
	droppedVerdict      = "DROPPED"
	policyDenial        = "POLICY_DEN"
)

var hubbleMembers = []string{"flow", "ip", "l4", "verdict", "lostevents", "nodestatus", "agentevent", "debugevent"}

func (o *object) isHubble() bool {
	return slices.ContainsFunc(o.others, func(m member) bool {
		return slices.Contains(hubbleMembers, m.plain) && (m.text[0] == '{' || m.plain == "verdict")
	})
}

func (p *parser) addHubble(text []byte) error {
	var line hubbleLine
	err := json.Unmarshal(text, &line, hubbleOptions)
	if wrong, ok := errors.AsType[*json.SemanticError](err); ok {
		return fmt.Errorf("this looks like one of Hubble's events, but %s has a value that Hubble never writes", wrong.JSONPointer)
	}
	switch f := line.Flow; {
	case err != nil:
		return err
	case f != nil && !f.isFlow():
		return errNeither
	case f != nil:
		if f.Time == nil {
			f.Time = line.Time
		}
		f.Node = cmp.Or(f.Node, line.Node)
		return p.addHubbleFlow(f)
	case line.isFlow():
		return p.addHubbleFlow(&line.hubbleFlow)
	case line.LostEvents != nil:
		p.addLoss(line.LostEvents, line.Node)
	case line.NodeStatus != nil:
		p.addStatus(line.NodeStatus, line.Time)
	default:
		p.hubble.skipped[notTraffic]++
	}
	return nil
}

func (f *hubbleFlow) isFlow() bool { return f.IP != nil || f.L4 != nil || f.Verdict != "" }

func (p *parser) addHubbleFlow(f *hubbleFlow) error {
	if p.hubble.skip(f) {
		return nil
	}
	at, err := p.recordTime(cell(unquote(string(f.Time))))
	if err != nil {
		return err
	}
	flow, err := p.hubble.add(f, at)
	if err != nil || f.saysUnreachable() {
		return err
	}
	p.hubble.coverage.node(f.Node).windows[flow.Time/reportEvery] = true
	if !p.HubbleLeases {
		return nil
	}
	_, ports := f.ports()
	return cmp.Or(
		p.hubble.tenures.sight(flow.Src.Netip(), flow.Time, f.Source.holder(ports.Source, f.SourceService, f.SourceNames, f.Node, &f.Destination)),
		p.hubble.tenures.sight(flow.Dst.Netip(), flow.Time, f.Destination.holder(ports.Destination, f.DestinationService, f.DestinationNames, f.Node, &f.Source)))
}

func (f *hubbleFlow) toService() bool {
	return f.DestinationService.Name != "" && f.Destination.Pod == ""
}

// skip counts an event that is on no connection, and reports whether f is one.
func (h *hubbleEvents) skip(f *hubbleFlow) bool {
	_, ports := f.ports()
	usefulSocket := f.SocketPoint == beforeTranslation && f.toService() || f.SocketPoint == afterTranslation
	switch {
	case f.IP == nil || f.IP.Source == "" || f.IP.Destination == "":
		h.skipped[noAddress]++
	case f.SocketPoint != "" && !usefulSocket:
		h.skipped[socketOnly]++
	case f.saysUnreachable():
		return false
	case ports == nil || ports.Destination == 0 || ports.Source == 0 && !usefulSocket:
		h.skipped[noPorts]++
	default:
		return false
	}
	return true
}

// add takes an event that is not to be skipped, and returns the way that it went.
func (h *hubbleEvents) add(f *hubbleFlow, at time.Time) (wire.Flow, error) {
	protocol, ports := f.ports()
	if f.saysUnreachable() {
		ports = new(hubblePorts)
	}
	src, srcErr := parseAddress("IP.source", f.IP.Source)
	dst, dstErr := parseAddress("IP.destination", f.IP.Destination)
	checked := api.Flow{Time: at, Src: netip.AddrPortFrom(src, uint16(ports.Source)), Dst: netip.AddrPortFrom(dst, uint16(ports.Destination))}
	if err := cmp.Or(srcErr, dstErr, checked.Check()); err != nil {
		return wire.Flow{}, err
	}
	flow := wire.FlowFrom(checked)
	if f.saysUnreachable() {
		h.errors = append(h.errors, icmpError{flow, xxhash.Sum64String(f.Node + " " + f.TracePoint), f.TracePoint != ""})
		h.skipped[unreachable]++
		return flow, nil
	}
	if f.SocketPoint != "" {
		h.coverage.atSocket = true
		h.sockets = append(h.sockets, socketEvent{Flow: flow, protocol: protocol, cookie: uint64(f.SocketCookie), translated: f.SocketPoint == afterTranslation})
		return flow, nil
	}
	toService, fromService := f.toService(), f.SourceService.Name != "" && f.Source.Pod == ""
	evidence, reply := f.direction(ports)
	seen := packet{Flow: flow, protocol: protocol, evidence: evidence, reply: reply, signs: f.signs(protocol, ports, reply) | f.passage(), atService: toService || fromService}
	seen.unserved, seen.ends, seen.reporter = toService && f.dropped(), [2]endKind{f.Source.kind(), f.Destination.kind()}, unique.Make(f.Node)
	if protocol == tcp && f.dropped() && f.L7 == nil && !ports.Flags.SYN {
		seen.signs |= ports.lossSigns()
	}
	seen.onHost = [2]bool{f.Source.hasLabel("reserved:host"), f.Destination.hasLabel("reserved:host")}
	seen.pods = [2]uint32{f.Source.podHash(), f.Destination.podHash()}
	seen.identities = [2]identity{f.Source.identity(), f.Destination.identity()}
	if f.IP.Translated != "" {
		if mask, err := parseAddress("", f.IP.Translated); err == nil && mask != src {
			seen.mask = wire.AddrFrom(mask)
		}
	}
	h.packets = append(h.packets, seen)
	return flow, nil
}

// The protocols, as ports numbers them.
const (
	tcp = iota
	udp
)

func (f *hubbleFlow) ports() (protocol uint8, _ *hubblePorts) {
	if f.L4 != nil {
		for i, ports := range []*hubblePorts{tcp: f.L4.TCP, udp: f.L4.UDP, f.L4.SCTP} {
			if ports != nil {
				return uint8(i), ports
			}
		}
	}
	return 0, nil
}

func (f *hubbleFlow) direction(ports *hubblePorts) (_ evidence, reply bool) {
	reply = f.isReply()
	switch {
	case ports.Flags.SYN:
		return byHandshake, ports.Flags.ACK
	case !reply && f.IsReply == nil && f.dropped() && strings.HasPrefix(f.DropReason, policyDenial):
		// Policy lets replies pass, so tracking took this for a call.
		return byTracking, false
	case !reply && f.IsReply == nil:
		return noEvidence, false
	case f.L7 == nil:
		return byTracking, reply
	case reply:
		// Here is_reply describes a message in a proxy's log, not the way that a packet went.
		return noEvidence, false
	}
	return byRequest, false
}

func (f *hubbleFlow) isReply() bool { return f.Reply || f.IsReply != nil && *f.IsReply }

func (f *hubbleFlow) dropped() bool { return strings.EqualFold(f.Verdict, droppedVerdict) }

// passage says where Cilium passed a call on to.
func (f *hubbleFlow) passage() signs {
	switch {
	case f.isReply():
	case f.L7 != nil && f.dropped():
		return sawProxy | sawDenied
	case f.L7 != nil:
		return sawProxy | sawAllowed
	case f.TracePoint == toProxy:
		return sawProxy
	case f.TracePoint == toEndpoint:
		return sawDelivery
	}
	return 0
}

func (f *hubbleFlow) signs(protocol uint8, ports *hubblePorts, reply bool) signs {
	switch flags, dropped := ports.Flags, f.dropped(); {
	case protocol != tcp && !reply && dropped:
		return sawDrop
	case protocol != tcp && !reply:
		return 0
	case flags.SYN && !flags.ACK && dropped:
		return sawSYN | sawRefusal | sawLostSYN
	case flags.SYN && !flags.ACK:
		return sawSYN
	case flags.RST:
		return sawRefusal
	case flags.SYN && dropped:
		return sawLostAnswer
	case flags.SYN:
		return sawAnswer
	case flags.FIN:
		return sawTraffic | sawClose
	}
	return sawTraffic
}

// lossSigns returns the further signs of a segment with no SYN that was dropped.
func (p *hubblePorts) lossSigns() signs {
	switch {
	case p.Flags.RST:
		return sawLostSegment
	case p.Flags.FIN && p.Flags.PSH:
		return sawLostSegment | sawLostClose | sawLostData
	case p.Flags.FIN:
		return sawLostSegment | sawLostClose
	}
	return sawLostSegment | sawLostData
}

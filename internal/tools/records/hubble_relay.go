package records

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"net/netip"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/leasemap/leasemap/wire"
)

// This file reads and writes the few protobuf messages of Hubble's observer.Observer that are needed. Cilium's own types
// would bring its 281 modules. The numbers are those of its .proto files, and agent/test/cilium checks them against those types.

// relayFields are all that a hubbleFlow needs for a connection. They leave out the URLs and headers of requests.
var relayFields = []string{
	"time", "node_name", "verdict", "drop_reason_desc", "IP", "l4", "l7.type", "reply", "is_reply",
	"source.identity", "source.labels", "source.namespace", "source.pod_name", "source_service",
	"destination.identity", "destination.labels", "destination.namespace", "destination.pod_name", "destination_service",
	"trace_observation_point", "sock_xlate_point", "socket_cookie",
}

// FollowRequest returns a GetFlowsRequest for every event from a time on.
func FollowRequest(since time.Time) []byte {
	const followField, sinceField = 3, 7
	timestamp := appendNumber(appendNumber(nil, 1, uint64(since.Unix())), 2, uint64(since.Nanosecond()))
	return appendMask(appendNested(appendNumber(nil, followField, 1), sinceField, timestamp), relayFields...)
}

// NewestRequest returns a GetFlowsRequest for the time of each node's newest readable event.
func NewestRequest() []byte {
	const numberField = 1
	return appendMask(appendNumber(nil, numberField, 1), "time", "node_name")
}

func appendMask(request []byte, paths ...string) []byte {
	const maskField = 10
	var mask []byte
	for _, path := range paths {
		mask = appendNested(mask, 1, []byte(path))
	}
	return appendNested(request, maskField, mask)
}

func appendNumber(dst []byte, field protowire.Number, n uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.VarintType), n)
}

func appendNested(dst []byte, field protowire.Number, data []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, field, protowire.BytesType), data)
}

// A protoValue is a field's number, or else its bytes.
type protoValue struct {
	n    uint64
	data []byte
}

// A protoReader walks messages, and keeps the first error.
type protoReader struct{ err error }

var errNotProtobuf = errors.New("the message is not valid protobuf")

func (r *protoReader) fields(data []byte) iter.Seq2[protowire.Number, protoValue] {
	return func(yield func(protowire.Number, protoValue) bool) {
		for len(data) > 0 {
			var v protoValue
			field, kind, size := protowire.ConsumeTag(data)
			switch data = data[max(size, 0):]; {
			case size < 0:
			case kind == protowire.VarintType:
				v.n, size = protowire.ConsumeVarint(data)
			case kind == protowire.BytesType:
				v.data, size = protowire.ConsumeBytes(data)
			default:
				size = protowire.ConsumeFieldValue(field, kind, data)
			}
			if size < 0 {
				r.err = errNotProtobuf
				return
			}
			if data = data[size:]; !yield(field, v) {
				return
			}
		}
	}
}

// flat returns the first fields of a message, by their numbers.
func (r *protoReader) flat(data []byte) (fields [10]protoValue) {
	for field, v := range r.fields(data) {
		if int(field) < len(fields) {
			fields[field] = v
		}
	}
	return fields
}

// timestamp returns Unix nanoseconds, or 0 for what they can't hold.
func (r *protoReader) timestamp(data []byte) int64 {
	t := r.flat(data)
	if seconds, nanos := t[1].n, t[2].n; seconds < 1<<33 && nanos < 1e9 {
		return int64(seconds*1e9 + nanos)
	}
	return 0
}

// A NodeState is what Relay says of its connection to a node.
type NodeState uint64

// The states that matter. NodeError is reported after a node's stream has broken.
const (
	NodeConnected NodeState = 1
	NodeError     NodeState = 4
)

// A RelayNode is a node as Relay lists it. Only one that is connected has more than a name and an address.
type RelayNode struct {
	Name    string
	Address wire.Addr
	State   NodeState
	Uptime  time.Duration
	// Seen counts its events since it started. Overwriting says that its buffer is full, and so has lost the oldest.
	Seen        uint64
	Overwriting bool
}

// RelayNodes reads a GetNodesResponse.
func RelayNodes(data []byte) (nodes []RelayNode, _ error) {
	const name, address, state, uptime, held, room, seen = 1, 3, 4, 6, 7, 8, 9
	var r protoReader
	for field, v := range r.fields(data) {
		if field == 1 {
			n := r.flat(v.data)
			at, _ := netip.ParseAddrPort(string(n[address].data)) // It may be a socket's path.
			nodes = append(nodes, RelayNode{string(n[name].data), wire.AddrFrom(at.Addr()), NodeState(n[state].n), time.Duration(n[uptime].n), n[seen].n, n[held].n >= n[room].n})
		}
	}
	return nodes, r.err
}

// A RelayMessage is a GetFlowsResponse: a node's event, a node's report of lost events, or Relay's report on some nodes.
type RelayMessage struct {
	Node string
	// Time is in Unix nanoseconds, by the clock of the node or of Relay.
	Time int64
	// Record is an event as a record that is in no total. It is zero for one that is on no connection.
	Record wire.Flow
	// Refusal says that it is an ICMP error, which may fail a call.
	Refusal bool

	// Lost is above 0 in a report of lost events. Overwritten says that they left the node's buffer unread, and LostSince
	// is when the first was missed, if the report says.
	Lost        uint64
	Overwritten bool
	LostSince   int64

	// State is set in a report on Nodes.
	State NodeState
	Nodes []string

	events hubbleEvents
	flow   relayFlow
}

// Unmarshal replaces m, and reuses its memory.
func (m *RelayMessage) Unmarshal(data []byte) error {
	const (
		flowField, statusField, lossField, nodeField, timeField = 1, 2, 3, 1000, 1001
		lossSource, lossCount, lossFirst, ringBuffer            = 1, 2, 4, 3
	)
	*m = RelayMessage{events: hubbleEvents{packets: m.events.packets[:0], sockets: m.events.sockets[:0], errors: m.events.errors[:0]}, flow: m.flow.emptied()}
	var r protoReader
	for field, v := range r.fields(data) {
		switch field {
		case flowField:
			m.flow.read(&r, v.data)
		case statusField:
			m.State = NodeState(r.flat(v.data)[1].n)
			for field, name := range r.fields(v.data) {
				if field == 2 {
					m.Nodes = append(m.Nodes, string(name.data))
				}
			}
		case lossField:
			loss := r.flat(v.data)
			m.Lost, m.Overwritten, m.LostSince = max(loss[lossCount].n, 1), loss[lossSource].n == ringBuffer, r.timestamp(loss[lossFirst].data)
		case nodeField:
			m.Node = string(v.data)
		case timeField:
			m.Time = r.timestamp(v.data)
		}
	}
	if m.flow.Node = m.Node; r.err != nil || m.events.skip(&m.flow.hubbleFlow) {
		return r.err
	}
	record, err := m.events.add(&m.flow.hubbleFlow, time.Unix(0, m.Time))
	if m.Refusal = len(m.events.errors) > 0; err == nil && !m.Refusal {
		record.Witness = len(m.events.packets) == 0 || m.events.packets[0].evidence != noEvidence
		if record.Undirected = !record.Witness; len(m.events.packets) > 0 && m.events.packets[0].reply {
			record = reversed(record)
			record.Witness = true
		}
		m.Record = record
	}
	for i := range m.events.packets {
		m.events.packets[i].abroad = m.flow.abroad()
	}
	return err
}

// ClusterOf returns the Cilium cluster in a node's name. It is empty for the one called default, which can be in no mesh.
func ClusterOf(node string) string {
	if cluster, _, named := strings.Cut(node, "/"); named && cluster != defaultCluster {
		return cluster
	}
	return ""
}

const (
	defaultCluster = "default"
	clusterLabel   = "k8s:io.cilium.k8s.policy.cluster="
)

// abroad says of the source and the destination whether it is a pod of another cluster than the reporting node's.
func (f *relayFlow) abroad() (ends [2]bool) {
	own := ClusterOf(f.Node)
	for i, cluster := range f.clusters {
		ends[i] = own != "" && len(cluster) > 0 && string(cluster) != own && string(cluster) != defaultCluster
	}
	return ends
}

// A relayFlow is a hubbleFlow, with room for what that points to.
type relayFlow struct {
	hubbleFlow
	ip      hubbleIP
	l4      hubbleL4
	both    hubblePorts
	icmp    hubbleICMP
	replied bool
	// clusters are those of its source and its destination, if they are pods.
	clusters [2][]byte
}

func (f *relayFlow) emptied() (empty relayFlow) {
	empty.Source.Labels, empty.Destination.Labels = f.Source.Labels[:0], f.Destination.Labels[:0]
	return empty
}

// nameIf returns the name of an enum's value, if v has it.
func (v protoValue) nameIf(n uint64, name string) string {
	if v.n != n {
		return ""
	}
	return name
}

func (f *relayFlow) read(r *protoReader, data []byte) {
	for field, v := range r.fields(data) {
		switch field {
		case 2:
			f.Verdict = v.nameIf(2, droppedVerdict)
		case 5:
			ip := r.flat(v.data)
			f.IP, f.ip = &f.ip, hubbleIP{Source: cell(ip[1].data), Destination: cell(ip[2].data), Translated: cell(ip[5].data)}
		case 6:
			f.readPorts(r, v.data)
		case 8:
			f.clusters[0] = f.Source.read(r, v.data)
		case 9:
			f.clusters[1] = f.Destination.read(r, v.data)
		case 15:
			if len(v.data) > 0 { // Under a field mask, every event has an empty one.
				f.L7 = &struct{}{}
			}
		case 16:
			f.Reply = v.n != 0
		case 20:
			f.SourceService.Name = string(r.flat(v.data)[1].data)
		case 21:
			f.DestinationService.Name = string(r.flat(v.data)[1].data)
		case 24:
			f.TracePoint = cmp.Or(v.nameIf(1, toProxy), v.nameIf(101, toEndpoint))
		case 25:
			f.DropReason = cmp.Or(v.nameIf(133, policyDenial), v.nameIf(181, policyDenial))
		case 26:
			f.IsReply, f.replied = &f.replied, r.flat(v.data)[1].n != 0
		case 31:
			f.SocketPoint = cmp.Or(v.nameIf(1, beforeTranslation), v.nameIf(2, afterTranslation), "another")
		case 32:
			f.SocketCookie = hubbleNumber(v.n)
		}
	}
}

func (f *relayFlow) readPorts(r *protoReader, data []byte) {
	f.L4 = &f.l4
	for field, v := range r.fields(data) {
		switch field {
		case 1:
			f.l4.TCP = &f.both
		case 2:
			f.l4.UDP = &f.both
		case 3:
			f.l4.ICMPv4 = &f.icmp
		case 4:
			f.l4.ICMPv6 = &f.icmp
		case 5:
			f.l4.SCTP = &f.both
		default:
			continue
		}
		ports := r.flat(v.data)
		f.icmp = hubbleICMP{hubblePort(ports[1].n), hubblePort(ports[2].n)} // Its type and code have the ports' numbers.
		if f.both.Source, f.both.Destination = hubblePort(ports[1].n), hubblePort(ports[2].n); field == 1 {
			flags := r.flat(ports[3].data)
			has := &f.both.Flags
			has.FIN, has.SYN, has.RST, has.PSH, has.ACK = flags[1].n != 0, flags[2].n != 0, flags[3].n != 0, flags[4].n != 0, flags[5].n != 0
		}
	}
}

// read returns a pod's cluster, and leaves out its labels, which only its lease would need. Older releases refuse a mask with cluster_name.
func (e *hubbleEndpoint) read(r *protoReader, data []byte) (cluster []byte) {
	const identityField, namespaceField, labelField, podField = 2, 3, 4, 5
	fields := r.flat(data)
	e.Identity, e.Namespace, e.Pod = hubbleNumber(fields[identityField].n), string(fields[namespaceField].data), string(fields[podField].data)
	for field, v := range r.fields(data) {
		if field != labelField {
			continue
		}
		if e.Pod == "" {
			e.Labels = append(e.Labels, string(v.data))
		} else if name, ok := bytes.CutPrefix(v.data, []byte(clusterLabel)); ok {
			return name
		}
	}
	return nil
}

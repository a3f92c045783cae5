package cilium

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	flowpb "github.com/cilium/cilium/api/v1/flow"
	observerpb "github.com/cilium/cilium/api/v1/observer"
	"github.com/cilium/cilium/pkg/hubble/parser/fieldmask"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/leasemap/leasemap/agent/internal/rig"
	"github.com/leasemap/leasemap/internal/tools/records"
	"github.com/leasemap/leasemap/wire"
)

func oneOf[T any](r *rand.Rand, values ...T) T { return values[r.IntN(len(values))] }

// enum returns one of the values that matter, or any that Cilium has.
func enum[E ~int32](r *rand.Rand, names map[int32]string, matter ...E) E {
	return oneOf(r, append(matter, E(oneOf(r, slices.Sorted(maps.Keys(names))...)))...)
}

// anyFlow draws on few addresses, ports and times, so that the events of a short capture bear on each other.
func anyFlow(r *rand.Rand, windows int64) *flowpb.Flow {
	flip := func() bool { return r.IntN(2) == 0 }
	endpoint := func() *flowpb.Endpoint {
		return oneOf(r, pod, pod, &flowpb.Endpoint{Namespace: "other", PodName: pod.PodName}, nil, &flowpb.Endpoint{Identity: 1, Labels: []string{"reserved:host"}}, &flowpb.Endpoint{Identity: oneOf(r, pod.Identity, 7), Labels: pod.Labels})
	}
	service := func() *flowpb.Service { return oneOf(r, nil, nil, &flowpb.Service{Name: "checkout"}) }
	src, dst := oneOf[uint32](r, 50000, 50000, 50001, 80), oneOf[uint32](r, 80, 80, 80, 50000)
	tcp := &flowpb.Layer4{Protocol: &flowpb.Layer4_TCP{TCP: &flowpb.TCP{
		SourcePort: src, DestinationPort: dst, Flags: &flowpb.TCPFlags{FIN: flip(), SYN: flip(), RST: flip(), PSH: flip(), ACK: flip()},
	}}}
	node := oneOf(r, "a", "a", "b")
	if windows > 1 { // A stream trusts no two nodes to agree on a window, and an import does.
		node = "a"
	}
	return &flowpb.Flow{
		Time: timestamppb.New(time.Unix(1_700_000_000+10*r.Int64N(windows), r.Int64N(1e8))), NodeName: node,
		IP: &flowpb.IP{
			Source: oneOf(r, "10.0.0.1", "10.0.0.2"), Destination: oneOf(r, "10.0.0.1", "10.0.0.3", "10.0.0.3", "fd00::4"), SourceXlated: oneOf(r, "", "", "10.0.0.2"),
		},
		L4: oneOf(r, tcp, tcp, tcp, tcp, &flowpb.Layer4{Protocol: &flowpb.Layer4_UDP{UDP: &flowpb.UDP{SourcePort: src, DestinationPort: dst}}},
			&flowpb.Layer4{Protocol: &flowpb.Layer4_SCTP{SCTP: &flowpb.SCTP{SourcePort: src, DestinationPort: dst, ChunkType: 1}}},
			&flowpb.Layer4{Protocol: &flowpb.Layer4_ICMPv4{ICMPv4: &flowpb.ICMPv4{Type: oneOf[uint32](r, 3, 3, 8), Code: oneOf[uint32](r, 3, 3, 4)}}},
			&flowpb.Layer4{Protocol: &flowpb.Layer4_ICMPv6{ICMPv6: &flowpb.ICMPv6{Type: oneOf[uint32](r, 1, 3), Code: 4}}}),
		L7:     oneOf(r, nil, nil, &flowpb.Layer7{Type: flowpb.L7FlowType_REQUEST}),
		Source: endpoint(), Destination: endpoint(), SourceService: service(), DestinationService: service(),
		IsReply: oneOf(r, nil, wrapperspb.Bool(false), wrapperspb.Bool(true)), SocketCookie: r.Uint64N(2),
		Reply:                 r.IntN(8) == 0, //nolint:staticcheck // Older releases send only this.
		Verdict:               enum(r, flowpb.Verdict_name, flowpb.Verdict_FORWARDED, flowpb.Verdict_DROPPED),
		DropReasonDesc:        enum(r, flowpb.DropReason_name, flowpb.DropReason_POLICY_DENIED, flowpb.DropReason_POLICY_DENY),
		TraceObservationPoint: enum(r, flowpb.TraceObservationPoint_name, flowpb.TraceObservationPoint_TO_PROXY, flowpb.TraceObservationPoint_TO_ENDPOINT),
		SockXlatePoint:        enum[flowpb.SocketTranslationPoint](r, flowpb.SocketTranslationPoint_name, 0, 0),
	}
}

// streamed returns the flows of a capture whose events are masked and encoded as a node would.
func streamed(t *testing.T, capture string) []wire.Flow {
	var request observerpb.GetFlowsRequest
	rig.Check(t, proto.Unmarshal(records.FollowRequest(time.Now()), &request))
	mask, err := fieldmask.New(request.GetFieldMask())
	rig.Check(t, err)
	var events records.Events
	var m records.RelayMessage
	for line := range strings.Lines(capture) {
		var whole observerpb.GetFlowsResponse
		if rig.Check(t, protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal([]byte(line), &whole)); whole.GetFlow() == nil {
			continue
		}
		f := new(flowpb.Flow)
		mask.Copy(f.ProtoReflect(), whole.GetFlow().ProtoReflect())
		data, err := proto.Marshal(&observerpb.GetFlowsResponse{Time: f.GetTime(), NodeName: f.GetNodeName(), ResponseTypes: &observerpb.GetFlowsResponse_Flow{Flow: f}})
		rig.Check(t, err)
		rig.Check(t, m.Unmarshal(data))
		events.Add(&m)
	}
	flows, _ := new(records.Reducer).Reduce(&events, 0, math.MaxInt64) // As for the import, no time is known to have all its answers.
	return flows
}

func imported(t *testing.T, capture string) (flows []wire.Flow) {
	set, err := records.Load(t.Context(), []string{records.Stdin}, strings.NewReader(capture), records.Options{})
	rig.Check(t, err)
	defer set.Close()
	for _, b := range set.Files[0].Batches {
		flows, err = set.Flows(flows, b)
		rig.Check(t, err)
	}
	return flows
}

func TestEventsMeanTheSameInProtobufAsInJSON(t *testing.T) {
	var captures []string
	paths, _ := filepath.Glob(rig.Repo("internal/tools/records/testdata/hubble-*.jsonl"))
	for _, path := range paths {
		text, err := os.ReadFile(path)
		rig.Check(t, err)
		captures = append(captures, string(text))
	}
	for r := rand.New(rand.NewPCG(1, 1)); len(captures) < 300; {
		var text strings.Builder
		for range 30 {
			line, err := protojson.Marshal(anyFlow(r, 1+int64(len(captures)%3)))
			rig.Check(t, err)
			fmt.Fprintf(&text, "{\"flow\":%s}\n", line)
		}
		captures = append(captures, text.String())
	}
	for _, capture := range captures {
		excess, want := map[wire.Flow]int{}, imported(t, capture)
		for _, f := range streamed(t, capture) {
			excess[f]++
		}
		for _, f := range want {
			excess[f]--
		}
		if maps.DeleteFunc(excess, func(_ wire.Flow, n int) bool { return n == 0 }); len(want) == 0 || len(excess) > 0 {
			t.Fatalf("beside the import's %d flows, the stream has %+v\nfrom %s", len(want), excess, capture)
		}
	}
}

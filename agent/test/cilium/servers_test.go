package cilium

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	flowpb "github.com/cilium/cilium/api/v1/flow"
	observerpb "github.com/cilium/cilium/api/v1/observer"
	peerpb "github.com/cilium/cilium/api/v1/peer"
	"github.com/cilium/cilium/pkg/crypto/certloader"
	v1 "github.com/cilium/cilium/pkg/hubble/api/v1"
	"github.com/cilium/cilium/pkg/hubble/container"
	"github.com/cilium/cilium/pkg/hubble/observer"
	"github.com/cilium/cilium/pkg/hubble/observer/namespace"
	"github.com/cilium/cilium/pkg/hubble/observer/observeroption"
	"github.com/cilium/cilium/pkg/hubble/observer/types"
	relayserver "github.com/cilium/cilium/pkg/hubble/relay/server"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

// A node is the Hubble server of one Cilium agent. Only the parser of the kernel's events is replaced.
type node struct {
	name, address string
	room          container.Capacity
	server        *grpc.Server

	mu sync.Mutex
	// observer is nil while the agent is down.
	observer *observer.LocalObserverServer
}

func (n *node) Decode(e *types.MonitorEvent) (*v1.Event, error) {
	at := timestamppb.New(e.Timestamp)
	if f, ok := e.Payload.(*flowpb.Flow); ok {
		f.Time, f.NodeName = at, e.NodeName
	}
	return &v1.Event{Timestamp: at, Event: e.Payload}, nil
}

// A namedStream gives a node's reports of lost events its name. Cilium takes that from a variable which all these nodes share.
type namedStream struct {
	grpc.ServerStream
	name string
}

func (s namedStream) SendMsg(m any) error {
	if r, ok := m.(*observerpb.GetFlowsResponse); ok && r.GetLostEvents() != nil {
		r.NodeName = s.name
	}
	return s.ServerStream.SendMsg(m)
}

func (n *node) start(t testing.TB) {
	o, err := observer.NewLocalServer(n, namespace.NewManager(), slog.New(slog.DiscardHandler),
		observeroption.WithMaxFlows(n.room), observeroption.WithLostEventSendInterval(time.Second))
	rig.Check(t, err)
	go o.Start()
	n.mu.Lock()
	n.observer = o
	n.mu.Unlock()
	n.serve(t)
}

func (n *node) serve(t testing.TB) {
	n.server = grpc.NewServer(grpc.StreamInterceptor(func(server any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		return handle(server, namedStream{s, "default/" + n.name})
	}))
	observerpb.RegisterObserverServer(n.server, n.observer)
	serve(t, n.server, n.address)
}

func serve(t testing.TB, server *grpc.Server, address string) {
	listener, err := net.Listen("tcp", address)
	rig.Check(t, err)
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(listener) }()
}

func (n *node) stop() {
	n.server.Stop()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.observer != nil {
		close(n.observer.GetEventsChannel())
	}
	n.observer = nil
}

// see has the node see some events at one instant, if it is running.
func (n *node) see(at time.Time, events ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, e := range events {
		if n.observer != nil {
			n.observer.GetEventsChannel() <- &types.MonitorEvent{Timestamp: at, NodeName: "default/" + n.name, Payload: e}
		}
	}
}

// A fleet is some nodes and their Relay. Relay is a process, so that it can be killed.
type fleet struct {
	peerpb.UnimplementedPeerServer
	relayConfig
	nodes   []*node
	relay   *rig.Process
	changes chan *peerpb.ChangeNotification
}

type relayConfig struct {
	Listen, Health, Peers string
	// Certificates, if set, is the directory for mutual TLS.
	Certificates string
}

func startFleet(t testing.TB, nodes int, room container.Capacity, certificates string) *fleet {
	f := &fleet{relayConfig: relayConfig{rig.FreeAddress(t), rig.FreeAddress(t), rig.FreeAddress(t), certificates}, changes: make(chan *peerpb.ChangeNotification)}
	for i := range nodes {
		n := &node{name: fmt.Sprint("node-", i), address: rig.FreeAddress(t), room: room}
		n.start(t)
		t.Cleanup(n.stop)
		f.nodes = append(f.nodes, n)
	}
	peers := grpc.NewServer()
	peerpb.RegisterPeerServer(peers, f)
	serve(t, peers, f.Peers)
	f.startRelay(t)
	return f
}

func (n *node) change(kind peerpb.ChangeNotificationType) *peerpb.ChangeNotification {
	return &peerpb.ChangeNotification{Name: n.name, Address: n.address, Type: kind}
}

func (f *fleet) Notify(_ *peerpb.NotifyRequest, stream peerpb.Peer_NotifyServer) error {
	for _, n := range f.nodes {
		if err := stream.Send(n.change(peerpb.ChangeNotificationType_PEER_ADDED)); err != nil {
			return err
		}
	}
	for {
		select {
		case change := <-f.changes:
			if err := stream.Send(change); err != nil {
				return err
			}
		case <-stream.Context().Done():
			return nil
		}
	}
}

const relayCommand = "relay"

func (f *fleet) startRelay(t testing.TB) {
	config, err := json.Marshal(f.relayConfig)
	rig.Check(t, err)
	f.relay = rig.Start(t, os.Args[0], relayCommand, string(config))
}

// kill ignores the error, which is that the process was killed.
func kill(p *rig.Process) { _ = p.Stop(syscall.SIGKILL) }

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == relayCommand {
		fmt.Println(runRelay(os.Args[2]))
		os.Exit(1)
	}
	m.Run()
}

func runRelay(config string) error {
	var c relayConfig
	if err := json.Unmarshal([]byte(config), &c); err != nil {
		return err
	}
	security := relayserver.WithInsecureServer()
	if in := func(name string) string { return filepath.Join(c.Certificates, name) }; c.Certificates != "" {
		files, err := certloader.NewWatchedServerConfig(slog.Default(), []string{in("ca.pem")}, in("node.pem"), in("node.key"))
		if err != nil {
			return err
		}
		security = relayserver.WithServerTLS(files)
	}
	server, err := relayserver.New(security, relayserver.WithInsecureClient(), relayserver.WithLogger(slog.Default()), relayserver.WithPeerTarget(c.Peers),
		relayserver.WithRetryTimeout(time.Second), relayserver.WithListenAddress(c.Listen), relayserver.WithHealthListenAddress(c.Health))
	if err != nil {
		return err
	}
	return server.Serve()
}

// awaitNodes waits until Relay serves, and knows all the nodes.
func (f *fleet) awaitNodes(t testing.TB) {
	rig.Eventually(t, func() error {
		connection, err := net.Dial("tcp", f.Listen)
		if err != nil {
			return err
		}
		defer connection.Close()
		return rig.Unless(strings.Count(f.relay.Output(), "INFO Connected") >= len(f.nodes), "Relay lacks some nodes")
	})
}

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/cluster/mesh"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/node/backup"
	"github.com/leasemap/leasemap/internal/region"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/httpapi"
	"github.com/leasemap/leasemap/internal/serve/metrics"
	"github.com/leasemap/leasemap/internal/serve/stream"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// stopTimeout bounds the handing over of leadership, and then the last requests.
const stopTimeout = 5 * time.Second

type serveOptions struct {
	data, listen, peerListen, advertise, credentials string
	awaitLeases, awaitFlows                          string
	region, regionRanges                             string
	create, insecure, replacing                      bool
	node                                             node.Config
	signIn                                           signInFlags
}

func newServeCommand() *cobra.Command {
	var o serveOptions
	cmd := &cobra.Command{
		Use:   "serve --data DIR",
		Short: "Run one node",
		Long: `Runs one node in the foreground, and logs to standard error as JSON.

To create a cluster, start at least three nodes with the same --peers, which lists
all of them, and run "leasemap init" once. A node never founds one by itself. To add
a node, start it with an empty --data and with --peers naming any member.

A node that listens anywhere but on loopback needs --credentials, which
"leasemap credentials" makes. It reloads them when their files change, and on SIGHUP.`,
		Example: `  leasemap serve --data /var/lib/leasemap --credentials /etc/leasemap \
    --listen :7400 --peer-listen :7500 --advertise a.example \
    --peers a.example:7500,b.example:7500,c.example:7500`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.serve(cmd.Context()) },
	}
	host, _ := os.Hostname()
	f, r := cmd.Flags(), &o.node.Replica
	f.StringVar(&o.data, "data", "", "directory for all of the node's state")
	f.StringVar(&r.Name, "name", host, "the node's name, unique in the cluster")
	f.StringVar(&o.listen, "listen", "127.0.0.1:7400", "address for clients")
	f.StringVar(&o.peerListen, "peer-listen", "127.0.0.1:7500", "address for the other nodes")
	f.StringVar(&o.advertise, "advertise", "", "host name at which others reach this node (default: the one it listens on)")
	f.StringVar(&r.Zone, "zone", "", "the node's zone, as `NAME` or @FILE; copies are spread over zones")
	f.StringSliceVar(&r.Peers, "peers", nil, "peer addresses of the founders, or of members to join through")
	f.BoolVar(&o.create, "create", false, `refuse to start with an empty disk if the lists that "leasemap init" needs can't be read`)
	f.StringVar(&o.credentials, "credentials", "", "directory with this host's certificate and the tokens")
	f.BoolVar(&o.insecure, "insecure", false, "listen beyond loopback without TLS or tokens; anyone who can connect can do anything")
	f.IntVar(&o.node.Shards, "shards", 0, "hop shards that a new cluster starts with (default 6 for every 18 founders)")
	f.Int64Var(&r.DiskBudget, "disk-budget", 0, "bytes of raw flows to keep beyond need, for explain (default 4 GiB, or a tenth of the disk)")
	f.DurationVar(&r.RebuildAfter, "rebuild-after", 5*time.Minute, "how long a node may be down before its copies are rebuilt elsewhere")
	f.StringVar(&o.awaitLeases, "await-leases", "", "lease sources that a new or restored cluster waits for, as `NAME,...` or @FILE")
	f.StringVar(&o.awaitFlows, "await-flows", "", "probes that a new or restored cluster waits for, as `NAME,...` or @FILE")
	f.BoolVar(&o.replacing, "replacing", false, "a new or restored cluster takes over the senders of a lost one, so every lease source must list its leases again")
	f.StringVar(&o.region, "region", "", "the `NAME` of a new cluster as a region")
	f.StringVar(&o.regionRanges, "region-ranges", "", "that region's addresses, as `RANGE,...`")
	o.signIn.register(f)
	addSettingFlags(f, &o.node.Settings)
	_ = cmd.MarkFlagRequired("data")
	return cmd
}

func (o *serveOptions) serve(ctx context.Context) (err error) {
	if o.node.Expected, err = o.awaited(); err != nil {
		return err
	}
	if o.node.Region, err = seedRegion(o.region, o.regionRanges); err != nil {
		return err
	}
	if o.node.Replica.Zone, err = zoneOf(o.node.Replica.Zone); err != nil {
		return fmt.Errorf("--zone: %w", err)
	}
	platform.MapLess()
	platform.PaceHeap(ctx)
	log := slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("node", o.node.Replica.Name)
	// It stays caught to the end, even without credentials to reload.
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	clients, err := net.Listen("tcp", o.listen)
	if err != nil {
		return err
	}
	defer clients.Close()
	peers, err := net.Listen("tcp", o.peerListen)
	if err != nil {
		return err
	}
	defer peers.Close()
	credentials, err := o.secure(clients, peers)
	if err != nil {
		return err
	}
	signIn, err := o.signIn.start(ctx, credentials, log)
	if err != nil {
		return err
	}
	r := &o.node.Replica
	r.Build.Name = buildVersion()
	r.Unclaimed = os.Getenv(local.UnclaimedVariable) != ""
	if r.ClientAddr, err = o.advertised(o.listen, clients); err != nil {
		return err
	}
	if r.PeerAddr, err = o.advertised(o.peerListen, peers); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(r.ClientAddr)
	if err := credentials.Require(host); err != nil {
		return err
	}

	env, err := platform.Open(o.data, log)
	if err != nil {
		return err
	}
	defer env.Close()
	crossed := &zoneMeter{own: r.Zone}
	network := mesh.NewTCP(peers, mesh.Config{Addr: r.PeerAddr, TLS: credentials.PeerTLS(), Log: log, Sending: crossed.add})
	defer network.Close()
	if credentials != nil {
		go credentials.Follow(ctx, hangups, log, network.SetTLS)
	}
	var shedding atomic.Pointer[stream.Server]
	r.OnSlow = func() {
		if streams := shedding.Load(); streams != nil {
			streams.Shed()
		}
	}
	var refusals httpapi.Refusals
	o.node.Troubles = func() []string {
		if streams := shedding.Load(); streams != nil {
			return append(refusals.Troubles(), streams.Troubles()...)
		}
		return nil
	}
	o.node.MaxStreams = stream.MaxWorking()
	n, err := node.Start(env, network, o.node)
	if err != nil {
		return err
	}
	crossed.host.Store(n.Host())
	streams, err := stream.NewServer(n)
	if err != nil {
		return err
	}
	defer streams.Close()
	shedding.Store(streams)
	fleet := region.Start(ctx, n, credentials != nil, log)
	n.AskRegionsWith(fleet.AskProbes)
	server := httpapi.NewServer(httpapi.New(httpapi.Config{
		Node: n, Host: n.Host(), Credentials: credentials, SignIn: signIn, Log: log, PeerChain: network.PeerChain, Fleet: fleet, Refusals: &refusals,
		Stream: streams, Shed: streams.Shed, Backup: backup.Handler(n), Hosts: []string{host}, Stopped: ctx.Done(),
		Counters: func() (counters []metrics.Counter) {
			for _, total := range n.Totals() {
				counters = append(counters, metrics.Counter(total))
			}
			return append(append(counters, crossed.counter()), regionCounters(fleet)...)
		},
	}), log)
	server.TLSConfig = credentials.ServerTLS()
	server.ConnState = stream.Track
	log.Info("serving", "clients", r.ClientAddr, "peers", r.PeerAddr, "memory_bytes", env.Memory().Limit)
	return serveUntilDone(ctx, server, streams.Listen(clients), n)
}

func serveUntilDone(ctx context.Context, server *http.Server, clients net.Listener, n *node.Node) error {
	failed := make(chan error, 1)
	go func() {
		if server.TLSConfig != nil {
			failed <- server.ServeTLS(clients, "", "")
		} else {
			failed <- server.Serve(clients)
		}
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	stopping, stopped := context.WithTimeout(context.WithoutCancel(ctx), stopTimeout)
	defer stopped()
	n.Stop(stopped)
	<-stopping.Done()
	return server.Close()
}

// secure returns the node's credentials, which are nil if it may do without.
func (o *serveOptions) secure(listeners ...net.Listener) (*access.Credentials, error) {
	if o.credentials != "" {
		return access.Load(o.credentials)
	}
	for _, l := range listeners {
		if !o.insecure && !l.Addr().(*net.TCPAddr).IP.IsLoopback() {
			return nil, fmt.Errorf("%s is not a loopback address, so this node needs --credentials; "+
				"\"leasemap credentials\" makes them", l.Addr())
		}
	}
	return nil, nil
}

// advertised returns the address at which others reach a listener.
func (o *serveOptions) advertised(flag string, l net.Listener) (string, error) {
	bound := l.Addr().(*net.TCPAddr)
	host, _, _ := net.SplitHostPort(flag)
	if o.advertise != "" {
		host = o.advertise
	} else if bound.IP.IsUnspecified() {
		return "", errors.New("this node listens on every address, so --advertise must say which the others should use")
	}
	return net.JoinHostPort(host, fmt.Sprint(bound.Port)), nil
}

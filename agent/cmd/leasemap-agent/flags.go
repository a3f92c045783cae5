package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/cli"
	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// sourceFlags are the flags of a command that is one source of a cluster.
type sourceFlags struct {
	cli.ClusterFlags
	dial      func(ctx context.Context, network, node string) (net.Conn, error)
	name, dir string
	// cluster names the fleet, and local lists its ranges that another fleet may use too.
	cluster, local string
	// scope is what cluster and local come to. It is set before a command's action runs.
	scope api.Scope
	// health is where pulse answers, if anywhere.
	health string
	pulse  pulse
}

func (f *sourceFlags) register(cmd *cobra.Command) {
	f.Register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.name, "source", "", "the source's `NAME`: unique in the cluster, and the same after a restart")
	flags.StringVar(&f.dir, "dir", "", "`DIR` for what must outlast a restart")
	flags.StringVar(&f.cluster, "cluster", os.Getenv("LEASEMAP_CLUSTER"), "the `NAME` of this fleet, such as east; it goes into the default source name (or $LEASEMAP_CLUSTER)")
	flags.StringVar(&f.local, "local", os.Getenv("LEASEMAP_LOCAL"), "`CIDR,...` that other fleets may use too; these addresses are in a network named by --cluster (or $LEASEMAP_LOCAL)")
	flags.StringVar(&f.health, "health", "", "answer GET /livez on this `HOST:PORT`")
	_ = cmd.MarkFlagRequired("dir")
}

// run returns a command's action, which is given a client for the cluster.
func (f *sourceFlags) run(action func(*cobra.Command, *client.Client, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		var err error
		f.scope, err = parseScope(f.cluster, f.local)
		if err != nil {
			return err
		}
		if f.health != "" {
			if err := f.pulse.serve(cmd.Context(), f.health); err != nil {
				return err
			}
		}
		c, err := f.Connect(client.Config{Dial: f.dial})
		if err != nil {
			return err
		}
		defer c.Close()
		return action(cmd, c, args)
	}
}

// newName returns one for a source that no other has.
func (f *sourceFlags) newName(kind string) string {
	host, _ := os.Hostname()
	return strings.Join(strings.Fields(fmt.Sprintf("%s %s %.64s %.6s", kind, f.cluster, host, strings.ToLower(rand.Text()))), "-")
}

// parseScope returns the network that --cluster and --local describe. A fleet with no
// local ranges has only shared addresses.
func parseScope(cluster, local string) (api.Scope, error) {
	if cluster != "" {
		if err := api.CheckName("--cluster", cluster); err != nil {
			return api.Scope{}, err
		}
	}
	ranges, err := parseRanges("--local", local)
	if err != nil {
		return api.Scope{}, err
	}
	scope := api.Scope{Network: cluster, Local: ranges}
	if len(scope.Local) == 0 {
		return api.Scope{}, nil
	}
	if cluster == "" {
		return api.Scope{}, errors.New("--local needs --cluster, which names the network of those ranges")
	}
	if err := scope.Check(); err != nil {
		return api.Scope{}, err
	}
	return scope.Normal(), nil
}

// parseRanges reads a flag's addresses and ranges, which commas or spaces part.
func parseRanges(flag, list string) (ranges []netip.Prefix, err error) {
	for text := range strings.FieldsSeq(strings.ReplaceAll(list, ",", " ")) {
		prefix, err := api.ParseRange(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", flag, err)
		}
		ranges = append(ranges, prefix)
	}
	return ranges, nil
}

// leaseSource describes a source whose default name is KIND-CLUSTER, or what unnamed returns.
func (f *sourceFlags) leaseSource(c *client.Client, kind string, unnamed func(context.Context) (string, error)) ledger.Config {
	cfg := ledger.Config{
		Client: c, Source: f.name, Cluster: f.cluster, NewName: unnamed, Scope: f.scope, Dir: f.dir, Interval: time.Second, Log: slog.Default(),
	}
	if f.cluster != "" {
		cfg.NewName = func(context.Context) (string, error) { return kind + "-" + f.cluster, nil }
	}
	return cfg
}

package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/static"
	"github.com/leasemap/leasemap/client"
)

func newStaticCommand() *cobra.Command {
	var (
		source sourceFlags
		server string
	)
	cmd := &cobra.Command{
		Use:   "static --dir DIR FILE",
		Short: "Send leases from a file that names machines, ranges and outside hosts",
		Long: `Names what has no scheduler. Each line of FILE is a machine, a range or a host name:

  # ADDRESS[,ADDRESS]   SERVICE   [ROLE [PORT=BACKEND[:PORT] ...]] [LABEL=VALUE ...]
  10.0.0.5              db        team=data tier=1 zone=east-1a version=16.2
  10.0.0.6,2001:db8::6  checkout
  10.0.0.9              edge      gateway 443=checkout:8080
  api.example.com       payments
  0.0.0.0/0             internet
  10.0.0.0/8            (unattributed)

The command keeps running, and follows changes to the file and to the hosts' addresses.
A line counts from when it is first read. While the command is stopped or the file has
a mistake, the flows of its addresses stay provisional.

The source is named static, or static-CLUSTER. A second file needs its own --source.`,
		Args: cobra.ExactArgs(1),
		RunE: source.run(func(cmd *cobra.Command, c *client.Client, args []string) error {
			resolver, err := resolverAt(server)
			if err != nil {
				return err
			}
			file, err := static.New(args[0], resolver, slog.Default())
			if err != nil {
				return err
			}
			return file.Run(cmd.Context(), source.leaseSource(c, "static", func(context.Context) (string, error) { return "static", nil }))
		}),
	}
	source.register(cmd)
	cmd.Flags().StringVar(&server, "resolver", "", "ask the DNS server at `IP:PORT` for host names, and not this machine's")
	return cmd
}

func resolverAt(server string) (*net.Resolver, error) {
	if server == "" {
		return net.DefaultResolver, nil
	}
	if _, err := netip.ParseAddrPort(server); err != nil {
		return nil, fmt.Errorf("--resolver %q is not IP:PORT, as 10.0.0.2:53 is", server)
	}
	return static.ResolverAt(server), nil
}

package main

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newWhoisCommand() *cobra.Command {
	var f askFlags
	var during rangeFlags
	var at moment
	var timeline bool
	var network string
	timelineFlags := []string{"since", "from", "to-time"}
	cmd := &cobra.Command{
		Use:   "whois ADDRESS",
		Short: "Show who held an address",
		Long: `Show the workload that held an IP address at one instant. With --timeline or a
range, show each holder and each gap, newest first. A port after the address is ignored.

The exit code is 3 if the answer is stale.`,
		Example:           "  leasemap whois 10.4.0.7 --at 2027-01-05T03:00:01.25Z\n  leasemap whois 10.4.0.7 --timeline",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			address, err := parseAddressOrEndpoint(args[0])
			if err != nil {
				return err
			}
			if timeline || slices.ContainsFunc(timelineFlags, cmd.Flags().Changed) {
				return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
					q := during.query("", "", 0)
					q.Network = network
					a, err := c.History(ctx, address, q)
					return reply{a, func(p *report.Page) { p.History(&a) }, doubtIf(a.Stale, errIncomplete)}, err
				})
			}
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.WhoisIn(ctx, network, address, at.Time)
				return reply{a, func(p *report.Page) { p.Whois(&a) }, doubtIf(a.Stale, errIncomplete)}, err
			})
		},
	}
	f.register(cmd)
	during.register(cmd, "24h")
	cmd.Flags().Var(&at, "at", "the instant, in RFC 3339 or as a time ago such as 10m (default now)")
	cmd.Flags().StringVar(&network, "network", "", "the address's network, or (shared); the default is each one that has leased it")
	cmd.Flags().BoolVar(&timeline, "timeline", false, "show every holder in the range")
	for _, other := range append(timelineFlags, "timeline") {
		cmd.MarkFlagsMutuallyExclusive("at", other)
	}
	return cmd
}

// parseAddressOrEndpoint also takes ADDRESS:PORT, as pasted from a log or a sample flow.
func parseAddressOrEndpoint(text string) (netip.Addr, error) {
	if endpoint, err := netip.ParseAddrPort(text); err == nil {
		return endpoint.Addr(), nil
	}
	address, err := netip.ParseAddr(text)
	if err != nil {
		return address, fmt.Errorf("%q is not an IP address", text)
	}
	return address, nil
}

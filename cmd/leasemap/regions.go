package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/region"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/serve/metrics"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newRegionsCommand() *cobra.Command {
	var f askFlags
	var name, ranges string
	cmd := &cobra.Command{
		Use:   "regions",
		Short: "List, name, add and retire the regions of a fleet",
		Long: `A region is one cluster with a name and its address ranges. Once regions have been added to
each other, any node of any region answers for the whole fleet.

With --region and --region-ranges, this command first does what "regions set" does.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if name+ranges != "" {
				if err := setRegion(cmd, &f.clusterFlags, name, ranges); err != nil {
					return err
				}
			}
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.Regions(ctx)
				return reply{answer: a, print: func(p *report.Page) { p.Regions(&a) }}, err
			})
		},
	}
	f.register(cmd)
	cmd.Flags().StringVar(&name, "region", "", "give the cluster this `NAME`")
	cmd.Flags().StringVar(&ranges, "region-ranges", "", "give the cluster these addresses, as `RANGE,...`")
	cmd.AddCommand(setRegionCommand(), addRegionCommand(), retireRegionCommand())
	return cmd
}

func setRegionCommand() *cobra.Command {
	var f clusterFlags
	var ranges string
	cmd := &cobra.Command{
		Use:     "set NAME --region-ranges RANGE,...",
		Short:   "Make a cluster a region, or change its ranges",
		Long:    "Make a cluster a region, or replace its ranges. It keeps its data, and it keeps the name for good.",
		Example: "  leasemap regions set east --region-ranges 10.0.0.0/10,fd00:1::/32",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return setRegion(cmd, &f, args[0], ranges) },
	}
	f.register(cmd)
	cmd.Flags().StringVar(&ranges, "region-ranges", "", "all of the region's addresses, as `RANGE,...`")
	return cmd
}

func setRegion(cmd *cobra.Command, f *clusterFlags, name, ranges string) error {
	change, err := parseRegion(name, ranges)
	if err != nil {
		return err
	}
	return changeRegion(cmd, f, change, "This cluster is the region %s.")
}

func addRegionCommand() *cobra.Command {
	var f clusterFlags
	var token, ca string
	change := api.RegionChange{Action: api.AddRegion}
	cmd := &cobra.Command{
		Use:   "add NAME --at HOST:PORT,...",
		Short: "Have this region follow another's leases, and ask it in answers",
		Long: `Have the region at --to follow another's leases, and ask it in answers. Run it in each direction.

Every node uses only the addresses of --at, which may be a proxy's. Between machines give
--region-ca and --region-token, which the cluster stores. Run it again to replace all three.`,
		Example: `  leasemap regions add west --at w1.example:7400,w2.example:7400,w3.example:7400 \
    --region-ca west/ca.pem --region-token @west/tokens/regions/east.token --to e1.example:7400`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			change.Name, change.Token = args[0], token
			if file, ok := strings.CutPrefix(token, "@"); ok {
				if change.Token, err = access.ReadToken(file); err != nil {
					return err
				}
			}
			if ca != "" {
				pem, err := os.ReadFile(ca)
				if change.CA = string(pem); err != nil {
					return err
				}
			}
			return changeRegion(cmd, &f, change, "Added region %s. Add this region to it too, unless that has been done.")
		},
	}
	f.register(cmd)
	cmd.Flags().StringSliceVar(&change.At, "at", nil, "the `HOST:PORT` of the other region's nodes, with commas between")
	cmd.Flags().StringVar(&token, "region-token", "", "one of the other region's regions tokens, as `TOKEN` or @FILE")
	cmd.Flags().StringVar(&ca, "region-ca", "", "turn TLS to the other region on, and trust the CA certificate in this `FILE`")
	_ = cmd.MarkFlagRequired("at")
	return cmd
}

func retireRegionCommand() *cobra.Command {
	var f clusterFlags
	var yes bool
	cmd := &cobra.Command{
		Use:   "retire NAME --yes",
		Short: "Give up a region that is gone for good",
		Long: `Give up a region that is gone for good. Its leases end here where their copy had got to, and answers
no longer ask it. Those about the time before stay partial. Run it in each region that is left.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !yes {
				return errors.New("retiring a region ends its leases here, and leaves its flows out of every answer; give --yes to do that")
			}
			return changeRegion(cmd, &f, api.RegionChange{Action: api.RetireRegion, Name: args[0], Yes: true}, "Retired region %s.")
		},
	}
	f.register(cmd)
	cmd.Flags().BoolVar(&yes, "yes", false, "go ahead")
	return cmd
}

func changeRegion(cmd *cobra.Command, f *clusterFlags, change api.RegionChange, outcome string) error {
	if refusal := change.Check(); refusal != nil {
		return refusal
	}
	return withCluster(f, func(c *client.Client) error {
		if err := c.ChangeRegion(cmd.Context(), change); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), outcome+"\n", change.Name)
		return nil
	})
}

// parseRegion returns the change that gives a cluster a name, and ranges with commas between.
func parseRegion(name, ranges string) (api.RegionChange, error) {
	change := api.RegionChange{Action: api.SetRegion, Name: name}
	if name == "" || ranges == "" {
		return change, errors.New("a region needs both a name and --region-ranges")
	}
	for text := range strings.SplitSeq(ranges, ",") {
		p, err := netip.ParsePrefix(strings.TrimSpace(text))
		if err != nil {
			return change, fmt.Errorf("%.60q is not a range such as 10.0.0.0/10", text)
		}
		change.Ranges = append(change.Ranges, p)
	}
	return change, cmp.Or(api.CheckRegionName(name), api.CheckRegionRanges(change.Ranges))
}

// seedRegion returns what the flags of serve say of a new cluster, or nil.
func seedRegion(name, ranges string) (*control.RegionChange, error) {
	if name+ranges == "" {
		return nil, nil
	}
	change, err := parseRegion(name, ranges)
	return &control.RegionChange{Action: api.SetRegion, Peer: control.Peer{Name: name, Ranges: change.Ranges}}, err
}

func regionCounters(fleet *region.Fleet) []metrics.Counter {
	t := &fleet.Traffic
	if t.Heartbeats.Load() == 0 {
		return nil
	}
	return []metrics.Counter{
		{Name: "region_heartbeat_bytes", Help: "Bytes of this node's heartbeats to other regions and of their answers, without headers.", Value: uint64(t.Heartbeats.Load())},
		{Name: "region_lease_bytes", Help: "Bytes that this node has exchanged to copy other regions' leases, without headers.", Value: uint64(t.Leases.Load())},
		{Name: "region_question_bytes", Help: "Bytes that this node has exchanged to ask other regions, without headers.", Value: uint64(t.Questions.Load())},
	}
}

// regionFlags narrow a question by regions.
type regionFlags struct{ caller, callee, counted string }

func (f *regionFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.caller, "caller-region", "", "only calls from this `REGION`")
	cmd.Flags().StringVar(&f.callee, "callee-region", "", "only calls to this `REGION`")
	cmd.Flags().StringVar(&f.counted, "region", "", "only the flows that this `REGION` has counted")
}

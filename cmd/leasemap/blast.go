package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newBlastCommand() *cobra.Command {
	var f viewFlags
	var depth, distance int
	var ghosts bool
	var through []string
	cmd := &cobra.Command{
		Use:     "blast SERVICE",
		Aliases: []string{"blast-radius"},
		Short:   "Show what else breaks if a service fails",
		Long: `Show the services that call one, directly or through others, each with a path.
Failing, hit and quiet callers come first, and then those that depend most on their path.
A path with an unconfirmed, possible or quiet call is marked "?". Likely ghosts, and the
services beyond a hub such as DNS, are folded unless --match, --distance or --ghosts is given.` + throughHelp + patternHelp + incompleteHelp,
		Example: `  leasemap blast checkout --depth 2
  leasemap blast 'shop/*' --match payments`,
		RunE: func(cmd *cobra.Command, args []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				q := f.query("", "", f.rows())
				q.Depth, q.Distance, q.Through = max(depth, distance), distance, through
				if ghosts {
					q.Likely = api.LikelyGhost
				}
				a, err := c.Blast(ctx, args[0], q)
				return covered(a, a.Coverage, !a.HasCallers(), func(p *report.Page) { p.Blast(&a) }), err
			})
		},
	}
	f.register(cmd)
	registerLabels(cmd, &f.labels.listed, "", "services")
	takeServices(cmd, &f.clusterFlags, 1)
	registerDepth(cmd, &depth)
	registerThrough(cmd, &through)
	cmd.Flags().IntVar(&distance, "distance", 0, "list only the paths of so many calls")
	cmd.Flags().BoolVar(&ghosts, "ghosts", false, "list only the services that a likely ghost leads to")
	return cmd
}

const throughHelp = `

Paths end at a range, a node: name and (unattributed), since each is many programs.
The answer says where they did, and --through follows one.`

func registerThrough(cmd *cobra.Command, through *[]string) {
	cmd.Flags().StringArrayVar(through, "through", nil, "go on through this range, node or pattern; repeat it for another `NAME`")
}

func registerDepth(cmd *cobra.Command, depth *int) {
	cmd.Flags().IntVar(depth, "depth", 3, "the most calls between the service and a caller in its blast radius, up to 8")
}

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
)

func newLeasesCommand() *cobra.Command {
	var f clusterFlags
	var during rangeFlags
	export := &cobra.Command{
		Use:   "export",
		Short: "Write the owners and routes that a cluster went by, for recompute",
		Long: `Write the owners and routes that a cluster went by in a range, as a file for "recompute --claims".
It has the hour before the range too, in which a logged request may have begun.

Each counts from the time that it took effect, and ends where a retirement ended it. A service of
another region is named region:REGION/SERVICE, and that region's addresses without an owner region:REGION.`,
		Example: `  leasemap leases export --since 2h --to east.example:7400 > east.claims
  leasemap recompute --claims east.claims --to east.example:7400 east-flows.csv`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return withCluster(&f, func(c *client.Client) error {
				out, q := bufio.NewWriter(cmd.OutOrStdout()), during.query("", "", 0)
				for after := ""; ; {
					page, err := c.LeaseRecord(cmd.Context(), q, after)
					for i := 0; i < len(page.Requests) && err == nil; i++ {
						err = json.NewEncoder(out).Encode(&page.Requests[i])
					}
					if err == nil && after == "" && (q.To.IsZero() || q.To.After(page.SettledBefore)) {
						fmt.Fprintf(cmd.ErrOrStderr(), "Late leases may still change the owners from %s on.\n", &moment{page.SettledBefore})
					}
					if after, q.From, q.Since = page.Next, page.From, 0; err != nil || after == "" {
						return cmp.Or(err, out.Flush())
					}
				}
			})
		},
	}
	f.register(export)
	during.register(export, "24h")
	cmd := &cobra.Command{Use: "leases", Short: "Export a cluster's leases", Args: cobra.NoArgs}
	cmd.AddCommand(export)
	return cmd
}

package main

import (
	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/static"
	"github.com/leasemap/leasemap/client"
)

func newStaticCommand() *cobra.Command {
	var source sourceFlags
	cmd := &cobra.Command{
		Use:   "static --dir DIR FILE",
		Short: "Send leases from a file that names machines",
		Long: `Names machines that have no scheduler. Each line of FILE is one machine:

  # ADDRESS[,ADDRESS]   SERVICE   [ROLE [PORT=BACKEND[:PORT] ...]]
  10.0.0.5              db
  10.0.0.6,2001:db8::6  checkout
  10.0.0.9              edge      gateway 443=checkout:8080

The command keeps running, and follows changes to the file. A line counts from when
it is first read. While the command is stopped or the file has a mistake, no window
settles.`,
		Args: cobra.ExactArgs(1),
		RunE: source.run(func(cmd *cobra.Command, c *client.Client, args []string) error {
			look := func() (ledger.Snapshot, error) { return static.Read(args[0]) }
			if _, err := look(); err != nil {
				return err
			}
			return ledger.Run(cmd.Context(), source.leaseSource(c, 0), look)
		}),
	}
	source.register(cmd, "static")
	return cmd
}

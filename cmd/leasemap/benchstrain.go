package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/tools/bench"
)

const strainHelp = `Starts a cluster, loads it with data that is hard to ask about, and then times questions
while 100 probes send 250,000 flows a second. It fails if any answer is wrong.

Cases:
  names   20 people search among 4 million names, each 100 ms after their last answer
  scan    20 services call every port of 10 gateways; the questions come while the windows
          are open, while they are written to history, and afterwards
  series  216,000 services call one in every hour of 7 days; the question is its series`

func newBenchStrainCommand() *cobra.Command {
	var s bench.Strain
	cmd := &cobra.Command{
		Use:     "strain CASE",
		Short:   "Time and check questions about millions of names, hops or rows",
		Long:    strainHelp,
		Example: "  leasemap bench strain scan --pin 4",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s.Case, s.Log = args[0], cmd.ErrOrStderr()
			report, err := s.Run(cmd.Context())
			if report != nil {
				fmt.Fprint(cmd.OutOrStdout(), report)
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&s.Percent, "percent", 100, "load only so much of the data")
	flags.Uint64Var(&s.Seed, "seed", 1, "seed of the names, the searches and the order of the scan")
	flags.DurationVar(&s.Duration, "duration", 10*time.Second, "how long to ask, in each stage")
	flags.StringVar(&s.ProfileDir, "profiles", "", "save node 0's CPU profile of each stage in `DIR`")
	registerRig(flags, &s.Local)
	return cmd
}

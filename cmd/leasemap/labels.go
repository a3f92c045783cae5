package main

import (
	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
)

// labelFlags narrow a question by teams and tiers.
type labelFlags struct{ caller, callee, listed api.Labels }

func (f *labelFlags) registerEnds(cmd *cobra.Command) {
	registerLabels(cmd, &f.caller, "caller-", "callers")
	registerLabels(cmd, &f.callee, "callee-", "callees")
}

func registerLabels(cmd *cobra.Command, labels *api.Labels, prefix, rows string) {
	cmd.Flags().StringVar(&labels.Team, prefix+"team", "", "only the "+rows+" of this `TEAM`")
	cmd.Flags().StringVar(&labels.Tier, prefix+"tier", "", "only the "+rows+" of this `TIER`")
}

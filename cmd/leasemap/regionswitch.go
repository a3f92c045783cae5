package main

import (
	"os"

	"github.com/spf13/pflag"
)

const (
	regionSwitchFlag     = "unfinished-regions"
	regionSwitchVariable = "LEASEMAP_UNFINISHED_REGIONS"
)

func addRegionSwitch(f *pflag.FlagSet, flag *bool) {
	f.BoolVar(flag, regionSwitchFlag, false, "allow regions, for tests")
	_ = f.MarkHidden(regionSwitchFlag)
}

// regionsAllowed reports whether a cluster may be a region, so that any node answers for a fleet of clusters. That is
// off because regions' shares of an answer lack the evidence of stopped relays, so a region misses pages that a single
// cluster gives. Until they carry it, only tests turn it on. See journal/regions-switch.md.
func regionsAllowed(flag bool) bool { return flag || os.Getenv(regionSwitchVariable) == "1" }

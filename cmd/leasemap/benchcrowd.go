package main

import (
	"errors"

	"github.com/spf13/pflag"

	"github.com/leasemap/leasemap/internal/tools/bench"
)

// badDay has the flags that --bad-day stands for. The times lie in the first redeploy.
var badDay = map[string]string{
	"rate": "3000000", "batch": "500", "duration": "160s", "warmup": "50s",
	"fault": bench.Kill, "fault-node": "control", "fault-at": "50s", "fault-until": "90s",
	"surge": "3", "upset-at": "50s", "upset-until": "90s",
	"pages": "2000", "whole-readers": "10", "readers-from": "50s",
}

func registerCrowd(flags *pflag.FlagSet, crowd *bench.Crowd) {
	flags.IntVar(&crowd.Pages, "pages", 0, "keep `N` pages of the web map open, half of them on one service")
	flags.IntVar(&crowd.WholeReaders, "whole-readers", 0, "have `N` readers ask for the whole graph, each 5 s after its last answer")
	flags.DurationVar(&crowd.From, "readers-from", 0, "when the pages and those readers begin")
	flags.Bool("bad-day", false, "in a redeploy, kill the control leader and triple 3 million flows a second for 40 s, as 2,000 pages and 10 whole readers come")
}

// stageBadDay sets those of its flags that were not given, if it was asked for.
func stageBadDay(flags *pflag.FlagSet) error {
	asked, err := flags.GetBool("bad-day")
	for name, value := range badDay {
		if asked && !flags.Changed(name) {
			err = errors.Join(err, flags.Set(name, value))
		}
	}
	return err
}

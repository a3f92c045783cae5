package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/tools/importer"
)

// futureLimit is how far ahead of its clock a cluster takes a time, by default.
const futureLimit = time.Minute

func newImportCommand() *cobra.Command {
	var cluster clusterFlags
	var files fileFlags
	var opts importer.Options
	cmd := &cobra.Command{
		Use:   "import FILE...",
		Short: "Load files of flows and leases into a cluster",
		Long: `Import loads files of flows and lease events. It checks every row first, so a bad
file sends nothing. Windows become final only after all the files are in, and a
file that is imported again counts once, even if it has grown. A file that shares
time with an earlier import of its feed is refused, unless that one's file comes too.

` + fileFormatsHelp,
		Example: `  leasemap import --to 127.0.0.1:7400 leases.csv flows-*.jsonl.gz
  hubble observe -o jsonpb --last 10000 2>&1 | grep '^{' | leasemap import --hubble-leases -`,
		RunE: func(cmd *cobra.Command, paths []string) error {
			c, err := cluster.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			set, err := files.load(cmd, paths, time.Now().Add(futureLimit))
			if err != nil {
				return fmt.Errorf("%w\nNothing was imported", err)
			}
			defer set.Close()
			flows, events := set.Totals()
			bar := newProgressBar(cmd, "Sending", int64(flows+events))
			opts.Unfiltered = files.unfiltered
			opts.OnSent = func(n int) { _ = bar.Add(n) }
			result, err := importer.Import(cmd.Context(), c, set, opts)
			_ = bar.Finish()
			defer result.PrintHolding(cmd.ErrOrStderr())
			if unfinished, ok := errors.AsType[*importer.Unfinished](err); ok {
				return fmt.Errorf("%w\n%s", err, unfinished.Advice())
			} else if err != nil {
				return fmt.Errorf("%w\nNothing was imported", err)
			}
			result.Print(cmd.OutOrStdout())
			return result.Refusal
		},
	}
	cluster.register(cmd)
	files.register(cmd)
	cmd.Flags().DurationVar(&opts.Patience, "timeout", 2*time.Minute, "give up after retrying one request for this long")
	cmd.Flags().BoolVar(&opts.Distinct, "distinct", false, "rows that are equal, or that share time with an earlier import, are different calls")
	cmd.Flags().StringVar(&opts.Feed, "feed", api.DefaultFeed, "the observer that recorded the files; different feeds have different calls")
	cmd.Flags().BoolVar(&opts.SkipCovered, "skip-covered", false, "leave out the flows whose times the feed's earlier imports cover")
	cmd.Flags().BoolVar(&opts.More, "more", false, "another file follows: keep the last window open until the feed's next import, and hold back the flows that later rows may change")
	return cmd
}

package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/tools/recompute"
	"github.com/leasemap/leasemap/internal/tools/recompute/rejudge"
	"github.com/leasemap/leasemap/internal/tools/records"
)

func newRecomputeCommand() *cobra.Command {
	var cluster clusterFlags
	var files fileFlags
	var asJSON, byWindow bool
	var claims string
	var wait time.Duration
	var matchingFrom, proxiesFrom time.Time
	cmd := &cobra.Command{
		Use:   "recompute FILE...",
		Short: "Work out the map from files alone, or check a cluster against it",
		Long: `Recompute works out hops, edges and relays from files of flows and lease events,
slowly and with none of the cluster's code. It gives those counts to the
cluster's judge, and lists the outages.

With --to, it compares them with a cluster's final windows and outages instead. It
fails if any differs, or if no window is final. A region is compared with the flows that it
has counted; give --claims what "leasemap leases export" writes there.

` + fileFormatsHelp,
		Example: `  leasemap recompute leases.csv flows.csv
  leasemap recompute --to 127.0.0.1:7400 --wait 1m leases.csv flows.csv`,
		RunE: func(cmd *cobra.Command, paths []string) error {
			compare := cmd.Flags().Changed("to")
			if !compare && cmd.Flags().Changed("wait") {
				return fmt.Errorf("--wait needs --to")
			}
			files.leaseScopes = true
			set, err := files.load(cmd, paths, time.Time{})
			if err != nil {
				return err
			}
			defer set.Close()
			m, err := readClaims(claims)
			if err != nil {
				return err
			}
			if m.CountPorts = true; compare {
				return compareWithCluster(cmd, &cluster, m, set, wait)
			}
			m.MatchingFrom, m.ProxiesFrom = matchingFrom, proxiesFrom
			result, err := m.ResultWith(cmd.Context(), set)
			if err != nil {
				return err
			}
			_, end := result.Span()
			judged := rejudge.Judge(m, result, end, "")
			if asJSON {
				return result.WriteJSON(cmd.OutOrStdout(), byWindow, judged.Outages)
			}
			defer judged.WriteText(cmd.OutOrStdout())
			return result.WriteText(cmd.OutOrStdout(), byWindow)
		},
	}
	cluster.register(cmd)
	files.register(cmd)
	to := cmd.Flags().Lookup("to")
	to.Usage, to.DefValue = "compare with the cluster at this `HOST:PORT`, or several with commas between", "[]"
	cmd.Flags().DurationVar(&wait, "wait", 0, "with --to, wait this long for every window to be final, and fail if one is not")
	cmd.Flags().StringVar(&claims, "claims", "", "also read this `FILE` of JSON requests with claims, in the order in which they were sent")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&byWindow, "windows", false, "print each window apart")
	cmd.Flags().TimeVar(&matchingFrom, "matching-from", time.Time{}, []string{time.RFC3339}, "match witnesses as release 0.5.1 did before this `TIME`, which is an upgraded cluster's matching_from")
	cmd.Flags().TimeVar(&proxiesFrom, "proxies-from", time.Time{}, []string{time.RFC3339}, "follow proxies as release 0.5.1 did before this `TIME`, which is an upgraded cluster's proxies_from")
	cmd.MarkFlagsMutuallyExclusive("to", "matching-from")
	cmd.MarkFlagsMutuallyExclusive("to", "proxies-from")
	cmd.MarkFlagsMutuallyExclusive("to", "json")
	cmd.MarkFlagsMutuallyExclusive("to", "windows")
	return cmd
}

// readClaims returns a map that has the claims in a file, if one is named.
func readClaims(path string) (*recompute.Map, error) {
	m := recompute.New()
	if path == "" {
		return m, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := m.ReadClaims(file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func compareWithCluster(cmd *cobra.Command, cluster *clusterFlags, m *recompute.Map, set *records.Set, wait time.Duration) error {
	c, err := cluster.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	status, err := c.Status(cmd.Context())
	if err != nil {
		return err
	}
	m.MatchingFrom, m.ProxiesFrom, m.UpgradedAt = status.MatchingFrom, status.ProxiesFrom, status.UpgradedAt
	result, err := m.ResultWith(cmd.Context(), set)
	if err != nil {
		return err
	}
	var counter recompute.Cluster = c
	if status.Region != "" {
		counter, result = recompute.Region{Cluster: c, Name: status.Region}, result.ByFleetNames()
	}
	if err := result.AwaitFinal(cmd.Context(), counter, wait); err != nil {
		return err
	}
	comparison, err := result.Compare(cmd.Context(), counter)
	if err != nil {
		return err
	}
	comparison.Print(cmd.OutOrStdout())
	if err := comparison.Err(); err != nil {
		return err
	}
	if wait > 0 && comparison.NotFinal > 0 {
		return fmt.Errorf("not every window was final after %v; leasemap status says why", wait)
	}
	outages, err := rejudge.Compare(cmd.Context(), c, m, result, status.Region)
	if err != nil {
		return err
	}
	outages.Print(cmd.OutOrStdout())
	return outages.Err()
}

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/kube"
	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

// softMemoryLimit keeps garbage from doubling a large cluster's memory. The 150,000 pods
// that Kubernetes supports at most take about 210 MiB, and the runtime 45 more. A list of them makes
// 4 GiB of garbage, so a limit that leaves little room beside that has the collector run without pause.
const softMemoryLimit = 384 << 20

// defaultDelay lets a report be 90 s late. Its times may be a second early by rounding, and
// the rest is for clocks.
const defaultDelay = 95 * time.Second

func newKubernetesCommand() *cobra.Command {
	var (
		source        sourceFlags
		serviceLabel  string
		keys          kube.LabelKeys
		prefix, pools string
		delay         time.Duration
		account       kubeconfigFlags
		pair          pairFlags
	)
	cmd := &cobra.Command{
		Use:   "kubernetes --dir DIR",
		Short: "Send the leases of a Kubernetes cluster's pods, nodes and Services",
		Long: `Follows a Kubernetes cluster, and says which workload held each address and when.

A pod belongs to the service NAMESPACE/NAME of its Deployment or other controller.
The pod annotations leasemap/role (proxy or gateway) and leasemap/routes
(8443=checkout:8080, ...) mark a middlebox.

Run one for each Kubernetes cluster. Where clusters use the same ranges, give each
--cluster and --local, here and on its probes. The source is named kubernetes-CLUSTER,
or else after the cluster's own id, and DIR keeps that name.

Apart from --turn, it only lists and watches. While it is stopped or can't reach the API
server, the flows of all addresses stay provisional. To spare those that can't become its
own, give --scope every range that it leases from.`,
		Example: "  leasemap-agent kubernetes --dir ./leases --to 127.0.0.1:7400 --service-label app.kubernetes.io/name",
		Args:    cobra.NoArgs,
		RunE: source.run(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			if delay < 0 {
				return errors.New("--delay can't be negative")
			}
			if prefix != "" && (api.CheckName("prefix", prefix) != nil || len(prefix) > kube.MaxPrefixBytes) {
				return fmt.Errorf("--service-prefix must be plain text of up to %d bytes that does not start with \"(\"", kube.MaxPrefixBytes)
			}
			config, err := account.load()
			if err != nil {
				return err
			}
			cluster, err := kube.New(config, serviceLabel, slog.Default())
			if err != nil {
				return err
			}
			cluster.LabelKeys = keys
			if cluster.Pools, err = parseRanges("--scope", pools); err != nil {
				return err
			}
			cfg := source.leaseSource(c, "kubernetes", func(ctx context.Context) (string, error) {
				id, err := cluster.ClusterID(ctx)
				return "kubernetes-" + id, err
			})
			cfg.Delay, cfg.ServicePrefix = delay, prefix
			if os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(softMemoryLimit)
			}
			return pair.run(cmd.Context(), config, func(ctx context.Context, turn ledger.Turn) error {
				cfg.Turn = turn
				return cluster.Run(ctx, cfg)
			})
		}),
	}
	source.register(cmd)
	account.register(cmd)
	pair.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&serviceLabel, "service-label", "", "name a pod that has this `LABEL` by its value, and not by its controller")
	flags.StringSliceVar(&keys.Team, "team-label", kube.DefaultLabelKeys.Team, "a service's team is its pods' first `LABEL,...` of these")
	flags.StringSliceVar(&keys.Tier, "tier-label", kube.DefaultLabelKeys.Tier, "a service's tier is its pods' first `LABEL,...` of these")
	flags.StringSliceVar(&keys.Version, "version-label", kube.DefaultLabelKeys.Version, "a pod's version is its first `LABEL,...` of these")
	flags.StringVar(&prefix, "service-prefix", os.Getenv("LEASEMAP_SERVICE_PREFIX"), "`TEXT`, such as east/, to put before the name of every service (or $LEASEMAP_SERVICE_PREFIX)")
	flags.StringVar(&pools, "scope", os.Getenv("LEASEMAP_SCOPE"), "`CIDR,...` from which pods, nodes and Services may get addresses, beside the nodes' pod ranges (or $LEASEMAP_SCOPE)")
	flags.DurationVar(&delay, "delay", defaultDelay, "how late a kubelet may report a pod's start or end; settling trails by it")
	return cmd
}

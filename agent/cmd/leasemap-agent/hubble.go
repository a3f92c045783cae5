package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"k8s.io/client-go/dynamic"

	"github.com/leasemap/leasemap/agent/internal/hubble"
	"github.com/leasemap/leasemap/client"
)

func newHubbleCommand() *cobra.Command {
	var (
		source     sourceFlags
		cfg        hubble.Config
		kubeconfig kubeconfigFlags
		configMap  string
	)
	source.pulse.awaited = true
	cmd := &cobra.Command{
		Use:   "hubble --dir DIR --relay HOST:PORT",
		Short: "Send the connections that Cilium's Hubble Relay reports",
		Long: `Follows Hubble Relay, and sends one flow for each connection and 10 s window, by the rules
of leasemap import. Run one for each Cilium cluster, in place of the probes, which can't
see its traffic. The Kubernetes lease source names the addresses.

In a Cluster Mesh it takes only its own cluster's nodes, and a call between two clusters
counts in the caller's.

After a restart of this program, of Relay or of a node, it takes what the nodes' buffers
still have, and counts nothing twice. Events that are missed put a notice on their windows.
Cilium's rate limit drops events with no report, so this also reads Cilium's settings
from Kubernetes.`,
		Example: "  leasemap-agent hubble --dir ./hubble --relay localhost:4245\n" +
			"  leasemap-agent hubble --dir ./hubble --relay hubble-relay.kube-system:443 \\\n" +
			"    --relay-ca ca.crt --relay-name relay.hubble-relay.cilium.io",
		Args: cobra.NoArgs,
		RunE: source.run(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			if cfg.Patience < 3*time.Second || cfg.Patience > time.Minute || cfg.SpoolBytes <= 0 || cfg.Connections <= 0 {
				return errors.New("--patience must be between 3s and 1m, and --spool and --connections above 0")
			}
			cfg.NewName = "hubble-" + cmp.Or(source.cluster, strings.ToLower(rand.Text()[:6]))
			cfg.Client, cfg.Source, cfg.Scope, cfg.Dir = c, source.name, source.scope, source.dir
			cfg.Cluster, cfg.Beat, cfg.Log = source.cluster, source.pulse.beat, slog.Default()
			var err error
			if cfg.Settings, err = ciliumSettings(&kubeconfig, configMap); err != nil {
				return err
			}
			return hubble.Run(cmd.Context(), cfg)
		}),
	}
	source.register(cmd)
	kubeconfig.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&configMap, "cilium-config", "kube-system/cilium-config", "the `NAMESPACE/NAME` of Cilium's ConfigMap, or none to declare that it drops no events")
	flags.StringVar(&cfg.Relay.Address, "relay", "", "the `HOST:PORT` of Hubble Relay")
	flags.StringVar(&cfg.Relay.CAFile, "relay-ca", "", "use TLS to Relay, and trust the CA certificate in this `FILE`")
	flags.StringVar(&cfg.Relay.ServerName, "relay-name", "", "use TLS to Relay, whose certificate has this `NAME` (default: its host)")
	flags.StringVar(&cfg.Relay.CertFile, "relay-cert", "", "show Relay the certificate in this `FILE`")
	flags.StringVar(&cfg.Relay.KeyFile, "relay-key", "", "the `FILE` with that certificate's key")
	flags.StringVar(&cfg.CiliumCluster, "cilium-cluster", "", "in a Cluster Mesh, Cilium's `NAME` for this cluster (default: --cluster)")
	flags.DurationVar(&cfg.Patience, "patience", 5*time.Second, "how long flows wait for a silent node, before they go on with a notice")
	flags.IntVar(&cfg.Connections, "connections", 500_000, "how many connections may be in memory; each stays for about 30 s")
	flags.Int64Var(&cfg.SpoolBytes, "spool", 1<<30, "`BYTES` of flows that may wait in DIR")
	_ = cmd.MarkFlagRequired("relay")
	cmd.MarkFlagsRequiredTogether("relay-cert", "relay-key")
	return cmd
}

// ciliumSettings returns what reads them, or nil if they are declared to be the defaults.
func ciliumSettings(kubeconfig *kubeconfigFlags, configMap string) (func(context.Context) (hubble.Settings, error), error) {
	if configMap == "none" {
		return nil, nil
	}
	namespace, name, _ := strings.Cut(configMap, "/")
	if namespace == "" || name == "" {
		return nil, fmt.Errorf("--cilium-config %q is neither NAMESPACE/NAME nor none", configMap)
	}
	config, err := kubeconfig.load()
	if err != nil {
		return nil, fmt.Errorf("%w. Cilium can be set to drop events with no report, so its settings are needed. "+
			"If no node has a rate limit for events, or has trace or drop events off, say so with --cilium-config none", err)
	}
	c, err := dynamic.NewForConfig(config)
	return func(ctx context.Context) (hubble.Settings, error) {
		return hubble.ReadSettings(ctx, c, namespace, name)
	}, err
}

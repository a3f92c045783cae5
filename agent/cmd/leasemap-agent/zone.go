package main

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
)

// zoneTimeout ends a request that hangs, so that the kubelet tries again.
const zoneTimeout = 30 * time.Second

func newZoneCommand() *cobra.Command {
	var account kubeconfigFlags
	cmd := &cobra.Command{
		Use:   "zone NODE FILE",
		Short: "Write a Kubernetes node's zone to a file",
		Long: `Writes the node's label ` + corev1.LabelTopologyZone + ` to FILE, for "leasemap serve --zone @FILE".
FILE is empty if the node has no such label.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := account.load()
			if err != nil {
				return err
			}
			config.Timeout = zoneTimeout
			core, err := coreclient.NewForConfig(config)
			if err != nil {
				return err
			}
			node, err := core.Nodes().Get(cmd.Context(), args[0], metav1.GetOptions{})
			if err != nil {
				return fmt.Errorf("read the node's zone: %w", err)
			}
			zone := node.Labels[corev1.LabelTopologyZone]
			slog.Info("read the node's zone", "node", node.Name, "zone", zone)
			return os.WriteFile(args[1], []byte(zone), 0o600)
		},
	}
	account.register(cmd)
	return cmd
}

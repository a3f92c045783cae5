package main

import (
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
)

// apiTimeout ends a request to the API server that hangs, so that it is tried again.
const apiTimeout = 30 * time.Second

func newZoneCommand() *cobra.Command {
	var (
		account kubeconfigFlags
		label   string
	)
	cmd := &cobra.Command{
		Use:   "zone NODE FILE",
		Short: "Write a Kubernetes node's zone to a file",
		Long: `Writes the node's --label to FILE, for "leasemap serve --zone @FILE".
FILE is empty if the node has no such label.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			config, err := account.load()
			if err != nil {
				return err
			}
			config.Timeout = apiTimeout
			core, err := coreclient.NewForConfig(config)
			if err != nil {
				return err
			}
			node, err := core.Nodes().Get(cmd.Context(), args[0], metav1.GetOptions{})
			if err != nil {
				return fmt.Errorf("read the node's zone: %w", err)
			}
			zone := node.Labels[label]
			slog.Info("read the node's zone", "node", node.Name, "zone", zone)
			// A node must be able to restart on a full disk.
			if old, err := os.ReadFile(args[1]); err == nil && string(old) == zone {
				return nil
			}
			return renameio.WriteFile(args[1], []byte(zone), 0o600)
		},
	}
	account.register(cmd)
	cmd.Flags().StringVar(&label, "label", corev1.LabelTopologyZone, "the `LABEL` that names a node's zone")
	return cmd
}

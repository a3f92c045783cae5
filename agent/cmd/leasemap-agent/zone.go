package main

import (
	"fmt"
	"os"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	"k8s.io/client-go/rest"
)

func newZoneCommand() *cobra.Command {
	var name, label string
	cmd := &cobra.Command{
		Use:   "zone --node NAME FILE",
		Short: "Write a Kubernetes node's zone to a file",
		Long:  `Runs as an init container, and writes the FILE for "leasemap serve --zone @FILE".`,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			account, err := podAccount()
			if err != nil {
				return err
			}
			core, err := coreclient.NewForConfig(account)
			if err != nil {
				return err
			}
			node, err := core.Nodes().Get(cmd.Context(), name, metav1.GetOptions{})
			if err != nil {
				return err
			}
			zone := node.Labels[label]
			if zone == "" {
				return fmt.Errorf("node %s has no label %s; add it, or set the chart's nodes.zoneLabel to \"\"", name, label)
			}
			// A node must be able to restart on a full disk.
			if old, err := os.ReadFile(args[0]); err == nil && string(old) == zone {
				return nil
			}
			return renameio.WriteFile(args[0], []byte(zone), 0o644)
		},
	}
	cmd.Flags().StringVar(&name, "node", "", "the `NAME` of the pod's node")
	cmd.Flags().StringVar(&label, "label", corev1.LabelTopologyZone, "the `LABEL` that names a node's zone")
	_ = cmd.MarkFlagRequired("node")
	return cmd
}

// apiTimeout bounds each request to the API server.
const apiTimeout = 30 * time.Second

// podAccount returns the account of the pod that the program runs in.
func podAccount() (*rest.Config, error) {
	account, err := rest.InClusterConfig()
	if err != nil {
		return nil, fmt.Errorf("this works only in a pod that has a service account: %w", err)
	}
	account.Timeout = apiTimeout
	return account, nil
}

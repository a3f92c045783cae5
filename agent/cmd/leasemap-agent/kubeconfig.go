package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
)

// kubeconfigFlags name a Kubernetes cluster, and an account there.
type kubeconfigFlags struct{ path, context string }

func (f *kubeconfigFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "kubeconfig", "", "kubeconfig `FILE` (default: as for kubectl, or the pod's own account)")
	cmd.Flags().StringVar(&f.context, "context", "", "the kubeconfig's context to use")
}

func (f *kubeconfigFlags) load() (*rest.Config, error) {
	rules := clientcmd.NewDefaultClientConfigLoadingRules()
	rules.ExplicitPath = f.path
	config, err := clientcmd.NewNonInteractiveDeferredLoadingClientConfig(rules, &clientcmd.ConfigOverrides{CurrentContext: f.context}).ClientConfig()
	if clientcmd.IsEmptyConfig(err) {
		return nil, errors.New("no Kubernetes cluster is named; run in a pod, or give --kubeconfig")
	} else if err != nil {
		return nil, fmt.Errorf("load the Kubernetes configuration: %w", err)
	}
	return config, nil
}

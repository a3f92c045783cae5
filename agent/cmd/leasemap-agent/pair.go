package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"
	coordinationclient "k8s.io/client-go/kubernetes/typed/coordination/v1"
	"k8s.io/client-go/rest"

	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/agent/internal/standby"
)

// pairFlags make a source one of two copies that take turns.
type pairFlags struct {
	turn    string
	standby bool
}

func (f *pairFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.turn, "turn", "", "take turns with a second copy, which has its own DIR, by the Kubernetes Lease `NAMESPACE/NAME`")
	cmd.Flags().BoolVar(&f.standby, "standby", false, "be that second copy")
}

// run runs work at once, or with --turn once it is known whose turn it is.
func (f *pairFlags) run(ctx context.Context, account *rest.Config, work func(context.Context, ledger.Turn) error) error {
	if f.turn == "" && f.standby {
		return errors.New("--standby needs --turn")
	} else if f.turn == "" {
		return work(ctx, nil)
	}
	namespace, name, err := parseObject(f.turn)
	if err != nil {
		return fmt.Errorf("--turn: %w", err)
	}
	server, err := coordinationclient.NewForConfig(account)
	if err != nil {
		return err
	}
	pair := &standby.Pair{Leases: server.Leases(namespace), Name: name, IsStandby: f.standby, Log: slog.Default()}
	return pair.Run(ctx, func(ctx context.Context) error { return work(ctx, pair) })
}

// parseObject reads the name of a Kubernetes object.
func parseObject(text string) (namespace, name string, err error) {
	if namespace, name, _ = strings.Cut(text, "/"); namespace == "" || name == "" {
		err = fmt.Errorf("%q is not NAMESPACE/NAME", text)
	}
	return namespace, name, err
}

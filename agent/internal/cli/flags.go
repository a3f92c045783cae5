package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
)

// ClusterFlags say how to reach the cluster.
type ClusterFlags struct{ to, token, ca string }

// Register adds the flags to a command.
func (f *ClusterFlags) Register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.to, "to", cmp.Or(os.Getenv("LEASEMAP_TO"), "127.0.0.1:7400"), "the `HOST:PORT` of one or more nodes, with commas between (or $LEASEMAP_TO)")
	flags.StringVar(&f.token, "token", "", "the access `TOKEN`, or @FILE to read it from a file (or $LEASEMAP_TOKEN)")
	flags.StringVar(&f.ca, "ca", os.Getenv("LEASEMAP_CA"), "turn TLS on, and trust the CA certificate in this `FILE` (or $LEASEMAP_CA)")
}

// Connect returns a client that has cfg, completed by the flags.
func (f *ClusterFlags) Connect(cfg client.Config) (*client.Client, error) {
	cfg.Nodes, cfg.Token, cfg.CAFile = strings.Split(f.to, ","), cmp.Or(f.token, os.Getenv("LEASEMAP_TOKEN")), f.ca
	if path, ok := strings.CutPrefix(cfg.Token, "@"); ok {
		cfg.Token, cfg.TokenFile = "", path
	}
	c, err := client.New(cfg)
	if errors.Is(err, client.ErrClearText) {
		return nil, fmt.Errorf("%w; give --ca with the cluster's ca.pem, or put https:// before the node in --to", err)
	}
	return c, err
}

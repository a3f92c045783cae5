package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

const defaultNodes = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"

// clusterFlags are the flags of every command that talks to a cluster.
type clusterFlags struct {
	to    []string
	token string
	ca    string
}

// register adds --to, --token and --ca to cmd.
func (f *clusterFlags) register(cmd *cobra.Command) {
	nodes := strings.Split(cmp.Or(os.Getenv("LEASEMAP_TO"), defaultNodes), ",")
	flags := cmd.Flags()
	flags.StringSliceVar(&f.to, "to", nodes, "the `HOST:PORT` of one or more nodes, with commas between (or $LEASEMAP_TO)")
	flags.StringVar(&f.token, "token", "", "the access `TOKEN`, or @FILE to read it from a file (or $LEASEMAP_TOKEN)")
	flags.StringVar(&f.ca, "ca", "", "turn TLS on, and trust the CA certificate in this `FILE` (or $LEASEMAP_CA)")
}

// config returns the client configuration that the flags ask for.
func (f *clusterFlags) config() client.Config {
	cfg := client.Config{Nodes: f.to, Token: cmp.Or(f.token, os.Getenv("LEASEMAP_TOKEN")), CAFile: cmp.Or(f.ca, os.Getenv("LEASEMAP_CA"))}
	if path, ok := strings.CutPrefix(cfg.Token, "@"); ok {
		cfg.Token, cfg.TokenFile = "", path
	}
	return cfg
}

// connect returns a client for the cluster that the flags name. The caller closes it.
func (f *clusterFlags) connect() (*client.Client, error) {
	c, err := client.New(f.config())
	if errors.Is(err, client.ErrClearText) {
		err = fmt.Errorf("%w; give --ca, or write the node as https://HOST:PORT", err)
	}
	return c, err
}

// withCluster runs use with a client. Its error may quote the cluster, and so is
// made safe for the terminal.
func withCluster(f *clusterFlags, use func(*client.Client) error) error {
	if _, err := parseMoment(strings.Join(f.to, ",")); err == nil {
		return errors.New("--to names a node; the end of the range is --to-time")
	}
	c, err := f.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	if err := use(c); err != nil {
		return escapedError{err}
	}
	return nil
}

type escapedError struct{ error }

func (e escapedError) Unwrap() error { return e.error }

func (e escapedError) Error() string {
	lines := strings.Split(e.error.Error(), "\n")
	for i, line := range lines {
		lines[i] = report.Safe(line)
	}
	return strings.Join(lines, "\n")
}

package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/probe"
	"github.com/leasemap/leasemap/client"
)

const (
	// flushTimeout bounds the last sending at exit. What is left stays in the spool.
	flushTimeout = 10 * time.Second
	// minSweep is the least at which timeouts, in whole seconds, can show activity.
	minSweep = 3 * time.Second
)

type probeOptions struct {
	sourceFlags
	probe.Config
	node       string
	spoolBytes int64
	last       bool
}

func newProbeCommand() *cobra.Command {
	var o probeOptions
	cmd := &cobra.Command{
		Use:   "probe --dir DIR",
		Short: "Send this Linux machine's connections",
		Long: `Reports each connection that the kernel's conntrack sees, failed attempts included:
once as it opens, and again while it carries packets. The source is the opener, and
the destination is the one after NAT.

It needs CAP_NET_ADMIN, the machine's network namespace, and a firewall or NAT rule
that uses conntrack. It changes no kernel setting; it logs those that would help.

Flows wait in DIR while the cluster is away. Flows that it misses put a notice on
their windows.`,
		Example: "  sudo leasemap-agent probe --dir /var/lib/leasemap-probe --to 127.0.0.1:7400",
		Args:    cobra.NoArgs,
		RunE: o.run(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			return o.report(cmd.Context(), c)
		}),
	}
	host, _ := os.Hostname()
	o.register(cmd, "")
	flags := cmd.Flags()
	flags.StringVar(&o.node, "node", host, "this machine's `NAME`, which goes into the default source name")
	flags.StringVar(&o.Namespace, "netns", "", "watch the network namespace at this `PATH`, and not the probe's own")
	flags.DurationVar(&o.Sweep, "sweep", probe.DefaultSweep, "how often a busy connection is reported again")
	flags.IntVar(&o.Buffer, "buffer", probe.DefaultBuffer, "`BYTES` of events that the kernel may queue")
	flags.Int64Var(&o.spoolBytes, "spool", 1<<30, "`BYTES` of flows that may wait in DIR")
	flags.BoolVar(&o.last, "last", false, "end the source on exit, so that windows don't wait for it to come back")
	return cmd
}

func (o *probeOptions) report(ctx context.Context, c *client.Client) error {
	if o.Sweep < minSweep || o.Buffer <= 0 {
		return errors.New("--sweep must be at least 3s, and --buffer above 0")
	}
	o.Log = slog.Default()
	spool := filepath.Join(o.dir, spoolDir)
	_, err := os.Stat(spool)
	restarted := err == nil
	name, err := o.sourceName()
	if err != nil {
		return err
	}
	sender, err := c.NewProbe(client.ProbeConfig{
		Source: name, Scope: o.scope, SpoolDir: spool, SpoolBytes: o.spoolBytes,
		OnError: func(err error) { o.Log.Warn("sending flows", "reason", err) },
	})
	if err != nil {
		return err
	}
	if restarted {
		sender.Lost(1) // Nobody counted the connections that came and went meanwhile.
	}
	if err := probe.Run(ctx, o.Config, sender); err != nil {
		return errors.Join(err, sender.Stop())
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
	defer cancel()
	if o.last {
		return sender.Close(ctx)
	}
	if err := sender.Flush(ctx); err != nil {
		o.Log.Warn("flows stay in the spool until the next start", "reason", err)
	}
	return sender.Stop()
}

package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/leasemap/leasemap/agent/internal/probe"
	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
)

const (
	// flushTimeout bounds the last sending at exit. What is left stays in the spool.
	flushTimeout = 10 * time.Second
	minSweep     = time.Second
	// Progress may trail by a sweep, and calls to the machine's published ports by two. Their probes must not seem stuck.
	maxSweep = 30 * time.Second
	// batchDelay is short, as a call has already waited for its outcome.
	batchDelay = 500 * time.Millisecond
	// heapLimit makes the collector work harder before the process outgrows its manifest.
	heapLimit = 80 << 20
	// privateRanges are where a fleet's machines usually are.
	privateRanges = "10.0.0.0/8,172.16.0.0/12,192.168.0.0/16,100.64.0.0/10,fc00::/7"
	// logEvery is the least time between two complaints about sending.
	logEvery = 10 * time.Second
)

type probeOptions struct {
	sourceFlags
	probe.Config
	node, probed, unprobed, countsFor string
	spoolBytes                        int64
}

func newProbeCommand() *cobra.Command {
	var o probeOptions
	o.OwnDials, o.Beat, o.pulse.awaited = &probe.OwnDials{}, o.pulse.beat, true
	o.dial = (&backoff{dialer: net.Dialer{Control: o.OwnDials.Control}, down: map[string]*outage{}}).dial
	cmd := &cobra.Command{
		Use:   "probe --dir DIR",
		Short: "Send this Linux machine's connections",
		Long: `Reports each call once as it is made, marked if it failed, and again while its
connection carries packets. The source is the opener, and the destination is the one
after NAT.

The caller's machine counts a call. Of those from other machines, it counts only the
ones from outside --probed, or inside --unprobed, and sends witnesses of the rest. Give
every probe the same ranges. If they prove wrong, answers list possible callers, and a
notice names an address. A router only witnesses the calls that it passes on between
machines with no probe, unless --counts-for has the caller. A call to a port that another
machine forwards, such as a NodePort, waits until that machine's probe has said where it led.

It needs CAP_NET_ADMIN and the machine's network namespace. It keeps nftables
tables named leasemap, which copy packet headers to it, and stay empty once it stops.
They alter no packet and never turn conntrack on, and it changes no kernel setting.

Flows wait in DIR while the cluster is away. Calls that it misses put a notice on
their windows.`,
		Example: "  sudo leasemap-agent probe --dir /var/lib/leasemap-probe --to 127.0.0.1:7400",
		Args:    cobra.NoArgs,
		RunE: o.run(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			return o.report(cmd.Context(), c)
		}),
	}
	host, _ := os.Hostname()
	o.register(cmd)
	flags := cmd.Flags()
	flags.StringVar(&o.node, "node", host, "this machine's `NAME`, which goes into the default source name")
	flags.StringVar(&o.probed, "probed", cmp.Or(os.Getenv("LEASEMAP_PROBED"), privateRanges), "`CIDR,...` of the machines that have a probe, and of their containers (or $LEASEMAP_PROBED)")
	flags.StringVar(&o.unprobed, "unprobed", os.Getenv("LEASEMAP_UNPROBED"), "`CIDR,...` inside --probed that have none (or $LEASEMAP_UNPROBED)")
	flags.StringVar(&o.countsFor, "counts-for", "", "on a router, `CIDR,...` of the callers with no probe whose calls it counts; no other probe's may overlap")
	flags.StringVar(&o.Namespace, "netns", "", "watch the network namespace at this `PATH`, and not the probe's own")
	flags.DurationVar(&o.Sweep, "sweep", probe.DefaultSweep, "how often a busy connection is reported again, from 1s to 30s")
	flags.IntVar(&o.Buffer, "buffer", probe.DefaultBuffer, "`BYTES` of packet headers that the kernel may queue")
	flags.Int64Var(&o.spoolBytes, "spool", 1<<30, "`BYTES` of flows that may wait in DIR")
	return cmd
}

func (o *probeOptions) report(ctx context.Context, c *client.Client) (err error) {
	if o.Sweep < minSweep || o.Sweep > maxSweep || o.Buffer <= 0 {
		return errors.New("--sweep must be from 1s to 30s, and --buffer above 0")
	}
	if o.Fleet.Probed, err = parseRanges("--probed", o.probed); err != nil {
		return err
	}
	if o.Fleet.Unprobed, err = parseRanges("--unprobed", o.unprobed); err != nil {
		return err
	}
	if o.Fleet.CountsFor, err = parseRanges("--counts-for", o.countsFor); err != nil {
		return err
	}
	if err := o.Fleet.Check(); err != nil {
		return err
	}
	if o.Namespace != "" {
		o.OwnDials = nil // They are not made there.
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapLimit)
	}
	o.Log, o.Scope, o.ForwardsFile = slog.Default(), o.scope, filepath.Join(o.dir, "forwards")
	o.Source, err = o.sourceName()
	if err != nil {
		return err
	}
	absences := readAbsences(o.dir)
	if err := absences.excuse(ctx, c, o.Source); err != nil {
		o.Log.Warn("can't say that this probe has watched under another name, so that time gets a notice", "reason", err)
	}
	watcher, err := probe.Open(o.Config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, watcher.Close()) }()
	complaints := rate.Sometimes{Interval: logEvery}
	sender, err := c.NewProbe(client.ProbeConfig{
		Source: o.Source, Scope: o.scope, WatchingSince: watcher.Since, BatchDelay: batchDelay,
		BatchFlows: api.MaxFlows, // Adding a flow that fills a batch waits for the disk, and no packet is read meanwhile.
		SpoolDir:   filepath.Join(o.dir, spoolDir), SpoolBytes: o.spoolBytes,
		OnError: func(err error) { complaints.Do(func() { o.Log.Warn("sending flows", "reason", err) }) },
	})
	if err != nil {
		return err
	}
	o.Log.Info("reporting calls", "source", o.Source)
	renaming, stopRenaming := context.WithCancel(ctx)
	var renamer sync.WaitGroup
	defer renamer.Wait()
	defer stopRenaming()
	renamer.Go(func() {
		if err := o.endFormerName(renaming, c, sender, watcher.Since); err != nil && renaming.Err() == nil {
			o.Log.Warn("if --cluster has changed, retire this probe's former name", "reason", err)
		}
	})
	if err := watcher.Run(ctx, sender, sender); err != nil {
		return errors.Join(err, sender.Stop())
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
	defer cancel()
	if err := sender.Close(ctx); err != nil {
		o.Log.Warn("the source has not ended; any flows stay in the spool until the next start", "reason", err)
	} else if err := absences.record(o.dir, o.Source, watcher.Since, watcher.Until()); err != nil {
		o.Log.Warn("can't save the name under which this probe has watched", "reason", err)
	}
	return nil
}

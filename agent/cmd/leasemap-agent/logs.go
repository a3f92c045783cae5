package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/logs"
	"github.com/leasemap/leasemap/client"
)

// logDelay is over the 10 s for which Envoy buffers its log.
const logDelay = 15 * time.Second

func newLogsCommand() *cobra.Command {
	var (
		source  sourceFlags
		cfg     logs.Config
		address string
	)
	source.pulse.awaited = true
	cmd := &cobra.Command{
		Use:   "logs --dir DIR --format FORMAT FILE...",
		Short: "Send the requests in a proxy's access logs",
		Long: `Follows the access logs of nginx, ingress-nginx, HAProxy, Traefik, Envoy or Istio, also
as a container runtime writes them. Their requests name the callers behind an ingress,
and show errors that no connection does.

A FILE may be a pattern in quotes, which is matched again as files come and go. Reading
begins at each file's end, and goes on from DIR after a restart. Each line counts once
through rotation and crashes. Lines that are missed put a notice on their windows.
After a stop, windows wait for the reader as they do after a crash.

Lines that are left out are counted by reason, and reported on standard error. If the
format of every log lacks a needed field, it stops, and prints the configuration to add.`,
		Example: "  leasemap-agent logs --dir ./requests --format nginx /var/log/nginx/leasemap.log\n" +
			"  leasemap-agent logs --dir ./requests --format istio '/var/log/pods/*/istio-proxy/*.log'",
		Args: cobra.MinimumNArgs(1),
		RunE: source.run(func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
			if err := cfg.Format.Check(); err != nil {
				return err
			}
			if cfg.Delay < 0 || cfg.SpoolBytes <= 0 {
				return errors.New("--delay can't be negative, and --spool must be above 0")
			}
			for _, pattern := range args {
				if _, err := filepath.Glob(pattern); err != nil {
					return fmt.Errorf("%q: %w", pattern, err)
				}
			}
			if address != "" {
				if cfg.Middlebox, err = netip.ParseAddr(address); err != nil {
					return fmt.Errorf("--address %q is not an IP address", address)
				}
			}
			cfg.NewName = source.newName("logs")
			cfg.Client, cfg.Source, cfg.Scope, cfg.Dir, cfg.Patterns = c, source.name, source.scope, source.dir, args
			cfg.Local, cfg.Interval, cfg.Beat, cfg.Log = localAddress(), batchDelay, source.pulse.beat, slog.Default()
			return logs.Run(cmd.Context(), cfg)
		}),
	}
	source.register(cmd)
	flags := cmd.Flags()
	flags.StringVar((*string)(&cfg.Format), "format", "", "the program that writes the logs: nginx, haproxy, traefik, envoy or istio")
	flags.StringVar(&address, "address", os.Getenv("LEASEMAP_ADDRESS"), "the proxy's own `IP`, for lines that lack it or have a balancer's (default: this machine's, or $LEASEMAP_ADDRESS)")
	flags.BoolVar(&cfg.FromStart, "from-start", false, "with a new DIR, also send the lines that the files already have")
	flags.BoolVar(&cfg.Last, "last", false, "end the source at a stop, so that no window waits; only if the proxy stops too, as in one pod")
	flags.DurationVar(&cfg.Delay, "delay", logDelay, "how long the proxy may buffer a line; windows wait for that long")
	flags.Int64Var(&cfg.SpoolBytes, "spool", 1<<30, "`BYTES` of requests that may wait in DIR")
	_ = cmd.MarkFlagRequired("format")
	return cmd
}

// localAddress returns this machine's first address that other machines can have called, if it has one.
func localAddress() netip.Addr {
	all, _ := net.InterfaceAddrs() // With none, a line that needs one asks for --address.
	for _, a := range all {
		if p, err := netip.ParsePrefix(a.String()); err == nil && p.Addr().IsGlobalUnicast() {
			return p.Addr()
		}
	}
	return netip.Addr{}
}

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/agent/internal/otlp"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/credfile"
)

// spanDelay is over the 5 s for which an SDK holds a span, and a Collector's batching after that.
const spanDelay = 15 * time.Second

type otlpFlags struct {
	otlp.Config
	listen           []string
	certificate, key string
}

func newOTLPCommand() *cobra.Command {
	var (
		source sourceFlags
		f      otlpFlags
	)
	source.pulse.awaited = true
	cmd := &cobra.Command{
		Use:   "otlp --dir DIR",
		Short: "Send the client spans of OpenTelemetry traces as requests",
		Long: `Takes OTLP traces over gRPC and HTTP. Each client span with an IP address for both its
ends is a request, and shows errors and slowness on calls that pass no proxy. Leases
give the owners of those addresses, at the span's own time.

Few spans have their caller's address. Give it as the resource attribute
network.local.address, or have programs export straight to this agent, with --direct.

An export is acknowledged once it is on disk, and a span that is sent again counts once.
Spans that are left out are counted by reason: in the reply, on standard error, and
at /metrics.`,
		Example: "  leasemap-agent otlp --dir ./spans\n  leasemap-agent otlp --dir ./spans --listen :4317,:4318 --direct",
		Args:    cobra.NoArgs,
		RunE: source.run(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			if err := f.prepare(cmd.Context()); err != nil {
				return err
			}
			f.Client, f.Source, f.NewName, f.Scope, f.Dir = c, source.name, source.newName("otlp"), source.scope, source.dir
			f.Beat, f.Log = source.pulse.beat, slog.Default()
			return otlp.Run(cmd.Context(), f.Config)
		}),
	}
	source.register(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&f.listen, "listen", []string{"127.0.0.1:4317", "127.0.0.1:4318"}, "`HOST:PORT,...` for exports; each takes both gRPC and HTTP")
	flags.BoolVar(&f.Direct, "direct", false, "take an export's own address for its spans' caller; wrong behind a Collector, a proxy or NAT")
	flags.StringVar(&f.certificate, "tls-cert", "", "take exports over TLS, with the certificate in this `FILE`, which is read again when it changes")
	flags.StringVar(&f.key, "tls-key", "", "the `FILE` with that certificate's key")
	flags.StringVar(&f.Token, "export-token", "", "the bearer `TOKEN` that exports must have, or @FILE (or $LEASEMAP_EXPORT_TOKEN)")
	flags.IntVar(&f.Rate, "rate", 400_000, "the most client `SPANS` a second; exporters are told to send the rest again")
	flags.IntVar(&f.Remember, "remember", 10_000_000, "how many `SPANS` are known again if they are repeated; older ones are left out")
	flags.DurationVar(&f.Delay, "delay", spanDelay, "how long after its end a span may come; windows wait for that long")
	flags.Int64Var(&f.SpoolBytes, "spool", 1<<30, "`BYTES` of requests that may wait in DIR")
	return cmd
}

// prepare checks the flags, reads the files that they name, and listens.
func (f *otlpFlags) prepare(ctx context.Context) error {
	if f.Delay < 0 || min(f.SpoolBytes, int64(f.Rate), int64(f.Remember), int64(len(f.listen))) <= 0 {
		return errors.New("--delay can't be negative, --spool, --rate and --remember must be above 0, and --listen needs an address")
	}
	f.Token = cmp.Or(f.Token, os.Getenv("LEASEMAP_EXPORT_TOKEN"))
	if file, named := strings.CutPrefix(f.Token, "@"); named {
		text, err := os.ReadFile(file)
		if f.Token = strings.TrimSpace(string(text)); err != nil || f.Token == "" {
			return fmt.Errorf("--export-token: %w", cmp.Or(err, fmt.Errorf("%s is empty", file)))
		}
	}
	if f.certificate != "" || f.key != "" {
		var err error
		if f.TLS, err = followCertificate(ctx, f.certificate, f.key); err != nil {
			return fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	for _, address := range f.listen {
		l, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		f.Listeners = append(f.Listeners, l)
	}
	return nil
}

// followCertificate returns a configuration that shows the last whole pair in two files, and follows them until ctx ends.
func followCertificate(ctx context.Context, certificate, key string) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	take := func(files credfile.Files, err error) error {
		if err != nil {
			return err
		}
		pair, err := tls.X509KeyPair(files[certificate], files[key])
		if err == nil {
			current.Store(&pair)
		}
		return err
	}
	files, err := credfile.Read(certificate, key)
	if err := take(files, err); err != nil {
		return nil, err
	}
	go files.Follow(ctx, nil, func(files credfile.Files, err error) {
		if err := take(files, err); err != nil {
			slog.Error("can't use the changed certificate, so the old one stays in use", "error", err)
		}
	})
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }}, nil
}

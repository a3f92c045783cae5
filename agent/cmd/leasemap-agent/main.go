// Command leasemap-agent connects a real fleet to a leasemap cluster.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// version is set by the linker in a release.
var version string

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "leasemap-agent:", err)
		os.Exit(1)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	signal.Ignore(syscall.SIGHUP) // It asks for a reload, and the client follows its files by itself.
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	root := &cobra.Command{
		Use:           "leasemap-agent",
		Short:         "Feed a leasemap cluster with a real fleet's leases and connections",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		root.Version = cmp.Or(version, info.Main.Version)
	}
	root.AddCommand(newKubernetesCommand(), newStaticCommand(), newGuardCommand(), newZoneCommand(), newProbeCommand())
	return root.ExecuteContext(ctx)
}

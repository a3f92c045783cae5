// Package cli has what leasemap-agent and leasemap-backup share.
package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// readTimeout is how long a health check or a scrape may take to send its request.
const readTimeout = 1500 * time.Millisecond

// Main runs a program's root command until it ends or is told to stop. An empty version stands for the module's.
func Main(root *cobra.Command, version string) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	signal.Ignore(syscall.SIGHUP) // It asks for a reload, and the client follows its files by itself.
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	root.SilenceUsage, root.SilenceErrors = true, true
	if info, ok := debug.ReadBuildInfo(); ok {
		root.Version = cmp.Or(version, info.Main.Version)
	}
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(1)
	}
}

// Serve answers plain HTTP on an address, in the background, until ctx ends.
func Serve(ctx context.Context, address string, routes http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: routes, ReadTimeout: readTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }()
	return nil
}

// Command leasemap runs, feeds and asks a live service dependency map.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// An exitCoder is an error that asks for an exit code other than 1.
type exitCoder interface {
	error
	exitCode() int
}

func main() { os.Exit(run()) }

func run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{
		Use:           "leasemap",
		Short:         "A live service dependency map that stays right when addresses are reused",
		Version:       buildVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(commands()...)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "leasemap:", err)
	if coded, ok := errors.AsType[exitCoder](err); ok {
		return coded.exitCode()
	}
	return 1
}

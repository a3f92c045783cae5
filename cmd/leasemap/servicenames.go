package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

// completionTimeout is how long a shell may hang on a cluster that does not answer.
const completionTimeout = 2 * time.Second

const patternHelp = "\n\nA * in a service's name stands for anything, so 'shop/*' asks about all of shop at once."

// A lister gets the names that may complete a prefix. It may return others too.
type lister func(ctx context.Context, c *client.Client, prefix string) ([]string, error)

// completeFrom completes a command's first arguments, or with no bound a flag, from the cluster.
func completeFrom(f *clusterFlags, list lister, arguments int) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
		var names []string
		if arguments == 0 || len(args) < arguments {
			ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
			defer cancel()
			// A shell has no place for an error; offering nothing says enough.
			_ = withCluster(f, func(c *client.Client) (err error) {
				names, err = list(ctx, c, prefix)
				return err
			})
		}
		return slices.DeleteFunc(names, func(name string) bool {
			// Cobra's bash script expands the words that it is offered.
			return !strings.HasPrefix(name, prefix) || report.Safe(name) != name || strings.ContainsAny(name, "$`<>")
		}), cobra.ShellCompDirectiveNoFileComp
	}
}

func listServices(ctx context.Context, c *client.Client, prefix string) ([]string, error) {
	answer, err := c.Services(ctx, prefix, client.All)
	var names []string
	for _, s := range answer.Services {
		names = append(names, s.Name)
	}
	return names, err
}

// takeServices makes a command take so many service names, and complete them.
func takeServices(cmd *cobra.Command, f *clusterFlags, n int) {
	cmd.Args = cobra.MatchAll(cobra.ExactArgs(n), func(_ *cobra.Command, args []string) error {
		// The API would read an empty name as every service.
		if slices.Contains(args, "") {
			return errors.New("a service's name can't be empty")
		}
		return nil
	})
	cmd.ValidArgsFunction = completeFrom(f, listServices, n)
}

// serviceFlag adds a flag that names a service, and completes it.
func serviceFlag(cmd *cobra.Command, f *clusterFlags, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage)
	if err := cmd.RegisterFlagCompletionFunc(name, completeFrom(f, listServices, 0)); err != nil {
		panic("BUG: " + err.Error())
	}
}

// endFlags narrow a question to the rows with a given caller, callee or both.
type endFlags struct{ caller, callee string }

func (e *endFlags) register(cmd *cobra.Command, f *clusterFlags) {
	serviceFlag(cmd, f, &e.caller, "caller", "only rows from this `SERVICE`")
	serviceFlag(cmd, f, &e.callee, "callee", "only rows to this `SERVICE`")
}

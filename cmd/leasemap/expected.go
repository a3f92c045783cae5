package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newExpectedCommand() *cobra.Command {
	cmd := listExpectedCommand("expected", "List, add and remove the failures that are known to be harmless")
	cmd.Long = `Expected failures are still shown, but never page, explain another outage or count for
"leasemap unused". Caller and callee may be patterns. Without a port, or with 0, any port is meant.`
	cmd.AddCommand(listExpectedCommand("list", "List the expected failures"), newAddExpectedCommand(),
		changeExpectedCommand(&api.ExpectedFailureChange{Action: api.RemoveExpected}, "Failed %s are no longer expected.", &cobra.Command{
			Use:   "remove CALLER CALLEE[:PORT]",
			Short: "Let some failed calls page again",
		}))
	return cmd
}

func listExpectedCommand(use, short string) *cobra.Command {
	var f askFlags
	cmd := &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.ExpectedFailures(ctx)
				return reply{answer: a, print: func(p *report.Page) { p.ExpectedFailures(&a) }}, err
			})
		},
	}
	f.register(cmd)
	return cmd
}

func newAddExpectedCommand() *cobra.Command {
	change := api.ExpectedFailureChange{Action: api.AddExpected}
	cmd := changeExpectedCommand(&change, "Failed %s are now expected, and will not page.", &cobra.Command{
		Use:   "add CALLER CALLEE[:PORT] --why TEXT",
		Short: "Declare some failed calls harmless",
		Example: `  leasemap expected add '*' tracing --why "the collector is gone"
  leasemap expected add prometheus 'batch-*:9090' --why "scraped between runs" --until 7d`,
	})
	cmd.Flags().StringVar(&change.Why, "why", "", "the reason, which is shown beside the failures")
	_ = cmd.MarkFlagRequired("why")
	cmd.Flags().Func("until", "the `time` at which they page again, in RFC 3339 or from now, such as 12h or 7d (default never)", func(text string) (err error) {
		var ahead period
		if ahead.Set(text) == nil {
			change.Until = time.Now().Add(time.Duration(ahead)).Truncate(time.Second)
		} else if change.Until, err = time.Parse(time.RFC3339Nano, text); err != nil {
			return fmt.Errorf("want a time such as %s, or a time from now such as 7d", time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
		}
		return nil
	})
	return cmd
}

func changeExpectedCommand(change *api.ExpectedFailureChange, outcome string, cmd *cobra.Command) *cobra.Command {
	var f clusterFlags
	f.register(cmd)
	cmd.Args = cobra.ExactArgs(2)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		change.Caller = args[0]
		if change.Callee, change.Port, err = cutPort(args[1]); err != nil {
			return err
		}
		return withCluster(&f, func(c *client.Client) error {
			if err := c.ChangeExpectedFailure(cmd.Context(), *change); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), report.Safe(fmt.Sprintf(outcome, change.Calls())))
			return nil
		})
	}
	return cmd
}

// cutPort splits NAME[:PORT]. A name may have colons of its own, as node:m1 has.
func cutPort(text string) (name string, port uint16, err error) {
	i := strings.LastIndexByte(text, ':')
	digits := text[i+1:]
	if i < 0 || digits == "" || strings.Trim(digits, "0123456789") != "" {
		return text, 0, nil
	}
	n, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return "", 0, fmt.Errorf("%.40s is not a port; after a name that ends in a colon and digits, add :0", digits)
	}
	return text[:i], uint16(n), nil
}

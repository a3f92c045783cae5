package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

// usualUnusedRange covers a daily job.
const usualUnusedRange = 24 * time.Hour

// A useError is any outcome of leasemap unused but that the service is unused.
type useError struct {
	error
	use report.Use
}

func (e useError) exitCode() int { return int(e.use) }

// cannotTell keeps any other failure from reading as a caller.
func cannotTell(err error) error {
	if _, judged := errors.AsType[useError](err); err == nil || judged {
		return err
	}
	return useError{err, report.MayBeUsed}
}

func newUnusedCommand() *cobra.Command {
	var f askFlags
	var during rangeFlags
	cmd := &cobra.Command{
		Use:   "unused SERVICE",
		Short: "Say whether nothing calls a service, as before deleting it",
		Long: `Say whether nothing called a service in a range. The exit code is

  0  if the range is final and was watched, and has no caller, warning or notice
  1  if it has a caller
  2  otherwise, as for a possible or unconfirmed caller, or an unknown name

With no range given, it is the 24 hours before the last final window's end, and
the time since must have no caller or warning. A range that ends now is never final.` + patternHelp,
		Example: "  leasemap unused old-search\n  leasemap unused old-search --since 30d --to-time 5m",
		RunE: func(cmd *cobra.Command, args []string) error {
			return cannotTell(f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := callersToJudge(ctx, c, during.query("", args[0], f.splitRows()))
				use, why := report.UseOf(&a)
				r := reply{answer: a, print: func(p *report.Page) {
					p.Edges(args[0], report.Callers, &a, nil)
					p.Use(args[0], use, why)
				}}
				if use != report.Unused {
					r.doubt = useError{errors.New(why), use}
				}
				return r, err
			}))
		},
	}
	f.register(cmd)
	f.registerLimit(cmd)
	during.register(cmd, "24h")
	takeServices(cmd, &f.clusterFlags, 1)
	checkArgs := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		return cannotTell(errors.Join(checkArgs(cmd, args), cmd.ValidateFlagGroups()))
	}
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return cannotTell(err) })
	return cmd
}

// callersToJudge returns those of the query's range. With none given, that ends with the last
// final window, unless the time up to now shows some sign of a caller, or may hide one.
func callersToJudge(ctx context.Context, c *client.Client, q client.Query) (api.EdgesAnswer, error) {
	given := q.Since != 0 || !q.From.IsZero() || !q.To.IsZero()
	if q.Since == 0 && q.From.IsZero() {
		q.Since = usualUnusedRange
	}
	a, err := c.Edges(ctx, q)
	if err != nil || given || a.Stale || report.HasSignOfUse(&a) || report.MayHideUse(&a) || !a.FinalBefore.After(a.From) {
		return a, err
	}
	q.To = a.FinalBefore
	return c.Edges(ctx, q)
}

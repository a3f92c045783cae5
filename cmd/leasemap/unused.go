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

With no range given, it is the 24 hours before the last final window's end, and the
time since must have no warning. A range that ends now is never final. A caller since
the range's end counts too. One whose calls all failed, as expected, does not.` + patternHelp,
		Example: "  leasemap unused old-search\n  leasemap unused old-search --since 30d --to-time 5m",
		RunE: func(cmd *cobra.Command, args []string) error {
			return cannotTell(f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, use, why, err := judgeUse(ctx, c, during.query("", args[0], f.splitRows()))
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

// judgeUse returns the callers that decide whether a service is in use, and what they show. With no range given,
// that ends with the last final window, unless the time up to now shows some sign of a caller, or may hide one.
func judgeUse(ctx context.Context, c *client.Client, q client.Query) (a api.EdgesAnswer, use report.Use, why string, err error) {
	given := q.Since != 0 || !q.From.IsZero() || !q.To.IsZero()
	if q.Since == 0 && q.From.IsZero() {
		q.Since = usualUnusedRange
	}
	a, counted, err := callersThatCount(ctx, c, q)
	if err == nil && !given && !a.Stale && !report.HasSignOfUse(counted) && !report.MayHideUse(counted) && a.FinalBefore.After(a.From) {
		q.To = a.FinalBefore
		a, counted, err = callersThatCount(ctx, c, q)
	}
	if use, why = report.UseOf(counted); err != nil || !given || use != report.Unused {
		return a, use, why, err
	}
	q.From, q.To, q.Since = a.To, time.Time{}, 0
	since, counted, err := callersThatCount(ctx, c, q)
	switch {
	case report.HasSignOfUse(counted):
		use, why = report.UseOf(counted)
		return since, use, why + " since the range's end", err
	case since.Stale || since.Partial:
		return since, report.MayBeUsed, "the time since the range's end can't be read in full", err
	}
	return a, use, why, err
}

// callersThatCount returns a query's callers, and the same without those whose failures are expected.
func callersThatCount(ctx context.Context, c *client.Client, q client.Query) (api.EdgesAnswer, *api.EdgesAnswer, error) {
	a, err := c.Edges(ctx, q)
	if err != nil || !report.HasSignOfUse(&a) {
		return a, &a, err
	}
	declared, err := c.ExpectedFailures(ctx)
	if err != nil || len(declared.Expected) == 0 {
		return a, &a, err
	}
	outages, err := c.Outages(ctx, client.Query{Callee: q.Callee, From: a.From, To: a.To, Limit: client.All})
	return a, report.Harmless{Declared: declared.Expected, Outages: outages.Outages}.Without(a), err
}

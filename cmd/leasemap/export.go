package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/tools/report"
)

type exportFlags struct {
	clusterFlags
	rangeFlags
	endFlags
	format, blast string
	hops          bool
	through       []string
	depth         int
}

func newExportCommand() *cobra.Command {
	var f exportFlags
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Write a view as CSV, Graphviz DOT or Grafana node graph JSON",
		Long: `Write every row of a view to standard output, and its warnings to standard error.
The view is the edges, unless --hops or --blast is given.

In CSV, add up the rows of only one kind. The kinds are edge, hop, relay, front (calls
rejected in front of the callee), hit, quiet, possible and late. A name that a
spreadsheet would run as a formula gets an apostrophe in front.` + patternHelp + incompleteHelp,
		Example: `  leasemap export --callee checkout --since 1h > callers.csv
  leasemap export --blast checkout --format dot | dot -Tsvg > blast.svg`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.export(cmd) },
	}
	f.clusterFlags.register(cmd)
	f.rangeFlags.register(cmd, "5m")
	f.regions.register(cmd)
	f.labels.registerEnds(cmd)
	f.endFlags.register(cmd, &f.clusterFlags)
	serviceFlag(cmd, &f.clusterFlags, &f.blast, "blast", "export the blast radius of this `SERVICE`")
	registerDepth(cmd, &f.depth)
	registerThrough(cmd, &f.through)
	cmd.Flags().StringVar(&f.format, "format", "csv", "csv, dot or grafana")
	cmd.Flags().BoolVar(&f.hops, "hops", false, "export the hops")
	for _, other := range []string{"caller", "callee", "hops", "caller-team", "caller-tier", "callee-team", "callee-tier"} {
		cmd.MarkFlagsMutuallyExclusive("blast", other)
	}
	return cmd
}

func (f *exportFlags) export(cmd *cobra.Command) error {
	write, ok := report.Formats[f.format]
	if !ok {
		return fmt.Errorf("--format %q is not csv, dot or grafana", f.format)
	}
	return withCluster(&f.clusterFlags, func(c *client.Client) error {
		graph, err := f.graph(cmd.Context(), c)
		if err != nil {
			return err
		}
		warnings := report.NewPage(report.Options{})
		warnings.Warnings(graph.Warnings)
		warnings.Stops(graph.Stops)
		_, _ = io.WriteString(cmd.ErrOrStderr(), warnings.String())
		if err := write(graph, cmd.OutOrStdout()); err != nil {
			return err
		}
		return doubtOf(graph.Coverage, graph.Empty())
	})
}

func (f *exportFlags) graph(ctx context.Context, c *client.Client) (*report.Graph, error) {
	q := f.query(f.caller, f.callee, client.All)
	switch {
	case f.blast != "":
		q.Depth, q.Through = f.depth, f.through
		a, err := c.Blast(ctx, f.blast, q)
		return report.BlastGraph(&a), err
	case f.hops:
		a, err := c.Hops(ctx, q)
		return report.HopGraph(&a), err
	}
	a, err := c.Edges(ctx, q)
	return report.EdgeGraph(f.callee, &a), err
}

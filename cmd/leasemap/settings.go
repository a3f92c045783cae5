package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/leases/control"
	"github.com/leasemap/leasemap/internal/tools/report"
)

func newSettingsCommand() *cobra.Command {
	var f askFlags
	cmd := &cobra.Command{
		Use:   "settings",
		Short: "List and change the cluster's settings",
		Long: `Lists the settings that decide results or delete data. They are the same on every
node, and backups carry them. A node's flags only seed a new cluster.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.ask(cmd, func(ctx context.Context, c *client.Client) (reply, error) {
				a, err := c.Settings(ctx)
				return reply{answer: a, print: func(p *report.Page) { p.Settings(&a) }}, err
			})
		},
	}
	f.register(cmd)
	cmd.AddCommand(newSetCommand())
	return cmd
}

func newSetCommand() *cobra.Command {
	var f clusterFlags
	var yes bool
	cmd := &cobra.Command{
		Use:     "set NAME VALUE",
		Short:   "Change a setting for the whole cluster",
		Example: "  leasemap settings set retention 90d\n  leasemap settings set history-budget 50GB",
		Args:    cobra.ExactArgs(2),
	}
	f.register(cmd)
	cmd.Flags().BoolVar(&yes, "yes", false, "go ahead even if the change deletes history")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return withCluster(&f, func(c *client.Client) error {
			changed, err := c.ChangeSetting(cmd.Context(), api.SettingChange{Name: args[0], Value: args[1], Yes: yes})
			if api.CodeOf(err) == api.CodeConflict && strings.Contains(err.Error(), api.WouldDelete) {
				return fmt.Errorf("%w\nNothing was changed. To go ahead, add --yes", err)
			}
			if err != nil {
				return err
			}
			text := fmt.Sprintf("%s is now %s; it was %s.", changed.Name, changed.Value, changed.Was)
			if changed.Deletes != "" {
				text += " This deletes " + changed.Deletes + "."
			}
			fmt.Fprintln(cmd.OutOrStdout(), report.Safe(text))
			return nil
		})
	}
	return cmd
}

// addSettingFlags leaves 0 in s for each flag that is not given.
func addSettingFlags(f *pflag.FlagSet, s *control.Settings) {
	defaults := control.DefaultSettings()
	for _, setting := range control.AllSettings() {
		help := fmt.Sprintf("in a new cluster: %s (default %s)", setting.Help, setting.Format(*setting.In(&defaults)))
		f.Var(settingFlag{setting, setting.In(s)}, setting.Name, help)
	}
}

type settingFlag struct {
	control.Setting
	value *int64
}

func (f settingFlag) Type() string {
	if f.Choices != nil {
		return "choice"
	}
	if f.IsSize {
		return "size"
	}
	return "duration"
}

func (f settingFlag) String() string {
	if *f.value == 0 {
		return "0"
	}
	return f.Format(*f.value)
}

// Set takes a zero for the default, as the other numeric flags do.
func (f settingFlag) Set(text string) (err error) {
	*f.value = 0
	if text != "0" && text != "0s" {
		*f.value, err = f.Parse(text)
	}
	return err
}

// tellOverruledFlags prints which flags of the given nodes the cluster does not follow.
func tellOverruledFlags(ctx context.Context, out io.Writer, nodes []string) error {
	page := report.NewPage(report.Options{})
	for _, node := range nodes {
		c, err := client.New(client.Config{Nodes: []string{node}, OnlyNodes: true})
		if err != nil {
			return err
		}
		// The nodes are up, and each logs the same, so a missed answer is no failure.
		answer, _ := c.Settings(ctx)
		c.Close()
		page.OverruledFlags(&answer)
	}
	_, err := io.WriteString(out, page.String())
	return err
}

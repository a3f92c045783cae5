package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/tools/local"
)

func newDownCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "down --dir DIR",
		Short: `Stop a cluster that "up" started, and keep its data`,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			regions, err := readRegions(dir)
			if err == nil && len(regions) == 0 {
				return down(cmd.OutOrStdout(), dir)
			}
			for _, r := range regions {
				err = errors.Join(err, down(cmd.OutOrStdout(), filepath.Join(dir, r.Name)))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "directory of the nodes' files")
	_ = cmd.MarkFlagRequired("dir")
	return cmd
}

func down(out io.Writer, dir string) error {
	cluster, err := local.Open(local.Options{Dir: dir})
	if err != nil {
		return err
	}
	if !cluster.Exists() {
		return fmt.Errorf(`%s holds no cluster; give the --dir that "leasemap up" had`, dir)
	}
	stopped, err := cluster.Down()
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Stopped %d of %d nodes. The data stays in %s.\n", stopped, cluster.Nodes(), dir)
	return nil
}

package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/node/backup"
)

func newBackupCommand() *cobra.Command {
	var f clusterFlags
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running cluster's history and leases",
		Long: `Saves every final window, the late ledger's rows, the leases and the notices, as of
one final watermark. The cluster keeps working meanwhile. It needs the admin token.

FILE is replaced only once the whole backup has arrived and passed its checks.
Windows that are not yet final are left out, and so are raw flows.`,
		Example: "  leasemap backup monday.tar --to a.example:7400 --ca ca.pem --token @admin.token",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withCluster(&f, func(c *client.Client) error {
				return c.Backup(cmd.Context(), func(archive io.Reader) error {
					saved, err := backup.Save(args[0], archive)
					if err == nil {
						describeBackup(cmd, args[0], saved)
					}
					return err
				})
			})
		},
	}
	f.register(cmd)
	return cmd
}

func describeBackup(cmd *cobra.Command, file string, s backup.Summary) {
	windows := "the windows before " + s.FinalBefore.Format(time.RFC3339)
	if s.FinalBefore.Unix() == 0 {
		windows = "no windows, as none was final"
	}
	fmt.Fprintf(cmd.OutOrStdout(), "%s is whole: %.1f MB, with the leases as of %s and %s.\n",
		file, float64(s.Bytes)/1e6, s.TakenAt.Format(time.RFC3339), windows)
}

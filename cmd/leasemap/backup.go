package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/node/backup"
)

func newBackupCommand() *cobra.Command {
	var f clusterFlags
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a running cluster's history and leases",
		Long: `Saves every final window, the late ledger's rows, the leases and the notices, as of
one final watermark. The cluster keeps working meanwhile. It needs a backup or admin token.

FILE is replaced only once the whole backup has arrived and passed its checks.
Windows that are not yet final are left out, and so are raw flows.

With - for FILE, the backup goes to standard output as it arrives. It can't start over
there, so discard the output unless the exit status is 0.`,
		Example: "  leasemap backup monday.tar --to a.example:7400 --ca ca.pem --token @admin.token\n  leasemap backup - | zstd >monday.tar.zst",
		Args:    oneBackupFile,
		RunE: func(cmd *cobra.Command, args []string) error {
			if out, ok := cmd.OutOrStdout().(*os.File); ok && args[0] == "-" && term.IsTerminal(int(out.Fd())) {
				return errors.New("standard output is a terminal; send the backup to a pipe or a file")
			}
			return withCluster(&f, func(c *client.Client) error { return c.Backup(cmd.Context(), backupSaver(cmd, args[0])) })
		},
	}
	f.register(cmd)
	return cmd
}

func oneBackupFile(cmd *cobra.Command, args []string) error {
	if len(args) == 1 && strings.Contains(args[0], "://") {
		return errors.New("FILE can't be a URL; the program leasemap-backup takes backups to a bucket, and fetches them")
	}
	return cobra.ExactArgs(1)(cmd, args)
}

// backupSaver returns what stores each attempt at a download.
func backupSaver(cmd *cobra.Command, file string) func(io.Reader) error {
	var piped error // Why the archive on standard output broke off.
	return func(archive io.Reader) error {
		if file != "-" {
			saved, err := backup.Save(file, archive)
			if err == nil {
				describeBackup(cmd.OutOrStdout(), file, saved)
			}
			return err
		}
		if piped != nil {
			return fmt.Errorf("standard output has only part of a backup; discard it, and try again: %w", piped)
		}
		var saved backup.Summary
		if saved, piped = backup.Copy(cmd.OutOrStdout(), archive); piped == nil {
			describeBackup(cmd.ErrOrStderr(), "The backup", saved)
		}
		return piped
	}
}

func describeBackup(out io.Writer, file string, s backup.Summary) {
	windows := "the windows before " + s.FinalBefore.Format(time.RFC3339)
	if s.FinalBefore.Unix() == 0 {
		windows = "no windows, as none was final"
	}
	fmt.Fprintf(out, "%s is whole: %.1f MB, with the leases as of %s and %s.\n",
		file, float64(s.Bytes)/1e6, s.TakenAt.Format(time.RFC3339), windows)
}

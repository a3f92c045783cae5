package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/node"
	"github.com/leasemap/leasemap/internal/node/backup"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// restoredStartTimeout is how long a restored local cluster may take to be healthy.
const restoredStartTimeout = 2 * time.Minute

type restoreOptions struct {
	cmd     *cobra.Command
	archive *os.File
	backup  backup.Summary

	data, name string
	founders   []string
	local      local.Options
}

func newRestoreCommand() *cobra.Command {
	var o restoreOptions
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Make a new cluster from a backup",
		Long: `Makes a new cluster from a backup. It never changes a cluster that exists.

On real machines, run it on each of at least three with the same FILE and --founders,
and that machine's own --name and empty --data. Then start "leasemap serve" on each,
with that --name and --data. The cluster forms once all of them run. With --dir, it
restores and starts a cluster on this machine, as "leasemap up" would. With --check,
it only checks FILE.

With - for FILE, it reads standard input. A restore first copies a pipe's backup to $TMPDIR,
so that it is checked before anything is restored.`,
		Example: `  leasemap restore monday.tar --data /var/lib/leasemap --name a \
    --founders a=a.example:7500,b=b.example:7500,c=c.example:7500
  leasemap restore monday.tar --dir ./cluster`,
		Args: oneBackupFile,
	}
	f := cmd.Flags()
	f.StringVar(&o.data, "data", "", "this node's data directory")
	f.StringVar(&o.name, "name", "", "this node's name")
	f.StringSliceVar(&o.founders, "founders", nil, "every node of the new cluster, as `NAME=HOST:PORT` with its peer address, and then @ZONE if it has a --zone")
	f.StringVar(&o.local.Dir, "dir", "", "directory for a cluster on this machine")
	f.IntVar(&o.local.Nodes, "nodes", 0, fmt.Sprintf("with --dir: number of nodes (default %d)", local.MinNodes))
	f.IntVar(&o.local.Port, "port", 0, fmt.Sprintf("with --dir: HTTP port of node 0 (default %d)", local.DefaultPort))
	check := f.Bool("check", false, "check the backup, and restore nothing")
	settings := addNodeSettings(cmd)
	cmd.MarkFlagsOneRequired("data", "dir", "check")
	cmd.MarkFlagsMutuallyExclusive("data", "dir", "check")
	cmd.MarkFlagsRequiredTogether("data", "name", "founders")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		o.cmd, o.local.Settings = cmd, settings()
		if o.data != "" && len(o.local.Settings) > 0 {
			return fmt.Errorf("with --data, give the node's flags to %q", "leasemap serve")
		}
		name, in := "The backup", os.Stdin
		if args[0] != "-" {
			name = args[0]
			if in, err = os.Open(name); err != nil {
				return err
			}
			defer in.Close()
		}
		copied := io.Discard
		if o.archive = in; !*check && !isRegular(in) {
			if o.archive, err = os.CreateTemp("", "leasemap-restore-"); err != nil {
				return fmt.Errorf("a backup from a pipe needs room in $TMPDIR: %w", err)
			}
			defer o.archive.Close()
			copied, _ = o.archive, os.Remove(o.archive.Name()) // It lasts while it is open, so a kill leaves nothing.
		}
		if o.backup, err = backup.Copy(copied, in); err != nil {
			return fmt.Errorf("%s: %w", in.Name(), err)
		}
		switch describeBackup(cmd.OutOrStdout(), name, o.backup); {
		case *check:
			return nil
		case o.data != "":
			return o.restoreOne()
		}
		return o.restoreLocal()
	}
	return cmd
}

func isRegular(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && info.Mode().IsRegular()
}

func (o *restoreOptions) restoreOne() error {
	var founders []roster.Member
	for _, text := range o.founders {
		name, addr, _ := strings.Cut(text, "=")
		addr, zone, zoned := strings.Cut(addr, "@")
		if _, _, err := net.SplitHostPort(addr); err != nil || name == "" || zoned && zone == "" {
			return fmt.Errorf("--founders: %q is not NAME=HOST:PORT or NAME=HOST:PORT@ZONE", text)
		}
		founders = append(founders, roster.Member{Name: name, PeerAddr: addr, Zone: zone})
	}
	if err := o.fill(o.data, o.name, founders); err != nil {
		return err
	}
	fmt.Fprintf(o.cmd.OutOrStdout(), "%s is ready, with the backup's settings.\n", o.data)
	return nil
}

func (o *restoreOptions) restoreLocal() error {
	cluster, err := local.Open(o.local)
	if err != nil {
		return err
	}
	if cluster.Exists() {
		return fmt.Errorf("%s already holds a cluster; choose a new directory", o.local.Dir)
	}
	// The ports go into what is restored, so it would be too late to choose others afterwards.
	if err := cluster.CheckPorts(); err != nil {
		return err
	}
	founders := cluster.Members()
	for i, m := range founders {
		if err := o.fill(cluster.DataDir(i), m.Name, founders); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(o.cmd.Context(), restoredStartTimeout)
	defer cancel()
	if err := cluster.Up(ctx); err != nil {
		return err
	}
	fmt.Fprintf(o.cmd.OutOrStdout(), "%d nodes are up: %s\n", cluster.Nodes(), strings.Join(cluster.Addrs(), ","))
	return tellOverruledFlags(ctx, o.cmd.ErrOrStderr(), cluster.Addrs())
}

func (o *restoreOptions) fill(data, name string, founders []roster.Member) error {
	if _, err := o.archive.Seek(0, io.SeekStart); err != nil {
		return err
	}
	env, err := platform.Open(data, slog.New(slog.NewTextHandler(o.cmd.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn})))
	if err != nil {
		return err
	}
	defer env.Close()
	done := make(chan error, 1)
	node.Restore(env, node.Restoration{Backup: o.backup, Name: name, Founders: founders}, o.archive, func(err error) { done <- err })
	if err := <-done; err != nil {
		return fmt.Errorf("restore into %s: %w", data, err)
	}
	return nil
}

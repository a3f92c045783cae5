// Command leasemap-backup keeps a cluster's backups in object storage. It is a program of
// its own so that no node and no probe carries the S3 SDK.
package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/leasemap/leasemap/agent/internal/bucket"
	"github.com/leasemap/leasemap/agent/internal/cli"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/node/backup"
)

// version is set by the linker in a release.
var version string

func main() {
	root := &cobra.Command{
		Use:   "leasemap-backup",
		Short: "Keep a leasemap cluster's backups in object storage",
		Long: `Keeps a leasemap cluster's backups in S3, or in a store that has its API. URL is one of:

  s3://BUCKET/FOLDER?region=eu-west-1
  s3://BUCKET/FOLDER?region=us-east-1&endpoint=https://store.example&use_path_style=true

Keys come from where the AWS SDK finds them, such as $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY.`,
	}
	root.AddCommand(newScheduleCommand(), newTakeCommand(), newListCommand(), newFetchCommand())
	cli.Main(root, version)
}

// withBucket returns the action of a command whose first argument is a bucket's URL.
func withBucket(action func(*cobra.Command, *bucket.Bucket, []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		b, err := bucket.Open(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		defer b.Close()
		return action(cmd, b, args[1:])
	}
}

// onlyListedNodes is how the commands connect, since a backup token can't ask which other nodes there are.
var onlyListedNodes = client.Config{OnlyNodes: true}

func newScheduleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "schedule URL",
		Short: "Keep taking backups, and delete old ones",
		Long: `Takes a backup whenever the cluster's newest in the bucket is --every old, and retries
after a failure. Once it has read the new backup back whole, it deletes all but that
cluster's newest --keep. It needs a backup token.`,
		Args: cobra.ExactArgs(1),
	}
	var cluster cli.ClusterFlags
	cluster.Register(cmd)
	every := cmd.Flags().Duration("every", 6*time.Hour, "the time from one backup to the next")
	keep := cmd.Flags().Int("keep", 28, "how many of this cluster's backups to keep")
	address := cmd.Flags().String("metrics", "", "answer GET /metrics and /livez on this `HOST:PORT`")
	cmd.RunE = withBucket(func(cmd *cobra.Command, b *bucket.Bucket, _ []string) error {
		if *every < time.Second || *keep < 1 {
			return errors.New("--every must be at least 1s, and --keep at least 1")
		}
		c, err := cluster.Connect(onlyListedNodes)
		if err != nil {
			return err
		}
		defer c.Close()
		metrics := prometheus.NewRegistry()
		schedule := bucket.NewSchedule(b, c, *every, *keep, metrics)
		routes := http.NewServeMux()
		routes.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}))
		routes.HandleFunc("GET /livez", func(http.ResponseWriter, *http.Request) {})
		if *address != "" {
			if err := cli.Serve(cmd.Context(), *address, routes); err != nil {
				return fmt.Errorf("--metrics: %w", err)
			}
		}
		schedule.Run(cmd.Context())
		return nil
	})
	return cmd
}

func newTakeCommand() *cobra.Command {
	var cluster cli.ClusterFlags
	cmd := &cobra.Command{
		Use:   "take URL",
		Short: "Take one backup now, read it back, and print its name",
		Args:  cobra.ExactArgs(1),
		RunE: withBucket(func(cmd *cobra.Command, b *bucket.Bucket, _ []string) error {
			c, err := cluster.Connect(onlyListedNodes)
			if err != nil {
				return err
			}
			defer c.Close()
			taken, err := bucket.NewSchedule(b, c, 0, math.MaxInt, nil).Round(cmd.Context())
			if err == nil {
				fmt.Println(taken.Name)
			}
			return err
		}),
	}
	cluster.Register(cmd)
	return cmd
}

func newListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list URL",
		Short: "Print each backup's name and bytes, oldest first",
		Args:  cobra.ExactArgs(1),
		RunE: withBucket(func(cmd *cobra.Command, b *bucket.Bucket, _ []string) error {
			backups, err := b.List(cmd.Context())
			if err == nil && len(backups) == 0 {
				fmt.Fprintln(os.Stderr, "There are no backups in that folder.")
			}
			for _, found := range backups {
				fmt.Printf("%s\t%d\n", found.Name, found.Bytes)
			}
			return err
		}),
	}
}

func newFetchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "fetch URL NAME FILE",
		Short: `Download a backup, for "leasemap restore"`,
		Long: `Downloads a backup. FILE is replaced only once the whole backup has passed its checks.
With - for FILE, the backup goes to standard output.`,
		Example: `  leasemap-backup fetch "$url" "$name" - | leasemap restore - --dir ./cluster`,
		Args:    cobra.ExactArgs(3),
		RunE: withBucket(func(cmd *cobra.Command, b *bucket.Bucket, args []string) error {
			name, file := args[0], args[1]
			if file == "-" && term.IsTerminal(int(os.Stdout.Fd())) {
				return errors.New("standard output is a terminal; send the backup to a pipe or a file")
			}
			_, err := b.Read(cmd.Context(), name, func(archive io.Reader) (backup.Summary, error) {
				if file == "-" {
					return backup.Copy(os.Stdout, archive)
				}
				return backup.Save(file, archive)
			})
			return err
		}),
	}
}

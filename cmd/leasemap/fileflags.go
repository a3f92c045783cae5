package main

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"time"
	_ "time/tzdata" // --timezone must work where the system has no zone files.

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/leasemap/leasemap/internal/tools/accesslog"
	"github.com/leasemap/leasemap/internal/tools/records"
)

const fileFormatsHelp = `Files may come in any order, gzipped or not, and - is standard input. Each is one of:

  JSON Lines  flows, lease events or whole request bodies of the HTTP API
  CSV         time,src,dst[,failed]
              time,src_ip,src_port,dst_ip,dst_port[,failed]
              kind,time,address,workload,service,role[,port,backend,backend_port]
  Hubble      the output of "hubble observe -o jsonpb"

Any row may have network and local. A lease's address may be a prefix, and its row
may have end, source, until_released, name and node. An end closes only its own row's
lease, so renewals may come in any order.

A firewall's action or verdict, or Zeek's conn_state, may stand for failed. Rows of one
connection from several observers count once if one file has them all, with source ports
and a field such as exporter. Fields that have no effect are named in a note. A field that
would change a row's meaning is refused, such as a NAT's address that differs from the row's.

Case and punctuation in field names don't matter. CSV may have semicolons, tabs or | for
commas. Times may be in RFC 3339, in common log formats, or in Unix seconds down to nanoseconds.

With --format, each FILE is an access log, and --with gives the other files.`

// fileFlags are the flags of the commands that read files of flows and leases.
type fileFlags struct {
	// leaseScopes is set by the command, and not by a flag.
	leaseScopes bool

	zone, dateOrder, network        string
	format, address                 string
	local, with                     []string
	hubbleLeases, whole, unfiltered bool
}

func (f *fileFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.zone, "timezone", "", "the `ZONE` of times that name none: UTC, Local, Europe/Paris or +02:00")
	flags.StringVar(&f.dateOrder, "date-order", "", "the `ORDER` of dates such as 01/02/2027: dmy or mdy")
	flags.BoolVar(&f.hubbleLeases, "hubble-leases", false, "take leases from the pods, nodes, Services and DNS names in Hubble's events")
	flags.BoolVar(&f.unfiltered, "unfiltered", false, "the Hubble captures have all the events of every node, so a SYN with no answer has failed, and answers need not warn")
	flags.BoolVar(&f.whole, "whole", false, "CSV files whose last row has no line end were not cut short")
	flags.StringVar(&f.network, "network", "", "the network `NAME` of records that name none, for addresses inside --local")
	flags.StringSliceVar(&f.local, "local", nil, "the `RANGES` that belong to the network, such as 10.244.0.0/16, for records that give none")
	flags.StringVar(&f.format, "format", "", fmt.Sprintf("the files are access logs of this `PROXY`, one of %v", accesslog.Formats()))
	flags.StringVar(&f.address, "address", "", "with --format, the proxy's own `IP`, for lines that lack it or have a balancer's")
	flags.StringArrayVar(&f.with, "with", nil, "with --format, also read this `FILE` of leases or flows")
	cmd.Args = func(cmd *cobra.Command, paths []string) error {
		if len(paths) == 0 {
			return fmt.Errorf("%s needs one or more files, or - for standard input", cmd.Name())
		}
		return nil
	}
}

// load reads the files, and prints what was left out. A zero notAfter allows any time.
func (f *fileFlags) load(cmd *cobra.Command, paths []string, notAfter time.Time) (*records.Set, error) {
	opts := records.Options{HubbleLeases: f.hubbleLeases, Whole: f.whole, Unfiltered: f.unfiltered, NotAfter: notAfter, LeaseScopes: f.leaseScopes}
	if err := errors.Join(opts.SetTimes(f.zone, f.dateOrder), opts.SetScope(f.network, f.local), f.setLogs(&opts, paths)); err != nil {
		return nil, err
	}
	paths = slices.Concat(paths, f.with)
	bar := newProgressBar(cmd, "Reading", totalBytes(paths), progressbar.OptionShowBytes(true))
	opts.OnRead = func(n int) { _ = bar.Add(n) }
	set, err := records.Load(cmd.Context(), paths, cmd.InOrStdin(), opts)
	_ = bar.Finish()
	if err != nil {
		return nil, err
	}
	for _, note := range set.Notes() {
		cmd.PrintErrln("note:", note)
	}
	return set, nil
}

func (f *fileFlags) setLogs(opts *records.Options, paths []string) (err error) {
	if f.format == "" {
		if f.address != "" || len(f.with) > 0 {
			return errors.New("--address and --with need --format")
		}
		return nil
	}
	if f.address != "" {
		if opts.Middlebox, err = netip.ParseAddr(f.address); err != nil {
			return fmt.Errorf("--address %q is not an IP address", f.address)
		}
	}
	opts.Logs, opts.LogFormat = paths, accesslog.Format(f.format)
	return opts.LogFormat.Check()
}

// totalBytes returns the size of the files, or -1 if one of them has none.
func totalBytes(paths []string) int64 {
	var total int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() {
			return -1
		}
		total += info.Size()
	}
	return total
}

// newProgressBar returns a bar that shows only on a terminal, and clears itself.
func newProgressBar(cmd *cobra.Command, doing string, total int64, opts ...progressbar.Option) *progressbar.ProgressBar {
	to := io.Discard
	if f, ok := cmd.ErrOrStderr().(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		to = f
	}
	return progressbar.NewOptions64(total, append(opts, progressbar.OptionSetWriter(to), progressbar.OptionSetDescription(doing),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish(), progressbar.OptionSetSpinnerChangeInterval(0))...)
}

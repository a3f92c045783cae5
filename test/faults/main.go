// Faults checks leasemap's promises from outside. It plays a small fleet through the JSON API
// while nodes fail, records all that its clients send and get back, and checks the record
// against its own recomputation. README.md says how to run it.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/leasemap/leasemap/internal/tools/impair"
)

// options are the flags.
type options struct {
	plan
	recordFile, check, told string
	to, ca, token           string
	duration, patience      time.Duration

	binary, dir, serveFlags string
	isolate, aim, atControl bool
	faultNames              string
	shortest, longest       time.Duration
	loneSilence             time.Duration
	load, size              int
	leastRefusals           int64
	untilFinalOutage        bool
}

var errBroken = errors.New("promises were broken")

func main() {
	var o options
	flag.StringVar(&o.recordFile, "record", "record.jsonl.gz", "file to write the record to")
	flag.StringVar(&o.check, "check", "", "only check this record")
	flag.StringVar(&o.told, "told", "", "with -check: a file of the faults that were injected from outside")
	flag.BoolVar(&o.Timed, "timed", false, "with -to: measure the waits, for -told")
	flag.StringVar(&o.to, "to", "", "use this running cluster, HOST:PORT,..., and inject no faults")
	flag.StringVar(&o.ca, "ca", "", "with -to: the CA certificate's file")
	flag.StringVar(&o.token, "token", "", "with -to: the admin token, or @FILE")
	flag.BoolVar(&o.Shared, "shared", false, "with -to: others send to the cluster too")
	flag.BoolVar(&o.Heavy, "heavy", false, "keep one node overloaded by 800,000 flows a second or more, so that slots keep moving; for up to five nodes")
	flag.DurationVar(&o.duration, "duration", time.Minute, "how long to send; at most 3h")
	flag.DurationVar(&o.patience, "patience", 10*time.Minute, "how long the cluster may take to recover")
	flag.DurationVar(&o.Slack, "slack", 100*time.Second, "the cluster's --slack")
	flag.DurationVar(&o.CloseDelay, "close-delay", 30*time.Second, "the cluster's --close-delay")
	flag.DurationVar(&o.Silence, "silence", time.Hour, "the cluster's --mass-silence")
	flag.DurationVar(&o.loneSilence, "lone-silence", defaultLoneSilence, "the cluster's --silence, unless -silence is shorter")
	flag.DurationVar(&o.PassOver, "pass-over", 0, "the cluster's --pass-over; with it lease sources state scopes, and faults may begin with parked: or returning:")
	flag.DurationVar(&o.ClockError, "clock-error", 50*time.Millisecond, "how far this machine's clock may be from the cluster's")
	flag.StringVar(&o.binary, "leasemap", "leasemap", "the program to start nodes with")
	flag.StringVar(&o.dir, "dir", "faults-run", "new directory for the nodes' disks and logs")
	flag.StringVar(&o.serveFlags, "serve", "", "more flags for leasemap serve")
	flag.BoolVar(&o.isolate, "isolate", false, "give each node its own network and disk, for partitions and disk faults; needs root on Linux")
	flag.StringVar(&o.faultNames, "faults", "", "faults to inject, with commas between (default: all short ones)")
	flag.BoolVar(&o.aim, "aim", true, "time half of the faults to the closing of a window")
	flag.BoolVar(&o.atControl, "at-control", false, "aim the faults that have a rule on waits at the control leader")
	flag.DurationVar(&o.shortest, "shortest", 2*time.Second, "the shortest that a fault lasts")
	flag.DurationVar(&o.longest, "longest", 12*time.Second, "the longest that a fault lasts")
	flag.IntVar(&o.size, "nodes", founders, "nodes to start with")
	flag.IntVar(&o.Regions, "regions", 0, "regions to start with, each a cluster; -faults then names those of regions")
	flag.IntVar(&o.Streamed, "streamed", 20_000, "flows a second to send through the Go client, each of them checked")
	flag.IntVar(&o.load, "load", 0, "flows a second to add with leasemap simulate")
	flag.Parse()
	if err := run(o); err != nil {
		fmt.Fprintln(os.Stderr, "faults:", err)
		os.Exit(1)
	}
}

func run(o options) error {
	if o.check == "" {
		if err := play(o); err != nil {
			return err
		}
		o.check = o.recordFile
	}
	entries, err := readRecord(o.check)
	if err != nil {
		return err
	}
	if o.told != "" {
		remarks, err := readTold(o.told)
		if err != nil {
			return err
		}
		entries = append(entries, remarks...)
	}
	r := check(entries)
	r.print(os.Stdout)
	if len(r.breaches) > 0 {
		return errBroken
	}
	return nil
}

func play(o options) error {
	if o.to != "" {
		return playRemote(o)
	}
	if o.Regions > 0 {
		return playRegions(o)
	}
	if o.isolate {
		if err := impair.Isolate(); err != nil {
			return err
		}
	}
	return playLocal(o)
}

func playRemote(o options) error {
	record, err := newRecorder(o.recordFile)
	if err != nil {
		return err
	}
	c, err := newCaller(strings.Split(o.to, ","), o.ca, o.token, record)
	if err != nil {
		return err
	}
	newWorkload(o.plan, c).play(o.patience, func() {
		fmt.Println(stamp(now()), "sending")
		time.Sleep(o.duration)
		fmt.Println(stamp(now()), "waiting for the last windows to be final")
	})
	return record.close()
}

// newWorkload begins the record. The run starts with a window of its own.
func newWorkload(p plan, c *caller) *workload {
	if p.Prefix == "" { // Regions share theirs.
		p.Version, p.Number = recordVersion, (p.Number+1+rand.IntN(1<<12-1))%(1<<12)
		p.Prefix = fmt.Sprintf("f%03x-", p.Number)
	}
	p.Start = windowOf(now().Add(2 * time.Second)).Add(windowLength)
	c.record.add(entry{Sent: now(), Plan: &p})
	return &workload{plan: p, caller: c, fleet: &fleet{plan: p}}
}

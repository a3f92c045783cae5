package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/serve/access"
	"github.com/leasemap/leasemap/internal/tools/bench"
	"github.com/leasemap/leasemap/internal/tools/fleet"
)

const benchHelp = `Starts a cluster, plays the Kestrel fleet into it with readers beside it, and checks
every final window against what the fleet really did. It fails if one differs. Then
it stops the cluster and deletes its data. A run takes its duration and about a minute,
and the three copies need up to 45 bytes of disk for each flow that they still hold.

It prints flows per server CPU-second (all nodes, from the kernel's accounting),
memory, disk bytes a flow, and waits. Waits run from the scheduled send, so refusals
count. A redeploy runs from 20 s to 80 s, and its last leases arrive at 170 s. That
repeats every 5 minutes. By default the figures cover one whole cycle, from 110 s, when
windows have begun to settle. "--warmup 110s --duration 215s" covers the
costliest third of it.

Shapes, each the Kestrel fleet but for this:
  clusters      8 networks, 10,000 outside ranges, and 2% of flows fail
  jobs          1,000 addresses change hands 3 times a second, under a fifth of the flows
  strangers     a third of the flows have an end that is never leased and rarely
                seen twice, half of them IPv6
  churn         containers live 5 minutes, every lease is 85 to 90 s late, and
                edges have equal traffic and last 2 minutes
  drawn         all of these traits and more, drawn from --seed; the fleet is printed
  uniform       every edge has the same traffic
  ipv6          every address is IPv6
  addresses10x  3.5 million containers
  json          probes send JSON

Scenarios:
  steady       the Kestrel load
  hot-key      40% of flows go to one address, then one pair, moving every 20 s;
               one probe sends a fifth of all flows
  memory       every lease is 85 to 90 s late; add --cgroup to cap each node's memory
  corrections  90 s of a redeploy's leases land at once, the gateway's among them
  new-callers  up to 300 real callers begin among a redeploy's ghosts, from 70 s to 100 s,
               and the report grades the labels likely real and likely ghost;
               with --replay, everything is sent at once and an hour late
  gateway      the same, and the gateway is the first to be redeployed
  overload     refused batches are given up, so the offered --rate stays

With --lease-outage the fleet has at least 290 lease events a second, and their sources
are down at first. The duration and the figures begin with their return. With --silent
the other --schedulers go on, and the figures cover the outage too: the share of flows
that is parked, their disk, and how soon new callers elsewhere are confirmed.

--surge and --cut-off leave the probes with backlogs. The report then gives the rate during
the upset, when the backlogs were in, and the wait for new edges from 5 s after it.

--pages ask the web map's own questions at its pace. The run fails unless 99.9% of those
about callers are answered in 1 s and 99% of blast radii in 2 s, or if an answer confirms
a false caller or is over 5 s old without saying so. Other flags override --bad-day's.

Faults, with --fault:
  kill, pause                         one node is away
  restart                             one node is gone, and 20 s later another restarts
  cpu-5, cpu-25                       it runs for so many percent of the time
  disk-10mib, disk-10iops, disk-hung  its disk is slow
  delay, loss                         it sends 700 ms late, or loses 5% of its packets
  link, link-in, link-out             its link to the next node is cut, both ways or one
  outside                             you inject one, with --to

Faults of the disk and the network need root on Linux. The run fails if, during the fault,
new edges take over 2 s at p99 or 5 s at worst (10 s around a restart), corrections take
over 10 s at p99, or finality stops. Only the worst counts for kill and pause.

With --to it uses a running cluster that nothing else feeds, and an admin token. To
generate from n machines, give each the same flags and --start, and its own --part.
Each prints one line, and "leasemap bench verify" makes the report from those.`

type benchFlags struct {
	zones        int
	cluster      targetFlags
	load         loadFlags
	options      bench.Options
	settings     func() map[string]string
	scenario     string
	upset        fleet.Upset
	warmup       time.Duration
	memoryCapMiB int64
	asJSON       bool
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under a simulated fleet, and check its final windows",
		Long:  benchHelp + fleetHelp,
		Example: "  leasemap bench --rate 5000000\n  leasemap bench --scenario corrections\n" +
			"  leasemap bench --duration 5m --fault kill --fault-at 2m --fault-until 3m",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	f.cluster.register(cmd)
	f.cluster.registerRegions(cmd.Flags())
	cmd.Flag("to").Usage, cmd.Flag("to").DefValue = "use the running cluster with nodes at these `HOST:PORT`s", "[]"
	f.load.register(cmd, 1_000_000, 3*time.Minute)
	cmd.Flag("duration").DefValue += ", or " + bench.WholeCycle.String() + " for the steady load with no fault or upset"
	flags, rig := cmd.Flags(), &f.options.Local
	flags.DurationVar(&f.warmup, "warmup", 0, "how much of the start to leave out of the figures (default 1m50s of a whole cycle; otherwise 20s, or a quarter of a short run)")
	flags.DurationVar(&f.options.Lap, "lap", 0, "also report the waits for each stretch of this length after the warm-up")
	flags.IntVar(&f.zones, "zones", 0, "spread the nodes and the probes over `N` zones, zone-0 and on, and count the bytes between those")
	flags.IntVar(&f.options.Queries, "queries", 200, "queries a second, for the callers of a service over 5 minutes")
	flags.DurationVar(&f.options.HeavyFrom, "heavy-from", 0, "from so far into the run, also time blast radius, changes and every other kind of question")
	flags.StringVar(&f.scenario, "scenario", "steady", "steady, hot-key, memory, corrections, new-callers, gateway or overload")
	flags.BoolVar(&f.options.Replay, "replay", false, "play the new-callers scenario as a replay of old data")
	flags.StringVar(&f.options.ProfileDir, "profiles", "", "save each node's CPU and heap profiles in `DIR`, and report ns a flow by stage")
	flags.BoolVar(&f.asJSON, "json", false, "print the report as JSON")
	registerRig(flags, rig)
	registerCrowd(flags, &f.options.Crowd)
	flags.StringVar(&rig.Cgroup, "cgroup", "", "cap each node's memory in a new cgroup inside this cgroup `DIR`")
	flags.Int64Var(&f.memoryCapMiB, "memory-cap", 4096, "the cap with --cgroup, in `MiB`, page cache included")
	flags.StringVar(&rig.Fault.Kind, "fault", "", "inject a fault of this `KIND`")
	flags.DurationVar(&rig.Fault.Flap, "fault-flap", 0, "let a slow node's or a link's fault come and go, for this long each time")
	flags.StringVar(&rig.Fault.Aim, "fault-node", "1", "the node that fails: its number, \"control\" for the control leader, or \"busy\" for another that leads a shard and a log")
	flags.DurationVar(&rig.Fault.At, "fault-at", 0, "when it fails (default: a third of the way)")
	flags.DurationVar(&rig.Fault.Until, "fault-until", 0, "when it comes back (default: two thirds of the way)")
	flags.IntVar(&f.upset.Times, "surge", 0, "have the probes send `N` times their rate for a while, and keep what is not taken")
	flags.BoolVar(&f.upset.Cut, "cut-off", false, "have the probes send nothing for a while, and keep their batches")
	flags.DurationVar(&f.upset.From, "upset-at", 0, "when the surge or the cut begins (default: a third of the way)")
	flags.DurationVar(&f.upset.Until, "upset-until", 0, "when it ends (default: two thirds of the way)")
	f.settings = addNodeSettings(cmd)
	cmd.AddCommand(newBenchVerifyCommand(), newBenchReplayCommand(), newBenchStrainCommand(), &cobra.Command{
		Use: "probes", Short: "Play the job on standard input; bench runs this itself", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return bench.PlayJob(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
	return cmd
}

// complete fills in the options that no flag sets directly.
func (f *benchFlags) complete(cmd *cobra.Command) (err error) {
	if err := stageBadDay(cmd.Flags()); err != nil {
		return err
	}
	o := &f.options
	if o.Plan, err = f.load.plan(); err != nil {
		return err
	}
	o.Plan.Zones, o.Plan.Warmup = f.zones, min(fleet.FirstRedeploy, o.Plan.Duration/4).Truncate(time.Second)
	calm := f.scenario == "steady" && o.Local.Fault.Kind == "" && f.load.outage.Length == 0 && f.upset == fleet.Upset{}
	if i := o.Plan.Shape.Incident; i.Kind != "" {
		o.Plan.Warmup = min(bench.SettledWarmup, i.At).Truncate(time.Second)
	} else if calm && !cmd.Flags().Changed("duration") {
		o.Plan.Warmup, o.Plan.Duration = bench.SettledWarmup, bench.WholeCycle
	}
	if cmd.Flags().Changed("warmup") {
		o.Plan.Warmup = f.warmup
	}
	if f.load.outage.Length != 0 {
		bench.StageOutage(o.Plan, f.load.outage)
	}
	if cmd.Flags().Changed("to") || f.cluster.regionTo != nil {
		o.Target, err = f.cluster.target()
		if err = cmp.Or(f.cluster.checkShape(&o.Plan.Shape), err); err != nil {
			return err
		}
	}
	o.Part, o.Log, o.Target.Transport = f.load.part, cmd.ErrOrStderr(), client.Transport(f.load.transport)
	o.Local.Settings, o.Local.MemoryCap = f.settings(), f.memoryCapMiB<<20
	fault := &o.Local.Fault
	fault.At, fault.Until = cmp.Or(fault.At, o.Plan.Duration/3), cmp.Or(fault.Until, 2*o.Plan.Duration/3)
	if u := f.upset; u != (fleet.Upset{}) {
		u.From, u.Until = cmp.Or(u.From, o.Plan.Duration/3), cmp.Or(u.Until, 2*o.Plan.Duration/3)
		o.Plan.Upset = u
	}
	self, err := os.Executable()
	o.ProbeCommand = []string{self, "bench", "probes"}
	return cmp.Or(err, bench.Stage(o.Plan, f.scenario))
}

func (f *benchFlags) run(cmd *cobra.Command) error {
	if err := f.complete(cmd); err != nil {
		return err
	}
	if cmd.Flags().Changed("part") && f.options.Target.Nodes != nil {
		result, err := bench.RunPart(cmd.Context(), f.options)
		if err != nil {
			return err
		}
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	report, err := bench.Run(cmd.Context(), f.options)
	if report == nil {
		return err
	}
	return errors.Join(printBenchReport(cmd, report, f.asJSON), err)
}

func newBenchVerifyCommand() *cobra.Command {
	var (
		cluster targetFlags
		asJSON  bool
	)
	cmd := &cobra.Command{
		Use:     "verify --to HOST:PORT,... < RESULTS",
		Short:   "Add up the parts of a run, check the cluster against them, and print the report",
		Example: "  cat part-*.json | leasemap bench verify --to 10.0.0.1:7400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			target, err := cluster.target()
			if err != nil {
				return err
			}
			results, err := bench.ReadResults(cmd.InOrStdin())
			if err != nil {
				return err
			}
			report, err := bench.Verify(cmd.Context(), target, results, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return printBenchReport(cmd, report, asJSON)
		},
	}
	cluster.register(cmd)
	cluster.registerRegions(cmd.Flags())
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}

func benchTarget(f *clusterFlags) (_ bench.Target, err error) {
	config := f.config()
	if config.TokenFile != "" {
		config.Token, err = access.ReadToken(config.TokenFile)
	}
	return bench.Target{Nodes: config.Nodes, Token: config.Token, CA: config.CAFile}, err
}

func printBenchReport(cmd *cobra.Command, report *bench.Report, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), report)
	}
	if !report.Exact {
		return errors.New("the final windows differ from the truth, or could not be read")
	}
	if len(report.TooSlow) > 0 {
		return errors.New("the waits during the fault were too long")
	}
	if len(report.Missed) > 0 {
		return errors.New("the fleet's answers missed a goal")
	}
	return err
}

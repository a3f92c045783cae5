package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// playLocal starts a cluster in an empty directory, and injects faults while the workload runs.
func playLocal(o options) (err error) {
	if err := os.Mkdir(o.dir, 0o755); err != nil {
		return err
	}
	record, err := newRecorder(o.recordFile)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, record.close()) }()
	o.Scanned = o.has("scan")
	o.Timed = slices.ContainsFunc(strings.Split(o.faultNames, ","), isTimed)
	o.Shared, o.Fresh = o.load > 0 || o.Scanned || o.has(memoryFault), true
	c, err := newCluster(o, record)
	if err != nil {
		return err
	}
	defer c.close()
	t := &trial{cluster: c, work: newWorkload(o.plan, c.caller), log: record}
	chosen, err := t.chosenFaults()
	if err != nil {
		return err
	}
	if err := t.found(); err != nil {
		return err
	}
	if !c.awaitHealth() {
		return nil
	}
	if o.has(stopFault) {
		t.leaseThePast()
	}
	loading, stopLoad := context.WithCancel(context.Background())
	defer stopLoad()
	finished := t.work.play(o.patience, func() {
		warmUp := 3 * time.Second
		if o.Timed {
			warmUp += o.Slack + 2*windowLength // Windows are becoming final, and the load is up.
			o.duration += warmUp
		}
		end := time.Now().Add(o.duration)
		if o.load > 0 {
			go t.simulate(loading, o.duration)
		}
		time.Sleep(warmUp)
		t.torment(chosen, end)
		t.endSilences()
		t.work.awaitRefusals(o.leastRefusals, o.patience)
		if o.untilFinalOutage {
			t.work.awaitFinalOutage(o.patience)
		}
	})
	if finished && (o.Shared || t.exportLeases()) {
		sequel := t.beginSequel()
		t.takeBackup(true)
		if t.restoreAll() {
			sequel.play()
		}
	}
	return nil
}

// torment goes through the faults once, and on in random order until end.
func (t *trial) torment(chosen []fault, end time.Time) {
	for round := 0; ; round++ {
		for _, f := range chosen {
			if round > 0 && time.Now().After(end) {
				return
			}
			if t.strike(f); !t.awaitHealth() {
				return
			}
			time.Sleep(rand.N(t.longest/2+1) % windowLength)
		}
		rand.Shuffle(len(chosen), func(i, j int) { chosen[i], chosen[j] = chosen[j], chosen[i] })
	}
}

func (t *trial) usable(all []fault) []fault {
	return slices.DeleteFunc(slices.Clone(all), func(f fault) bool { return f.isolate && !t.isolate })
}

// named gives those of some short faults that this run can inject.
func (t *trial) named(names ...string) []fault {
	return slices.DeleteFunc(t.usable(faults), func(f fault) bool { return !slices.Contains(names, f.name) })
}

func (t *trial) chosenFaults() ([]fault, error) {
	if t.faultNames == "" {
		return t.usable(faults), nil
	}
	var chosen []fault
	known := t.usable(slices.Concat(faults, longFaults, timedFaults()))
	for name := range strings.SplitSeq(t.faultNames, ",") {
		i := slices.IndexFunc(known, func(f fault) bool { return f.name == plainName(name) })
		if i < 0 {
			return nil, fmt.Errorf("fault %q is unknown, or needs -isolate", name)
		}
		if strings.HasPrefix(known[i].name, "move-") && !t.Heavy {
			return nil, fmt.Errorf("fault %q needs -heavy", name)
		}
		switch f := known[i]; {
		case f.name == name:
			chosen = append(chosen, f)
		case !t.scoped() || isTimed(f.name):
			return nil, fmt.Errorf("fault %q needs -pass-over, and may have no rule on waits", name)
		default:
			chosen = append(chosen, inSilence(name, f))
		}
	}
	return chosen, nil
}

func (t *trial) found() error {
	if said, err := t.client(context.Background(), "init").CombinedOutput(); err != nil {
		return fmt.Errorf("found the cluster: %w: %s", err, said)
	}
	return nil
}

// client prepares a command that talks to the cluster.
func (t *trial) client(ctx context.Context, args ...string) *exec.Cmd {
	return t.clientOf(ctx, t.allNodes(), args...)
}

// command runs one until it succeeds, and returns what it printed.
func (t *trial) command(args ...string) (text string, ok bool) {
	ok = t.await(strings.Join(args[:2], " "), func() (bool, string) {
		var complaint strings.Builder
		command := t.client(context.Background(), args...)
		command.Stderr = &complaint
		out, err := command.Output()
		text = string(out)
		return err == nil, complaint.String()
	})
	return text, ok
}

// exportLeases records those that the cluster went by.
func (t *trial) exportLeases() bool {
	text, ok := t.command("leases", "export", "--since", "4h")
	t.log.add(entry{Sent: now(), Tiding: &tiding{Kind: eraExported, Text: text}})
	return ok
}

func (t *trial) clientOf(ctx context.Context, nodes []string, args ...string) *exec.Cmd {
	args = append(args, "--to", strings.Join(nodes, ","))
	if t.isolate {
		args = append(args, "--ca", t.ca, "--token", t.options.token)
	}
	return exec.CommandContext(ctx, t.binary, args...)
}

// simulate adds the product's own simulated fleet as load. Its names and addresses are not ours.
func (t *trial) simulate(ctx context.Context, duration time.Duration) {
	log, err := os.Create(filepath.Join(t.dir, "simulate.log"))
	must(err)
	defer log.Close()
	command := t.client(ctx, "simulate", "--rate", strconv.Itoa(t.load), "--batch", "2000",
		"--duration", duration.String(), "--progress", "stated", "--scale", "0.1")
	command.Stdout, command.Stderr = log, log
	if err := command.Run(); err != nil && ctx.Err() == nil {
		t.log.fault("simulate ended with %v", err)
	}
}

package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasemap/leasemap/internal/tools/fleet"
	"github.com/leasemap/leasemap/internal/tools/local"
)

// generatorGrace is how long an interrupted generator gets to end its sources.
const generatorGrace = 5 * time.Second

// A job is what a generator process reads from its input.
type job struct {
	Plan   *fleet.Plan
	Part   fleet.Part
	Target Target
}

// PlayJob is a generator process: it reads a job, plays it, and writes its tally.
func PlayJob(ctx context.Context, in io.Reader, out io.Writer) error {
	j := job{Plan: &fleet.Plan{}, Part: fleet.Whole}
	if err := json.NewDecoder(in).Decode(&j); err != nil {
		return fmt.Errorf("read the job: %w", err)
	}
	if err := j.Plan.Check(); err != nil {
		return err
	}
	world, err := fleet.NewWorld(j.Plan.Shape)
	if err != nil {
		return err
	}
	var crossed atomic.Int64
	var clients panel
	if j.Plan.Zones > 0 {
		clients, err = j.Target.zoneClients(ctx, j.Plan.Zones, &crossed)
	} else {
		clients, err = j.Target.clients()
	}
	if err != nil {
		return err
	}
	defer clients.close()
	fleet.LimitThreads(j.Plan, j.Part, j.Target.Transport)
	probes := fleet.NewProbes(world, j.Plan, clients...)
	if err := probes.Play(ctx, j.Part); err != nil {
		return err
	}
	tally := probes.Tally()
	tally.ZoneBytes = crossed.Load()
	return json.NewEncoder(out).Encode(tally)
}

// generate plays the run's probes in child processes, and adds up their tallies.
func (r *run) generate(ctx context.Context) error {
	parts := r.Part.Split(1 + (r.Plan.Sources()-1)/r.Part.Of/fleet.SourcesPerProcess)
	tallies := make([]fleet.Tally, len(parts))
	children, ctx := errgroup.WithContext(ctx)
	for i, part := range parts {
		children.Go(func() error {
			if err := r.runGenerator(ctx, part, &tallies[i]); err != nil {
				return fmt.Errorf("generator %v: %w", part, err)
			}
			return nil
		})
	}
	err := children.Wait()
	for _, tally := range tallies {
		r.tally.Add(tally)
	}
	return err
}

func (r *run) runGenerator(ctx context.Context, part fleet.Part, tally *fleet.Tally) error {
	input, err := json.Marshal(job{r.Plan, part, r.Target})
	if err != nil {
		return err
	}
	child := exec.CommandContext(ctx, r.ProbeCommand[0], r.ProbeCommand[1:]...)
	var complaint bytes.Buffer
	child.Stdin, child.Stderr, child.SysProcAttr = bytes.NewReader(input), &complaint, local.Background(true)
	child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, generatorGrace
	output, err := child.Output()
	if err != nil {
		return fmt.Errorf("%w: %.2000s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return json.Unmarshal(output, tally)
}

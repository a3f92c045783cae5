package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2/maybe"

	"github.com/leasemap/leasemap/agent/internal/kube"
	"github.com/leasemap/leasemap/agent/internal/ledger"
	"github.com/leasemap/leasemap/client"
	"github.com/leasemap/leasemap/internal/base/wait"
)

// spoolDir is where, in a probe's directory, flows wait.
const spoolDir = "spool"

const nodeAddressVariable = "LEASEMAP_NODE_ADDRESS"

// sourceName returns the probe's source name. Machines in two fleets may have one name, so
// without --cluster or the machine's address it ends in a random suffix, which is kept in the directory.
func (o *probeOptions) sourceName() (string, error) {
	if name := cmp.Or(o.name, kube.ProbeSource(o.cluster, o.node, os.Getenv(nodeAddressVariable))); name != "" {
		return name, nil
	}
	suffix, err := nameSuffix(o.dir)
	return "probe-" + o.node + suffix, err
}

func nameSuffix(dir string) (string, error) {
	file := filepath.Join(dir, "name-suffix")
	kept, err := os.ReadFile(file)
	if !errors.Is(err, fs.ErrNotExist) {
		return strings.TrimSpace(string(kept)), err
	}
	if _, err := os.Stat(filepath.Join(dir, spoolDir)); err == nil {
		return "", nil // The cluster already knows this probe by its plain name.
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	suffix := "-" + strings.ToLower(rand.Text()[:6])
	return suffix, maybe.WriteFile(file, []byte(suffix+"\n"), 0o600)
}

// endFormerName follows the start of a run, which may be the first with another --cluster. Until the lease source has that setting
// too, it announces the run under the former name, which nothing else would ever report as. So that name gets an empty run.
func (o *probeOptions) endFormerName(ctx context.Context, c *client.Client, sender *client.Probe, since time.Time) error {
	file, address := filepath.Join(o.dir, "cluster"), os.Getenv(nodeAddressVariable)
	if o.name != "" || address == "" { // It is no pod's, as far as announcements go.
		return nil
	}
	record := func() error { return maybe.WriteFile(file, []byte(o.cluster+"\n"), 0o600) }
	kept, err := os.ReadFile(file)
	cluster := strings.TrimSuffix(string(kept), "\n")
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return record()
	case err != nil || cluster == o.cluster:
		return err
	case !wait.For(ctx, 2*ledger.Rounding): // The run must reach its announced time, which is rounded up.
		return ctx.Err()
	}
	if err := sender.Flush(ctx); err != nil { // The spool may have batches of the former name.
		return err
	}
	if err := sendEmptyRun(ctx, c, kube.ProbeSource(cluster, o.node, address), since, time.Now()); err != nil {
		return err
	}
	return record()
}

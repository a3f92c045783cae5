package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2/maybe"

	"github.com/leasemap/leasemap/agent/internal/kube"
)

// spoolDir is where, in a probe's directory, flows wait.
const spoolDir = "spool"

// sourceName returns the probe's source name. Machines in two fleets may have one name, so
// without --cluster or the machine's address it ends in a random suffix, which is kept in the directory.
func (o *probeOptions) sourceName() (string, error) {
	if name := cmp.Or(o.name, kube.ProbeSource(o.cluster, o.node, os.Getenv("LEASEMAP_NODE_ADDRESS"))); name != "" {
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

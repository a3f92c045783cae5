package local

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const (
	layoutFile    = "cluster.json"
	layoutVersion = 1
)

// A layout is what a cluster's directory remembers between runs.
type layout struct {
	Version int `json:"version"`
	Nodes   int `json:"nodes"`
	Port    int `json:"port"`
	// Founders is how many nodes create the cluster. It is zero once they have.
	Founders int               `json:"founders,omitempty"`
	Settings map[string]string `json:"settings,omitempty"`
}

func readLayout(dir string) (layout, error) {
	l := layout{Version: layoutVersion, Settings: map[string]string{}}
	path := filepath.Join(dir, layoutFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return l, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &l)
	}
	if err != nil {
		return l, fmt.Errorf("read %s: %w", path, err)
	}
	if l.Version != layoutVersion {
		return l, fmt.Errorf("%s has version %d, and this program reads version %d", path, l.Version, layoutVersion)
	}
	return l, nil
}

func (l *layout) update(o Options) error {
	if o.Nodes != 0 && (o.Nodes < MinNodes || o.Nodes > maxNodes) {
		return fmt.Errorf("a local cluster has %d to %d nodes, not %d: every batch is saved on two, even with one down",
			MinNodes, maxNodes, o.Nodes)
	}
	if l.Port != 0 && o.Port != 0 && o.Port != l.Port {
		return fmt.Errorf("the cluster in %s was created on port %d and can't move to %d", o.Dir, l.Port, o.Port)
	}
	l.Nodes = max(l.Nodes, o.Nodes, MinNodes)
	l.Port = cmp.Or(l.Port, o.Port, DefaultPort)
	if highest := math.MaxUint16 - maxNodes - l.Nodes + 1; l.Port < 1 || l.Port > highest {
		return fmt.Errorf("port %d is not between 1 and %d", l.Port, highest)
	}
	settings := map[string]string{}
	maps.Copy(settings, l.Settings)
	maps.Copy(settings, o.Settings)
	l.Settings = settings
	return nil
}

func (l *layout) write(dir string) error {
	data, err := json.MarshalIndent(l, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, layoutFile), append(data, '\n'), 0o644)
}

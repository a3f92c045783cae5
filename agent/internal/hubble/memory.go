package hubble

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/leasemap/leasemap/agent/internal/spool"
	"github.com/leasemap/leasemap/internal/tools/records"
)

const memorySuffix = ".memory"

// A checkpoint names the memory that goes with a spooled batch.
type checkpoint struct {
	spool.Checkpoint
	// The memory is in the files from First to Last. The first has all that the reducer held, and each other what it gained.
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// Unsent says that the memory marks flows as sent that are in later batches. A crash before those are spooled loses them.
	Unsent bool `json:"unsent,omitempty"`
}

// A memory keeps the reducer and the nodes' progress on disk. It is apart from the steps, which pile up while the map is away.
//
// Invariant: a file is on disk before the step that names it, and stays until a step no longer does.
type memory struct {
	dir string
	// whole is the size of the first file, and gained that of the others together. Both are 0 until this process has written a first.
	whole, gained int64
}

func (m *memory) path(n uint64) string {
	return filepath.Join(m.dir, fmt.Sprintf("%016x", n)+memorySuffix)
}

func (m *memory) load(at checkpoint) (reducer records.Reducer, nodes map[string]*node, _ error) {
	nodes = map[string]*node{}
	for n := max(at.First, 1); n <= at.Last; n++ {
		data, _, err := spool.ReadFile(m.path(n))
		if err == nil {
			line, held, _ := bytes.Cut(data, []byte("\n"))
			clear(nodes)
			err = errors.Join(json.Unmarshal(line, &nodes), reducer.Load(held))
		}
		if err != nil {
			return records.Reducer{}, map[string]*node{}, err
		}
	}
	return reducer, nodes, nil
}

// save writes the next file, and names it in at. Nodes is their progress, as JSON.
func (m *memory) save(at *checkpoint, reducer *records.Reducer, nodes []byte) error {
	all := m.gained >= 2*m.whole
	held, err := reducer.Save(all)
	if err != nil {
		return err
	}
	at.Last++
	size, err := spool.WriteFile(m.path(at.Last), append(append(nodes, '\n'), held...))
	if m.gained += size; all {
		at.First, m.whole, m.gained = at.Last, size, 0
	}
	return err
}

// trim removes the files that a spooled checkpoint does not name. One that stays does no harm.
func (m *memory) trim(at checkpoint) {
	entries, _ := os.ReadDir(m.dir)
	for _, e := range entries {
		if n, _ := strconv.ParseUint(strings.TrimSuffix(e.Name(), memorySuffix), 16, 64); n < at.First || n > at.Last {
			_ = os.Remove(filepath.Join(m.dir, e.Name()))
		}
	}
}

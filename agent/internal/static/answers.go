package static

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
)

// answersFile keeps hosts' addresses across a restart. See docs/formats/agent-state.md.
const answersFile = "hosts.json"

// answers gives, by host name, the time of the last answer that had each address.
type answers map[string]map[netip.Prefix]time.Time

// load recalls the answers that an earlier run saved in dir.
func (h *hosts) load(dir string) error {
	path := filepath.Join(dir, answersFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if json.Unmarshal(data, &h.recalled) != nil {
		return fmt.Errorf("%s is damaged; delete it to start afresh", path)
	}
	return nil
}

// save writes the answers to dir, if there are new ones.
func (h *hosts) save(dir string) error {
	h.mu.Lock()
	all, unsaved := answers{}, h.unsaved
	for name, k := range h.known {
		all[name] = maps.Clone(k.seen)
	}
	h.unsaved = false
	h.mu.Unlock()
	if !unsaved {
		return nil
	}
	data, err := json.Marshal(all)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, answersFile), data, 0o600, renameio.WithTempDir(dir))
}

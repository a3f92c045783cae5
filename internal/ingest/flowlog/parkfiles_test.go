package flowlog

import (
	"io/fs"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// forbiddenFiles is a node that may open no file, and that lists those which it would fetch.
type forbiddenFiles struct {
	platform.Env
	fetched []string
}

type forbiddenFS struct{ platform.FS }

func (forbiddenFS) Open(string) (platform.File, error) { return nil, fs.ErrPermission }

func (f *forbiddenFiles) FS() platform.FS                   { return forbiddenFS{f.Env.FS()} }
func (f *forbiddenFiles) Dir() string                       { return "log" }
func (f *forbiddenFiles) Discard(...string)                 {}
func (f *forbiddenFiles) Repair(file string, _ func(error)) { f.fetched = append(f.fetched, file) }

func TestAParkedFileThatMayNotBeReadIsFetchedFromAPeer(t *testing.T) {
	c := takeOver(t)
	m, node, g := c.machine, &forbiddenFiles{Env: c.Env}, segment{ID: 1, Full: true}
	m.cfg.Env, m.cfg.Files, m.files.damaged, m.state.Parked.Segments = node, node, map[uint64]bool{}, []segment{g}
	err := m.VerifyFile(g.file())
	if c.world.Run(time.Millisecond); err == nil || len(node.fetched) != 1 {
		t.Errorf("the read gives %v, and fetches %v", err, node.fetched)
	}
}

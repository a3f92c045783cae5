package lease

import (
	"fmt"

	"github.com/leasemap/leasemap/internal/cluster/platform"
)

// CheckFile reads all of an archive's file that no table has yet.
func CheckFile(fs platform.FS, dir, name string) error { return NewTable(fs, dir).VerifyFile(name) }

// VerifyFile reads all of a file of the archive. A failure also shows in Repairs,
// unless the file has been merged into another by then. It is safe from any goroutine.
func (t *Table) VerifyFile(name string) error {
	r, ok := parseName(name)
	if !ok {
		return fmt.Errorf("%q is not a file of the lease archive", name)
	}
	chore := Chore{table: t, result: r}
	t.mu.RLock()
	for _, s := range t.segments {
		if s.cutRange == r {
			chore.checked = s
		}
	}
	t.mu.RUnlock()
	return chore.Run()
}

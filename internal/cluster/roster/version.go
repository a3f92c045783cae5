package roster

import (
	"fmt"

	"github.com/leasemap/leasemap/internal/base/compat"
)

// Version returns the cluster's.
//
// Invariant: it never falls, it rises only by Finalize, and the recorded Build of every member runs it.
func (v *View) Version() compat.Version { return max(v.Finalized, compat.First) }

// newestCommon returns the last version that no member is too old for.
func (v *View) newestCommon() compat.Version {
	newest := ^compat.Version(0)
	for _, m := range v.Members {
		if m.State != Removed {
			newest = min(newest, m.Build.Newest)
		}
	}
	return newest
}

// CanRun returns why a member stands in the way of a version, or nil.
func (m Member) CanRun(v compat.Version) error {
	if m.Build.Check(v) != nil {
		return fmt.Errorf("node %s has %v, which can't run cluster version %d: upgrade it first", m.Name, m.Build, v)
	}
	return nil
}

// UnknownBuild returns why a member that does not answer stands in the way of a new version.
func (m Member) UnknownBuild() error {
	return fmt.Errorf("node %s is not answering, so its build is not known: bring it back, or remove it", m.Name)
}

// finalize raises the cluster's version. A silent member may have gone back to an older build, so it counts as one.
func (v *View) finalize(to compat.Version) error {
	if to < v.Version() {
		return fmt.Errorf("the cluster has version %d, and can't go back to %d", v.Version(), to)
	}
	for _, m := range v.Members {
		switch err := m.CanRun(to); {
		case m.State == Removed || to == v.Version():
		case err != nil:
			return err
		case m.Silent:
			return m.UnknownBuild()
		}
	}
	v.Finalized = to
	return nil
}

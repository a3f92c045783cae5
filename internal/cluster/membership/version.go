package membership

import (
	"errors"
	"fmt"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// Version returns the cluster version that the data directory is marked with. It is safe from any executor.
func (mb *Member) Version() compat.Version { return compat.Version(mb.version.Load()) }

// Adopt marks the data directory with a version that the cluster has reached. It must come before the node
// takes in anything of that version. If this build can't run it, the node stops.
//
// A directory of a release before cluster versions is marked no sooner either, so a node
// that meets only that release can go back to it.
func (mb *Member) Adopt(v compat.Version) error {
	if v <= mb.identity.Version && !mb.earlier {
		return nil
	}
	identity := mb.identity
	identity.Version = max(identity.Version, v)
	if err := mb.require(identity.Version); err != nil {
		return err
	}
	if err := mb.save(identity); err != nil {
		mb.NoteDiskError("mark the store with the cluster's version", err)
		return err
	}
	mb.Log.Info("the data directory has a new cluster version", "version", identity.Version)
	return nil
}

// require stops the node unless its build runs the cluster's version.
func (mb *Member) require(v compat.Version) error {
	err := mb.cfg.Me.Build.Check(v)
	if err != nil {
		mb.Env.Fail(fmt.Errorf("the cluster %w", err))
	}
	return err
}

// chooseVersion completes a new cluster's first view. A restored cluster keeps its backup's version,
// so that a restore is no finalization.
func (mb *Member) chooseVersion(v *roster.View) error {
	if mb.identity.Seed != nil {
		v.Finalized = mb.identity.Version
	}
	for _, m := range v.Members {
		if m.CanRun(v.Version()) != nil {
			return errors.New("the founders run no cluster version in common; start them with one release")
		}
	}
	return nil
}

func (mb *Member) save(identity store.Identity) error {
	err := identity.Save(mb.Env.FS())
	if err == nil {
		mb.setIdentity(identity, false)
	}
	return err
}

func (mb *Member) setIdentity(identity store.Identity, earlier bool) {
	mb.identity, mb.earlier = identity, earlier
	mb.version.Store(uint32(identity.Version))
}

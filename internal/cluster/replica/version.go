package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/leasemap/leasemap/internal/base/compat"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/cluster/store"
)

// buildGreetings is how often a member is asked for its build within greetTimeout, since a frame may be lost.
const buildGreetings = 6

// Version returns the cluster version whose formats this node may write now. It rises at a different
// moment on each node, so no machine may go by it in Apply: an entry names its own rules.
//
// Invariant: whatever a node holds or sends is of no later version than its data directory is marked with.
// Each frame carries its sender's version, which the receiver adopts before it reads on.
func (h *Host) Version() compat.Version { return h.member.Version() }

// Build returns the one that this node runs.
func (h *Host) Build() compat.Build { return h.cfg.Build }

// CheckBuilds asks every member for its build, and gives an error unless all answer that they run the version.
// The roster's record is not enough: it learns only after seconds that a member has stopped or gone back.
func (h *Host) CheckBuilds(v compat.Version, done func(error)) {
	l := h.loop
	l.Post(func() {
		if l.View == nil {
			done(errors.New("this node is starting"))
			return
		}
		// awaited is empty once done has been called.
		awaited := slices.DeleteFunc(slices.Clone(l.View.Members), func(m roster.Member) bool { return m.State == roster.Removed })
		heard := func(from roster.Member) {
			if i := slices.IndexFunc(awaited, func(m roster.Member) bool { return m.Store == from.Store }); i >= 0 {
				awaited = slices.Concat(awaited[:i], awaited[i+1:])
				if err := from.CanRun(v); err != nil || len(awaited) == 0 {
					awaited = nil
					done(err)
				}
			}
		}
		heard(h.member.Me())
		for try := range time.Duration(buildGreetings) {
			l.Executor.After(try*greetTimeout/buildGreetings, func() {
				for _, m := range awaited {
					h.greet(nil, m.PeerAddr, greeting{}, func(w *welcome) { heard(w.Member) })
				}
				l.FlushSoon()
			})
		}
		l.Executor.After(greetTimeout, func() {
			if len(awaited) > 0 {
				done(awaited[0].UnknownBuild())
				awaited = nil
			}
		})
	})
}

// CheckStore refuses a data directory whose version the build can't run. It changes nothing.
func (c *Config) CheckStore(fsys platform.FS) error { return store.CheckVersion(fsys, c.build()) }

func (c *Config) build() compat.Build {
	if c.Build.Newest == 0 {
		return compat.This(c.Build.Name)
	}
	return c.Build
}

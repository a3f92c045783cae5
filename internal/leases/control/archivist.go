package control

import (
	"errors"
	"time"

	"github.com/leasemap/leasemap/internal/base/hop"
	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/leases/lease"
)

const (
	// choreInterval is how often the archivist looks for work, and so also how long
	// it waits after a failure.
	choreInterval = 2 * time.Second
	// scrubInterval reads the 120 files of a full archive twice a day. After a restore
	// each is read once without waiting.
	scrubInterval = 5 * time.Minute
)

// An archivist writes, merges, checks and repairs the lease archive's files, one at
// a time. Its state belongs to the group's executor; the disk work has an executor of its own.
type archivist struct {
	group Group
	env   platform.Env
	table *lease.Table
	disk  platform.Executor

	closed bool
	// scrubs counts the files checked, of which those before unchecked are due at once.
	scrubs, unchecked int
	scrubbedAt        time.Duration
	// repairs counts attempts, so that a file that no replica has blocks no other.
	repairs int
	// survey, unless nil, is waiting for the entry that says what the archive has of an earlier release's names or roles.
	survey func(entry, error)
}

func newArchivist(g Group, env platform.Env, table *lease.Table) *archivist {
	a := &archivist{group: g, env: env, table: table, disk: env.NewExecutor("lease archive"), scrubbedAt: env.Uptime()}
	a.rest()
	return a
}

func (a *archivist) restored() {
	_, _, files := a.table.Size()
	a.unchecked = a.scrubs + files
}

func (a *archivist) close() {
	a.closed = true
	a.disk.Close()
}

func (a *archivist) rest() { a.group.Executor().After(choreInterval, a.work) }

// work does a write, a repair, a scrub and a survey, each if one is due. It rests unless it wrote a file.
func (a *archivist) work() {
	write := a.table.NextWrite()
	a.run(write, func(err error) {
		next := a.rest
		if write != nil && err == nil {
			next = a.work
		}
		var choices []*lease.Chore
		if damaged := a.table.Repairs(); len(damaged) > 0 {
			a.repairs++
			choices = damaged[a.repairs%len(damaged)]
		}
		a.repair(choices, func() { a.run(a.nextScrub(), func(error) { a.runSurvey(next) }) })
	})
}

func (a *archivist) runSurvey(done func()) {
	take := a.survey
	if take == nil {
		done()
		return
	}
	a.survey = nil
	readNames, readRoles := a.table.Survey(), a.table.SurveyRoles()
	a.disk.Do(func() {
		var found entry
		var err error
		if readRoles != nil {
			found.Roles = new([]hop.Party)
			*found.Roles, err = readRoles()
		} else {
			found.Names = new([]byte)
			*found.Names, err = readNames()
		}
		a.onExecutor(func() {
			if err != nil {
				a.env.Log().Warn("can't read the lease archive for its names and roles yet, so none is freed or ended", "error", err)
			}
			take(found, err)
			done()
		})
	})
}

func (a *archivist) nextScrub() *lease.Chore {
	if a.scrubs >= a.unchecked && a.env.Uptime() < a.scrubbedAt+scrubInterval {
		return nil
	}
	a.scrubs, a.scrubbedAt = a.scrubs+1, a.env.Uptime()
	return a.table.Scrub(a.scrubs)
}

// repair fetches the first of the choices that another replica has whole.
func (a *archivist) repair(choices []*lease.Chore, done func()) {
	if len(choices) == 0 {
		done()
		return
	}
	file := choices[0].File()
	next := func(err error) {
		if err != nil {
			a.repair(choices[1:], done)
			return
		}
		a.env.Log().Info("repaired the lease archive from another replica", "file", file)
		done()
	}
	a.group.Repair(file, func(err error) {
		a.onExecutor(func() {
			if err != nil {
				a.env.Log().Warn("no replica gave a copy of a damaged lease archive file", "file", file, "error", err)
				next(err)
				return
			}
			a.run(choices[0], next)
		})
	})
}

// run does the chore, if any, discards the files that it leaves needless, and calls done.
func (a *archivist) run(chore *lease.Chore, done func(error)) {
	if a.closed {
		return
	}
	if chore == nil {
		done(nil)
		return
	}
	a.disk.Do(func() {
		err := chore.Run()
		names, _ := a.env.FS().List(a.group.Dir()) // If it fails, the next chore tidies up.
		a.onExecutor(func() {
			if errors.Is(err, platform.ErrSync) && !errors.Is(err, platform.ErrNoSpace) {
				a.env.Fail(err)
				return
			}
			if err != nil {
				a.env.Log().Warn("upkeep of the lease archive failed, and will be tried again", "file", chore.File(), "error", err)
			} else {
				chore.Finish()
			}
			if obsolete := a.table.Obsolete(names); len(obsolete) > 0 {
				a.group.Discard(obsolete...)
			}
			done(err)
		})
	})
}

func (a *archivist) onExecutor(f func()) {
	a.group.Executor().Do(func() {
		if !a.closed {
			f()
		}
	})
}

package node_test

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/leasemap/leasemap/internal/cluster/platform"
	"github.com/leasemap/leasemap/internal/cluster/replica"
)

// A barrenDisk creates no file while it has an error. Its open files work.
type barrenDisk struct {
	platform.FS
	err error
}

func (d *barrenDisk) Create(name string) (platform.File, error) {
	if d.err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: d.err}
	}
	return d.FS.Create(name)
}

type barrenMachine struct {
	platform.Env
	disk *barrenDisk
}

func (m barrenMachine) FS() platform.FS { return m.disk }

func TestANodeThatCannotCreateFilesIsNamedAndLeadsNothing(t *testing.T) {
	for i, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EACCES} {
		j := newJobsOn(t, uint64(i), 16<<20) // Its log then needs no new file.
		m := j.members[i]
		disk := &barrenDisk{FS: m.Disk}
		m.Kill()
		j.bootOn(m, func(env platform.Env) platform.Env { return barrenMachine{env, disk} })
		for h, err := range []error{nil, errno, nil} {
			disk.err = err
			j.play(h)
			j.Run(time.Minute)
			leads := slices.ContainsFunc(m.node.Host().Status().Groups, func(g replica.GroupStatus) bool { return g.Role == "leader" })
			health := j.members[3].node.Host().Health()
			named := strings.Contains(fmt.Sprint(health), "node "+m.Addr+" is unable to create files: "+errno.Error())
			if err == nil && (!leads || len(health) > 0) || err != nil && (leads || !named) {
				t.Fatalf("with the error %v, it leads: %v, and the problems are %q", err, leads, health)
			}
		}
	}
}

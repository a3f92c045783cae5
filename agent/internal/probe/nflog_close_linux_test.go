package probe

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasemap/leasemap/agent/internal/rig"
)

func TestAClosedProbeFreesItsGroupThoughItsSocketLivesOn(t *testing.T) {
	router, _ := pair(t)
	first, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	var inherited int
	rig.Check(t, first.log.raw.Control(func(fd uintptr) { inherited, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }))
	rig.Check(t, err)
	defer func() { rig.Check(t, unix.Close(inherited)) }()
	rig.Check(t, first.Close())
	next, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	rig.Check(t, next.Close())
}

func TestAProbeWaitsForTheLastRunsSocketToFreeItsTables(t *testing.T) {
	router, _ := pair(t)
	first, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	raw, err := first.rules.socket.SyscallConn()
	rig.Check(t, err)
	var inherited int
	rig.Check(t, raw.Control(func(fd uintptr) { inherited, _ = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }))
	rig.Check(t, first.Close())
	time.AfterFunc(time.Second/2, func() { _ = unix.Close(inherited) })
	next, err := Open(configFor(router, DefaultBuffer))
	rig.Check(t, err)
	rig.Check(t, next.Close())
}

package local

import "syscall"

// Background returns the attributes of a child that the terminal's signals don't
// reach. An attached child is killed if this process dies.
func Background(attached bool) *syscall.SysProcAttr {
	attr := &syscall.SysProcAttr{Setsid: true}
	if attached {
		attr.Pdeathsig = syscall.SIGKILL
	}
	return attr
}

//go:build !linux

package local

import "syscall"

// Background returns the attributes of a child that the terminal's signals don't
// reach. Only Linux can tie its life to this process's.
func Background(bool) *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

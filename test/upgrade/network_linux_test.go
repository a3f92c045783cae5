package upgrade

import (
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	insideEnv = "LEASEMAP_UPGRADE_ISOLATED"
	// noNetwork is the exit status of a run that could not use its namespace.
	noNetwork = 77
)

// runIsolated runs the tests again in a network namespace, where the ports that a
// fixture's roster names are surely free. It returns false in that second run, and
// where the system allows no such namespace.
func runIsolated() (status int, ran bool) {
	if os.Getenv(insideEnv) != "" {
		return noNetwork, raiseLoopback() != nil
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = os.Stdout, os.Stderr, append(os.Environ(), insideEnv+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	if cmd.Start() != nil {
		return 0, false
	}
	_ = cmd.Wait() // The status tells.
	status = cmd.ProcessState.ExitCode()
	return status, status != noNetwork
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request := must(unix.NewIfreq("lo"))
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// portGrace covers a killed node whose sockets the system has yet to close.
	portGrace = time.Second

	// Searches stay below the ports that systems give to outgoing connections.
	searchFrom, searchTo = 21000, 32000
	searchAttempts       = 100
)

// peerPorts returns the first of them.
func (c *Cluster) peerPorts() int { return c.layout.Port + maxNodes }

func (c *Cluster) checkPorts(node int) error {
	deadline := time.Now().Add(portGrace)
	for {
		err := tryListening(clusterAddresses(c.layout.Port+node, 1))
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s can't have its port: %w; stop what uses it, or choose another --port", nodeName(node), err)
		}
		time.Sleep(pollEvery)
	}
}

// CheckPorts returns an error unless every node could have its ports.
func (c *Cluster) CheckPorts() error {
	for node := range c.Nodes() {
		if err := c.checkPorts(node); err != nil {
			return err
		}
	}
	return nil
}

// FreePort returns a port at which a cluster of so many nodes can start: preferred if
// it is free, and otherwise, or if preferred is 0, a random one that it reserves.
func FreePort(preferred, nodes int) (int, error) {
	if preferred != 0 && tryListening(clusterAddresses(preferred, nodes)) == nil {
		return preferred, nil
	}
	return search(func(port int) []string { return clusterAddresses(port, nodes) })
}

// FreeAddress reserves one port on loopback, and returns its HOST:PORT.
func FreeAddress() (string, error) {
	port, err := search(func(port int) []string { return addresses(port, 1) })
	return loopback(port), err
}

func search(needs func(port int) []string) (int, error) {
	for range searchAttempts {
		if port := searchFrom + rand.IntN(searchTo-searchFrom); reserve(needs(port)) {
			return port, nil
		}
	}
	return 0, errors.New("found no free ports on 127.0.0.1")
}

// reservations keeps its sockets open until this process ends.
var reservations struct {
	sync.Mutex
	sockets []net.PacketConn
}

// reserve keeps other searches, in any process, off some free TCP addresses while their
// programs start or are down. It holds the same UDP addresses, which stops no listener.
func reserve(addrs []string) bool {
	var sockets []net.PacketConn
	for _, addr := range addrs {
		if socket, err := net.ListenPacket("udp", addr); err == nil {
			sockets = append(sockets, socket)
		}
	}
	if len(sockets) < len(addrs) || tryListening(addrs) != nil {
		for _, socket := range sockets {
			socket.Close()
		}
		return false
	}
	reservations.Lock()
	defer reservations.Unlock()
	reservations.sockets = append(reservations.sockets, sockets...)
	return true
}

func tryListening(addrs []string) error {
	for _, addr := range addrs {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		stopListening(listener.(*net.TCPListener))
	}
	return nil
}

// clusterAddresses returns the HTTP and peer addresses of some nodes.
func clusterAddresses(firstPort, nodes int) []string {
	return append(addresses(firstPort, nodes), addresses(firstPort+maxNodes, nodes)...)
}

func addresses(firstPort, n int) []string {
	addrs := make([]string, n)
	for i := range addrs {
		addrs[i] = loopback(firstPort + i)
	}
	return addrs
}

// stopListening frees a port at once. Closing alone would not, if a process that is just starting shares the socket until its exec.
func stopListening(listener *net.TCPListener) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RDWR) }) // Only Linux allows that.
	}
	listener.Close()
}

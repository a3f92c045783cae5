package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"
)

const (
	// portGrace covers a killed node whose sockets the system has yet to close.
	portGrace = time.Second

	// FreePort searches below the ports that systems give to outgoing connections.
	searchFrom, searchTo = 21000, 32000
	searchAttempts       = 100
)

func (c *Cluster) peerPort(node int) int { return c.layout.Port + maxNodes + node }

func (c *Cluster) checkPorts(node int) error {
	deadline := time.Now().Add(portGrace)
	for {
		err := tryPorts(c.layout.Port+node, 1)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%s can't have its port: %w; stop what uses it, or choose another --port", nodeName(node), err)
		}
		time.Sleep(pollEvery)
	}
}

// FreePort returns a port at which a cluster of so many nodes can start: preferred
// if it is free, and otherwise, or if preferred is 0, a random one.
func FreePort(preferred, nodes int) (int, error) {
	port := preferred
	for range searchAttempts {
		if port != 0 && tryPorts(port, nodes) == nil {
			return port, nil
		}
		port = searchFrom + rand.IntN(searchTo-searchFrom)
	}
	return 0, errors.New("found no free ports on 127.0.0.1")
}

// tryPorts binds and frees the HTTP and peer ports of some nodes.
func tryPorts(first, nodes int) error {
	for _, addr := range append(addresses(first, nodes), addresses(first+maxNodes, nodes)...) {
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return err
		}
		listener.Close()
	}
	return nil
}

func addresses(firstPort, n int) []string {
	addrs := make([]string, n)
	for i := range addrs {
		addrs[i] = loopback(firstPort + i)
	}
	return addrs
}

package local

import "github.com/leasemap/leasemap/internal/roster"

// Members returns each node's name and peer address, in order.
func (c *Cluster) Members() []roster.Member {
	members := make([]roster.Member, c.Nodes())
	for node := range members {
		members[node] = roster.Member{Name: nodeName(node), PeerAddr: loopback(c.peerPort(node))}
	}
	return members
}

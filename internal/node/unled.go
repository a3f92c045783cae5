package node

import (
	"errors"
	"fmt"
)

// Unled is non-nil, and says why, if this node knows no leader of some flow log, or only one that saves nothing.
func (n *Node) Unled() error {
	host := n.Host()
	members := host.Roster()
	if members == nil {
		return errors.New("this node is waiting for the others")
	}
	var logs []int
	for _, p := range members.Groups {
		if _, led := host.Leader(p.ID); p.ID.Kind == logKind && !led {
			logs = append(logs, int(p.ID.N))
		}
	}
	if len(logs) > 0 {
		return fmt.Errorf("this node reaches no leader of flow logs %v", logs)
	}
	for _, g := range host.Status().Groups {
		if g.ID.Kind == logKind && g.Stalled {
			logs = append(logs, int(g.ID.N))
		}
	}
	if len(logs) > 0 {
		return fmt.Errorf("flow logs %v can't save writes on most of their nodes' disks", logs)
	}
	return nil
}

package node

import "github.com/leasemap/leasemap/internal/outage/judge"

// Outages passes a view that meets the need, if one comes within a short wait. Otherwise it passes the latest, or nil.
func (n *Node) Outages(need judge.Need, done func(*judge.View)) { n.outages.Outages(need, done) }

package node

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/base/codec"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/cluster/roster"
	"github.com/leasemap/leasemap/internal/count/shard"
	"github.com/leasemap/leasemap/internal/ingest/flowlog"
	"github.com/leasemap/leasemap/internal/ingest/join"
)

// readTimeout is how long a read waits for another node.
const readTimeout = 2 * time.Second

// maxReplicaLag is how far behind the clock a local replica may be and still be read
// before the leader. One that is catching up gives a stale answer, and makes every
// other shard leave out all the moves that it lacks.
const maxReplicaLag = 3 * time.Second

// HoldsShard reports whether the node has a replica of a shard that has caught up.
func (n *Node) HoldsShard(i int) bool { return n.Host().Current(shardGroup(i)) }

// ReadShard puts a question to a replica of a shard. A local one is read before it returns.
func (n *Node) ReadShard(i int, q shard.Question, done func(shard.Part, error)) {
	g := shardGroup(i)
	orAnyReplica := func(part shard.Part, err error) {
		if err == nil {
			done(part, nil)
		} else {
			n.callShard(g, replica.AnyReplica, q, done)
		}
	}
	m, ok := local[*shard.Machine](n, g)
	clock, _ := cluster{n}.Clock()
	switch leader, led := n.Host().Leader(g); {
	case !ok || !n.Host().Current(g) || n.Host().Slow() != "":
		n.callShard(g, replica.AnyReplica, q, done)
	case led && leader != n.Host().Status().Node && m.AsOf().Add(maxReplicaLag) < clock:
		n.callShard(g, replica.Leader, q, orAnyReplica)
	default:
		own, err := m.Read(q)
		if trails := own.Final < min(q.Final, q.To) || own.Settled < min(q.Settled, q.To); err != nil || own.GivenUp || !trails || !led || leader == n.Host().Status().Node {
			orAnyReplica(own, err)
			return
		}
		// After a restart a replica has every step well before it has sealed its drafts again, and would take the watermarks back.
		n.callShard(g, replica.Leader, q, func(part shard.Part, err error) {
			if err != nil {
				part = own
			}
			done(part, nil)
		})
	}
}

// callShard looks for a replica with more memory if the first gives up. If there is none, that stands.
func (n *Node) callShard(g replica.GroupID, to replica.Target, q shard.Question, done func(shard.Part, error)) {
	n.callReplica(g, to, shard.MethodRead, q, func(first shard.Part, err error) {
		if !first.GivenUp || q.Left != nil && q.Left() {
			done(first, err)
			return
		}
		n.callReplica(g, replica.AnyReplica, shard.MethodReadOrPass, q, func(part shard.Part, err error) {
			if err != nil {
				part = first
			}
			done(part, nil)
		})
	})
}

func (n *Node) callReplica(g replica.GroupID, to replica.Target, method uint8, q shard.Question, done func(shard.Part, error)) {
	n.Host().Call(g, to, method, q.Append(nil, n.Version()), q.Timeout(), func(reply []byte, err error) {
		if err != nil {
			done(shard.Part{}, err)
		} else {
			done(shard.DecodePart(reply))
		}
	})
}

// askLogs calls the leader of every flow log, and gives done their answers in order,
// with a zero in place of each that failed. If T is []byte, they are not decoded.
func askLogs[T any](n *Node, method uint8, request []byte, done func([]T, error)) {
	logs := n.count(logKind)
	if logs == 0 {
		done(nil, replica.ErrUnavailable)
		return
	}
	answers, errs := make([]T, logs), make([]error, logs)
	var answered atomic.Int64
	for i := range logs {
		n.Host().Call(logGroup(i), replica.Leader, method, request, readTimeout, func(reply []byte, err error) {
			if errs[i] = err; err == nil {
				errs[i] = codec.Decode(reply, &answers[i])
			}
			if answered.Add(1) == int64(logs) {
				done(answers, errors.Join(errs...))
			}
		})
	}
}

// FlowSources lists the flow sources by name.
func (n *Node) FlowSources(done func([]api.Source, *api.Error)) {
	askLogs(n, flowlog.MethodSources, nil, func(byLog []flowlog.Listing, err error) {
		if err != nil {
			done(nil, api.Errorf(api.CodeUnavailable, "a flow log did not list its sources: %v", err))
			return
		}
		sources, whole := flowlog.Gather(byLog)
		if !whole {
			done(nil, api.Errorf(api.CodeUnavailable, "some sources moved to another flow log while they were being listed; try again"))
			return
		}
		// Both logs may list a source that is moving. The copy that is further on counts.
		slices.SortFunc(sources, func(a, b api.Source) int {
			return cmp.Or(cmp.Compare(a.Name, b.Name), b.Progress.Compare(a.Progress), cmp.Compare(a.IdleSeconds, b.IdleSeconds))
		})
		done(slices.CompactFunc(sources, func(a, b api.Source) bool { return a.Name == b.Name }), nil)
	})
}

// Sample searches the logs for raw flows, and gives them newest first.
func (n *Node) Sample(q join.SampleQuery, done func(join.Samples, error)) {
	askLogs(n, flowlog.MethodSample, codec.Append(nil, q), func(byLog []join.Samples, err error) {
		all := join.Samples{Truncated: err != nil}
		for _, found := range byLog {
			all.Flows, all.Searched = append(all.Flows, found.Flows...), all.Searched+found.Searched
			all.Shares.Add(&found.Shares)
			all.Truncated = all.Truncated || found.Truncated
		}
		slices.SortStableFunc(all.Flows, func(a, b join.Sample) int { return cmp.Compare(b.Flow.Time, a.Flow.Time) })
		done(all, nil)
	})
}

func clusterID(v *roster.View) string { return strconv.FormatUint(v.Cluster, 16) }

// Routing says where each source's batches are best sent. Its lists are empty until
// the node has joined.
func (n *Node) Routing() api.Routing {
	r := api.Routing{Slots: []uint16{}, Leaders: []string{}, Nodes: []string{}}
	view, members := n.View(), n.Host().Roster()
	if view == nil || members == nil {
		return r
	}
	r.Slots, r.ClusterID, r.ClusterVersion = view.Slots[:], clusterID(members), int(members.Version())
	for i := range view.Active {
		id, _ := n.Host().Leader(logGroup(i))
		leader, _ := members.Member(id)
		r.Leaders = append(r.Leaders, leader.ClientAddr)
	}
	for _, m := range members.Members {
		if m.State != roster.Removed {
			r.Nodes = append(r.Nodes, m.ClientAddr)
		}
	}
	return r
}

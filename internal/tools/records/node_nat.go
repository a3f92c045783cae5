package records

import "slices"

// firstNodePort is where Kubernetes' default range begins.
const firstNodePort = 30000

// foldNodes undoes what the kernel translates at a node, which Hubble does not mark. That keeps
// the caller's port where it can, so the two views are known by that port, at one moment.
func foldNodes(calls []directed) {
	byPort := map[end][]*directed{}
	for i := range calls {
		port := end{port: calls[i].key.SrcPort, protocol: calls[i].key.protocol}
		byPort[port] = append(byPort[port], &calls[i])
	}
	for _, same := range byPort {
		eachWithNodeAt(callerEnd, same, foldMasquerade)
		eachWithNodeAt(callerEnd, same, func(after, before *directed) {
			linked := before.key.Dst == after.key.Src || before.sharesReporter(*after)
			if linked && (before.kindOf(calleeEnd) == nodeEnd || before.atService && before.served) && !goesOnUnmasked(before, same) {
				foldForward(before, after)
			}
		})
		eachWithNodeAt(calleeEnd, same, func(before, after *directed) {
			// One UDP socket may well send to an agent on its node, and then elsewhere.
			if before.key.Src == after.key.Src && (before.key.protocol != udp || before.key.DstPort >= firstNodePort) {
				foldForward(before, after)
			}
		})
	}
}

// eachWithNodeAt pairs each call that has a node at one end with each other call.
func eachWithNodeAt(end int, calls []*directed, visit func(call, other *directed)) {
	for _, call := range calls {
		for i := 0; i < len(calls) && call.kindOf(end) == nodeEnd; i++ {
			if calls[i] != call {
				visit(call, calls[i])
			}
		}
	}
}

// goesOnUnmasked reports whether a call is seen to reach a backend from its own caller.
func goesOnUnmasked(call *directed, others []*directed) bool {
	return slices.ContainsFunc(others, func(d *directed) bool {
		return d.key.Src == call.key.Src && d.key.dst() != call.key.dst() && d.kindOf(calleeEnd) == podEnd && call.beganWith(*d)
	})
}

func foldMasquerade(after, before *directed) {
	if before.kindOf(callerEnd) != nodeEnd && before.key.dst() == after.key.dst() &&
		(before.beganWith(*after) || before.sharesReporter(*after) && before.mayBe(*after)) {
		after.foldInto(before.connection)
	}
}

// foldForward joins a call to a node port or a Service with the call that its backend got.
func foldForward(before, after *directed) {
	if before.kindOf(callerEnd) != nodeEnd && !after.atService && before.key.dst() != after.key.dst() && before.beganWith(*after) {
		after.key.Src, after.ends[after.place(callerEnd)] = before.key.Src, before.kindOf(callerEnd)
		before.foldInto(after.connection)
	}
}

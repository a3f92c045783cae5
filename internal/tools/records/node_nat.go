package records

import (
	"slices"
)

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
		foldPort(same)
	}
}

// foldPort folds the calls from one port. Only one whose caller is no node can be the first view.
func foldPort(calls []*directed) {
	fromNode := func(d *directed) bool { return d.kindOf(callerEnd) == nodeEnd }
	befores := slices.DeleteFunc(slices.Clone(calls), fromNode)
	afters := slices.DeleteFunc(slices.Clone(calls), func(d *directed) bool { return !fromNode(d) })
	for _, after := range afters {
		for _, before := range befores {
			foldMasquerade(after, before)
		}
	}
	for _, after := range afters {
		for i := 0; i < len(befores) && fromNode(after); i++ {
			before := befores[i]
			linked := before.key.Dst == after.key.Src || before.sharesReporter(*after)
			if linked && (before.kindOf(calleeEnd) == nodeEnd || before.atService && before.served) && !goesOnUnmasked(before, befores) {
				foldForward(before, after)
			}
		}
		if !fromNode(after) {
			befores = append(befores, after)
		}
	}
	for _, before := range befores {
		// One UDP socket may well send to an agent on its node, and then elsewhere.
		forwarded := before.kindOf(calleeEnd) == nodeEnd && (before.key.protocol != udp || before.key.DstPort >= firstNodePort)
		for i := 0; forwarded && i < len(befores); i++ {
			if before.key.Src == befores[i].key.Src {
				foldForward(before, befores[i])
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
		before.masqueraded = true
	}
}

// foldForward joins a call to a node port or a Service with the call that its backend got.
func foldForward(before, after *directed) {
	if before.kindOf(callerEnd) != nodeEnd && !after.atService && before.key.dst() != after.key.dst() && before.beganWith(*after) {
		after.key.Src, after.ends[after.place(callerEnd)] = before.key.Src, before.kindOf(callerEnd)
		before.foldInto(after.connection)
	}
}

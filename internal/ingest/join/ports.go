package join

import "github.com/leasemap/leasemap/internal/base/hop"

// A tally sums flows under keys that all have their ports, which costs a flow nothing more. As it drains, it takes out the ports
// that rows of hop.Flow lack, and makes the other kinds from those sums.

// CountPortsFrom keeps the windows before a time, a window's start, from getting rows by port. While any flow is
// counted, the time must stay on one side of it.
func (j *Joiner) CountPortsFrom(from hop.Time) { j.mover.portsFrom = from }

// withPorts puts the hops in dst, with their flows' ports.
//
//go:noinline
func withPorts(dst, hops []hop.Key, ports []uint32) {
	dst, ports = dst[:len(hops)], ports[:len(hops)]
	for i, k := range hops {
		dst[i] = k.WithPort(uint16(ports[i]))
	}
}

// splitKinds are those that splitPorts makes.
var splitKinds = [...]hop.Kind{hop.Failure, hop.Answered, hop.Relayed}

// splitPorts turns the sorted cells of a window's flows into those of hop.Flow, and fills t.byPort unless they are late.
func (t *Tally) splitPorts(late bool) {
	failure, answered, relayed := t.split(hop.Failure), t.split(hop.Answered), t.split(hop.Relayed)
	for m, cells := range t.cells {
		for i, c := range cells {
			callee, port := c.key.Callee(), c.key.Port()
			counted := c.key.Counted()
			if !c.key.Lookup() {
				cells[i].key = counted
			}
			if counted == c.key || late {
				continue
			}
			if c.key.Caller().Middlebox() {
				relayed[m] = append(relayed[m], c)
			}
			good := cell{hop.PortKey(0, callee, port), c.flows}
			if m == 1 {
				failure[0], failure[1], good.flows = append(failure[0], c), append(failure[1], c), -c.flows
			}
			if last := len(answered[0]) - 1; last >= 0 && answered[0][last].key == good.key {
				answered[0][last].flows += good.flows
			} else {
				answered[0] = append(answered[0], good)
			}
		}
		t.cells[m] = t.inOrder(cells)
	}
}

// split returns the cells of a kind that wait for their turn in a drain.
func (t *Tally) split(kind hop.Kind) *[hop.Measures][]cell { return &t.byPort[kind-hop.Failure] }

func (t *Tally) inOrder(cells []cell) []cell {
	t.sorter.sort(cells)
	return cells
}

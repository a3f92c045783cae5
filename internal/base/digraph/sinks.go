// Package digraph finds where the paths of a directed graph end.
package digraph

import "slices"

// Sinks returns the nodes of the strongly connected components that no edge leaves, by Tarjan's algorithm.
func Sinks[N comparable](nodes []N, edges map[N][]N) map[N]bool {
	found, order, component := map[N]bool{}, map[N]int{}, map[N]int{}
	var (
		stack []N
		visit func(node N) (lowest int)
	)
	visit = func(node N) (lowest int) {
		lowest = len(order) + 1
		first := len(stack)
		order[node], stack = lowest, append(stack, node)
		for _, next := range edges[node] {
			if order[next] == 0 {
				lowest = min(lowest, visit(next))
			} else if component[next] == 0 {
				lowest = min(lowest, order[next])
			}
		}
		if lowest < order[node] {
			return lowest
		}
		members, leaves := stack[first:], false
		for _, member := range members {
			component[member] = lowest
		}
		for _, member := range members {
			leaves = leaves || slices.ContainsFunc(edges[member], func(next N) bool { return component[next] != lowest })
		}
		for _, member := range members {
			found[member] = !leaves
		}
		stack = stack[:first]
		return lowest
	}
	for _, node := range nodes {
		if order[node] == 0 {
			visit(node)
		}
	}
	return found
}

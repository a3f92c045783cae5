package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// namedGroups is how many groups with one problem are named each on its own line.
const namedGroups = 2

// briefly puts the nodes' problems first, and joins those that many groups share.
//
// The roster records who is silent and whose copies are current, but only while it has a
// leader. Without one, this node names the nodes that it can't reach, and counts no copies.
func briefly(problems []string, nodes []api.NodeStatus, groups []api.GroupStatus) []string {
	frozen := slices.ContainsFunc(groups, func(g api.GroupStatus) bool { return g.Name == "roster" && g.Leader == "" })
	brief := []string{}
	var kinds []string
	having := map[string][]string{}
	for _, problem := range problems {
		group, kind, _ := strings.Cut(problem, " has ")
		switch {
		case !slices.ContainsFunc(groups, func(g api.GroupStatus) bool { return g.Name == group }):
			brief = append(brief, problem)
		case frozen && strings.HasSuffix(kind, "copies current"):
		default:
			if having[kind] == nil {
				kinds = append(kinds, kind)
			}
			having[kind] = append(having[kind], group)
		}
	}
	for _, n := range nodes {
		named := func(problem string) bool { return strings.HasPrefix(problem, "node "+n.Name+" is ") }
		if frozen && !n.Up && !slices.ContainsFunc(brief, named) {
			brief = append(brief, "node "+n.Name+" is not answering")
		}
	}
	for _, kind := range kinds {
		if n := len(having[kind]); n > namedGroups {
			brief = append(brief, fmt.Sprintf("%d of %d groups have %s", n, len(groups), kind))
			continue
		}
		for _, group := range having[kind] {
			brief = append(brief, group+" has "+kind)
		}
	}
	return brief
}

package roster

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasemap/leasemap/api"
)

// Problems lists what the roster knows to be wrong, for the person on call. A copy
// that is being moved while all the old ones serve is no problem, and neither is an
// absent member whose copies have all been rebuilt, unless a third of the members are absent.
func (v *View) Problems() []string {
	var problems []string
	for _, m := range v.Members {
		if !m.Silent && m.State != Removed {
			problems = append(problems, m.diskProblems()...)
		}
		if !m.Silent || m.State == Removed || len(v.Held(m)) == 0 {
			continue
		}
		if m.State == Down {
			problems = append(problems, fmt.Sprintf("node %s is down", m.Name))
		} else {
			problems = append(problems, fmt.Sprintf("node %s is not answering", m.Name))
		}
	}
	if m, ok := v.ClockDoubter(); ok {
		problems = append(problems, fmt.Sprintf("most clocks have lost time together, and are behind that of node %s: set those that are wrong", m.Name))
	}
	if absent, members := v.absent(); len(absent) > 1 && 3*len(absent) >= members {
		problems = append(problems, fmt.Sprintf("%d of %d nodes are gone%s: bring them back, or remove them", len(absent), members, zonesOf(absent)))
	}
	for _, p := range v.Groups {
		if leader, ok := v.Member(p.Leader); !ok || leader.Silent {
			problems = append(problems, v.Name(p.ID)+" has no leader")
		}
		if current := v.currentCopies(p); current < len(p.Replicas) {
			problems = append(problems, fmt.Sprintf("%s has %d of %d copies current", v.Name(p.ID), current, len(p.Replicas)))
		}
	}
	return append(problems, v.zoneProblems()...)
}

// ClockDoubter returns a member that answers and reports TimeLost.
func (v *View) ClockDoubter() (Member, bool) {
	return v.find(func(m *Member) bool { return m.Trouble.TimeLost && !m.Silent })
}

// absent returns the members that are down, and how many members there are.
func (v *View) absent() (absent []Member, members int) {
	for _, m := range v.Members {
		if m.State != Removed {
			members++
		}
		if m.State == Down {
			absent = append(absent, m)
		}
	}
	return absent, members
}

func zonesOf(members []Member) string {
	var zones []string
	for _, m := range members {
		if m.Zone != "" && !slices.Contains(zones, m.Zone) {
			zones = append(zones, m.Zone)
		}
	}
	if len(zones) == 0 {
		return ""
	}
	return " from zone " + strings.Join(zones, " and ")
}

func (m Member) diskProblems() (problems []string) {
	if m.Trouble.Damage != "" {
		problems = append(problems, fmt.Sprintf("node %s has a damaged store, which it rebuilds once the other copies are whole: %s", m.Name, m.Trouble.Damage))
	}
	if m.Trouble.Lacks != "" {
		problems = append(problems, fmt.Sprintf("node %s has lost the file %s, and no other node has given it a copy", m.Name, m.Trouble.Lacks))
	}
	if m.Trouble.Disk != 0 {
		problems = append(problems, fmt.Sprintf("node %s is short of disk", m.Name))
	}
	if m.Trouble.Unwritable != "" {
		problems = append(problems, fmt.Sprintf("node %s is unable to create files: %s", m.Name, m.Trouble.Unwritable))
	}
	return problems
}

// Troubles lists what the cluster is working around.
func (v *View) Troubles() []string {
	var troubles []string
	for _, m := range v.Members {
		if m.Silent || m.State == Removed {
			continue
		}
		if m.Trouble.Slow != "" {
			troubles = append(troubles, fmt.Sprintf("node %s is slow in its %s, so others do its work until it has been well for a while", m.Name, m.Trouble.Slow))
			continue // Its links may seem broken too, and are not the cause.
		}
		if m.Trouble.Lag.Far() && v.MostKeepUp(m.ID) {
			troubles = append(troubles, fmt.Sprintf("node %s is far behind with the control log, so others do its work; its link or disk may be too slow or too full for its copies", m.Name))
		}
		for _, id := range m.Trouble.Detours {
			other, _ := v.Member(id)
			if !other.Silent && other.Trouble.Slow == "" && (id > m.ID || !slices.Contains(other.Trouble.Detours, m.ID)) {
				troubles = append(troubles, fmt.Sprintf(api.BrokenLink+" %s and %s has failed, so their traffic goes through another node", m.Name, other.Name))
			}
		}
	}
	return troubles
}

// MostKeepUp reports whether most of the members that answer are others than the given one, and have no Lag.
// If they are not, the cause is not that member's.
func (v *View) MostKeepUp(but NodeID) bool {
	margin := 0
	for _, m := range v.Members {
		switch {
		case m.Silent || m.State == Removed:
		case m.ID != but && m.Trouble.Lag == 0:
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// currentCopies counts a group's voters that answer and are not far behind.
func (v *View) currentCopies(p Placement) int {
	p.Voters = slices.DeleteFunc(slices.Clone(p.Voters), func(s StoreID) bool { return slices.Contains(p.Lagging, s) })
	return v.liveVoters(p)
}

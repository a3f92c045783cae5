package api

import "math"

// UpgradePath takes an Upgrade.
const UpgradePath = "/v1/upgrade"

// An Upgrade is the order that finalizes one: the cluster begins to use a later version's
// formats and rules, and can't go back. It is refused unless every node is up and can run that version.
type Upgrade struct {
	ClusterVersion int `json:"cluster_version"`
	// Ticket, from POST /v1/tickets, keeps a delayed copy of the order from taking effect.
	Ticket string `json:"ticket,omitempty"`
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (u Upgrade) Check() *Error {
	if u.ClusterVersion < 1 || u.ClusterVersion > math.MaxUint8 {
		return Errorf(CodeInvalid, "cluster_version must be from 1 to %d", math.MaxUint8)
	}
	return nil
}

// CommonVersion returns the last cluster version that every node's build runs.
func (s *Status) CommonVersion() int {
	common := 0
	for i, n := range s.Nodes {
		if i == 0 || n.NewestVersion < common {
			common = n.NewestVersion
		}
	}
	return max(common, s.ClusterVersion)
}

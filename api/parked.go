package api

import "time"

// WarnFlowsParked says that some of a range's flows may be parked, and for which lease sources.
const WarnFlowsParked WarningCode = "flows_parked"

// Parking says which part of an answer is in doubt, while windows are kept open for lease sources that were passed over.
// A flow is parked if one of those may still change the owner of an end. It is counted under the last known
// owners, and confirms nothing.
type Parking struct {
	// Sources names those that are passed over. It is empty once they are back, while their flows are counted again.
	Sources []string `json:"sources"`
	// FixedBefore is the time before which every flow that is not parked has its final owners.
	FixedBefore time.Time `json:"fixed_before"`
}

// ParkedFlows describes the flows that a cluster has parked.
type ParkedFlows struct {
	Flows int64 `json:"flows"`
	// Bytes is the size of one copy of them, and BudgetBytes what the setting park-budget allows.
	Bytes       int64 `json:"bytes"`
	BudgetBytes int64 `json:"budget_bytes"`
	// LastsSeconds is how long the rest of the budget will do, at the rate so far. It is given while more are being parked.
	LastsSeconds *float64 `json:"lasts_seconds,omitempty"`
	// Overflow is the setting park-overflow: refuse or unattribute.
	Overflow string `json:"overflow"`
}

package main

import (
	"net/url"
	"time"
)

// An origin says whose entry it is, in the record of several regions.
type origin struct {
	Region string `json:",omitempty"`
	// Era counts the region's workloads from 1, of which a restore begins another. It is 0 for the
	// region's warden, its readers of the whole fleet, and the remarks about it.
	Era int `json:",omitempty"`
}

func (o origin) label() string {
	if o.Region == "" {
		return ""
	}
	return " " + o.Region
}

// of gives a recorder whose entries go into r's file.
func (r *recorder) of(o origin) *recorder { return &recorder{whole: r, origin: o} }

// A tiding is a remark about its entry's region.
type tiding struct {
	Kind tidingKind
	Peer string    `json:",omitempty"`
	At   time.Time `json:",omitzero"`
	Text string    `json:",omitempty"`
}

type tidingKind string

const (
	peerAdded   tidingKind = "added"    // Peer was added to it between Sent and Done.
	peerRetired tidingKind = "retired"  // Peer was retired then, when the copy of its leases had reached At.
	peerCut     tidingKind = "cut"      // Nothing that it sent to Peer got through from Sent to Done.
	eraRestored tidingKind = "restored" // Its nodes were lost by Sent, and came back by Done with the windows before At.
	eraExported tidingKind = "exported" // Text is from "leasemap leases export", at the end of the entry's era.
	nodesSound  tidingKind = "sound"    // No node of any region had a fault from Sent to Done.
	fleetSound  tidingKind = "calm"     // Nor had any link or source.
)

// A regionFilter is the part of a question that names regions.
type regionFilter struct {
	Region, CallerRegion, CalleeRegion string `json:",omitempty"`
}

func (f regionFilter) addTo(v url.Values) {
	for name, value := range map[string]string{"region": f.Region, "caller_region": f.CallerRegion, "callee_region": f.CalleeRegion} {
		if value != "" {
			v.Set(name, value)
		}
	}
}

// regionFlows are those of a row that went from one region to another.
type regionFlows struct {
	Caller      string `json:"caller"`
	Callee      string `json:"callee"`
	Flows       int    `json:"flows"`
	Failed      int    `json:"failed,omitempty"`
	Unconfirmed bool   `json:"unconfirmed,omitempty"`
}

// A regionLabel is a region's part in an answer.
type regionLabel struct {
	Name          string    `json:"name"`
	Reached       bool      `json:"reached,omitempty"`
	Partial       bool      `json:"partial,omitempty"`
	Retired       bool      `json:"retired,omitempty"`
	AsOf          time.Time `json:"as_of"`
	SettledBefore time.Time `json:"settled_before"`
	FinalBefore   time.Time `json:"final_before"`
}

// copySource gives the lease source that stands for a region in the others.
func copySource(region string) string { return "region:" + region }

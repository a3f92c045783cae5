package api

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"time"
)

const (
	// RegionsPath lists the regions, and takes a RegionChange.
	RegionsPath = "/v1/regions"
	// UnknownRegion is that of an end which no lease names, unless another region's ranges hold it.
	UnknownRegion = "unknown"
	// RegionPrefix and a region's name make the name of the lease source that stands for that region in another.
	RegionPrefix = "region:"

	// MaxRegions is how many regions one may know, the retired among them.
	MaxRegions = 32
	// MaxRegionRanges is the most ranges of one region.
	MaxRegionRanges = 1024
	// MaxRegionAddresses is the most addresses by which one region reaches another.
	MaxRegionAddresses = 16
	maxRegionSecret    = 32 << 10
)

// RegionAction says what a RegionChange does.
type RegionAction string

// The actions.
const (
	// SetRegion gives this cluster its name, which is for good, and its ranges.
	SetRegion RegionAction = "set"
	// AddRegion has this region follow and ask another. Adding one again replaces its addresses and credentials.
	AddRegion RegionAction = "add"
	// RetireRegion gives another region up.
	RetireRegion RegionAction = "retire"
)

// RegionChange is the body of POST /v1/regions.
type RegionChange struct {
	Action RegionAction `json:"action"`
	Name   string       `json:"name"`
	// Ranges go with set. An added region states its own.
	Ranges []netip.Prefix `json:"ranges,omitempty"`
	// At, Token and CA go with add. At has the HOST:PORT of the region's nodes, or of proxies to them. Token is
	// one of its regions tokens, and CA its authority's certificate in PEM. A CA turns TLS on.
	At    []string `json:"at,omitempty"`
	Token string   `json:"token,omitempty"`
	CA    string   `json:"ca,omitempty"`
	// Yes must go with retire.
	Yes bool `json:"yes,omitempty"`
	// Ticket is from POST /v1/tickets.
	Ticket string `json:"ticket,omitempty"`
}

const regionNamePattern = `[A-Za-z0-9][A-Za-z0-9._-]{0,39}`

var (
	regionName = regexp.MustCompile(`^` + regionNamePattern + `$`)
	copiedName = regexp.MustCompile(`^` + RegionPrefix + regionNamePattern + `/`)
)

// measured returns the part of a service's name that must fit MaxNameBytes. Another region's has its own name after that region's.
func measured(service string) string {
	if len(service) <= MaxNameBytes {
		return service
	}
	return service[len(copiedName.FindString(service)):]
}

// CheckRegionName returns why a region can't have a name.
func CheckRegionName(name string) error {
	if !regionName.MatchString(name) || name == UnknownRegion {
		return fmt.Errorf("%.60q can't be a region's name, which has 1 to 40 letters, digits, dots, dashes or underscores, and is not %q", name, UnknownRegion)
	}
	return nil
}

// CheckRegionRanges returns why a region can't have some ranges.
func CheckRegionRanges(ranges []netip.Prefix) error {
	if len(ranges) == 0 || len(ranges) > MaxRegionRanges {
		return fmt.Errorf("a region has 1 to %d ranges, not %d", MaxRegionRanges, len(ranges))
	}
	return checkPrefixes("ranges", ranges)
}

// Check returns why the change is refused, whatever the cluster's state.
func (c RegionChange) Check() *Error {
	if err := cmp.Or(CheckRegionName(c.Name), c.checkAction()); err != nil {
		return Errorf(CodeInvalid, "%v", err)
	}
	return nil
}

func (c RegionChange) checkAction() error {
	switch {
	case !slices.Contains([]RegionAction{SetRegion, AddRegion, RetireRegion}, c.Action):
		return fmt.Errorf("action %.60q is not set, add or retire", c.Action)
	case c.Action != SetRegion && len(c.Ranges) > 0:
		return errors.New("ranges go only with set; an added region states its own")
	case c.Action != AddRegion && len(c.At)+len(c.Token)+len(c.CA) > 0:
		return errors.New("at, token and ca go only with add")
	case c.Action == SetRegion:
		return CheckRegionRanges(c.Ranges)
	case c.Action == RetireRegion && !c.Yes:
		return errors.New("retiring a region ends its leases here, and leaves its flows out of every answer; it needs yes")
	case c.Action == AddRegion && (len(c.At) == 0 || len(c.At) > MaxRegionAddresses):
		return fmt.Errorf("at has 1 to %d addresses, not %d", MaxRegionAddresses, len(c.At))
	case len(c.Token)+len(c.CA) > maxRegionSecret:
		return fmt.Errorf("token and ca are over %d bytes long", maxRegionSecret)
	}
	for _, at := range c.At {
		if host, port, err := net.SplitHostPort(at); err != nil || host == "" || port == "" || len(at) > MaxNameBytes {
			return fmt.Errorf("at %.100q is not HOST:PORT", at)
		}
	}
	return nil
}

// RegionsAnswer is the answer to GET /v1/regions.
type RegionsAnswer struct {
	// Region is the answering cluster's name, or empty if it is no region.
	Region string `json:"region"`
	// Regions has that one first, and then the others by name.
	Regions []RegionStatus `json:"regions"`
}

// A RegionStatus is a region, as the answering node sees it.
type RegionStatus struct {
	Name   string         `json:"name"`
	Ranges []netip.Prefix `json:"ranges,omitempty"`
	At     []string       `json:"at,omitempty"`
	// Reached is true if the region answers heartbeats. Otherwise Problem says why not.
	Reached bool   `json:"reached"`
	Problem string `json:"problem,omitempty"`
	// RetiredAt is set once the region has been given up.
	RetiredAt time.Time `json:"retired_at,omitzero"`
	// ClusterVersion is the region's, as of its last heartbeat.
	ClusterVersion int `json:"cluster_version,omitempty"`
	// RoundTripSeconds is that of the last heartbeat.
	RoundTripSeconds float64 `json:"round_trip_seconds"`
	// LagSeconds is how far the answering region's copy of this one's leases is complete behind the clock. That
	// includes the lag of this one's own lease sources. It is left out until there is a copy.
	LagSeconds *float64 `json:"lag_seconds,omitempty"`
	// CopyProblem says why that copy has been stuck for some seconds, if it has.
	CopyProblem string `json:"copy_problem,omitempty"`
	// The watermarks are the region's own, as of its last heartbeat.
	SettledBefore time.Time `json:"settled_before,omitzero"`
	FinalBefore   time.Time `json:"final_before,omitzero"`
}

// RegionCoverage is one region's part in an answer. The times of one that was not reached are the last that it
// gave, or the Unix epoch.
type RegionCoverage struct {
	Name    string `json:"name"`
	Reached bool   `json:"reached"`
	// Partial is true if it was reached, and could not read all of its own data.
	Partial bool `json:"partial,omitempty"`
	// Retired is true for one that has been given up. Nothing more will come of it, so its times are the answer's own.
	Retired       bool      `json:"retired,omitempty"`
	AsOf          time.Time `json:"as_of"`
	SettledBefore time.Time `json:"settled_before"`
	FinalBefore   time.Time `json:"final_before"`
}

// RegionFlows is the part of a row's flows that went from one region to another, or to the same.
type RegionFlows struct {
	Caller string `json:"caller"`
	Callee string `json:"callee"`
	Flows  int64  `json:"flows"`
	Failed int64  `json:"failed,omitempty"`
	// Requests are those of an edge or a relay that access logs show. They may be on connections from before the range.
	Requests int64 `json:"requests,omitempty"`
	// Unconfirmed is true if no settled window had the row's path between these two regions.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// LeaseRecordPath gives a LeaseRecord. Its parameters are the range's, where since defaults to 24h, and after.
const LeaseRecordPath = "/v1/leases/export"

// LeasedRoleID begins the ID of a claim in a [LeaseRecord] which says only from when a service has been leased as a middlebox.
// It is on the service's route to itself, from SharedPort to port 1 for a proxy, or 2 for a gateway.
const LeasedRoleID = "role:"

// A LeaseRecord is a page of the owners and routes that a cluster went by, as the requests of one source of claims.
// Each counts from when it took effect. Another region's service is named region:REGION/SERVICE.
type LeaseRecord struct {
	Region string `json:"region,omitempty"`
	// From is where the claims are cut, which is MaxRequestSpan before the range, since a request needs the owners since its start. Give it as from when asking for the next page.
	From time.Time `json:"from"`
	// SettledBefore is the time from which they may still change.
	SettledBefore time.Time      `json:"settled_before"`
	Requests      []LeaseRequest `json:"requests"`
	// Next is the after of the next page, if there is one.
	Next string `json:"next,omitempty"`
}

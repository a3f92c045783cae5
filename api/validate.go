package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// MaxNameBytes bounds the name of a source, run, service or workload. It fits a
// Kubernetes namespace and name together.
const MaxNameBytes = 512

// Times are kept as nanoseconds in 63 bits, which reach the year 2262.
var (
	earliest = time.Unix(0, 0)
	latest   = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
)

// CheckName returns why name can't be the value of field.
func CheckName(field, name string) error {
	switch {
	case name == "":
		return fmt.Errorf("%s is missing", field)
	case name[0] == '(' && len(name) <= MaxNameBytes:
		return fmt.Errorf("%s %s starts with \"(\", which is reserved", field, strconv.Quote(name))
	}
	return checkOptionalLabel(field, name)
}

func checkOptionalLabel(field, text string) error {
	switch {
	case len(text) > MaxNameBytes:
		return fmt.Errorf("%s is over %d bytes long", field, MaxNameBytes)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Errorf("%s %s has control characters or is not UTF-8", field, strconv.Quote(text))
	}
	return nil
}

// CheckBlind returns why reason can't be a request's Blind.
func CheckBlind(reason string) error { return checkOptionalLabel("blind", reason) }

// CheckBatchName returns why a batch with that many flows can't have this name.
func CheckBatchName(source, run string, seq uint64, flows int) error {
	if flows > 0 && (run == "" || seq == 0) {
		return errors.New("a batch with flows needs a run, and a seq that counts from 1")
	}
	return cmp.Or(CheckName("source", source), checkOptionalName("run", run))
}

// Check returns why the flow can't be stored.
func (f Flow) Check() error {
	return cmp.Or(checkTime("time", f.Time), checkAddress("src", f.Src.Addr()), checkAddress("dst", f.Dst.Addr()), f.checkKind())
}

// Check returns why the event can't be stored.
func (e Event) Check() error {
	if err := checkTime("time", e.Time); err != nil {
		return err
	}
	switch e.Kind {
	case Acquire:
		if !e.End.IsZero() && e.End.Before(e.Time) {
			return errors.New("end is earlier than time")
		}
		return cmp.Or(e.checkAddress(), CheckName("workload", e.Workload), e.checkOwner(), e.Role.check(),
			checkOptionalLabel("name", e.Name), checkOptionalLabel("node", e.Node), CheckLabel("zone", e.Zone), CheckLabel("version", e.Version), checkOptionalTime("end", e.End))
	case Release:
		return cmp.Or(e.checkAddress(), CheckName("workload", e.Workload))
	case Route:
		if e.Port == 0 {
			return errors.New("port is missing")
		}
		return cmp.Or(CheckName("service", e.Service), checkOptionalName("backend", e.Backend))
	case Unready, Ready:
		return CheckName("service", e.Service)
	}
	return fmt.Errorf("kind %q is not acquire, release, route, unready or ready", e.Kind)
}

func (e Event) checkAddress() error {
	switch {
	case e.Prefix == netip.Prefix{}:
		return checkAddress("address", e.Address)
	case e.Address.IsValid():
		return errors.New("both Address and Prefix are set")
	}
	return checkPrefix("address", e.Prefix)
}

// checkOwner lets a range be leased to Unattributed, which keeps a wider range's name off it.
func (e Event) checkOwner() error {
	switch {
	case e.Service != Unattributed || !e.Prefix.IsValid():
		return CheckName("service", e.Service)
	case e.Role != "" && e.Role != RoleService:
		return fmt.Errorf("%s can't have the role %q", Unattributed, e.Role)
	}
	return nil
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (r *FlowRequest) Check() *Error {
	if len(r.Flows) > MaxFlows {
		return Errorf(CodeTooLarge, "%d flows in one batch; the limit is %d", len(r.Flows), MaxFlows)
	}
	err := cmp.Or(CheckBatchName(r.Source, r.Run, r.Seq, len(r.Flows)+len(r.Requests)),
		checkOptionalTime("complete_before", r.CompleteBefore), checkOptionalTime("clock", r.Clock),
		checkOptionalTime("watching_since", r.WatchingSince), CheckBlind(r.Blind), r.Scope.Check())
	return cmp.Or(checkRecords(err, "flows", r.Flows), r.checkRequests())
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (r *LeaseRequest) Check() *Error {
	if r.Records() > MaxEvents {
		return Errorf(CodeTooLarge, "%d events and claims in one request; the limit is %d", r.Records(), MaxEvents)
	}
	err := cmp.Or(CheckName("source", r.Source), checkOptionalTime("now", r.Now),
		checkOptionalTime("complete_before", r.CompleteBefore), checkOptionalTime("clock", r.Clock),
		checkOptionalTime("listed", r.Listed), checkOptionalLabel("instance", r.Instance), checkOptionalLabel("run", r.Run),
		checkOptionalLabel("cluster_id", r.ClusterID), r.Scope.Check(), r.checkLists(), r.checkEpoch())
	return cmp.Or(checkRecords(err, "events", r.Events), checkRecords(nil, "claims", r.Claims), checkRecords(nil, "probes", r.Probes),
		checkRecords(nil, "services", r.Services))
}

// Check returns the refusal that the request earns by its form alone, or nil.
func (c SourceChange) Check() *Error {
	switch err := CheckName("name", c.Name); {
	case err != nil:
		return Errorf(CodeInvalid, "%v", err)
	case c.Kind != FlowSource && c.Kind != LeaseSource:
		return Errorf(CodeInvalid, "kind %q is not flows or leases", c.Kind)
	case c.Action != Declare && c.Action != Retire:
		return Errorf(CodeInvalid, "action %q is not declare or retire", c.Action)
	}
	return nil
}

func checkRecords[R interface{ Check() error }](header error, field string, records []R) *Error {
	if header != nil {
		return Errorf(CodeInvalid, "%v", header)
	}
	for i, r := range records {
		if err := r.Check(); err != nil {
			return Errorf(CodeInvalid, "%s[%d]: %v", field, i, err)
		}
	}
	return nil
}

func (r Role) check() error {
	if r == "" || r == RoleService || r == RoleProxy || r == RoleGateway || r == RoleFront {
		return nil
	}
	return fmt.Errorf("role %q is not service, proxy, gateway or front", r)
}

func checkOptionalName(field, name string) error {
	if name == "" {
		return nil
	}
	return CheckName(field, name)
}

func checkTime(field string, t time.Time) error {
	if t.IsZero() {
		return fmt.Errorf("%s is missing", field)
	}
	return checkOptionalTime(field, t)
}

func checkOptionalTime(field string, t time.Time) error {
	if !t.IsZero() && (t.Before(earliest) || !t.Before(latest)) {
		return fmt.Errorf("%s %s is outside the years 1970 to 2199", field, t.Format(time.RFC3339))
	}
	return nil
}

func checkAddress(field string, a netip.Addr) error {
	switch {
	case !a.IsValid():
		return fmt.Errorf("%s is missing", field)
	case a.Zone() != "":
		return fmt.Errorf("%s %s has a zone, which means nothing outside one machine", field, a)
	}
	return nil
}

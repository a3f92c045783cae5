package metrics

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/leasemap/leasemap/api"
	"github.com/leasemap/leasemap/internal/cluster/replica"
	"github.com/leasemap/leasemap/internal/leases/control"
)

// A Snapshot is a node's state at one scrape.
type Snapshot struct {
	// Cluster is nil if it could not be read in time.
	Cluster  *api.Status
	Local    replica.Status
	Ready    bool
	Counters []Counter
	// Credentials is nil if the node has none.
	Credentials *api.Credentials
}

// A Counter is a total since the node started. It is shown as leasemap_<Name>_total.
type Counter struct {
	Name, Help string
	Value      uint64
}

// alertable are the warnings and notices that have a series even while they are off.
var alertable = []api.WarningCode{
	api.WarnPartial, api.WarnStale, api.WarnIngestRefusing, api.WarnRecovering, api.WarnNoFlowSources,
	api.WarnSourcesSilent, api.WarnSourcesBehind, api.WarnNoLeaseSource, api.WarnLeaseSourceBehind,
	api.WarnCorrectionsQueued, api.WarnAddressChurn, api.WarnUnattributed, api.WarnRivalLeaseSource, api.WarnLeaseMemoryFull, api.WarnFlowsParked,
	api.WarningCode(control.ProbeBlind), api.WarningCode(control.FlowsLost), api.WarningCode(control.LeaseTooLate), api.WarningCode(control.ConflictingLeases),
	api.WarningCode(control.OverlappingLeases),
}

type collector func() Snapshot

// Describe sends nothing, as the series follow the groups that the node holds.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (read collector) Collect(to chan<- prometheus.Metric) {
	s, out := read(), sink(to)
	out.gauge("ready", "1 if this node has caught up and answers.", flag(s.Ready))
	out.gauge("healthy", "1 if, as this node sees it, every part has all its copies and takes writes.", flag(s.Cluster != nil && s.Cluster.Healthy))
	for _, c := range s.Counters {
		out.send(prometheus.CounterValue, c.Name+"_total", c.Help, float64(c.Value), nil)
	}
	out.local(s.Local)
	if s.Credentials != nil {
		out.credentials(s.Credentials)
	}
	if s.Cluster != nil {
		out.cluster(s.Cluster)
	}
}

type sink chan<- prometheus.Metric

func (out sink) send(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("leasemap_"+name, help, nil, labels), kind, value)
}

func (out sink) gauge(name, help string, value float64) {
	out.send(prometheus.GaugeValue, name, help, value, nil)
}

func (out sink) local(s replica.Status) {
	out.gauge("disk_free_bytes", "Free bytes on the data directory's disk.", float64(s.Disk.Free))
	out.gauge("disk_size_bytes", "Size of the data directory's disk.", float64(s.Disk.Total))
	out.gauge("log_bytes", "Bytes of write-ahead log kept, raw flows included.", float64(s.Disk.LogBytes))
	out.send(prometheus.CounterValue, "wal_written_bytes_total", "Bytes written to the write-ahead log.", float64(s.Disk.WrittenBytes), nil)
	out.gauge("disk_pressure", "1 while this node's disk is too full or too slow for more flows.", flag(s.Disk.Pressure != ""))
	for _, g := range s.Groups {
		group := prometheus.Labels{"group": g.Name}
		out.send(prometheus.GaugeValue, "group_leader", "1 if this node leads the group.", flag(g.Role == "leader"), group)
		out.send(prometheus.GaugeValue, "group_term", "The group's Raft term, which rises with each election.", float64(g.Term), group)
		out.send(prometheus.GaugeValue, "group_applied_index", "The last entry that this replica applied.", float64(g.Applied), group)
		out.send(prometheus.GaugeValue, "group_lag_entries", "Committed entries that this replica has yet to apply.", float64(g.Commit-min(g.Commit, g.Applied)), group)
		if g.Role == "leader" {
			out.send(prometheus.GaugeValue, "group_missing_copies", "Voters that are down or behind, as the leader sees it.", float64(g.Voters-g.Copies), group)
		}
	}
	down, offset := 0, time.Duration(0)
	for _, p := range s.Peers {
		if offset = max(offset, p.ClockOffset.Abs()); !p.Up {
			down++
		}
	}
	out.gauge("peers_down", "Members that this node can't reach.", float64(down))
	out.gauge("clock_offset_seconds", "The furthest that a peer's clock is from this node's.", offset.Seconds())
}

func (out sink) credentials(c *api.Credentials) {
	out.gauge("certificate_expiry_timestamp_seconds", "When this node's certificate expires, or its authority.", float64(c.Expires.Unix()))
	out.gauge("credentials_reload_failed", "1 while this node's credential files are unusable, and older ones stay in use.", flag(c.ReloadError != ""))
	out.gauge("trusted_authorities", "Certificate authorities that this node trusts.", float64(len(c.Authorities)))
	for _, t := range c.Tokens {
		out.send(prometheus.GaugeValue, "token_last_used_timestamp_seconds", "A token's last request or open stream on this node, or 0 if none since it started.",
			float64(max(0, t.LastUsed.Unix())), prometheus.Labels{"role": t.Role, "name": t.Name})
	}
}

func (out sink) cluster(s *api.Status) {
	lag := func(name, help string, t time.Time) {
		if t.Unix() > 0 {
			out.gauge(name, help, s.Clock.Sub(t).Seconds())
		}
	}
	if s.Clock.Unix() > 0 {
		out.gauge("clock_timestamp_seconds", "The cluster's clock, which the lags and the label stale go by.", float64(s.Clock.UnixMilli())/1e3)
	}
	lag("answer_lag_seconds", "How far this node's answers trail what was acknowledged.", s.AsOf)
	lag("settled_lag_seconds", "How far settled_before trails the clock. Absent until a window settles.", s.SettledBefore)
	lag("final_lag_seconds", "How far final_before trails the clock. Absent until a window is final.", s.FinalBefore)
	if j := s.Judge; j != nil {
		lag("judge_lag_seconds", "How far the counts that outages were judged from trail the clock. Absent until the judge has run.", j.AsOf)
		lag("judge_final_lag_seconds", "How far the final windows that have been judged trail the clock.", j.FinalBefore)
		out.gauge("judge_backlog_seconds", "Older time whose outages have yet to be judged.", j.BacklogSeconds)
	}
	if s.Healthy || s.Flows > 0 { // A node that has yet to learn them must not seem to reset them.
		out.send(prometheus.CounterValue, "cluster_flows_total", "Flows that the whole cluster has acknowledged.", float64(s.Flows), nil)
		out.send(prometheus.CounterValue, "cluster_late_flows_total", "Flows in the whole cluster's late ledger.", float64(s.LateFlows), nil)
	}
	out.gauge("flow_sources", "Probes that the watermarks wait for, silent ones included.", float64(s.FlowSources))
	out.gauge("silent_sources", "Probes whose progress has stopped.", float64(s.SilentSources))
	if s.ProbeCapacity > 0 {
		out.gauge("probe_capacity", "Probes that the nodes have open files for with one node down.", float64(s.ProbeCapacity))
	}
	out.gauge("correction_lag_seconds", "Age of the oldest lease change that is not yet applied.", s.CorrectionLagSeconds)
	out.gauge("correction_backlog_flows", "Flows that wait to be checked against changed leases.", float64(s.CorrectionBacklog))
	out.gauge("address_churn", "Addresses that changed hands in the last minute.", float64(s.AddressChurn))
	out.gauge("service_names", "Service names within retention, of at most 4,194,303.", float64(s.Names))
	parked := cmp.Or(s.Parked, &api.ParkedFlows{})
	out.gauge("parked_flows", "Flows that wait for a lease source which was passed over.", float64(parked.Flows))
	out.gauge("parked_bytes", "The size of one copy of the parked flows.", float64(parked.Bytes))
	if parked.LastsSeconds != nil {
		out.gauge("park_budget_lasts_seconds", "How long the rest of park-budget will do. Absent unless flows are being parked.", *parked.LastsSeconds)
	}
	if s.DiskLastsSeconds != nil {
		out.gauge("disk_lasts_seconds", "How long the fullest disk will take flows. Absent unless a lease source holds settling back.", *s.DiskLastsSeconds)
	}
	out.regions(s)
	for _, a := range s.Awaited {
		source := prometheus.Labels{"source": a.Source}
		out.send(prometheus.GaugeValue, "lease_source_passed_over", "For each awaited lease source, 1 while flows in its scope are parked.", flag(a.PassedOver), source)
		if a.Since.Unix() > 0 {
			out.send(prometheus.GaugeValue, "lease_source_lag_seconds", "How far an awaited lease source trails the clock.", s.Clock.Sub(a.Since).Seconds(), source)
		}
	}
	for _, code := range alertable {
		on := slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Code == code })
		out.send(prometheus.GaugeValue, "warning", "1 while answers about the last 5 minutes carry the warning.", flag(on), prometheus.Labels{"code": string(code)})
	}
}

func (out sink) regions(s *api.Status) {
	for _, r := range s.Regions {
		if r.Name == s.Region || !r.RetiredAt.IsZero() {
			continue
		}
		peer := prometheus.Labels{"peer": r.Name}
		out.send(prometheus.GaugeValue, "region_reached", "1 while this node can ask the other region.", flag(r.Reached), peer)
		if r.LagSeconds != nil {
			out.send(prometheus.GaugeValue, "region_lease_lag_seconds", "How far this region's copy of the other's leases is complete behind the clock.", *r.LagSeconds, peer)
		}
	}
}

func flag(on bool) float64 {
	if on {
		return 1
	}
	return 0
}

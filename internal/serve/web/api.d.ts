// The parts of the HTTP API's answers that the map reads. The Go package api
// documents each field, and TestTypesMatchTheAPI keeps the two in step.
declare namespace api {
  type WindowState = "open" | "settled" | "final";
  type Certainty = "confirmed" | "last_known" | "unconfirmed" | "possible" | "quiet";
  type Likely = "real" | "ghost";
  type Character = "in_character" | "new_service" | "in_range" | "out_of_character" | "released" | "unclear";
  type By = "workload" | "node" | "zone" | "version" | "port" | "address";
  type Reason = "never_leased" | "between_tenants" | "two_claims" | "unsure" | "reserved" | "forgotten" | "no_owner_in_region";

  interface Warning { code: string; message: string }
  interface Awaited { source: string; since: string; passed_over?: boolean }
  interface Window { start: string; end: string; state: WindowState; unwatched?: boolean; notices: Warning[] }
  interface Parking { sources: string[] }
  interface Pattern { pattern: string; services: number }
  interface Latest { rate: number; stopped: boolean; doubtful?: boolean }
  interface RegionFlows { caller: string; callee: string; flows: number; failed?: number; requests?: number; unconfirmed?: boolean }
  interface RegionStatus { name: string; reached: boolean; problem?: string; retired_at?: string; ranges?: string[]; round_trip_seconds: number; lag_seconds?: number }
  interface Labels { team?: string; tier?: string }
  interface Coverage {
    from: string; to: string; settled_before: string; as_of: string; stale: boolean; partial: boolean; watched_seconds: number;
    warnings: Warning[]; awaited: Awaited[]; windows: Window[]; patterns?: Pattern[]; parking?: Parking; as_dialled?: boolean;
    service_labels?: Record<string, Labels>; ranges?: Record<string, string[]>;
  }

  interface Logged { requests?: number; errors?: number }
  interface Pair { caller: string; callee: string }
  interface Edge extends Logged {
    likely?: Likely; regions?: RegionFlows[]; parked_flows?: number; parked_requests?: number; last_known?: boolean;
    caller: string; callee: string; via: string[]; flows: number; failed: number; provisional_flows: number;
    provisional: boolean; confirmed: boolean; unresolved: boolean; first_seen: string; last_seen: string; unrelayed_by?: string; latest?: Latest;
    no_backend?: number; request_rate?: number; latest_requests?: Latest;
  }
  interface Relay extends Logged {
    regions?: RegionFlows[]; parked_flows?: number; parked_requests?: number; last_known?: boolean; request_rate?: number;
    caller: string; callee: string; flows: number; failed: number; provisional: boolean; confirmed: boolean;
  }
  interface PossibleCaller { caller: string; callee?: string; via: string; reason: "unresolved" | "witnessed" | "undirected"; failed?: boolean; logged?: boolean; unlikely?: boolean }
  interface QuietCaller { caller: string; callee?: string; via: string[]; last_seen: string }
  interface Failing extends Logged {
    likely?: Likely; regions?: RegionFlows[]; parked?: boolean; last_known?: boolean;
    caller: string; callee: string; flows: number; failed: number; recent_flows: number; recent_failed: number; ongoing: boolean;
    since: string; last_failed?: string; confirmed: boolean; front?: boolean; relay?: boolean; behind?: string[]; total_behind?: number;
    inconclusive?: boolean; onward?: string[][]; outage?: string; expected?: string;
    unrecovered?: boolean; ended?: string; or_earlier?: boolean; spared?: boolean; targets?: string[]; via?: string[]; uncertain?: boolean;
    recent_requests?: number; recent_errors?: number; by_requests?: boolean;
  }
  interface Failures {
    failing: Failing[]; total_failing: number; total_ongoing: number; total_inconclusive: number; total_failing_unconfirmed: number;
    connections_only: boolean; unlogged?: Pair[]; total_unlogged?: number; unrelayed?: Unrelayed[]; total_unrelayed?: number;
  }
  interface LateHop extends Logged { caller: string; callee: string; flows: number; failed: number }
  interface Unrelayed { caller: string; callee: string; behind: string; since: string; outage: string }
  interface EdgesAnswer extends Coverage, Failures, Logged {
    likely_real: Edge[]; total_likely_real: number; total_likely_ghosts: number; total_last_known?: number;
    total: number; flows: number; unconfirmed: number; unattributed_flows: number; total_possible: number; total_relays: number; total_late: number;
    edges: Edge[]; relays: Relay[]; possible_callers: PossibleCaller[]; late: LateHop[]; suggestions?: string[];
    quiet_callers: QuietCaller[]; total_quiet: number; total_logged?: number; total_unlikely?: number;
  }
  interface Hop { regions?: RegionFlows[]; caller: string; callee: string; port: number; flows: number; failed: number; provisional: boolean }
  interface HopsAnswer extends Coverage { total: number; flows: number; hops: Hop[] }

  interface Service { name: string; role: string }
  interface ServicesAnswer { warnings: Warning[]; total: number; services: Service[]; suggestions: string[] }

  interface Point extends Logged { start: string; end: string; state: WindowState; flows: number; failed: number; watched_seconds: number }
  interface Series { caller: string; callee: string; flows: number[]; failed: number[]; requests?: number[]; errors?: number[] }
  interface Place { node?: string; zone?: string; region?: string }
  interface Cause { shared?: Place; shared_by?: number; pages_as?: string }
  interface SeriesAnswer extends Coverage { points: Point[]; series: Series[]; relays?: Series }

  interface Depth { depth: number; confirmed: number; doubtful: number }
  interface Dependent extends Logged {
    service: string; depth: number; path: string[]; certainty: Certainty; likely?: Likely; flows: number; failed: number;
    dependence?: number; trouble?: "failing" | "hit" | "quiet"; recent_flows?: number; recent_failed?: number; behind?: string;
    recent_requests?: number; recent_errors?: number;
  }
  interface Hub extends Dependent { beyond: number; failing_beyond: number }
  interface Ranking {
    services: Dependent[]; total: number; hubs: Hub[]; total_hubs: number; beyond_hubs: number; faint: number; likely_ghosts: number; depths: number[]; unlikely?: number;
  }
  type Excuse = "caller_left" | "probe_stopped" | "skips_windows" | "rerouted" | "turned_away" | "late_relays";
  interface Victim {
    caller: string; via: string[]; region?: string; since: string; until?: string; calls: number; failed?: number;
    relay?: boolean; rejected_at?: string; ports?: number[]; expected?: string;
  }
  interface Outage extends Cause {
    id: string; service: string; kind: "failing" | "unrelayed" | "slow"; since: string; until?: string; state: "provisional" | "final";
    severity: "critical" | "warning"; root: boolean; pages: boolean; caused_by?: string[]; regions: string[];
    calls: number; failed: number; recent_calls?: number; recent_failed?: number; by_requests?: boolean; unwatched_since?: string; not_seen_to_recover?: boolean;
    or_root?: string[]; may_be_root?: boolean; released?: boolean; unready?: boolean; closed_port?: boolean; excuse?: Excuse; coarse?: boolean; victims: Victim[]; total_victims: number;
  }
  interface OutagesAnswer extends Coverage { outages: Outage[]; total: number; withdrawn?: boolean; connections_only: boolean }
  interface BlastAnswer extends Coverage, Failures {
    service: string; ranked: Ranking; depths: Depth[]; confirmed: Dependent[]; doubtful: Dependent[];
    stopped_at?: Stop[]; total_stopped_at?: number;
  }
  interface Stop { service: string }

  interface Change extends Logged {
    likely?: Likely; by_requests?: boolean;
    caller: string; callee: string; flows: number; failed: number; rate: number; base_rate: number; end_rate?: number;
    provisional: boolean; confirmed: boolean; in_settled: boolean; latest?: Latest;
  }
  interface DoubtfulChanges { total_likely_real: number; total_likely_ghosts: number; total_new: number; total_vanished: number; total_changed: number; new: Change[]; vanished: Change[]; changed: Change[] }
  interface ChangesAnswer extends Coverage, Failures {
    base_from: string; base_to: string; base_watched_seconds: number; total_new: number; total_vanished: number; total_changed: number;
    new: Change[]; vanished: Change[]; changed: Change[]; doubtful: DoubtfulChanges;
  }

  interface Holder {
    service: string; workload: string; role?: string; from?: string; until?: string; reason?: Reason;
    network?: string; range?: string; name?: string; node?: string; region?: string;
  }
  interface Forward { middlebox: string; port: number; backend: string; backend_port: number; evidence: string; since?: string }
  interface Sample { time: string; src: string; dst: string; failed?: boolean; source: string; src_holder: Holder; dst_holder: Holder }
  interface UnownedAddress { address: string; network?: string; reason: Reason; samples: number }
  interface Witness { address: string; network?: string; service: string; character: Character; since: string; usual: number; unusual: number }
  interface Hint { via?: string[]; likely?: Likely; summary: string; addresses: Witness[]; decided_at?: string }
  interface Share extends Logged { key: string; name?: string; network?: string; reason?: Reason; flows: number; failed: number; last_seen: string }
  interface Breakdown extends Logged {
    by: By; flows: number; failed: number; edge_flows: number; edge_requests?: number; from?: string; to?: string;
    callers: Share[]; callees: Share[]; total_callers: number; total_callees: number;
  }
  interface ExplainAnswer extends Coverage, Failures {
    edges: Edge[]; hint?: Hint; breakdown?: Breakdown; request_breakdown?: Breakdown; forwards: Forward[]; samples: Sample[]; unattributed: UnownedAddress[];
  }
  interface WhoisAnswer extends Holder { address: string; at: string; settled: boolean; warnings: Warning[]; networks: Holder[] }
  interface NetworkHistory { network?: string; holders: Holder[] }
  interface HistoryAnswer { from: string; to: string; settled_before: string; warnings: Warning[]; networks: NetworkHistory[] }

  interface Source {
    name: string; kind: string; state: string; progress: string; stated: boolean; idle_seconds: number; blind?: string; contested?: boolean; must_list?: boolean;
    passed_over?: boolean;
  }
  interface NodeStatus { name: string; address: string; zone: string; state: string; up: boolean; slow?: string; copies: number; leads: number }
  interface GroupStatus { name: string; leader: string; replicas: string[]; lag: number }
  interface ParkedFlows { flows: number; bytes: number; budget_bytes: number; lasts_seconds?: number; overflow: string }
  interface Status {
    awaited: Awaited[]; parked?: ParkedFlows;
    healthy: boolean; paused: boolean; paused_until?: string; problems: string[]; troubles: string[]; warnings: Warning[]; node: string;
    clock: string; settled_before: string; final_before: string; as_of: string; holding_back: Source[];
    flows: number; late_flows: number; flow_sources: number; silent_sources: number;
    correction_lag_seconds: number; correction_backlog: number; address_churn: number; names: number; disk_lasts_seconds?: number;
    region?: string; regions?: RegionStatus[]; nodes: NodeStatus[]; groups: GroupStatus[];
  }
}

/** The answer at each path under /v1/. */
interface Answers {
  edges: api.EdgesAnswer;
  hops: api.HopsAnswer;
  series: api.SeriesAnswer;
  blast: api.BlastAnswer;
  outages: api.OutagesAnswer;
  changes: api.ChangesAnswer;
  explain: api.ExplainAnswer;
  services: api.ServicesAnswer;
  whois: api.WhoisAnswer;
  "whois/history": api.HistoryAnswer;
  status: api.Status;
}

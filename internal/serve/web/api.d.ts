// The parts of the HTTP API's answers that the map reads. The Go package api
// documents each field, and TestTypesMatchTheAPI keeps the two in step.
declare namespace api {
  type WindowState = "open" | "settled" | "final";
  type Certainty = "confirmed" | "unconfirmed" | "possible" | "quiet";
  type Likely = "real" | "ghost";
  type Character = "in_character" | "new_service" | "in_range" | "out_of_character" | "released" | "unclear";
  type By = "workload" | "node" | "port" | "address";
  type Reason = "never_leased" | "between_tenants" | "two_claims" | "unsure" | "reserved" | "forgotten";

  interface Warning { code: string; message: string }
  interface Window { start: string; end: string; state: WindowState; unwatched?: boolean; notices: Warning[] }
  interface Pattern { pattern: string; services: number }
  interface Latest { rate: number; stopped: boolean; doubtful?: boolean }
  interface Coverage {
    from: string; to: string; as_of: string; stale: boolean; partial: boolean; watched_seconds: number;
    warnings: Warning[]; windows: Window[]; patterns?: Pattern[];
  }

  interface Edge {
    likely?: Likely;
    caller: string; callee: string; via: string[]; flows: number; failed: number; provisional_flows: number;
    provisional: boolean; confirmed: boolean; unresolved: boolean; unrouted?: boolean; first_seen: string; last_seen: string; unrelayed_by?: string; latest?: Latest;
  }
  interface Relay { caller: string; callee: string; flows: number; failed: number; provisional: boolean; confirmed: boolean }
  interface PossibleCaller { caller: string; callee?: string; via: string; reason: "unresolved" | "witnessed" | "undirected"; failed?: boolean }
  interface QuietCaller { caller: string; callee?: string; via: string[]; last_seen: string }
  interface Failing {
    likely?: Likely;
    caller: string; callee: string; flows: number; failed: number; recent_flows: number; recent_failed: number; ongoing: boolean;
    since: string; last_failed?: string; confirmed: boolean; front?: boolean; relay?: boolean; behind?: string[]; total_behind?: number;
    inconclusive?: boolean; onward?: string[][]; reached?: string[];
    unrecovered?: boolean; ended?: string; or_earlier?: boolean; spared?: boolean; targets?: string[]; via?: string[]; uncertain?: boolean;
  }
  interface Failures { failing: Failing[]; total_failing: number; total_ongoing: number; total_inconclusive: number; total_failing_unconfirmed: number }
  interface LateHop { caller: string; callee: string; flows: number; failed: number }
  interface Unrelayed { caller: string; callee: string; behind: string; since: string }
  interface EdgesAnswer extends Coverage, Failures {
    unrelayed?: Unrelayed[]; total_unrelayed?: number;
    likely_real: Edge[]; total_likely_real: number; total_likely_ghosts: number;
    total: number; flows: number; unconfirmed: number; unattributed_flows: number; total_possible: number; total_relays: number; total_late: number;
    edges: Edge[]; relays: Relay[]; possible_callers: PossibleCaller[]; late: LateHop[]; suggestions?: string[];
    quiet_callers: QuietCaller[]; total_quiet: number;
  }
  interface Hop { caller: string; callee: string; port: number; flows: number; failed: number; provisional: boolean }
  interface HopsAnswer extends Coverage { total: number; flows: number; hops: Hop[] }

  interface Service { name: string; role: string }
  interface ServicesAnswer { total: number; services: Service[]; suggestions: string[] }

  interface Point { start: string; end: string; state: WindowState; flows: number; failed: number; watched_seconds: number }
  interface Series { caller: string; callee: string; flows: number[]; failed: number[] }
  interface SeriesAnswer extends Coverage { points: Point[]; series: Series[]; relays?: Series }

  interface Depth { depth: number; confirmed: number; doubtful: number }
  interface Dependent {
    service: string; depth: number; path: string[]; certainty: Certainty; likely?: Likely; flows: number; failed: number;
    dependence?: number; trouble?: "failing" | "hit" | "quiet"; recent_flows?: number; recent_failed?: number; behind?: string;
  }
  interface Hub extends Dependent { beyond: number; failing_beyond: number }
  interface Ranking {
    services: Dependent[]; total: number; hubs: Hub[]; total_hubs: number; beyond_hubs: number; faint: number; likely_ghosts: number; depths: number[];
  }
  interface BlastAnswer extends Coverage, Failures {
    service: string; ranked: Ranking; depths: Depth[]; confirmed: Dependent[]; doubtful: Dependent[];
  }

  interface Change {
    likely?: Likely;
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
    network?: string; range?: string; name?: string; node?: string;
  }
  interface Forward { middlebox: string; port: number; backend: string; backend_port: number; evidence: string; since?: string }
  interface Sample { time: string; src: string; dst: string; failed?: boolean; source: string; src_holder: Holder; dst_holder: Holder }
  interface UnownedAddress { address: string; network?: string; reason: Reason; samples: number }
  interface Witness { address: string; network?: string; service: string; character: Character; since: string; usual: number; unusual: number }
  interface Hint { via?: string[]; likely?: Likely; summary: string; addresses: Witness[]; decided_at?: string }
  interface Share { key: string; name?: string; network?: string; reason?: Reason; flows: number; failed: number; last_seen: string }
  interface Breakdown {
    by: By; flows: number; failed: number; edge_flows: number; from?: string; to?: string;
    callers: Share[]; callees: Share[]; total_callers: number; total_callees: number;
  }
  interface ExplainAnswer extends Coverage, Failures {
    edges: Edge[]; hint?: Hint; breakdown?: Breakdown; forwards: Forward[]; samples: Sample[]; unattributed: UnownedAddress[];
  }
  interface WhoisAnswer extends Holder { address: string; at: string; settled: boolean; warnings: Warning[]; networks: Holder[] }
  interface NetworkHistory { network?: string; holders: Holder[] }
  interface HistoryAnswer { from: string; to: string; settled_before: string; warnings: Warning[]; networks: NetworkHistory[] }

  interface Source {
    name: string; kind: string; state: string; progress: string; stated: boolean; idle_seconds: number; blind?: string; contested?: boolean; must_list?: boolean;
  }
  interface NodeStatus { name: string; address: string; zone: string; state: string; up: boolean; slow?: string; copies: number; leads: number }
  interface GroupStatus { name: string; leader: string; replicas: string[]; lag: number }
  interface Status {
    healthy: boolean; paused: boolean; paused_until?: string; problems: string[]; troubles: string[]; warnings: Warning[]; node: string;
    clock: string; settled_before: string; final_before: string; as_of: string; holding_back: Source[];
    flows: number; late_flows: number; flow_sources: number; silent_sources: number;
    correction_lag_seconds: number; correction_backlog: number; address_churn: number; names: number; disk_lasts_seconds?: number;
    nodes: NodeStatus[]; groups: GroupStatus[];
  }
}

/** The answer at each path under /v1/. */
interface Answers {
  edges: api.EdgesAnswer;
  hops: api.HopsAnswer;
  series: api.SeriesAnswer;
  blast: api.BlastAnswer;
  changes: api.ChangesAnswer;
  explain: api.ExplainAnswer;
  services: api.ServicesAnswer;
  whois: api.WhoisAnswer;
  "whois/history": api.HistoryAnswer;
  status: api.Status;
}

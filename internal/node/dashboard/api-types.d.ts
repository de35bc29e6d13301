// The parts of the HTTP API's responses that the dashboard reads. They mirror
// internal/service/apitypes.

interface Catchup {
  phase: string;
  done_bytes: number;
  total_bytes: number;
  bytes_per_second: number;
  seconds_left: number;
}

interface NodeStatus {
  name: string;
  version?: string;
  ready: boolean;
  not_ready_reason?: string;
  cut_off_ms?: number;
  cut_off_cause?: string;
  term: number;
  history: number;
  applied_index: number;
  staleness_ms: number | null;
  staleness_estimate_ms?: number;
  admission?: { write_limit: number; is_limiting?: boolean; slowest_site?: string };
  renderers?: { output: string; index: number; failure?: string }[];
  parents?: { name: string; round_trip_ms: number; loss: number }[];
  link?: { receive_bytes_per_second: number; log_bytes_per_second: number; loss: number; losing_for_ms?: number };
  child_count: number;
  disk: { used_bytes: number; free_bytes: number; error?: string };
  catchup?: Catchup;
  alarms?: string[];
}

interface Site {
  name: string;
  role: "voter" | "replica" | "follower";
  site?: string;
  region?: string;
  address: string;
  state: "current" | "behind" | "unreachable" | "unknown" | "expired";
  follower_count?: number;
  current_follower_count?: number;
  follower_problem?: string;
  followers?: Site[];
  reason?: string;
  maintenance?: boolean;
  maintenance_note?: Note;
  failing_for_ms?: number;
  outage_dated?: boolean;
  staleness_ms: number | null;
  report_age_ms: number | null;
  report?: NodeStatus;
}

interface Fleet {
  leader?: string;
  writes: { available: boolean; reachable_voters: number; voter_count: number; needed_voters: number; message: string };
  guaranteed_rate?: { changes_per_second: number; bytes_per_second: number };
  sites: Site[];
}

interface Note {
  author?: string;
  time?: string;
  reason?: string;
}

interface Freeze extends Note {
  prefix: string;
}

interface CallerRights {
  read_prefixes: string[];
}

interface DeletedRange {
  start?: string;
  start_base64?: string;
  end?: string;
  end_base64?: string;
  is_prefix?: boolean;
  key_count?: number;
}

interface HistoryEntry {
  index: number;
  time: string;
  author?: string;
  message?: string;
  override?: boolean;
  put_count: number;
  delete_count: number;
  delete_range_count: number;
  keys?: string[];
  keys_base64?: string[];
  key_ops?: ("put" | "delete" | "delete_range")[];
  deleted_ranges?: DeletedRange[];
  tag?: string;
  restored_index?: number;
  overlays?: { action: string; prefix: string; detail?: string }[];
  overridden?: { sites: string[]; keys: string[] };
}

interface HistoryPage {
  entries: HistoryEntry[];
  next_index?: number;
  compacted_index?: number;
}

interface Item {
  value?: string;
  value_base64?: string;
  mod_index: number;
  expires_at?: string;
}

interface KeyPreview {
  key_base64: string;
  preview_base64: string;
  value_size: number;
  mod_index: number;
}

interface KeyPage {
  /** From the header Epilog-Site. */
  site?: string | null;
  index: number;
  items: KeyPreview[];
  has_previous: boolean;
  has_next: boolean;
}

interface Rollout {
  id: number;
  prefix: string;
  state: "active" | "finishing" | "finished" | "aborted";
  tag?: string;
  author: string;
  message?: string;
  summary: { added: number; updated: number; deleted: number };
  stages: {
    only: string[];
    index: number;
    time: string;
    sites: string[];
    uncertain_sites?: string[];
    author?: string;
    message?: string;
  }[];
  sites: string[];
  site_count: number;
  other_sites?: string[];
  overridden?: { sites: string[] };
  evidence?: { sites: string[]; out_of_scope_sites?: string[]; temporary_keys?: string[] };
  revert_at?: string;
  revert_in_ms?: number;
  end?: { index: number; time: string; age_ms?: number; author: string; reason?: string };
}

interface OverlaySummary {
  kind: "rollout" | "override";
  only?: string[];
  finished?: boolean;
  start_index: number;
}

interface Explanation {
  site: string;
  decided_by?: OverlaySummary;
  hidden?: OverlaySummary;
}

interface Override {
  index: number;
  only: string[];
  sites: string[];
  prefix: string;
  time: string;
  author: string;
  message?: string;
  key_count: number;
  items: (Item & { key?: string; key_base64?: string })[];
  has_more?: boolean;
}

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
  is_leader: boolean;
  term: number;
  history: number;
  applied_index: number;
  staleness_ms: number | null;
  parents?: { name: string; round_trip_ms: number; loss: number }[];
  child_count: number;
  disk: { used_bytes: number; free_bytes: number; error?: string };
  catchup?: Catchup;
  alarms?: string[];
}

interface Site {
  name: string;
  role: "voter" | "replica";
  region?: string;
  address: string;
  state: "current" | "behind" | "unreachable";
  reason?: string;
  report_age_ms: number | null;
  report?: NodeStatus;
}

interface Fleet {
  index: number;
  sites: Site[];
}

interface WaitResult {
  complete: boolean;
  site_count: number;
  reached_count: number;
  behind_names?: string[];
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
  keys: string[];
}

interface HistoryPage {
  entries: HistoryEntry[];
}

interface Item {
  key?: string;
  key_base64?: string;
  value?: string;
  value_base64?: string;
  mod_index: number;
  expires_at?: string;
}

interface ScanPage {
  index: number;
  items: Item[];
  cursor?: string;
}

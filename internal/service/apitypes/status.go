package apitypes

import "time"

// Status is a node's report on itself: the response of GET /v1/status.
type Status struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Region  string `json:"region,omitempty"`
	Version string `json:"version,omitempty"`
	Ready   bool   `json:"ready"`
	// NotReadyReason is set unless Ready.
	NotReadyReason string `json:"not_ready_reason,omitempty"`
	IsLeader       bool   `json:"is_leader"`
	// Leader is the name of the leader, as far as this node knows.
	Leader           string `json:"leader,omitempty"`
	Term             uint64 `json:"term"`
	History          uint64 `json:"history"`
	AppliedIndex     uint64 `json:"applied_index"`
	KnownCommitIndex uint64 `json:"known_commit_index"`
	// StalenessMs is nil while the staleness is unknown; see ToMilliseconds.
	StalenessMs *int64 `json:"staleness_ms"`
	// StalenessEstimateMs is set only while StalenessMs is nil. It comes from the wall clock.
	StalenessEstimateMs *int64    `json:"staleness_estimate_ms,omitempty"`
	SnapshotsInstalled  uint64    `json:"snapshots_installed"`
	StartedAt           time.Time `json:"started_at,omitzero"`
	Parents             []Parent  `json:"parents,omitempty"`
	ChildCount          int       `json:"child_count"`
	Disk                Disk      `json:"disk"`
	// Catchup is set while the node fetches a log range or a snapshot.
	Catchup *Catchup `json:"catchup,omitempty"`
	// CredentialsFingerprint identifies the certificate files that the node has loaded.
	CredentialsFingerprint string `json:"credentials_fingerprint,omitempty"`
	// Alarms lists conditions that need an operator, such as a cloned identity.
	Alarms []string `json:"alarms,omitempty"`
	// Counters is omitted from the reports in a FleetStatus.
	Counters Counters `json:"counters,omitzero"`
}

// Counters holds a node's totals since it started.
type Counters struct {
	BytesSent       uint64 `json:"bytes_sent"`
	BytesReceived   uint64 `json:"bytes_received"`
	PacketsSent     uint64 `json:"packets_sent"`
	PacketsReceived uint64 `json:"packets_received"`
	// LogBytesApplied counts compressed bytes.
	LogBytesApplied    uint64  `json:"log_bytes_applied"`
	CatchupBytesServed uint64  `json:"catchup_bytes_served"`
	SnapshotsServed    float64 `json:"snapshots_served"`
	CheckpointsWritten uint64  `json:"checkpoints_written"`
	// The remaining fields are SWIM's. MembersDead is a current count, not a total.
	Suspicions          uint64 `json:"suspicions"`
	MembersDeclaredDead uint64 `json:"members_declared_dead"`
	MembersDead         uint64 `json:"members_dead"`
}

// Parent is a peer that pushes the log to a node.
type Parent struct {
	Name        string  `json:"name"`
	Region      string  `json:"region,omitempty"`
	RoundTripMs float64 `json:"round_trip_ms"`
	// Loss is the measured fraction of packets lost, from 0 to 1.
	Loss float64 `json:"loss"`
}

// Disk describes a node's data directory.
type Disk struct {
	UsedBytes int64 `json:"used_bytes"`
	FreeBytes int64 `json:"free_bytes"`
	// Error is the current write failure or detected damage.
	Error string `json:"error,omitempty"`
}

// Catchup is the progress of a transfer.
type Catchup struct {
	Phase          string `json:"phase"`
	DoneBytes      int64  `json:"done_bytes"`
	TotalBytes     int64  `json:"total_bytes"`
	BytesPerSecond int64  `json:"bytes_per_second"`
	// SecondsLeft is 0 while the rate is unknown.
	SecondsLeft float64 `json:"seconds_left"`
}

// ToMilliseconds rounds an upper bound up, or returns nil unless it is known.
func ToMilliseconds(bound time.Duration, known bool) *int64 {
	if !known {
		return nil
	}
	return new((bound + time.Millisecond - 1).Milliseconds())
}

// SiteState classifies a site in the fleet view.
type SiteState string

// The states. Only a recent report can make a site SiteCurrent or SiteBehind.
const (
	SiteCurrent     SiteState = "current"
	SiteBehind      SiteState = "behind"
	SiteUnreachable SiteState = "unreachable"
)

// SiteStatus is what the asked node knows of one site or voter.
type SiteStatus struct {
	Name    string    `json:"name"`
	Role    string    `json:"role"`
	Region  string    `json:"region,omitempty"`
	Address string    `json:"address"`
	State   SiteState `json:"state"`
	// Reason says why State is not SiteCurrent.
	Reason string `json:"reason,omitempty"`
	// StalenessMs bounds the site's staleness now: the reported staleness plus
	// ReportAgeMs. It is nil if unknown.
	StalenessMs *int64 `json:"staleness_ms"`
	// Report and ReportAgeMs are nil if the site has never answered.
	ReportAgeMs *int64  `json:"report_age_ms"`
	Report      *Status `json:"report,omitempty"`
	// MembershipHint is SWIM's opinion, "alive" or "dead". It never affects State.
	MembershipHint string `json:"membership_hint,omitempty"`
}

// FleetStatus is the response of GET /v1/fleet/status.
type FleetStatus struct {
	// Index is the highest commit index that any report names.
	Index  uint64 `json:"index"`
	Leader string `json:"leader,omitempty"`
	// Sites holds the voters, then the replicas, each ordered by name.
	Sites []SiteStatus `json:"sites"`
}

// WaitResult is the response of GET /v1/fleet/wait.
type WaitResult struct {
	Index        uint64       `json:"index"`
	Complete     bool         `json:"complete"`
	SiteCount    int          `json:"site_count"`
	ReachedCount int          `json:"reached_count"`
	Behind       []SiteStatus `json:"behind"`
	// BehindNames replaces the content of Behind if the request has names_only.
	BehindNames []string `json:"behind_names,omitempty"`
}

// KeepOnlyNames moves the sites of Behind to BehindNames.
func (r *WaitResult) KeepOnlyNames() {
	for i := range r.Behind {
		r.BehindNames = append(r.BehindNames, r.Behind[i].Name)
	}
	r.Behind = r.Behind[:0]
}

// Verdict is the outcome of a comparison of state.
type Verdict string

// The verdicts. VerdictIncomplete means that a comparison was not possible.
const (
	VerdictEqual      Verdict = "equal"
	VerdictDifferent  Verdict = "different"
	VerdictIncomplete Verdict = "incomplete"
)

// SiteDigest is one site's part of a VerifyResult.
type SiteDigest struct {
	Name     string  `json:"name"`
	Verdict  Verdict `json:"verdict"`
	Digest   string  `json:"digest,omitempty"`
	KeyCount uint64  `json:"key_count"`
	// Reason explains VerdictIncomplete.
	Reason string `json:"reason,omitempty"`
}

// VerifyResult is the response of POST /v1/fleet/verify.
type VerifyResult struct {
	Index uint64 `json:"index"`
	// Verdict is VerdictEqual only if it is that of every site.
	Verdict Verdict `json:"verdict"`
	// Digest and KeyCount are those of the reference state, the most common
	// among the voters.
	Digest   string       `json:"digest"`
	KeyCount uint64       `json:"key_count"`
	Sites    []SiteDigest `json:"sites"`
}

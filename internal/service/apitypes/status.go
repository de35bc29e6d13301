package apitypes

import "time"

// AlarmSequencerStalled is among the Alarms of a voter that can sequence no write.
const AlarmSequencerStalled = "the write path has hung, so this voter cannot lead; restart it if that lasts"

// AlarmVoterDisksFull is among the Alarms of a leader that refuses puts for lack of disk space.
const AlarmVoterDisksFull = "puts are refused until a majority of the voters has more free disk space"

// ReasonDiverged is the NotReadyReason of a node whose log the cluster's has contradicted. Nodes recognize it by its
// text.
const ReasonDiverged = "the node's log differs from the cluster's, so it holds writes that the cluster does not; " +
	"save them with `epilog backup --allow-stale` before you empty its data directory"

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
	// KnownHistory exceeds History while the node downloads the history that has replaced its own.
	KnownHistory uint64 `json:"-"`
	// StalenessMs is nil while the staleness is unknown; see ToMilliseconds.
	StalenessMs *int64 `json:"staleness_ms"`
	// Site is set at a follower: the site whose state it serves, or BaseSite.
	Site string `json:"site,omitempty"`
	// Prefixes is set at a scoped follower, which stores only the keys under them.
	Prefixes []string `json:"prefixes,omitempty"`
	// StalenessEstimateMs comes from the wall clock. It is set after a start, while StalenessMs is nil or higher.
	StalenessEstimateMs *int64    `json:"staleness_estimate_ms,omitempty"`
	SnapshotsInstalled  uint64    `json:"snapshots_installed"`
	StartedAt           time.Time `json:"started_at,omitzero"`
	Parents             []Parent  `json:"parents,omitempty"`
	ChildCount          int       `json:"child_count"`
	Disk                Disk      `json:"disk"`
	// Link is set on a replica.
	Link *Link `json:"link,omitempty"`
	// Catchup is set while the node fetches a log range or a snapshot.
	Catchup *Catchup `json:"catchup,omitempty"`
	// CredentialsFingerprint identifies the certificate files that the node has loaded. It is NoCredentials at a
	// follower without any, and empty at a follower of 40c47cac.
	CredentialsFingerprint string `json:"credentials_fingerprint,omitempty"`
	// Alarms lists conditions that need an operator, such as a cloned identity.
	Alarms []string `json:"alarms,omitempty"`
	// CutOffMs is positive while the node hears from no peer: for at least that long.
	CutOffMs    int64  `json:"cut_off_ms,omitzero"`
	CutOffCause string `json:"cut_off_cause,omitempty"`
	// VoterCount, on a voter, is the number of members of which a write needs a majority.
	VoterCount int  `json:"voter_count,omitzero"`
	IsVoting   bool `json:"is_voting,omitzero"`
	// Renderers lists the `epilog render` processes that report to the node.
	Renderers []Renderer `json:"renderers,omitempty"`
	// RenderersIncomplete is set until a node with a new data directory has got its registry, its renderers
	// and its followers, from the voters or its upstream.
	RenderersIncomplete bool `json:"renderers_incomplete,omitzero"`
	// EncodedFollowers holds the node's followers, in a report to another node only.
	EncodedFollowers []byte `json:"-"`
	// LogFormat is the newest version of the log's format that the node reads.
	LogFormat int `json:"log_format,omitzero"`
	// Admission is set on the leader of a cluster with sites.
	Admission *Admission `json:"admission,omitempty"`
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

// Link compares what a replica receives with what the log needs. The rates are compressed bytes, over a few seconds.
type Link struct {
	// ReceiveBytesPerSecond counts gossip and catch-up, without parity and duplicates.
	ReceiveBytesPerSecond int64 `json:"receive_bytes_per_second"`
	// LogBytesPerSecond is the growth of the log at the replica's peers, or 0 if none has reported it.
	LogBytesPerSecond int64 `json:"log_bytes_per_second"`
	// Loss is the fraction of packets that are lost at random, and not to a full link, from 0 to 1.
	Loss float64 `json:"loss"`
	// IsPushSuspended is set while the replica pulls the log in order from one peer, because push loses too much.
	IsPushSuspended bool `json:"is_push_suspended,omitzero"`
	// LosingForMs is positive while the replica is behind and receives less than the log: for that long.
	LosingForMs int64 `json:"losing_for_ms,omitzero"`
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
	// SecondsLeft is 0 while the rate is unknown, or the log grows faster.
	SecondsLeft float64 `json:"seconds_left"`
}

// ToMilliseconds rounds an upper bound up, or returns nil unless it is known.
func ToMilliseconds(bound time.Duration, known bool) *int64 {
	if !known {
		return nil
	}
	return new((bound + time.Millisecond - 1).Milliseconds())
}

// NoCredentials is the Status.CredentialsFingerprint of a follower without a cluster-ca.
const NoCredentials = "none"

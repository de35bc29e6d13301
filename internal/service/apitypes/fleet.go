package apitypes

import (
	"time"

	"github.com/hulvane/epilog/internal/model/system"
)

// SiteState classifies a site in the fleet view.
type SiteState string

// The states. Only a recent report can make a site SiteCurrent or SiteBehind.
const (
	SiteCurrent     SiteState = "current"
	SiteBehind      SiteState = "behind"
	SiteUnreachable SiteState = "unreachable"
	// SiteUnknown replaces SiteUnreachable while the asked node is itself cut off.
	SiteUnknown SiteState = "unknown"
	// SiteExpired is for a follower that was silent for its timeout. No check covers it.
	SiteExpired SiteState = "expired"
)

// SiteStatus is what the asked node knows of one voter, roster entry or follower. A site of only followers has
// the Role "follower", and the Report of its stalest server.
type SiteStatus struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// Site is the label of that name, which several replicas may share.
	Site    string    `json:"site,omitempty"`
	Region  string    `json:"region,omitempty"`
	Address string    `json:"address"`
	State   SiteState `json:"state"`
	// Reason says why State is not SiteCurrent.
	Reason string `json:"reason,omitempty"`
	// NeedsUpgrade says that the site's release cannot read the log.
	NeedsUpgrade bool `json:"needs_upgrade,omitzero"`
	// Learner says that this voter does not vote, according to the log of the asked node.
	Learner bool `json:"learner,omitzero"`
	// Maintenance says that the site is expected to be down.
	Maintenance     bool        `json:"maintenance,omitzero"`
	MaintenanceNote system.Note `json:"maintenance_note,omitzero"`
	// FailingForMs is how long the site has been behind or unreachable, as far as
	// the asked node has observed. It is 0 if that is unknown.
	FailingForMs int64 `json:"failing_for_ms,omitzero"`
	// IsOutageDated is set if FailingForMs starts at an unreachable site's last contact with a voter,
	// which may precede the outage by 10 s. Otherwise FailingForMs is a lower bound.
	IsOutageDated bool `json:"outage_dated,omitzero"`
	// StalenessMs is the staleness that the site reported ReportAgeMs ago. It is nil
	// if that was unknown, or if the site no longer answers.
	StalenessMs *int64 `json:"staleness_ms"`
	// Report and ReportAgeMs are nil if the site has never answered.
	ReportAgeMs *int64  `json:"report_age_ms"`
	Report      *Status `json:"report,omitempty"`
	// MembershipHint is SWIM's opinion, "alive" or "dead". It never affects State.
	MembershipHint string `json:"membership_hint,omitempty"`
	// One entry of each site answers for its followers. The counts omit those that have expired.
	FollowerCount        int `json:"follower_count,omitzero"`
	CurrentFollowerCount int `json:"current_follower_count,omitzero"`
	// FollowerProblem is empty if the followers are known and all are current.
	FollowerProblem string `json:"follower_problem,omitempty"`
	// Followers omits those that are current and have no alarm, unless the request names sites.
	Followers []SiteStatus `json:"followers,omitempty"`
	// ExpiresInMs is how much longer checks cover a follower that is unreachable.
	ExpiresInMs int64 `json:"expires_in_ms,omitzero"`
}

// IsHealthy reports whether the node itself is current, and reports no alarm.
func (s *SiteStatus) IsHealthy() bool {
	return s.State == SiteCurrent && len(s.Report.Alarms) == 0 && s.Report.Disk.Error == ""
}

// HasAnswered reports whether Report describes the site as it is now.
func (s *SiteStatus) HasAnswered() bool { return s.State == SiteCurrent || s.State == SiteBehind }

// WriteAvailability says whether the asked node can commit a write.
type WriteAvailability struct {
	Available bool `json:"available"`
	// ReachableVoters counts the voters that answer and vote.
	ReachableVoters int `json:"reachable_voters"`
	VoterCount      int `json:"voter_count"`
	NeededVoters    int `json:"needed_voters"`
	// Message is the same as one sentence.
	Message string `json:"message"`
}

// FleetStatus is the response of GET /v1/fleet/status.
type FleetStatus struct {
	// Index is the highest commit index that any report names.
	Index uint64 `json:"index"`
	// Leader is empty unless writes are available.
	Leader string            `json:"leader,omitempty"`
	Writes WriteAvailability `json:"writes"`
	// LogFormat is the version of the newest block that the asked node has applied, or 0 if it has none.
	LogFormat int `json:"log_format,omitzero"`
	// Migration names what the leader is converting to format 3, as far as the asked node knows. It is empty otherwise.
	Migration string `json:"migration,omitempty"`
	// GuaranteedRate is the one that the asked node has applied.
	GuaranteedRate system.GuaranteedRate `json:"guaranteed_rate,omitzero"`
	// Node is the asked node's report on itself.
	Node Status `json:"node"`
	// Sites holds the selected voters, then the replicas, each ordered by name.
	Sites []SiteStatus `json:"sites"`
}

// WaitResult is the response of GET /v1/fleet/wait.
type WaitResult struct {
	Index uint64 `json:"index"`
	// Complete is set once NeededCount of the SiteCount selected nodes have Index.
	Complete     bool `json:"complete"`
	SiteCount    int  `json:"site_count"`
	NeededCount  int  `json:"needed_count"`
	ReachedCount int  `json:"reached_count"`
	// A node counts only together with the followers for which it answers, of which ReachedFollowerCount have Index.
	FollowerCount        int `json:"follower_count,omitzero"`
	ReachedFollowerCount int `json:"reached_follower_count,omitzero"`
	// RenderFailureCount counts the nodes at which a renderer has failed on Index.
	RenderFailureCount int `json:"render_failure_count,omitzero"`
	// UnprobedCount counts the nodes with an awaited renderer that does not ask its proxy what it serves.
	UnprobedCount int `json:"unprobed_count,omitzero"`
	// Maintenance names the sites that do not count, because they are in maintenance.
	Maintenance []string     `json:"maintenance,omitempty"`
	Behind      []SiteStatus `json:"behind"`
	// ConfirmedSites and ExemptSites are set if the request selects sites, and are in order. A site is confirmed if
	// one of its nodes has Index, with its followers, and exempt if all its nodes are in maintenance.
	ConfirmedSites []string `json:"confirmed_sites,omitempty"`
	ExemptSites    []string `json:"exempt_sites,omitempty"`
	// StartTimes holds, for each of ConfirmedSites, when the newest of its confirmed processes started, by that
	// process's clock.
	StartTimes map[string]time.Time `json:"start_times,omitempty"`
	// These two hold those of ConfirmedSites whose followers together do not store all that the active rollout of the
	// request's prefix changes, and those that store none of its keys.
	IncompleteSites []string `json:"incomplete_sites,omitempty"`
	UnaffectedSites []string `json:"unaffected_sites,omitempty"`
	// StoredPrefixes holds, for each of ConfirmedSites that does not store every key, the prefixes that it stores.
	StoredPrefixes map[string][]string `json:"stored_prefixes,omitempty"`
	// BehindNames replaces the content of Behind if the request has names_only.
	BehindNames []string `json:"behind_names,omitempty"`
}

// IsRejected reports whether renderers have failed at too many nodes for Complete.
func (r *WaitResult) IsRejected() bool { return r.SiteCount-r.RenderFailureCount < r.NeededCount }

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
	// Reason explains a verdict without a Digest, or one that is due to followers.
	Reason string `json:"reason,omitempty"`
	// Verdict covers FollowerCount followers. Followers lists those that are not equal.
	FollowerCount int          `json:"follower_count,omitzero"`
	Followers     []SiteDigest `json:"followers,omitempty"`
}

// VerifyResult is the response of POST /v1/fleet/verify.
type VerifyResult struct {
	Index uint64 `json:"index"`
	// Verdict is VerdictEqual if no selected site differs, and enough of them are equal.
	Verdict Verdict `json:"verdict"`
	// Digest and KeyCount are those of the reference state, the most common
	// among the voters.
	Digest   string       `json:"digest"`
	KeyCount uint64       `json:"key_count"`
	Sites    []SiteDigest `json:"sites"`
	// Maintenance names the sites that do not count, because they are in maintenance.
	Maintenance []string `json:"maintenance,omitempty"`
}

package apitypes

import (
	"time"

	"github.com/hulvane/epilog/internal/model/txn"
)

// RolloutStart makes a Publication a rollout: only the selected sites see it, until it is finished or aborted.
type RolloutStart struct {
	// Only holds selectors, each "KEY=VALUE" or "percent=N". A site needs to match one.
	Only []string `json:"only"`
	// RevertAfter is a duration such as "10m", after which the leader aborts the rollout. The default is "1h".
	RevertAfter string `json:"revert_after,omitempty"`
	// PlannedStages is optional. It is all stages that the client will take, such as "ring=canary:5m,percent=50:1m".
	// The start then fails if a guard would refuse one of them, or the finish after the last.
	PlannedStages string `json:"planned_stages,omitempty"`
}

// RolloutChange is the body of POST /v1/rollouts/promote, /v1/rollouts/finish and /v1/rollouts/abort.
type RolloutChange struct {
	// Prefix and ID are those of a Rollout.
	Prefix string `json:"prefix"`
	ID     uint64 `json:"id"`
	// Only holds the selectors that a promotion adds. Without one, it only renews the deadline.
	Only []string `json:"only,omitempty"`
	// RevertAfter is for a promotion. The default is the previous value.
	RevertAfter string `json:"revert_after,omitempty"`
	RequestID   string `json:"request_id,omitempty"`
	// Message is the reason of an abort.
	Message string `json:"message,omitempty"`
	// Override bypasses freezes and required stages. It needs an administrator's token.
	Override bool `json:"override,omitzero"`
}

// RolloutResult is the response to a RolloutChange.
type RolloutResult struct {
	// Index is the index from which the sites see the change.
	Index uint64 `json:"index"`
	// VersionIndex is set for a finish. It is the index of the applied version, or 0 if the leader had not made
	// that within the timeout. The leader goes on without the client.
	VersionIndex uint64 `json:"version_index,omitzero"`
}

// RolloutState is how far a rollout has come.
type RolloutState string

// The states. Every site sees a finishing rollout, while the leader makes it an applied version.
const (
	RolloutActive    RolloutState = "active"
	RolloutFinishing RolloutState = "finishing"
	RolloutFinished  RolloutState = "finished"
	RolloutAborted   RolloutState = "aborted"
)

// Rollout is the status of one rollout.
type Rollout struct {
	// ID is the index of its start.
	ID      uint64       `json:"id"`
	Prefix  string       `json:"prefix"`
	State   RolloutState `json:"state"`
	Tag     string       `json:"tag,omitempty"`
	Author  string       `json:"author"`
	Message string       `json:"message,omitempty"`
	// Summary is the difference from the applied version at the start. Once the rollout is finished, its counts of
	// changes are those of its version, and so omit the keys that other writes have unstaged.
	Summary txn.Summary `json:"summary"`
	// Stages holds the start and each promotion that added a selector, oldest first.
	Stages []RolloutStage `json:"stages"`
	// Sites holds, in order, the sites that see the rollout at the index of the response. SiteCount counts all sites.
	Sites     []string `json:"sites"`
	SiteCount int      `json:"site_count"`
	// OtherSites holds, for an aborted rollout, the sites outside Stages that may have had it: all if it had been
	// finished, and otherwise those whose roster entry, and so perhaps a label, has changed since its start.
	OtherSites []string `json:"other_sites,omitempty"`
	// Overridden is set if an override wins over a staged key, at sites that have the rollout or will get it. From
	// the finish on, it covers only the overrides from before that.
	Overridden *txn.Overridden `json:"overridden,omitzero"`
	// Evidence is set for an active rollout.
	Evidence *RolloutEvidence `json:"evidence,omitzero"`
	// RevertAt is when the leader is expected to abort an active rollout. RevertInMs is the time until then by the
	// cluster's elapsed time, which decides. It is negative if the abort is overdue.
	RevertAt   time.Time `json:"revert_at,omitzero"`
	RevertInMs int64     `json:"revert_in_ms,omitzero"`
	// End is the finish or the abort, or nil while the rollout is active.
	End *RolloutEnd `json:"end,omitzero"`
	// VersionIndex is the applied version that a finished rollout has become.
	VersionIndex uint64 `json:"version_index,omitzero"`
}

// RolloutEvidence says which sites of a rollout serve it once they have the index of the response.
type RolloutEvidence struct {
	// Sites holds, in order, those that have the staged value of every staged key.
	Sites []string `json:"sites"`
	// OutOfScopeSites holds, in order, those that do not store every staged key.
	OutOfScopeSites []string `json:"out_of_scope_sites,omitempty"`
	// TemporaryKeys holds the first few staged keys that a temporary value hides.
	TemporaryKeys []string `json:"temporary_keys,omitempty"`
}

// RolloutStage is one extension of a rollout.
type RolloutStage struct {
	Only  []string  `json:"only"`
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`
	// Sites holds, in order, the sites that Only selects and that no earlier stage does: now, or at the end of an
	// ended rollout. Earlier labels are not stored. So a site whose roster entry has changed since that end, and which
	// a label may have selected, is in UncertainSites instead.
	Sites          []string `json:"sites"`
	UncertainSites []string `json:"uncertain_sites,omitempty"`
	// Author and Message are those of a promotion, as long as the audit has it.
	Author  string `json:"author,omitempty"`
	Message string `json:"message,omitempty"`
}

// RolloutEnd is the commit that finished or aborted a rollout.
type RolloutEnd struct {
	Index  uint64    `json:"index"`
	Time   time.Time `json:"time"`
	Author string    `json:"author"`
	Reason string    `json:"reason,omitempty"`
	// AgeMs is the time since then, by the cluster's elapsed time.
	AgeMs int64 `json:"age_ms"`
	// IsTimeout is set if the leader aborted the rollout at its deadline.
	IsTimeout bool `json:"timeout,omitzero"`
}

// RolloutList is the response of GET /v1/rollouts. Both lists are in the order of the prefixes.
type RolloutList struct {
	Index uint64 `json:"index"`
	// Items holds the rollouts that are active or finishing, and Ended the last ended one of each prefix. With
	// the parameter ended_within, earlier ones follow that.
	Items []Rollout `json:"items"`
	Ended []Rollout `json:"ended"`
}

// Override is the keys under one prefix that have their own value at some sites.
type Override struct {
	Only []string `json:"only"`
	// Sites holds, in order, the sites that Only selects.
	Sites []string `json:"sites"`
	// Prefix covers the keys. For the override of a single key, it is that key.
	Prefix string `json:"prefix"`
	// Index, Time, Author and Message are those of the last change.
	Index    uint64    `json:"index"`
	Time     time.Time `json:"time"`
	Author   string    `json:"author"`
	Message  string    `json:"message,omitempty"`
	KeyCount int       `json:"key_count"`
	// Items holds the first keys that the request selects, with their values. HasMore is set if there are others.
	Items   []Item `json:"items"`
	HasMore bool   `json:"has_more,omitzero"`
}

// OverlayEvent says how the commit of a HistoryEntry changed a rollout or an override.
type OverlayEvent struct {
	// Action and Detail are as in the audit. Action is "rollout start", "rollout promote", "rollout finish",
	// "rollout abort" or "override change".
	Action string `json:"action"`
	Prefix string `json:"prefix"`
	Detail string `json:"detail,omitempty"`
}

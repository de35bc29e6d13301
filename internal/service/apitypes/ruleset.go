package apitypes

import (
	"time"

	"github.com/hulvane/epilog/internal/model/txn"
)

// Publication makes a Txn an applied version of the rule set under a prefix. Its
// operations must be puts and deletes of keys under that prefix.
type Publication struct {
	Prefix string `json:"prefix,omitempty"`
	// PrefixBase64 replaces Prefix for bytes that are not UTF-8.
	PrefixBase64 []byte `json:"prefix_base64,omitempty"`
	// Complete says that the puts are the whole rule set. The leader deletes its other
	// keys, and leaves a permanent key untouched if its value is the same.
	Complete bool `json:"complete,omitzero"`
	// Prune makes nested rule sets part of the rule set, and removes temporary values.
	Prune bool   `json:"prune,omitzero"`
	Tag   string `json:"tag,omitempty"`
	// RestoredIndex is the target of a rollback.
	RestoredIndex uint64 `json:"restored_index,omitzero"`
	// NotPublishedSince is the condition that the prefix has had no applied version since.
	NotPublishedSince uint64 `json:"not_published_since,omitzero"`
	// UnchangedSince is the condition that the rule set has not changed since. Outside
	// any rule set, PermanentKeyCount of the keys under the prefix must also not expire.
	UnchangedSince    uint64 `json:"unchanged_since,omitzero"`
	PermanentKeyCount uint64 `json:"permanent_key_count,omitzero"`
	// Confirmed defaults to none. A complete publication or a rollback fails on any other consequence that
	// the commands ask about, and on a change to a nested rule set. The response is a PublishResult.
	Confirmed *txn.Confirmation `json:"confirmed,omitzero"`
	// RollbackTo makes the leader restore "previous", a tag or an index. It excludes operations.
	RollbackTo string `json:"rollback_to,omitempty"`
	// OmittedIndex and OmittedHash are as in txn.Intent.
	OmittedIndex uint64 `json:"omitted_index,omitzero"`
	OmittedHash  uint64 `json:"omitted_hash,omitzero"`
	// Rollout, if set, shows a complete publication only to some sites at first. It implies Confirmed. If the
	// PublishResult is Committed, its Index is the ID of the rollout.
	Rollout *RolloutStart `json:"rollout,omitzero"`
}

// PublishResult is the response to a Publication with Confirmed or RollbackTo, to Txn.CountSkipped
// and Txn.Only, and to any write that is Overridden.
type PublishResult struct {
	// Index is an index at which the rule set is as desired. Committed is set if the request created it.
	Index     uint64 `json:"index"`
	Committed bool   `json:"committed"`
	txn.Outcome
}

// RollbackPreview is the response of GET /v1/ruleset/rollback.
type RollbackPreview struct {
	Index    uint64              `json:"index"`
	Changes  []KeyChange         `json:"changes"`
	Rollback txn.RollbackPreview `json:"rollback"`
}

// KeyChange is what a rollback would do to one key. Old is nil for a new key, and New for a deletion.
type KeyChange struct {
	Old *Item `json:"old,omitzero"`
	New *Item `json:"new,omitzero"`
}

// RuleSet is the response of GET /v1/ruleset.
type RuleSet struct {
	Index uint64 `json:"index"`
	// Versions holds the kept applied versions, newest first.
	Versions []HistoryEntry `json:"versions"`
	// Edited is set if another write has changed the prefix since the first of Versions.
	Edited bool `json:"edited,omitzero"`
	// InheritedIndex is set until the first publication of a prefix within a rule set. It is the last
	// applied version of that rule set that included the keys under the prefix.
	InheritedIndex uint64 `json:"inherited_index,omitzero"`
	// KeptIndex is set with InheritedIndex. It is that version, or the later mark that separated the prefix.
	KeptIndex uint64 `json:"kept_index,omitzero"`
	// AdoptedIndex is set with them if the newest version is a rollout during which the rule set was edited.
	// InheritedIndex is then the start of that rollout, and the keys put at AdoptedIndex are its own.
	AdoptedIndex uint64 `json:"adopted_index,omitzero"`
	// NestedPrefixes holds the outermost rule sets below the prefix, in order.
	NestedPrefixes [][]byte `json:"nested_prefixes_base64"`
	// LastChangeIndex is the least UnchangedSince that holds without Prune. It is 0 outside any rule set.
	LastChangeIndex uint64 `json:"last_change_index,omitzero"`
	// Time is the cluster's wall time in that state, by which the leader judges an expires_at.
	Time time.Time `json:"time,omitzero"`
}

// CheckResult is the response of POST /v1/ruleset/check.
type CheckResult struct {
	Index  uint64           `json:"index"`
	Counts []txn.ShareCount `json:"counts,omitempty"`
}

package apitypes

import "github.com/hulvane/epilog/internal/model/txn"

// Publication makes a Txn an applied version of the rule set under a prefix. Its
// operations must be puts and deletes of keys under that prefix.
type Publication struct {
	Prefix string `json:"prefix,omitempty"`
	// PrefixBase64 replaces Prefix for bytes that are not UTF-8.
	PrefixBase64 []byte `json:"prefix_base64,omitempty"`
	// Complete says that the puts are the whole rule set. The leader deletes its other
	// keys, and leaves a permanent key untouched if its value is the same.
	Complete bool `json:"complete,omitzero"`
	// Prune makes nested rule sets and other writers' expiring keys part of the rule set.
	Prune bool   `json:"prune,omitzero"`
	Tag   string `json:"tag,omitempty"`
	// RestoredIndex is the target of a rollback.
	RestoredIndex uint64 `json:"restored_index,omitzero"`
	// OtherWriterOpCount counts the leading puts with a TTL whose keys do not join the rule set.
	OtherWriterOpCount uint64 `json:"other_writer_op_count,omitzero"`
	// NotPublishedSince is the condition that the prefix has had no publication since.
	NotPublishedSince uint64 `json:"not_published_since,omitzero"`
	// UnchangedSince is the condition that no key of the rule set was put since, and
	// that PermanentKeyCount of them do not expire.
	UnchangedSince    uint64 `json:"unchanged_since,omitzero"`
	PermanentKeyCount uint64 `json:"permanent_key_count,omitzero"`
	// Confirmed, if set, makes a complete publication or a rollback fail on any other consequence that
	// the commands ask about, and on a change to a nested rule set. The response is a PublishResult.
	Confirmed *txn.Confirmation `json:"confirmed,omitzero"`
	// RollbackTo makes the leader restore "previous", a tag or an index. It excludes operations.
	RollbackTo string `json:"rollback_to,omitempty"`
	// OmittedIndex and OmittedHash are as in txn.Intent.
	OmittedIndex uint64 `json:"omitted_index,omitzero"`
	OmittedHash  uint64 `json:"omitted_hash,omitzero"`
}

// PublishResult is the response to a Publication with Confirmed or RollbackTo, and to Txn.CountSkipped.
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
	// KeptIndex is set if InheritedIndex is no longer a kept version. It is the mark that separated the prefix.
	KeptIndex uint64 `json:"kept_index,omitzero"`
	// NestedPrefixes holds the outermost rule sets below the prefix, in order.
	NestedPrefixes [][]byte `json:"nested_prefixes_base64"`
	// OwnerIndexes holds, in order, each mod_index that the rule set's own expiring keys can have.
	OwnerIndexes []uint64 `json:"owner_indexes"`
	// RestoredDeadlines holds, in order and in Unix nanoseconds, the expires_at of the keys that
	// have one of OwnerIndexes, but that a rollback has restored for another writer.
	RestoredDeadlines []int64 `json:"restored_deadlines,omitempty"`
	// RestoredDelays holds, by the mod_index of a rollback, the nanoseconds of clock steps by which
	// the expires_at of its keys may exceed those that were requested.
	RestoredDelays map[uint64][]int64 `json:"restored_delays,omitempty"`
	// RetiredIndexes and RetiredDeadlines extend OwnerIndexes and RestoredDeadlines to earlier states.
	RetiredIndexes   []uint64 `json:"retired_indexes"`
	RetiredDeadlines []int64  `json:"retired_deadlines,omitempty"`
	// RemovedKeys holds, in order, the other writers' keys that the applied versions after the
	// parameter removed_since deleted or replaced. It continues at NextRemovedKey, if that is set.
	RemovedKeys    [][]byte `json:"removed_keys_base64,omitempty"`
	NextRemovedKey []byte   `json:"next_removed_key_base64,omitempty"`
}

// CheckResult is the response of POST /v1/ruleset/check.
type CheckResult struct {
	Index  uint64           `json:"index"`
	Counts []txn.ShareCount `json:"counts,omitempty"`
}

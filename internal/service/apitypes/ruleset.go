package apitypes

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
}

// RuleSet is the response of GET /v1/ruleset.
type RuleSet struct {
	Index uint64 `json:"index"`
	// Versions holds the kept applied versions, newest first.
	Versions []HistoryEntry `json:"versions"`
	// Edited is set if another write has changed the prefix since the first of Versions.
	Edited bool `json:"edited,omitzero"`
	// NestedPrefixes holds the outermost rule sets below the prefix, in order.
	NestedPrefixes [][]byte `json:"nested_prefixes_base64"`
	// OwnerIndexes holds, in order, each mod_index that the rule set's own expiring keys can have.
	OwnerIndexes []uint64 `json:"owner_indexes"`
	// RestoredDeadlines holds, in order and in Unix nanoseconds, the expires_at of the keys that
	// have one of OwnerIndexes, but that a rollback has restored for another writer.
	RestoredDeadlines []int64 `json:"restored_deadlines,omitempty"`
	// RetiredIndexes and RetiredDeadlines extend those two lists to the keys of earlier states.
	RetiredIndexes   []uint64 `json:"retired_indexes"`
	RetiredDeadlines []int64  `json:"retired_deadlines,omitempty"`
	// RemovedKeys holds, in order, the other writers' keys that the applied versions after the
	// parameter removed_since deleted or replaced. It continues at NextRemovedKey, if that is set.
	RemovedKeys    [][]byte `json:"removed_keys_base64,omitempty"`
	NextRemovedKey []byte   `json:"next_removed_key_base64,omitempty"`
}

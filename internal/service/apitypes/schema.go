package apitypes

import "time"

// Some types have JSON methods of their own, so reflection on their fields would not find their members. Each names
// a type with those members, from which the OpenAPI description gets its schema.

type keyJSON struct {
	Key       string `json:"key,omitempty"`
	KeyBase64 []byte `json:"key_base64,omitempty"`
}

type valueJSON struct {
	Value       string    `json:"value,omitempty"`
	ValueBase64 []byte    `json:"value_base64,omitempty"`
	ExpiresAt   time.Time `json:"expires_at,omitzero"`
}

type itemJSON struct {
	keyJSON
	valueJSON
	ModIndex uint64 `json:"mod_index,omitzero"`
}

type opJSON struct {
	Op string `json:"op" jsonschema:"required,enum=put,enum=delete,enum=delete_prefix,enum=delete_range,enum=replace_prefix"`
	keyJSON
	valueJSON
	End       string `json:"end,omitempty"`
	EndBase64 []byte `json:"end_base64,omitempty"`
	TTL       string `json:"ttl,omitempty"`
}

type conditionJSON struct {
	keyJSON
	ModIndex       uint64 `json:"mod_index,omitzero"`
	Prefix         string `json:"prefix,omitempty"`
	PrefixBase64   []byte `json:"prefix_base64,omitempty"`
	UnchangedSince uint64 `json:"unchanged_since,omitzero"`
	KeyCount       uint64 `json:"key_count,omitzero"`
}

// JSONSchemaAlias returns a value with the members of an item.
func (Item) JSONSchemaAlias() any { return itemJSON{} }

// JSONSchemaAlias returns a value with the members of an operation.
func (Op) JSONSchemaAlias() any { return opJSON{} }

// JSONSchemaAlias returns a value with the members of a condition.
func (Condition) JSONSchemaAlias() any { return conditionJSON{} }

// JSONSchemaAlias returns a value with the members of a history entry.
func (HistoryEntry) JSONSchemaAlias() any { return historyEntryJSON{} }

// JSONSchemaAlias returns a value with the members of a deleted range.
func (DeletedRange) JSONSchemaAlias() any { return deletedRangeJSON{} }

package apitypes

import "time"

// KeyPage is the response of GET /v1/keys.
type KeyPage struct {
	Index uint64       `json:"index"`
	Items []KeyPreview `json:"items"`
	// HasPrevious and HasNext say whether the prefix has keys before and after Items.
	HasPrevious bool `json:"has_previous"`
	HasNext     bool `json:"has_next"`
}

// KeyPreview is a key and the start of its value.
type KeyPreview struct {
	Key       []byte    `json:"key_base64"`
	Preview   []byte    `json:"preview_base64"`
	ValueSize int       `json:"value_size"`
	ModIndex  uint64    `json:"mod_index"`
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// CallerRights is the response of GET /v1/caller.
type CallerRights struct {
	// Name is empty without a token.
	Name string `json:"name,omitempty"`
	// ReadPrefixes includes the prefixes that the caller may write.
	ReadPrefixes []string `json:"read_prefixes"`
}

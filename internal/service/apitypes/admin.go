package apitypes

import "time"

// List is the body of the administrative lists, and of POST /v1/sites.
type List[T any] struct {
	Index uint64 `json:"index,omitzero"`
	Items []T    `json:"items"`
}

// VersionedPrefix is a prefix whose last versions outlive the log.
type VersionedPrefix struct {
	Prefix string `json:"prefix"`
}

// Revocation is the body of POST /v1/sites/{name}/revoke.
type Revocation struct {
	// IssuedBefore selects the certificates to revoke.
	IssuedBefore time.Time `json:"issued_before"`
}

// Maintenance is the body of POST /v1/sites/{name}/maintenance.
type Maintenance struct {
	// Enabled is required.
	Enabled *bool `json:"enabled"`
}

// LabelChange is the body of POST /v1/sites/{name}/labels.
type LabelChange struct {
	// Labels holds the labels to set. An empty value removes one.
	Labels map[string]string `json:"labels"`
}

// Token is a token's name and rights.
type Token struct {
	Name          string   `json:"name"`
	Admin         bool     `json:"admin,omitzero"`
	ReadPrefixes  []string `json:"read_prefixes,omitempty"`
	WritePrefixes []string `json:"write_prefixes,omitempty"`
	// OwnedPrefixes may be written, and their guards, freezes and marks changed.
	OwnedPrefixes []string `json:"owned_prefixes,omitempty"`
	// Backup allows a backup, and no other read.
	Backup bool `json:"backup,omitzero"`
	// Join makes a join token for that site. ReadPrefixes then narrows the site's prefixes, and grants nothing.
	Join string `json:"join,omitempty"`
	// Site selects the state that the token's reads see at any node, unless they name another.
	Site string `json:"site,omitempty"`
	// WriteRate limits changed keys per second. 0 selects the default share.
	WriteRate int `json:"write_rate,omitzero"`
	// ExpiresIn is the lifetime of a new token, such as "720h". If empty, it does not expire.
	ExpiresIn string `json:"expires_in,omitempty"`
	// The server sets the times. PreviousExpiresAt is set while the secret that a rotation
	// replaced is still valid.
	CreatedAt         time.Time `json:"created_at,omitzero"`
	ExpiresAt         time.Time `json:"expires_at,omitzero"`
	PreviousExpiresAt time.Time `json:"previous_expires_at,omitzero"`
}

// DefaultGracePeriod is the default of Rotation.Grace.
const DefaultGracePeriod = 24 * time.Hour

// Rotation is the body of POST /v1/tokens/{name}/rotate.
type Rotation struct {
	// Grace is how long the previous secret stays valid, such as "1h" or "0s".
	Grace string `json:"grace,omitempty"`
	// ExpiresIn is the lifetime of the new secret. If empty, it is that of the previous one.
	ExpiresIn string `json:"expires_in,omitempty"`
	// SecretHash is as in TokenRequest.
	SecretHash string `json:"secret_hash,omitempty"`
}

// TokenRequest is the body of POST /v1/tokens.
type TokenRequest struct {
	Token
	// SecretHash is the hexadecimal SHA-256 of a secret that the caller generated,
	// which makes the request safe to retry. If empty, the server generates one.
	SecretHash string `json:"secret_hash,omitempty"`
}

// CreatedToken is the only response that contains a secret.
type CreatedToken struct {
	Index  uint64 `json:"index"`
	Name   string `json:"name"`
	Secret string `json:"secret,omitempty"`
}

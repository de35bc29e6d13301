package system

import (
	"strings"
	"time"
)

// The policies that the leader enforces, each by its prefix.
const (
	Guards  Table[Guard]  = "guard/"
	Freezes Table[Freeze] = "freeze/"
)

// Guard restricts the transactions that change keys under Prefix.
type Guard struct {
	Prefix string `json:"prefix"`
	// Schema, if set, is the text of a JSON Schema that every value must match.
	Schema        string `json:"schema,omitempty"`
	MaxValueSize  int    `json:"max_value_size,omitempty"`
	NoEmptyValues bool   `json:"no_empty_values,omitempty"`
	// MaxDeletePercent and MaxAddPercent bound the keys that one transaction
	// removes or creates, relative to the keys under Prefix before it. Other writers' expiring
	// keys count only if it changes such keys. An empty prefix accepts any number of new keys.
	MaxDeletePercent *int `json:"max_delete_percent,omitempty"`
	MaxAddPercent    *int `json:"max_add_percent,omitempty"`
	// MaxChangePercent likewise bounds the existing keys that get another value.
	MaxChangePercent *int `json:"max_change_percent,omitempty"`
	// NetworkKeys requires of each key that is put that a CIDR lookup under Prefix can match it.
	NetworkKeys bool `json:"network_keys,omitempty"`
	// HostKeys likewise requires a host name as lookups spell it. With both, a key may be either.
	HostKeys bool `json:"host_keys,omitzero"`
	// ExactKeys allows keys that end in an address or network which no lookup matches, such as "10.1.2.3/24".
	ExactKeys bool `json:"exact_keys,omitzero"`
	// MinPrefixLength refuses a key that ends in a wider network, for IPv4 and for IPv6.
	MinPrefixLength [2]int `json:"min_prefix_length,omitzero"`
	// Protect refuses a key that ends in an address or network that overlaps one of these.
	Protect []string `json:"protect,omitempty"`
	// RequireStages, if set, is a text for ParseStages. A new version that changes a key under Prefix must then
	// be a rollout that goes through those stages.
	RequireStages string `json:"require_stages,omitempty"`
}

// DecidesSpelling reports whether g replaces, for key, the default refusal of a misspelled network:
// it allows any spelling, or has a key type that the leader enforces.
func (g *Guard) DecidesSpelling(key string) bool {
	return (g.ExactKeys || g.NetworkKeys || g.HostKeys) && strings.HasPrefix(key, g.Prefix)
}

// Freeze refuses every change under Prefix, short of an override.
type Freeze struct {
	Prefix string `json:"prefix"`
	Reason string `json:"reason,omitempty"`
	// A listing takes Author and Time from the audit, so a request cannot choose them.
	Author string    `json:"author,omitempty"`
	Time   time.Time `json:"time,omitzero"`
}

package apitypes

const (
	// HeaderSite names, in a response, the site whose state it shows. In a request it selects that state.
	HeaderSite = "Epilog-Site"
	// BaseSite stands for the base wherever a site is named. No site can have this name.
	BaseSite = "-"
	// QuerySite is a HeaderSite of a request that selects nothing. It asks for that header in the response.
	QuerySite = "?"
)

// Explanation is the response of GET /v1/explain/{key}.
type Explanation struct {
	Index uint64 `json:"index"`
	// Site is the site whose state is explained, or BaseSite.
	Site string `json:"site"`
	// Found says whether the key exists there, and InBase whether it exists in the base.
	Found  bool `json:"found"`
	InBase bool `json:"in_base"`
	// DecidedBy is the overlay that sets or removes the key. It is nil if the base decides.
	DecidedBy *OverlaySummary `json:"decided_by,omitempty"`
	// Hidden is a rollout that would decide, if the key were not a temporary one in the base.
	Hidden *OverlaySummary `json:"hidden,omitempty"`
}

// OverlaySummary identifies a rollout or an override.
type OverlaySummary struct {
	// Kind is "rollout" or "override".
	Kind   string `json:"kind"`
	Prefix string `json:"prefix"`
	// Only holds its selectors. A rollout that has Finished is seen by every site.
	Only       []string `json:"only,omitempty"`
	Finished   bool     `json:"finished,omitempty"`
	StartIndex uint64   `json:"start_index"`
}

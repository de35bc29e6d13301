package checker

import "time"

// BaseSite names the state without rollouts and overrides, which a voter serves.
const BaseSite = "-"

// OverlayHistory is the part of a History about keys whose values depend on the site. Its keys are outside the prefix
// of the other requests, and it shares their indexes, periods, scopes and restores.
type OverlayHistory struct {
	// NodeSites holds the site whose state each node serves by default.
	NodeSites map[string]string
	// Labels holds the labels of each site before the first Step.
	Labels  map[string]map[string]string
	Steps   []*Step
	Reads   []*Read
	Watches []*OverlayWatch
	Lists   []*RolloutList
}

// StepKind is the kind of a Step.
type StepKind string

// The kinds of steps. The leader makes the last two by itself, and a RolloutList reveals their indexes.
const (
	StepWrite    StepKind = "write"
	StepApply    StepKind = "apply"
	StepStart    StepKind = "start"
	StepPromote  StepKind = "promote"
	StepFinish   StepKind = "finish"
	StepAbort    StepKind = "abort"
	StepOverride StepKind = "override"
	StepLabel    StepKind = "label"
	stepDeadline StepKind = "deadline"
	stepComplete StepKind = "complete"
)

// Step is one request that changes the state of some site. Each value that it puts starts with the ID of the
// Step that first sent that value.
type Step struct {
	ID   string
	Kind StepKind
	// Ops are those of a write or an override, or the whole input of an apply or a start.
	Ops []Op `json:",omitempty"`
	// TTL makes the puts of a write temporary values. KeepsPermanent is the transaction's keep_permanent.
	TTL            time.Duration `json:",omitempty"`
	KeepsPermanent bool          `json:",omitempty"`
	// EntryTTLs holds the ttl of each expiring entry of an input, by key.
	EntryTTLs map[string]time.Duration `json:",omitempty"`
	// Prefix is that of the rule set, and RolloutID names the rollout of a promotion, a finish or an abort.
	Prefix    string `json:",omitempty"`
	RolloutID uint64 `json:",omitempty"`
	// Only holds the selectors of a start, a promotion or an override, which has one label or only sites.
	Only        []string      `json:",omitempty"`
	RevertAfter time.Duration `json:",omitempty"`
	// Labels are set on Site. An empty value removes its label.
	Site     string            `json:",omitempty"`
	Labels   map[string]string `json:",omitempty"`
	Attempts []Attempt
}

// GetLastAttempt returns the attempt that ended the retries.
func (s *Step) GetLastAttempt() Attempt { return s.Attempts[len(s.Attempts)-1] }

// OverlayEvent is one transaction of a watch or, without Ops, a progress report.
type OverlayEvent struct {
	Time  time.Duration
	Index uint64
	Ops   []Op `json:",omitempty"`
}

// OverlayWatch is one stream over the keys under Prefix.
type OverlayWatch struct {
	Call
	Protocol, Prefix string
	// Site is empty unless the request named one.
	Site      string `json:",omitempty"`
	FromIndex uint64
	Events    []OverlayEvent
	// IsIncomplete marks the last stream of a watcher that never received the last write.
	IsIncomplete bool `json:",omitempty"`
}

// The states of a rollout, spelled as in the HTTP API.
const (
	RolloutActive    = "active"
	RolloutFinishing = "finishing"
	RolloutFinished  = "finished"
	RolloutAborted   = "aborted"
)

// RolloutList is one response of GET /v1/rollouts.
type RolloutList struct {
	Call
	Index        uint64
	Items, Ended []RolloutStatus
}

// RolloutStatus is one rollout of a RolloutList.
type RolloutStatus struct {
	ID            uint64
	Prefix, State string
	Sites         []string
	End           RolloutEnd
	VersionIndex  uint64 `json:"version_index"`
}

// RolloutEnd is the finish or the abort of a rollout.
type RolloutEnd struct {
	Index     uint64
	IsTimeout bool `json:"timeout"`
}

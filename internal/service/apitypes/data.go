package apitypes

import (
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// The headers of the HTTP API.
const (
	HeaderIndex     = "Epilog-Index"
	HeaderStaleness = "Epilog-Staleness-Ms"
	// HeaderStalenessEstimate accompanies an unknown or higher staleness after a node's start.
	HeaderStalenessEstimate = "Epilog-Staleness-Estimate-Ms"
	HeaderModIndex          = "Epilog-Mod-Index"
	HeaderExpiresAt         = "Epilog-Expires-At"
	HeaderRequestID         = "Idempotency-Key"
	// HeaderDeadline holds the Deadline of a DeadlineResponse, in a write or an administrative change.
	HeaderDeadline = "Epilog-Deadline"
	// HeaderExactKeys, if "true", allows a put of a key that ends in a misspelled network.
	HeaderExactKeys = "Epilog-Exact-Keys"
	// HeaderStoredGuards, if "true", lets a scoped follower list only the guards of its own keys instead of asking
	// its upstream. It is a header because every other node, of any release, must ignore it.
	HeaderStoredGuards = "Epilog-Stored-Guards"
)

// WatchProgressInterval is the longest that a watch stays silent.
const WatchProgressInterval = time.Second

// DeadlineResponse is the response of GET /v1/deadline.
type DeadlineResponse struct {
	// Deadline is opaque. It is empty while the leader cannot enforce one.
	Deadline string `json:"deadline"`
}

// ErrorResponse is the body of every failure.
type ErrorResponse struct {
	Error *errcode.Error `json:"error"`
}

// Item is a key and its value.
type Item struct {
	Key   string
	Value []byte
	// ModIndex is the index of the key's last put. It is omitted from JSON if 0.
	ModIndex uint64
	// ExpiresAt is zero for a key without a time to live.
	ExpiresAt time.Time
	// IsPublished is set if the item expires and is the entry of a rule set. Hidden is the other value of the key,
	// or nil. Only a page of OwnerPageType has these two.
	IsPublished bool
	Hidden      *Item
}

// ConvertExpiry returns the ExpiresAt of an Item or an Op for that of a kv.Item or a kv.Op.
func ConvertExpiry(unixNanoseconds int64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanoseconds).UTC()
}

// Page is the result of a read, a match or one page of a scan.
type Page struct {
	// Site is the response's HeaderSite, if it has one. The Go client sets it.
	Site  string `json:"-"`
	Index uint64 `json:"index"`
	Items []Item `json:"items"`
	// Cursor is set while a scan has more items.
	Cursor string `json:"cursor,omitempty"`
	// StalenessMs comes from HeaderStaleness. It is nil if unknown.
	StalenessMs *int64 `json:"-"`
	// HasOwners says that the response had OwnerPageType, which a node of 2d8a7d4 lacks. The Go client sets it.
	HasOwners bool `json:"-"`
}

// ReadRequest is the body of POST /v1/read.
type ReadRequest struct {
	Keys       []string `json:"keys"`
	KeysBase64 [][]byte `json:"keys_base64,omitempty"`
}

// OpKind selects what an Op does.
type OpKind string

// The operations. OpDeleteRange exists because etcd clients can delete any
// range, which watches must then report.
const (
	OpPut          OpKind = "put"
	OpDelete       OpKind = "delete"
	OpDeletePrefix OpKind = "delete_prefix"
	OpDeleteRange  OpKind = "delete_range"
	// OpReplacePrefix is OpDeletePrefix, except that a key stays untouched if the transaction
	// puts the same value again. It occurs only in requests.
	OpReplacePrefix OpKind = "replace_prefix"
)

// Op is one change.
type Op struct {
	Kind OpKind
	// Key is the prefix of OpDeletePrefix and OpReplacePrefix, and the first key of OpDeleteRange.
	Key   string
	Value []byte
	// End is the exclusive bound of OpDeleteRange. In an Event, empty means unbounded. A request must set it.
	End string
	// TTL, in a request, makes a put expire.
	TTL time.Duration
	// ExpiresAt is when a put expires. A request may have it instead of TTL.
	ExpiresAt time.Time
}

// Condition requires that Key was last put at ModIndex, or is absent if
// ModIndex is 0. If UnchangedSince is set, it requires instead that the keys
// under Prefix are as they were at that index.
type Condition struct {
	Key      string
	ModIndex uint64

	Prefix         string
	UnchangedSince uint64
	// KeyCount is optional: the number of keys under Prefix at UnchangedSince.
	// With it, the node need not retain that index.
	KeyCount *uint64
}

// Txn is the body of POST /v1/txn.
type Txn struct {
	RequestID  string      `json:"request_id,omitempty"`
	Message    string      `json:"message,omitempty"`
	Conditions []Condition `json:"conditions,omitempty"`
	Ops        []Op        `json:"ops,omitempty"`
	// Override bypasses guards and freezes. Freeze freezes prefixes in the same
	// commit. Both need an administrator's token.
	Override bool            `json:"override,omitzero"`
	Freeze   []system.Freeze `json:"freeze,omitempty"`
	// KeepVersions marks a prefix, so that its last versions outlive the log.
	KeepVersions *string `json:"keep_versions,omitzero"`
	// RuleSet, if set, publishes Ops as a version of a rule set.
	RuleSet *Publication `json:"rule_set,omitzero"`
	// Only, if set, holds selectors, and makes Ops change the overrides of those sites instead of the ordinary keys.
	// A put sets an override, and a delete removes one.
	Only []string `json:"only,omitzero"`
	// KeepPermanent skips each put with a TTL whose key exists without an expiry.
	KeepPermanent bool `json:"keep_permanent,omitzero"`
	// CountSkipped makes the response a PublishResult that counts the skipped puts.
	CountSkipped bool `json:"count_skipped,omitzero"`
	// Counts is only for a check. It is that of the CheckResult of its preceding part.
	Counts []txn.ShareCount `json:"counts,omitzero"`
}

// WriteResult is the response to every write.
type WriteResult struct {
	// Index is the store's index just after the write.
	Index uint64 `json:"index"`
}

// Commit says who made a transaction, when and why.
type Commit struct {
	Index     uint64    `json:"index"`
	Time      time.Time `json:"time,omitzero"`
	Author    string    `json:"author,omitempty"`
	Message   string    `json:"message,omitempty"`
	RequestID string    `json:"request_id,omitempty"`
	Override  bool      `json:"override,omitzero"`
}

// Event is one line of a watch: a transaction's operations under the prefix, or
// a progress line, which says that every change up to Index has been sent.
type Event struct {
	Commit
	Ops      []Op `json:"ops,omitempty"`
	Progress bool `json:"progress,omitzero"`
	// StalenessMs, on a progress line, is that of the state at Index, if known.
	StalenessMs *int64 `json:"staleness_ms,omitempty"`
}

// HistoryEntry summarizes a transaction's changes under a prefix.
type HistoryEntry struct {
	Commit
	PutCount         int `json:"put_count"`
	DeleteCount      int `json:"delete_count"`
	DeleteRangeCount int `json:"delete_range_count"`
	// Keys holds the keys of the first operations, for display.
	Keys []string `json:"-"`
	// KeyOps holds "put", "delete" or "delete_range" for each of Keys. A kept version that has left the log lacks it.
	KeyOps []string `json:"key_ops,omitempty"`
	// DeletedRanges holds the first deletions of a range or a prefix.
	DeletedRanges []DeletedRange `json:"deleted_ranges,omitempty"`
	// Applied is set for a kept applied version. RestoredIndex is the target of a rollback.
	Applied       bool   `json:"applied,omitzero"`
	Tag           string `json:"tag,omitempty"`
	RestoredIndex uint64 `json:"restored_index,omitzero"`
	// Overlays describes the rollouts and the overrides that the commit changed.
	Overlays []OverlayEvent `json:"overlays,omitempty"`
	// Overridden is set if an override now wins over a key that the commit changed.
	Overridden *txn.Overridden `json:"overridden,omitzero"`
}

// DeletedRange is the part of a deleted range that lies under the prefix of a history.
type DeletedRange struct {
	// End is exclusive, and empty if unbounded. IsPrefix says that Start is a prefix that ends there.
	Start    string `json:"-"`
	End      string `json:"-"`
	IsPrefix bool   `json:"is_prefix,omitzero"`
	// KeyCount is the number of keys that the range had before, if they were counted.
	KeyCount *int `json:"key_count,omitempty"`
}

// History is the response of GET /v1/history.
type History struct {
	// Entries are in descending index order.
	Entries []HistoryEntry `json:"entries"`
	// NextIndex, if set, is the index parameter that returns the older entries.
	NextIndex uint64 `json:"next_index,omitzero"`
	// Compacted is set if older entries have left this node's log.
	Compacted bool `json:"compacted,omitzero"`
	// CompactedIndex, unless 0, is the index up to which Entries holds only kept versions.
	CompactedIndex uint64 `json:"compacted_index,omitzero"`
}

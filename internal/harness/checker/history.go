// Package checker decides whether a recorded history of client requests keeps
// the promises of docs/guarantees.md. It imports nothing from the server.
//
// It relies on two properties of the workload. Every request puts at least one
// key, and every value starts with its request's ID and a colon.
package checker

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"os"
	"slices"
	"strings"
	"time"
)

// History is what the clients of one process sent and received. Times are
// offsets on that process's monotonic clock.
type History struct {
	Requests []*Request
	Reads    []*Read
	Watches  []*Watch
	// Connected lists the periods in which the freshness promise applies.
	Connected []Period
	// Healthy lists the periods without any fault in the cluster, in which operations must succeed.
	Healthy  []Period
	Restores []Restore
	Scopes   []Scope
	// ExpiringWrites put keys with a TTL, outside the prefix of the other requests.
	ExpiringWrites []*ExpiringWrite
	// Overlays is nil unless the workload ran rollouts and overrides.
	Overlays *OverlayHistory `json:",omitempty"`
}

// OpKind is the kind of an Op, spelled as in the HTTP API.
type OpKind string

// The kinds of operations.
const (
	Put          OpKind = "put"
	Delete       OpKind = "delete"
	DeletePrefix OpKind = "delete_prefix"
)

// Op is one operation of a transaction.
type Op struct {
	Kind  OpKind `json:"op"`
	Key   string `json:"key"`
	Value string `json:"value,omitempty"`
}

// Item is a key that exists. ModIndex is 0 if the protocol does not report it.
type Item struct {
	Key      string `json:"key"`
	Value    string `json:"value"`
	ModIndex uint64 `json:"mod_index"`
}

// Outcome is what one attempt told its client.
type Outcome string

// The outcomes of an attempt.
const (
	Committed       Outcome = "committed"
	ConditionFailed Outcome = "condition_failed"
	// Refused means that the attempt was not applied and never will be.
	Refused Outcome = "refused"
	Unknown Outcome = "unknown"
)

// CodeMalformed is the error code of a complete response that breaks the protocol.
const CodeMalformed = "malformed_response"

// Call is one exchange with a node.
type Call struct {
	Node       string
	Start, End time.Duration
	// ErrorCode is empty on success.
	ErrorCode    string `json:",omitempty"`
	ErrorMessage string `json:",omitempty"`
}

// Attempt is one transmission of a Request.
type Attempt struct {
	Call
	Outcome Outcome
	// Index is 0 unless the attempt committed and the protocol reports indexes.
	Index uint64 `json:",omitempty"`
}

// Request is one transaction with its attempts, of which it has at least one.
type Request struct {
	ID, Protocol string
	// Condition requires a key to be as an earlier read returned it. A ModIndex of 0 means absent.
	Condition *Item `json:",omitempty"`
	Ops       []Op
	// Timeout is the server's timeout for each attempt, if the protocol has one.
	Timeout  time.Duration `json:",omitempty"`
	Attempts []Attempt
}

// FindAttempt returns the first attempt with outcome, or nil.
func (r *Request) FindAttempt(outcome Outcome) *Attempt {
	for i := range r.Attempts {
		if r.Attempts[i].Outcome == outcome {
			return &r.Attempts[i]
		}
	}
	return nil
}

// Query asks for Keys or, without any, for everything under Prefix.
type Query struct {
	Keys         []string      `json:",omitempty"`
	Prefix       string        `json:",omitempty"`
	MinIndex     uint64        `json:",omitempty"`
	ExactIndex   uint64        `json:",omitempty"`
	MaxStaleness time.Duration `json:",omitempty"`
	Linearizable bool          `json:",omitempty"`
	// Site asks for the state of another site than the node's own. Only HTTP has it.
	Site string `json:",omitempty"`
}

// Answer is the response to a Query.
type Answer struct {
	// Index is 0 if the protocol does not report it.
	Index uint64
	// Staleness is nil if it is unknown or not reported.
	Staleness *time.Duration `json:",omitempty"`
	Items     []Item         `json:",omitempty"`
}

// Read is one query and its answer.
type Read struct {
	Call
	Query
	Answer
	Protocol string
	// NeedsLeader says that the node may have to ask the leader before it answers.
	NeedsLeader bool `json:",omitempty"`
	// IsFinal marks a scan of all the workload's keys, or of a prefix of the node's scope,
	// after the last fault and write.
	IsFinal bool `json:",omitempty"`
}

// Event is one transaction of a watch or, without a RequestID, a progress report.
type Event struct {
	Time      time.Duration
	Index     uint64
	RequestID string `json:",omitempty"`
	// Digest is DigestOps of the operations, or of their net effect on each key.
	Digest uint64 `json:",omitempty"`
}

// UnnamedRequest is the RequestID of an event without a put, whose values would name the request.
const UnnamedRequest = "without a put"

// Watch is one stream over the keys under Prefix or, without one, over all the workload's keys.
type Watch struct {
	Call
	Protocol  string
	Prefix    string `json:",omitempty"`
	FromIndex uint64
	Events    []Event
}

// Period is a time in which a promise applies to Node.
type Period struct {
	Node       string
	Start, End time.Duration
}

func (p Period) containsCall(call Call) bool {
	return p.Node == call.Node && p.Start <= call.Start && call.End <= p.End
}

// ExpiringWrite is one attempt to put KeyCount new keys with a TTL.
type ExpiringWrite struct {
	Call
	KeyCount int
	TTL      time.Duration
	// Probes are linearizable reads of one of the keys, after the acknowledgement.
	Probes []ExpiryProbe `json:",omitempty"`
}

// ExpiryProbe is a read of a key that has a TTL.
type ExpiryProbe struct {
	Call
	IsPresent bool
}

// Restore records that a new history began at FirstIndex with the state of
// BackupIndex. No write is in flight between Start and End.
type Restore struct {
	Start, End              time.Duration
	BackupIndex, FirstIndex uint64
}

func (r Restore) hasLostIndex(index uint64) bool {
	return r.BackupIndex < index && index < r.FirstIndex
}

// ParseRequestID returns the ID of the request that wrote value.
func ParseRequestID(value string) string {
	id, _, _ := strings.Cut(value, ":")
	return id
}

// ShortenValue replaces the padding of a long value by its hash, to keep histories small.
func ShortenValue(value string) string {
	const maxSize = 40
	if len(value) <= maxSize {
		return value
	}
	hash := fnv.New64a()
	hash.Write([]byte(value))
	return fmt.Sprintf("%.20s:%016x", ParseRequestID(value), hash.Sum64())
}

// DigestOps hashes ops, ignoring the order of operations on different keys.
func DigestOps(ops []Op) uint64 {
	hash := fnv.New64a()
	for _, op := range slices.SortedStableFunc(slices.Values(ops), func(a, b Op) int {
		return cmp.Compare(a.Key, b.Key)
	}) {
		hash.Write([]byte(string(op.Kind) + "\x00" + op.Key + "\x00" + ShortenValue(op.Value) + "\x00"))
	}
	return hash.Sum64()
}

// Save writes h as gzip-compressed JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(h), compressor.Close(), file.Close())
}

// LoadHistory reads a file that Save wrote.
func LoadHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history := new(History)
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(history)
	}
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	return history, nil
}

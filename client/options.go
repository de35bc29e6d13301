package client

import (
	"strconv"
	"time"
)

// Option adjusts one call. The server refuses an option that does not apply.
type Option func(*call)

func withParameter(name, value string) Option {
	return func(c *call) { c.query.Set(name, value) }
}

func withNumber(name string, value uint64) Option {
	return withParameter(name, strconv.FormatUint(value, 10))
}

// WithMinIndex makes a read wait until the node has applied index.
func WithMinIndex(index uint64) Option { return func(c *call) { c.minIndex = index } }

// WithTimeout sets how long one node waits, for example for the minimum index.
func WithTimeout(timeout time.Duration) Option {
	return func(c *call) {
		c.serverTimeout = timeout
		c.query.Set("timeout", timeout.String())
	}
}

// WithMaxStaleness fails a read with TooStale unless a node is that fresh.
func WithMaxStaleness(maximum time.Duration) Option {
	return withParameter("max_staleness", maximum.String())
}

// WithLinearizable makes a read reflect every write acknowledged before it began.
func WithLinearizable() Option { return withParameter("consistency", "linearizable") }

// WithIndex reads the state at exactly index. History ends at index. Index 0 selects the current state.
func WithIndex(index uint64) Option {
	if index == 0 {
		return func(*call) {}
	}
	return func(c *call) {
		if c.kind == kindRead {
			c.kind = kindQuery // The caller asks for older data on purpose.
		}
		withNumber("index", index)(c)
	}
}

// WithVersions extends a scan with WithIndex beyond what the node retains: to the
// kept versions of a marked prefix, which omit keys that have expired since, and
// to the log of the voters.
func WithVersions() Option { return withParameter("versions", "true") }

// WithProgressOnly makes Watch yield no operations, but a progress event as soon
// as the node's index grows.
func WithProgressOnly() Option { return withParameter("progress_only", "true") }

// WithNamesOnly makes WaitFleet fill BehindNames instead of Behind, which takes
// about 1 KB for each site.
func WithNamesOnly() Option { return withParameter("names_only", "true") }

// WithDeletedCounts makes GetHistory count the keys of each deleted range, for up to a second.
func WithDeletedCounts() Option { return withParameter("count_deleted", "true") }

// WithStoredGuards lets a scoped follower answer ListGuards with only the guards of the keys that it stores,
// which works while it is cut off. Without it, the follower asks its upstream for all.
func WithStoredGuards() Option { return func(c *call) { c.acceptsStoredGuards = true } }

// WithLimit bounds the items in a scan page, or the entries of History.
func WithLimit(limit int) Option { return withParameter("limit", strconv.Itoa(limit)) }

// WithTTL makes the key of a Put expire.
func WithTTL(ttl time.Duration) Option { return withParameter("ttl", ttl.String()) }

// WithMessage records the reason for a Put, a Delete or an administrative change.
func WithMessage(message string) Option {
	if message == "" {
		return func(*call) {}
	}
	return withParameter("message", message)
}

// WithRequestID replaces the generated request ID of a Put, a Delete or an administrative change, so that a
// later call can settle an OutcomeUnknown.
func WithRequestID(requestID string) Option { return func(c *call) { c.requestID = requestID } }

// WithUnchangedSince makes SetGuard and DeleteGuard fail with ConditionFailed
// rather than replace a guard that was set after index. Index 0 sets no condition.
func WithUnchangedSince(index uint64) Option {
	if index == 0 {
		return func(*call) {}
	}
	return withNumber("unchanged_since", index)
}

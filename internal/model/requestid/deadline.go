package requestid

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/wire"
)

// A request ID makes the attempts of one change apply once, but only while the cluster remembers it. An attempt can
// wait for longer, in the socket buffer of a paused host. It would then apply again, and for example create a token
// that has been revoked since. So each attempt also carries a Deadline, which a node has issued just before.
//
// The leader judges it by the cluster's elapsed clock, which also ends request IDs, so no wall clock matters.

const (
	// PromisedLifetime is for how long after its commit a client may send another attempt under the same ID.
	PromisedLifetime = 10 * time.Minute
	// AttemptLifetime is the time from the issue of a Deadline until it passes. The cluster must remember an ID for
	// the sum of the two lifetimes, so that it still knows the ID when the last attempt arrives.
	AttemptLifetime = 2 * time.Minute
)

// Deadline is the time after which the leader refuses an attempt. The zero value never passes.
type Deadline struct {
	// History is needed because a restore forgets the request IDs, and can take the elapsed clock back.
	History uint64 `json:"history"`
	Elapsed int64  `json:"elapsed"`
}

// NewDeadline returns the Deadline of an attempt that starts when the elapsed clock of history reads elapsed.
func NewDeadline(history uint64, elapsed int64) Deadline {
	return Deadline{History: history, Elapsed: elapsed + int64(AttemptLifetime)}
}

// Extend allows an attempt duration more, as for a large upload. age is the time since an earlier attempt may have
// committed. The ID must outlast the result, so the extension shrinks as age grows. The zero value stays zero.
func (d Deadline) Extend(duration, age time.Duration) Deadline {
	if d != (Deadline{}) {
		d.Elapsed += int64(max(min(duration, PromisedLifetime-AttemptLifetime-age), 0))
	}
	return d
}

// Check fails if d has passed when the elapsed clock of history reads elapsed. Its code makes a client try again,
// and unlike Overloaded does not make the forwarding node limit its other writes.
func (d Deadline) Check(history uint64, elapsed int64) error {
	if d == (Deadline{}) || history == d.History && elapsed <= d.Elapsed {
		return nil
	}
	return errcode.New(errcode.NotReady, "the request reached the leader after its deadline, which is at least %v "+
		"after its issue, or after a restore or a vouch, so this attempt applied nothing; retry with a new deadline",
		AttemptLifetime)
}

// String returns the text for a client, which is empty for the zero value.
func (d Deadline) String() string {
	if d == (Deadline{}) {
		return ""
	}
	return fmt.Sprintf("%d.%d", d.History, d.Elapsed)
}

// ParseDeadline is the inverse of Deadline.String.
func ParseDeadline(text string) (Deadline, error) {
	if text == "" {
		return Deadline{}, nil
	}
	historyText, elapsedText, _ := strings.Cut(text, ".")
	history, historyErr := strconv.ParseUint(historyText, 10, 64)
	elapsed, elapsedErr := strconv.ParseInt(elapsedText, 10, 64)
	if historyErr != nil || elapsedErr != nil || history == 0 {
		return Deadline{}, errcode.New(errcode.InvalidRequest,
			"the deadline is %.64q, expected one from GET /v1/deadline", text)
	}
	return Deadline{History: history, Elapsed: elapsed}, nil
}

// AppendDeadline appends the encoding of deadline.
func AppendDeadline(buffer []byte, deadline Deadline) []byte {
	return wire.AppendUvarints(buffer, deadline.History, uint64(deadline.Elapsed))
}

// ReadDeadline reads what AppendDeadline wrote.
func ReadDeadline(reader *wire.Reader) Deadline {
	return Deadline{History: reader.Uvarint(), Elapsed: int64(reader.Uvarint())}
}

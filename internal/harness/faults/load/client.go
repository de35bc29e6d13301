// Package load sends writes, reads and watches to a cluster and records every
// attempt for package checker. It uses only the client protocols.
//
// Start runs a Workload against the endpoints of its Config. Each protocol implements
// Client, and the workload records failed attempts too, because a write with an unknown
// outcome may still commit.
package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	// serverTimeout is how long a node may wait for a commit or an index. It is
	// short so that an outage yields many refusals and unknown outcomes.
	serverTimeout = time.Second
	// responseMargin after the server's timeout ends a call to a paused or unreachable node.
	responseMargin = 2 * time.Second
	callTimeout    = serverTimeout + responseMargin
)

// Error codes that no server sends.
const (
	codeNotSent    = "not_sent"
	codeNoResponse = "no_response"
)

// Features says which parts of the workload a Client supports. Every client can
// read several keys with a minimum index and a maximum staleness.
type Features struct {
	Protocol string
	// Writes are atomic puts of several keys. Transactions add deletes and a condition.
	Writes, Transactions bool
	// RequestIDs make a retry safe.
	RequestIDs        bool
	LinearizableReads bool
	// PastReadsNeedLeader says that a read at a past index is linearizable too.
	PastReadsNeedLeader bool
	// Ranges are scans at one index, reads at a past index, and watches.
	Ranges bool
}

// Client speaks one protocol to one node. It never retries, and is safe for
// concurrent use. An error other than *Error means that no response arrived.
type Client interface {
	GetFeatures() Features
	// Write returns the commit's index, or 0 if the protocol has none.
	Write(ctx context.Context, request *checker.Request) (uint64, error)
	Read(ctx context.Context, query checker.Query) (checker.Answer, error)
	// Watch calls deliver for each transaction, and without ops for progress, until it fails.
	Watch(ctx context.Context, prefix string, fromIndex uint64, deliver func(index uint64, ops []checker.Op)) error
	Close()
}

// Endpoint is a client with the name of its node.
type Endpoint struct {
	Node string
	Client
}

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Error is a failure with an error code of the HTTP API.
type Error struct{ Code, Message string }

func (e *Error) Error() string { return e.Code + ": " + e.Message }

func newMalformedError(format string, arguments ...any) error {
	return &Error{checker.CodeMalformed, fmt.Sprintf(format, arguments...)}
}

func describeError(err error) (code, message string) {
	if err == nil {
		return "", ""
	}
	if coded, isCoded := errors.AsType[*Error](err); isCoded {
		return coded.Code, coded.Message
	}
	return codeNoResponse, err.Error()
}

func classifyOutcome(errorCode string) checker.Outcome {
	switch errorCode {
	case "":
		return checker.Committed
	case "condition_failed":
		return checker.ConditionFailed
	case "outcome_unknown", "internal", codeNoResponse, checker.CodeMalformed:
		return checker.Unknown
	default:
		return checker.Refused
	}
}

// parseStaleness parses a number of milliseconds or "unknown".
func parseStaleness(text string) (*time.Duration, error) {
	if text == "unknown" {
		return nil, nil
	}
	staleness, err := time.ParseDuration(text + "ms")
	if err != nil || staleness < 0 {
		return nil, newMalformedError("staleness is %q, expected milliseconds or \"unknown\"", text)
	}
	return &staleness, nil
}

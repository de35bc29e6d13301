package errcode

import (
	"errors"
	"fmt"
)

// Code classifies an error for clients.
type Code string

// The codes of docs/reference/api.md. After a write, only OutcomeUnknown and Internal
// leave open whether it was applied.
const (
	NoQuorum        Code = "no_quorum"
	OutcomeUnknown  Code = "outcome_unknown"
	IndexNotReached Code = "index_not_reached"
	TooStale        Code = "too_stale"
	NotReady        Code = "not_ready"
	ConditionFailed Code = "condition_failed"
	HistoryMismatch Code = "history_mismatch"
	Compacted       Code = "compacted"
	InvalidRequest  Code = "invalid_request"
	Unauthenticated Code = "unauthenticated"
	Forbidden       Code = "forbidden"
	NotFound        Code = "not_found"
	NotStored       Code = "not_stored"
	TooLarge        Code = "too_large"
	GuardFailed     Code = "guard_failed"
	Overloaded      Code = "overloaded"
	Internal        Code = "internal"
)

// Error is an error with a Code.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// New returns an *Error with a formatted message.
func New(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// From returns the *Error in the chain of a non-nil err, or wraps the text of
// err as Internal.
func From(err error) *Error {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	return &Error{Code: Internal, Message: err.Error()}
}

// Of returns the Code of err, or "" for nil.
func Of(err error) Code {
	if err == nil {
		return ""
	}
	return From(err).Code
}

package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/archive"
	"github.com/hulvane/epilog/internal/cli/ruleset/input"
	"github.com/hulvane/epilog/internal/cli/ruleset/notation"
)

// The exit codes. Scripts depend on these numbers.
const (
	exitFailure        = 1
	exitUsage          = 2
	exitNotFound       = 3
	exitConflict       = 4
	exitDenied         = 5
	exitRefused        = 6
	exitUnavailable    = 7
	exitOutcomeUnknown = 8
	exitCheckFailed    = 9
	exitInterrupted    = 130
)

const exitCodeHelp = `Exit codes:

	0  success
	1  any other failure
	2  invalid arguments or input, or a limit exceeded
	3  the key, name or index does not exist, or is no longer retained
	4  a condition failed, or the prefix changed meanwhile
	5  the token is missing or lacks the right
	6  a guard, a freeze or a confirmation refused the change
	7  the cluster is unreachable or unavailable; safe to retry
	8  the outcome is unknown: the write may still commit
	9  a check is negative: sites are behind, states differ, or a stage of a rollout failed`

var exitCodesByErrorCode = map[client.Code]int{
	client.InvalidRequest: exitUsage, client.TooLarge: exitUsage,
	client.NotFound: exitNotFound, client.Compacted: exitNotFound, client.HistoryMismatch: exitNotFound,
	client.ConditionFailed: exitConflict,
	client.Unauthenticated: exitDenied, client.Forbidden: exitDenied,
	client.GuardFailed: exitRefused,
	client.Unreachable: exitUnavailable, client.NoQuorum: exitUnavailable, client.NotReady: exitUnavailable,
	client.TooStale: exitUnavailable, client.IndexNotReached: exitUnavailable, client.Overloaded: exitUnavailable,
	client.OutcomeUnknown: exitOutcomeUnknown,
}

// exitError is an error that selects its exit code.
type exitError struct {
	error
	exitCode int
}

func (e *exitError) Unwrap() error { return e.error }

func newExitError(exitCode int, format string, arguments ...any) error {
	return &exitError{error: fmt.Errorf(format, arguments...), exitCode: exitCode}
}

func chooseExitCode(err error) int {
	exitCode, isMapped := exitCodesByErrorCode[client.CodeOf(err)]
	explicit, isExplicit := errors.AsType[*exitError](err)
	_, isInput := errors.AsType[*input.Error](err)
	switch {
	case isExplicit && explicit.exitCode == exitOutcomeUnknown:
		return exitOutcomeUnknown
	case errors.Is(err, context.Canceled) && exitCode != exitOutcomeUnknown:
		return exitInterrupted
	case errors.Is(err, notation.ErrWrongType):
		return exitRefused
	case errors.Is(err, archive.ErrNotArchived):
		return exitNotFound
	case isExplicit:
		return explicit.exitCode
	case isInput:
		return exitUsage
	case isMapped:
		return exitCode
	}
	return exitFailure
}

// suggestRemedy returns a line to append to the message of err, or "".
func suggestRemedy(err error) string {
	switch client.CodeOf(err) {
	case client.Unreachable:
		// The client keeps only the text of a connection's error.
		if strings.Contains(err.Error(), "signed by unknown authority") {
			return "\nPass --tls-ca with the authority of the node's tls-cert, or that certificate if it is " +
				"self-signed. It is not the bundle's ca.pem."
		} else if strings.Contains(err.Error(), "does not look like a TLS handshake") {
			return "\nThat listener has no TLS. Start the endpoint with http://."
		}
		return "\nSet --endpoints or EPILOG_ENDPOINTS to a running node, or start a local cluster with `epilog dev`."
	case client.Unauthenticated:
		return "\nPass a token with --token, --token-file or EPILOG_TOKEN."
	case client.InvalidRequest:
		if strings.Contains(err.Error(), "unknown object member name") {
			return "\nThe node runs an older release. Use that release's epilog command until " +
				"the node and the voters are upgraded."
		}
	case client.Compacted:
		return "\n`epilog history` lists the indexes that are still retained."
	}
	return ""
}

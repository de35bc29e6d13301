package service

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

type (
	requestIDKey struct{}
	argumentsKey struct{}
	deadlineKey  struct{}
)

// WithRequestID returns a context whose administrative change applies at most once under requestID, unless
// that is empty. WithArguments must describe the change.
func WithRequestID(ctx context.Context, requestID string) context.Context {
	return context.WithValue(ctx, requestIDKey{}, requestID)
}

// WithAttemptDeadline returns a context whose administrative change the leader refuses once deadline has passed.
func WithAttemptDeadline(ctx context.Context, deadline requestid.Deadline) context.Context {
	return context.WithValue(ctx, deadlineKey{}, deadline)
}

func getAttemptDeadline(ctx context.Context) requestid.Deadline {
	deadline, _ := ctx.Value(deadlineKey{}).(requestid.Deadline)
	return deadline
}

// WithArguments adds arguments to what every attempt under the request ID of ctx must repeat.
func WithArguments(ctx context.Context, arguments ...any) context.Context {
	previous, _ := ctx.Value(argumentsKey{}).([]any)
	return context.WithValue(ctx, argumentsKey{}, slices.Concat(previous, arguments))
}

// identifyChange returns the ID and the ChangeDigest for a txn.Request, which are zero if ctx has no request ID.
func identifyChange(ctx context.Context) (requestID string, digest uint64) {
	if requestID, _ = ctx.Value(requestIDKey{}).(string); requestID == "" {
		return "", 0
	}
	return requestID, max(1, xxhash.Sum64(apitypes.Marshal(ctx.Value(argumentsKey{}))))
}

// writeChange is Write under the request ID of ctx. Without an ID and without Ops nothing is sent, and the
// result is zero.
func (s *Service) writeChange(ctx context.Context, caller *Caller, request *txn.Request) (txn.Result, error) {
	request.ID, request.ChangeDigest = identifyChange(ctx)
	request.Deadline = getAttemptDeadline(ctx)
	if request.ID == "" && len(request.Ops) == 0 {
		return txn.Result{}, nil
	}
	return s.Write(ctx, caller, request)
}

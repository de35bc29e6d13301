package etcd

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service"
)

// etcdErrors holds the errors that etcd's clients recognize by their text.
var etcdErrors = map[errcode.Code]error{
	errcode.NoQuorum:        rpctypes.ErrGRPCNoLeader,
	errcode.Compacted:       rpctypes.ErrGRPCCompacted,
	errcode.HistoryMismatch: rpctypes.ErrGRPCCompacted, // The remedy is the same: read everything again.
	errcode.Unauthenticated: rpctypes.ErrGRPCInvalidAuthToken,
	errcode.NotFound:        rpctypes.ErrGRPCLeaseNotFound, // An absent key is no error.
	errcode.Forbidden:       rpctypes.ErrGRPCPermissionDenied,
}

// codeMayHaveCommitted is the code of a write that was or may be applied. Only it is no refusal and is one
// that no client retries: npm's etcd3 repeats a write after Unknown, Internal, Unavailable and Aborted, and
// etcd's Go client after DeadlineExceeded and Canceled.
const codeMayHaveCommitted = codes.DataLoss

// statusCodes holds the other errors after which nothing was applied. The rest become codes.Unknown.
var statusCodes = map[errcode.Code]codes.Code{
	errcode.NotReady:        codes.Unavailable,
	errcode.TooStale:        codes.Unavailable,
	errcode.IndexNotReached: codes.Unavailable,
	errcode.InvalidRequest:  codes.InvalidArgument,
	errcode.TooLarge:        codes.InvalidArgument,
	errcode.GuardFailed:     codes.FailedPrecondition,
	errcode.NotStored:       codes.FailedPrecondition,
	errcode.Overloaded:      codes.ResourceExhausted,
}

// convertError returns the gRPC status error for a non-nil err.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	coded := errcode.From(err)
	if errors.Is(err, service.ErrAnonymousRead) { // etcd's own errors cannot name the setting.
		return status.Error(codes.Unauthenticated, "epilog: "+coded.Message)
	}
	if etcdError := etcdErrors[coded.Code]; etcdError != nil {
		return etcdError
	}
	code, found := statusCodes[coded.Code]
	if !found {
		code = codes.Unknown
	}
	return status.Error(code, "epilog: "+coded.Error())
}

// convertWriteError is convertError for a method that may write.
func convertWriteError(err error) error {
	converted := status.Convert(convertError(err))
	if code := converted.Code(); code == codes.Unknown || code == codes.Internal {
		return status.Error(codeMayHaveCommitted, converted.Message())
	}
	return err
}

func newDecodingError(err error) error {
	return errcode.New(errcode.InvalidRequest, "decode the request body: %.200s", err.Error())
}

// finishCall counts a call, and converts its error if it has one.
func (s *Server) finishCall(err error) error {
	s.requestCount.Add(1)
	if err == nil {
		return nil
	}
	converted := convertError(err)
	// That is how a client ends a watch stream.
	if !errors.Is(err, context.Canceled) && status.Code(err) != codes.Canceled {
		s.errorsMutex.Lock()
		defer s.errorsMutex.Unlock()
		s.errorCounts[status.Code(converted).String()]++
	}
	return converted
}

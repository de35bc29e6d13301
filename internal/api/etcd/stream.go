package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store/watch"
)

const (
	// unmeteredSize is the largest message that needs no reservation. maxOpenCalls bounds those.
	unmeteredSize = 8 << 10
	// maxRequestSize bounds one received message. It is gRPC's default.
	maxRequestSize = 4 << 20
	// maxHeaderSize bounds the metadata of a request.
	maxHeaderSize = 16 << 10
	// messageOverhead approximates the memory of one decoded message without its bytes.
	messageOverhead = 160
)

// The request may have had its effect, so this code must not be that of a refusal.
var errResponseDropped = status.Error(codes.Internal,
	"epilog: the response was dropped because responses already fill their memory budget")

// stream is the transport of one call. One goroutine may receive while another sends.
type stream interface {
	getEncoding() encoding
	// startCall precedes the first receiveRequest. It may resize the reservation of c.
	startCall(c *call) error
	// receiveRequest decodes the next request, or returns io.EOF after the last. It may
	// resize held to cover the request's memory, also if it fails.
	receiveRequest(request proto.Message, held *budget.Reservation) error
	// sendResponse sends the concatenation of parts as one message. If that is over unmeteredSize,
	// held covers it, and it returns once it no longer retains parts. It never modifies them.
	sendResponse(parts [][]byte, held *budget.Reservation) error
	// setStaleness sets the response header stalenessKey.
	setStaleness(text string)
	getConnection() *connection
	// abort closes the connection.
	abort()
}

// encoding is protobuf or JSON. Items and events are encoded straight from the store, which
// copies each value once and lets watchers share the result. Implementations are comparable.
type encoding interface {
	// encodeResponse takes a message of any size, and holds no second copy of its result.
	encodeResponse(message proto.Message) (parts [][]byte, err error)
	encodeRange(result *rangeResult, header *pb.ResponseHeader) ([]byte, error)
	// appendEvent appends one element of WatchResponse.Events.
	appendEvent(buffer []byte, change *watch.Change, includesPrevious bool) []byte
	// encodeWatchResponse returns the parts of response with events, which are non-empty
	// results of appendEvent. It does not copy them.
	encodeWatchResponse(response *pb.WatchResponse, events [][]byte) ([][]byte, error)
}

func sumSizes(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// reserveRequest makes held cover a request of encodedSize bytes that decodes to messageCount messages.
func reserveRequest(ctx context.Context, held *budget.Reservation, encodedSize, messageCount int) error {
	size := encodedSize + messageCount*messageOverhead
	if size <= unmeteredSize {
		size = 0
	}
	return held.Resize(ctx, size)
}

func (c *call) sendMessage(response proto.Message) error {
	parts, err := c.stream.getEncoding().encodeResponse(response)
	if err != nil {
		return err
	}
	return c.sendEncoded(parts...)
}

// sendEncoded makes the call's reservation cover the response, unless growResponse has done so.
func (c *call) sendEncoded(parts ...[]byte) error {
	size, previousSize := sumSizes(parts), c.reservation.Size()
	if size > max(unmeteredSize, previousSize) && c.responseSize <= unmeteredSize {
		if c.reservation.Resize(c.ctx, size) != nil {
			return errResponseDropped
		}
		defer c.reservation.Resize(c.ctx, previousSize) //nolint:errcheck // A decrease cannot fail.
	}
	return c.sendResponse(parts, &c.reservation)
}

// sendResponse ends a call with its token. No error can be sent within a message,
// so it closes the connection if one is still in transfer at the next check of the token.
func (c *call) sendResponse(parts [][]byte, held *budget.Reservation) error {
	if c.caller != nil && c.caller.HasToken() && sumSizes(parts) > unmeteredSize {
		// A unary call may have committed a write, which this error would deny.
		if err := c.service.CheckCaller(c.caller); c.isStreaming && errcode.Of(err) == errcode.Unauthenticated {
			return err
		}
		ctx, cancel := c.service.LimitToToken(context.WithoutCancel(c.ctx), c.caller)
		defer cancel()
		defer context.AfterFunc(ctx, c.stream.abort)()
	}
	if !c.isStreaming && sumSizes(parts) > unmeteredSize { // A smaller one is only queued.
		defer c.abortIfSuspendWaits()()
	}
	return c.stream.sendResponse(parts, held)
}

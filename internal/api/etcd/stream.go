package etcd

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/store/watch"
)

const (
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
	// receiveRequest decodes the next request, or returns io.EOF after the last. It may
	// resize held to cover the request's memory, also if it fails.
	receiveRequest(request proto.Message, held *reservation) error
	// sendResponse sends the concatenation of parts as one message. If that is over
	// unmeteredSize, it returns once it no longer retains parts. It never modifies them.
	sendResponse(parts [][]byte) error
	// setStaleness sets the response header stalenessKey.
	setStaleness(text string)
}

// encoding is protobuf or JSON. Items and events are encoded straight from the store, which
// copies each value once and lets watchers share the result. Implementations are comparable.
type encoding interface {
	encodeMessage(message proto.Message) ([]byte, error)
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

// reserveRequest makes held cover a request of encodedSize bytes and its decoded form.
func reserveRequest(ctx context.Context, held *reservation, encodedSize, messageCount int) error {
	size := 2*encodedSize + messageCount*messageOverhead
	if size <= unmeteredSize {
		held.release()
		return nil
	}
	return held.resize(ctx, size)
}

func (c *call) sendMessage(response proto.Message) error {
	encoded, err := c.stream.getEncoding().encodeMessage(response)
	if err != nil {
		return err
	}
	return c.sendEncoded(encoded)
}

// sendEncoded covers the response by the response budget, unless growResponse has done so.
func (c *call) sendEncoded(parts ...[]byte) error {
	if size := sumSizes(parts); size > unmeteredSize && c.responseReservation.size == 0 {
		held := reservation{budget: &c.server.responseBudget}
		if held.resize(c.ctx, size) != nil {
			return errResponseDropped
		}
		defer held.release()
	}
	return c.stream.sendResponse(parts)
}

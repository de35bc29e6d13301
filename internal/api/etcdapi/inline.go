package etcdapi

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/hulvane/epilog/internal/kv"
	"github.com/hulvane/epilog/internal/service"
)

// maxInlineSize bounds the items, with their overhead, that a Range may visit on the
// goroutine of its connection, and so how long it delays the next request.
const maxInlineSize = 16 << 10

var errInlineLimit = errors.New("the range is over maxInlineSize")

// expiredContext makes the service fail where it would otherwise wait.
var expiredContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// answerRangeInline is the grpcserver.Method.Inline of Range, for small reads of the
// current local state. It leaves every error to serveRange.
func (s *Server) answerRangeInline(fields []hpack.HeaderField, encoded, buffer []byte) (response []byte, header hpack.HeaderField) {
	request := &pb.RangeRequest{}
	if proto.Unmarshal(encoded, request) != nil || validateRange(request) != nil || request.Revision > 0 || s.config.Mode != Cache && !request.Serializable {
		return nil, header
	}
	c := call{ctx: expiredContext, server: s, service: s.config.Service}
	if c.readMetadata(func(key string) string { return findField(fields, key) }) != nil {
		return nil, header
	}
	read, err := c.service.OpenRead(c.ctx, c.caller, &service.ReadOptions{MinIndex: c.minIndex, MaxStaleness: c.maxStaleness})
	if err != nil {
		return nil, header
	}
	defer read.Release()
	result, err := c.selectItems(&boundedState{read}, request)
	if err != nil || c.responseSize > maxInlineSize {
		return nil, header
	}
	s.requestCount.Add(1)
	return result.appendResponse(buffer, s.memberID, read.Index), hpack.HeaderField{Name: stalenessKey, Value: formatStaleness(read.Freshness)}
}

// findField returns the last value of key, as getMetadata does.
func findField(fields []hpack.HeaderField, key string) (value string) {
	for i := range fields {
		if fields[i].Name == key {
			value = fields[i].Value
		}
	}
	return value
}

// boundedState is a state whose scans fail beyond maxInlineSize.
type boundedState struct{ service.Read }

func (b *boundedState) Scan(keys kv.Range, visit func(kv.Item) bool) error {
	size := 0
	err := b.Read.Scan(keys, func(item kv.Item) bool {
		size += itemOverhead + len(item.Key) + len(item.Value)
		return size <= maxInlineSize && visit(item)
	})
	if size > maxInlineSize {
		return errInlineLimit
	}
	return err
}

package etcd

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service"
	"github.com/hulvane/epilog/internal/service/budget"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/internal/store/codec"
)

const (
	// maxResponseSize lets a client read what one transaction can write.
	maxResponseSize = kv.MaxTransactionSize + kv.MaxTransactionOps*itemOverhead
	// chunkSize is the target size of a streamed message.
	chunkSize = 1 << 20
	// chunkCopyCount counts the decoded values of a streamed message, and the two copies of the JSON encoder.
	chunkCopyCount = 3
	// chunkMemory covers a streamed message, unless that is one larger item.
	chunkMemory = chunkCopyCount * (chunkSize + budget.PieceSize)
	// itemOverhead approximates the memory of an item apart from its key and value.
	itemOverhead = 128
)

// state is what a Range reads: a *service.Read, or the state inside a transaction.
type state interface {
	GetRecord(key []byte) (chunk.Record, bool, error)
	ScanRecords(keys kv.Range, visit func(*chunk.Record) bool) error
}

// convertRange translates etcd's notation: no end is one key, and "\x00" is unbounded.
func convertRange(key, end []byte) kv.Range {
	switch string(end) {
	case "":
		return kv.KeyRange(key)
	case "\x00":
		return kv.Range{Start: key}
	default:
		return kv.Range{Start: key, End: end}
	}
}

func visitRecords(source state, key, end []byte, visit func(*chunk.Record) bool) error {
	if len(end) > 0 {
		return source.ScanRecords(convertRange(key, end), visit)
	}
	record, found, err := source.GetRecord(key)
	if found && err == nil {
		visit(&record)
	}
	return err
}

func validateRange(request *pb.RangeRequest) error {
	switch {
	case len(request.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.SortOrder < 0 || request.SortOrder > pb.RangeRequest_DESCEND || request.SortTarget < 0 ||
		request.SortTarget > pb.RangeRequest_VALUE:
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func (c *call) serveRange(request *pb.RangeRequest) error {
	var response []byte
	err := c.useRangeState(request, func(read *service.Read, currentIndex uint64) error {
		return c.buildWithinBudget(func() error {
			result, err := c.selectItems(read, request)
			if err == nil {
				response, err = c.stream.getEncoding().encodeRange(&result, c.server.newHeader(currentIndex))
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return c.sendEncoded(response)
}

// useRangeState validates request and calls use with the state that it selects.
func (c *call) useRangeState(request *pb.RangeRequest, use func(read *service.Read, currentIndex uint64) error) error {
	if err := validateRange(request); err != nil {
		return err
	}
	current, err := c.openRead(request.Serializable, request.Revision)
	if err != nil {
		return err
	}
	defer current.Release()
	if request.Revision <= 0 {
		return current.Guard(func() error { return use(&current, current.Index) })
	}
	past, err := c.openRevision(request, current.Index)
	if err != nil {
		return err
	}
	defer past.Release()
	return past.Guard(func() error { return use(&past, current.Index) })
}

// openRevision returns the state at request.Revision, which must be positive.
func (c *call) openRevision(request *pb.RangeRequest, currentIndex uint64) (service.Read, error) {
	if uint64(request.Revision) > currentIndex {
		return service.Read{}, rpctypes.ErrGRPCFutureRev
	}
	return c.service.OpenRead(c.ctx, c.caller, &service.ReadOptions{
		Index: uint64(request.Revision), Keys: convertRange(request.Key, request.RangeEnd),
	})
}

// rangeResult is the answer to a Range. Its items alias the state that was read.
type rangeResult struct {
	items []kv.Item
	// count ignores the limit and the revision filters, as in etcd.
	count   int64
	hasMore bool
}

// estimateSize counts the keys and values, and overhead bytes for the response and for each item.
func (r *rangeResult) estimateSize(overhead int) int {
	size := overhead
	for i := range r.items {
		size += overhead + len(r.items[i].Key) + len(r.items[i].Value)
	}
	return size
}

func (r *rangeResult) buildResponse(header *pb.ResponseHeader) *pb.RangeResponse {
	response := &pb.RangeResponse{
		Header: header, Count: r.count, More: r.hasMore, Kvs: make([]*mvccpb.KeyValue, len(r.items)),
	}
	for i := range r.items {
		response.Kvs[i] = copyItem(r.items[i])
	}
	return response
}

// copyItem returns a KeyValue that outlives the state of item.
func copyItem(item kv.Item) *mvccpb.KeyValue {
	buffer := slices.Concat(item.Key, item.Value)
	item.Key, item.Value = buffer[:len(item.Key)], buffer[len(item.Key):]
	return convertItem(item)
}

func convertItem(item kv.Item) *mvccpb.KeyValue {
	return &mvccpb.KeyValue{
		Key: item.Key, Value: item.Value, Lease: item.LeaseID,
		CreateRevision: int64(item.CreateIndex), ModRevision: int64(item.ModIndex), Version: int64(item.Version),
	}
}

// selectItems filters, sorts and limits. With a limit it holds at most twice that
// many items, whatever the size of the range. It charges a value to the response before decoding it.
func (c *call) selectItems(source state, request *pb.RangeRequest) (rangeResult, error) {
	var result rangeResult
	var sizeErr error
	var values codec.Buffer
	isScanOrder, needsValues := hasScanOrder(request), !request.KeysOnly || request.SortTarget == pb.RangeRequest_VALUE
	var heldSize, chargedSize int
	err := visitRecords(source, request.Key, request.RangeEnd, func(record *chunk.Record) bool {
		result.count++
		if !isSelected(request, record) {
			return true
		}
		if request.Limit > 0 && int64(len(result.items)) >= request.Limit {
			result.hasMore = true
			if isScanOrder {
				return true
			}
			if int64(len(result.items)/2) >= request.Limit {
				result.items = sortAndLimit(result.items, request)
				heldSize = result.estimateSize(itemOverhead)
			}
		}
		if heldSize += itemOverhead + len(record.Key); needsValues {
			heldSize += record.Value.Size
		}
		if heldSize > chargedSize {
			chargedSize, sizeErr = heldSize, c.growResponse(heldSize-chargedSize)
		}
		if len(request.RangeEnd) == 0 && needsValues && sizeErr == nil { // A scan has its own task.
			c.task.StartValue(record.Value.Size)
		}
		item := record.BuildItem(nil)
		switch {
		case sizeErr != nil || !needsValues:
		case result.hasMore: // In a shared buffer, one item that stays would retain those that are dropped.
			item.Value = record.Value.Decode()
		default:
			item.Value = values.Decode(record.Value)
		}
		result.items = append(result.items, item)
		return sizeErr == nil
	})
	if err = cmp.Or(err, sizeErr); err != nil {
		return rangeResult{}, err
	}
	if !isScanOrder {
		result.items = sortAndLimit(result.items, request)
	}
	if request.KeysOnly {
		for i := range result.items {
			result.items[i].Value = nil
		}
	}
	if err := c.growResponse(result.estimateSize(0) + itemOverhead*len(result.items) - chargedSize); err != nil {
		return rangeResult{}, err
	}
	return result, nil
}

func hasScanOrder(request *pb.RangeRequest) bool {
	return request.SortTarget == pb.RangeRequest_KEY && request.SortOrder != pb.RangeRequest_DESCEND
}

func isSelected(request *pb.RangeRequest, item *chunk.Record) bool {
	isWithin := func(index uint64, minimum, maximum int64) bool {
		return int64(index) >= minimum && (maximum == 0 || int64(index) <= maximum)
	}
	return !request.CountOnly && isWithin(item.ModIndex, request.MinModRevision, request.MaxModRevision) &&
		isWithin(item.CreateIndex, request.MinCreateRevision, request.MaxCreateRevision)
}

var comparators = [...]func(a, b kv.Item) int{
	pb.RangeRequest_KEY:     func(a, b kv.Item) int { return bytes.Compare(a.Key, b.Key) },
	pb.RangeRequest_VERSION: func(a, b kv.Item) int { return cmp.Compare(a.Version, b.Version) },
	pb.RangeRequest_CREATE:  func(a, b kv.Item) int { return cmp.Compare(a.CreateIndex, b.CreateIndex) },
	pb.RangeRequest_MOD:     func(a, b kv.Item) int { return cmp.Compare(a.ModIndex, b.ModIndex) },
	pb.RangeRequest_VALUE:   func(a, b kv.Item) int { return bytes.Compare(a.Value, b.Value) },
}

// sortAndLimit breaks ties by ascending key.
func sortAndLimit(items []kv.Item, request *pb.RangeRequest) []kv.Item {
	compare, sign := comparators[request.SortTarget], 1
	if request.SortOrder == pb.RangeRequest_DESCEND {
		sign = -1
	}
	slices.SortFunc(items, func(a, b kv.Item) int {
		if order := compare(a, b); order != 0 {
			return sign * order
		}
		return bytes.Compare(a.Key, b.Key)
	})
	if request.Limit > 0 && int64(len(items)) > request.Limit {
		return slices.Delete(items, int(request.Limit), len(items))
	}
	return items
}

// serveRangeStream sends a range of any size from one state, in bounded memory.
func (c *call) serveRangeStream(request *pb.RangeRequest) error {
	return c.useRangeState(request, func(read *service.Read, currentIndex uint64) error {
		if !hasScanOrder(request) {
			return newUnsupportedError("RangeStream with a sort order")
		}
		return c.streamItems(read, request, c.server.newHeader(currentIndex))
	})
}

func (c *call) streamItems(read *service.Read, request *pb.RangeRequest, header *pb.ResponseHeader) (sendErr error) {
	// Only the last message has the header and the totals.
	last := &pb.RangeResponse{Header: header}
	var selectedCount int64
	var values codec.Buffer
	sendChunk := func() error {
		err := read.Err()
		if err == nil {
			err = c.sendMessage(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: last.Kvs}})
		}
		last.Kvs, values, c.responseSize = nil, codec.Buffer{}, 0
		if c.reservation.Size() > chunkMemory { // An ordinary one stays for the next message.
			c.reservation.Release()
		}
		return err
	}
	err := visitRecords(read, request.Key, request.RangeEnd, func(record *chunk.Record) bool {
		last.Count++
		if !isSelected(request, record) {
			return true
		}
		selectedCount++
		if request.Limit > 0 && selectedCount > request.Limit {
			last.More = true
			return true
		}
		var value codec.Value
		if !request.KeysOnly {
			value = record.Value
		}
		size := chunkCopyCount * (itemOverhead + len(record.Key) + value.Size)
		if len(last.Kvs) > 0 && c.responseSize+size > chunkMemory {
			sendErr = sendChunk()
		}
		if sendErr == nil {
			sendErr = c.growChunk(size)
		}
		if sendErr != nil {
			return false
		}
		last.Kvs = append(last.Kvs, convertItem(record.BuildItem(values.Decode(value))))
		if c.responseSize >= chunkCopyCount*chunkSize {
			sendErr = sendChunk()
		}
		return sendErr == nil
	})
	if err = cmp.Or(err, sendErr); err != nil {
		return err
	}
	return c.sendMessage(&pb.RangeStreamResponse{RangeResponse: last})
}

package etcd

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

const (
	// maxTxnDepth bounds the recursion, and how often collectTxnWrites sorts a key.
	maxTxnDepth = 16
	// maxTxnCount bounds the nested transactions. Each is checked against every delete.
	maxTxnCount = 1024
	// maxTxnReads bounds the comparisons and the operations that read. Each may scan.
	maxTxnReads = txn.MaxConditions
)

// txnSummary describes every branch of a valid Txn.
type txnSummary struct {
	hasWrite bool
	// hasLinearizableRead is set unless every operation is a serializable Range.
	hasLinearizableRead bool
	// needsPlanning is set if the Txn is not expressible as one txn.Request.
	needsPlanning bool
	maxRevision   int64
	txnCount      int
	// readRanges holds the keys that the comparisons or the response depend on.
	readRanges []kv.Range
}

func summarizeTxn(request *pb.TxnRequest) (*txnSummary, error) {
	summary := &txnSummary{}
	if err := summary.addTxn(request, 0); err != nil {
		return nil, err
	}
	_, err := collectTxnWrites(request)
	return summary, err
}

func (s *txnSummary) addTxn(request *pb.TxnRequest, depth int) error {
	s.txnCount++
	if depth > maxTxnDepth || s.txnCount > maxTxnCount {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, comparison := range request.Compare {
		if err := validateComparison(comparison); err != nil {
			return err
		}
		s.readRanges = append(s.readRanges, convertRange(comparison.Key, comparison.RangeEnd))
	}
	for _, op := range slices.Concat(request.Success, request.Failure) {
		if err := s.addOp(op, depth); err != nil {
			return err
		}
	}
	if len(s.readRanges) > maxTxnReads {
		return rpctypes.ErrGRPCTooManyOps
	}
	return nil
}

func (s *txnSummary) addOp(op *pb.RequestOp, depth int) error {
	s.hasLinearizableRead = s.hasLinearizableRead || !op.GetRequestRange().GetSerializable()
	switch op := op.GetRequest().(type) {
	case *pb.RequestOp_RequestRange:
		request := op.RequestRange
		s.maxRevision, s.needsPlanning = max(s.maxRevision, request.Revision), s.needsPlanning || request.Revision > 0
		s.readRanges = append(s.readRanges, convertRange(request.Key, request.RangeEnd))
		return validateRange(request)
	case *pb.RequestOp_RequestPut:
		request := op.RequestPut
		s.hasWrite, s.needsPlanning = true, s.needsPlanning || requiresKey(request)
		if request.PrevKv || requiresKey(request) {
			s.readRanges = append(s.readRanges, kv.KeyRange(request.Key))
		}
		return validatePut(request)
	case *pb.RequestOp_RequestDeleteRange:
		request := op.RequestDeleteRange
		if len(request.Key) == 0 {
			return rpctypes.ErrGRPCEmptyKey
		}
		s.hasWrite, s.readRanges = true, append(s.readRanges, convertRange(request.Key, request.RangeEnd))
		return nil
	case *pb.RequestOp_RequestTxn:
		s.needsPlanning = true
		return s.addTxn(op.RequestTxn, depth+1)
	default:
		return rpctypes.ErrGRPCKeyNotFound // etcd's error for an empty operation.
	}
}

// mergeReadRanges returns the smallest range that covers readRanges, which must not be empty.
func (s *txnSummary) mergeReadRanges() kv.Range {
	merged := s.readRanges[0]
	for _, keys := range s.readRanges {
		merged = merged.Extend(keys)
	}
	return merged
}

// requiresKey reports whether request fails unless its key exists.
func requiresKey(request *pb.PutRequest) bool { return request.IgnoreValue || request.IgnoreLease }

func validatePut(request *pb.PutRequest) error {
	switch {
	case len(request.Key) == 0:
		return rpctypes.ErrGRPCEmptyKey
	case request.IgnoreValue && len(request.Value) > 0:
		return rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

func validateComparison(comparison *pb.Compare) error {
	if len(comparison.Key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	if pb.Compare_CompareResult_name[int32(comparison.Result)] == "" ||
		pb.Compare_CompareTarget_name[int32(comparison.Target)] == "" {
		return errcode.New(errcode.InvalidRequest, "comparison result %d or target %d is unknown", comparison.Result,
			comparison.Target)
	}
	return nil
}

// writtenKeys holds what a part of a Txn may put and delete.
type writtenKeys struct {
	puts    [][]byte // Sorted and distinct.
	deletes []kv.Range
}

// collectTxnWrites enforces etcd's rule that no execution puts a key twice, or both
// puts and deletes it. The two branches exclude each other, so they may overlap.
func collectTxnWrites(request *pb.TxnRequest) (writtenKeys, error) {
	success, successErr := collectBranchWrites(request.Success)
	failure, failureErr := collectBranchWrites(request.Failure)
	return writtenKeys{
		puts: sortDistinct(append(success.puts, failure.puts...)), deletes: append(success.deletes, failure.deletes...),
	}, cmp.Or(successErr, failureErr)
}

// collectBranchWrites accepts what etcd's check misses: overlaps with an unbounded
// delete, and between a nested Txn's put and a later nested Txn's delete.
func collectBranchWrites(ops []*pb.RequestOp) (written writtenKeys, err error) {
	var directPuts [][]byte
	for _, op := range convertOps(ops) {
		if op.Kind == kv.Put {
			directPuts = append(directPuts, op.Key)
		} else if keys := op.Range(); len(keys.End) > 0 {
			written.deletes = append(written.deletes, keys)
		}
	}
	for _, op := range ops {
		if op.GetRequestTxn() == nil {
			continue
		}
		nested, err := collectTxnWrites(op.GetRequestTxn())
		if err != nil || written.deletesAny(nested.puts) {
			return written, rpctypes.ErrGRPCDuplicateKey
		}
		written.puts, written.deletes = append(written.puts, nested.puts...), append(written.deletes, nested.deletes...)
	}
	putCount := len(written.puts) + len(directPuts)
	written.puts = sortDistinct(append(written.puts, directPuts...))
	if len(written.puts) < putCount || written.deletesAny(sortDistinct(directPuts)) {
		return written, rpctypes.ErrGRPCDuplicateKey
	}
	return written, nil
}

func (w *writtenKeys) deletesAny(sortedKeys [][]byte) bool {
	return slices.ContainsFunc(w.deletes, func(keys kv.Range) bool {
		index, _ := slices.BinarySearchFunc(sortedKeys, keys.Start, bytes.Compare)
		return index < len(sortedKeys) && keys.Contains(sortedKeys[index])
	})
}

func sortDistinct(keys [][]byte) [][]byte {
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

package fleet

import (
	"context"
	"errors"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/transport"
)

const formatVersion = 2

type method byte

// A response is the responder's name, then what the method returns.
const (
	// methodStatus waits up to maxHold for index. It returns the nanoseconds that
	// it waited, and a report.
	methodStatus method = iota
	// methodDigest returns the key count and the digest of the state at index.
	methodDigest
	// methodScan returns whether more items follow, and up to limit items of keys at index.
	methodScan
	// methodCheckToken fails unless secretHash is that of a valid token.
	methodCheckToken
	// methodLineage returns the system.Lineage as JSON, if the history is at least index, and the index at least limit.
	methodLineage
	// methodLoadRenderers returns the caller's copy of its registered renderers, which methodStoreRenderers replaces.
	methodLoadRenderers
	methodStoreRenderers
	// methodContacts returns how long ago the responder last heard from each site.
	methodContacts
	// methodScanValues is methodScan with the owner of each item, and with hidden values.
	methodScanValues
)

type request struct {
	method       method
	index, limit uint64
	keys         kv.Range
	secretHash   string
	// relayTo, if set, names the site to which the receiver passes the request.
	relayTo string
	// content is encoded only for methodStoreRenderers.
	content []byte
}

func encodeRequest(r request) []byte {
	buffer := wire.AppendUvarints([]byte{formatVersion, byte(r.method)}, r.index, r.limit)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, r.keys.Start), r.keys.End)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, r.secretHash), r.relayTo)
	if r.method == methodStoreRenderers {
		buffer = wire.AppendBytes(buffer, r.content)
	}
	return buffer
}

func decodeRequest(encoded []byte) (request, error) {
	reader := wire.NewReader(encoded)
	if version := reader.Byte(); version != formatVersion {
		reader.Failf("format version %d, expected %d", version, formatVersion)
	}
	decoded := request{
		method: method(reader.Enum(byte(methodScanValues))), index: reader.Uvarint(), limit: reader.Uvarint(),
		keys: kv.Range{Start: reader.Bytes(), End: reader.Bytes()}, secretHash: reader.Text(), relayTo: reader.Text(),
	}
	if decoded.method == methodStoreRenderers {
		decoded.content = reader.Bytes()
	}
	return decoded, reader.Finish()
}

func (f *Fleet) handleCall(ctx context.Context, caller transport.Identity, encoded []byte) ([]byte, error) {
	decoded, err := decodeRequest(encoded)
	if err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "decode fleet request: %v", err)
	}
	f.mutex.Lock()
	isOpen := f.addTaskLocked()
	f.mutex.Unlock()
	if !isOpen {
		return nil, errClosed
	}
	defer f.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.lifetime, cancel)()

	f.recordContact(caller.Name, time.Now())
	response := wire.AppendBytes(nil, f.config.Name)
	if decoded.method == methodLoadRenderers || decoded.method == methodStoreRenderers {
		return f.serveCopy(response, caller.Name, decoded) // A relay would pass for the owner.
	} else if decoded.relayTo != "" {
		return f.relayRequest(ctx, decoded)
	}
	switch decoded.method {
	case methodStatus:
		return f.appendStatus(ctx, response, decoded.index), nil
	case methodDigest:
		return f.appendDigest(ctx, response, decoded.index)
	case methodLineage:
		return f.appendLineage(response, decoded.index, decoded.limit)
	case methodContacts:
		return f.appendContacts(response)
	case methodScanValues:
		return f.past.appendValuePage(ctx, response, decoded)
	case methodCheckToken:
		return response, f.checkLocalToken(decoded.secretHash)
	default:
		return f.past.appendPage(ctx, response, decoded)
	}
}

var errClosed = errcode.New(errcode.NotReady, "the node is shutting down")

// appendDigest fails if the node is not ready. The message is apitypes.ReasonDiverged if it will stay so.
func (f *Fleet) appendDigest(ctx context.Context, response []byte, index uint64) (_ []byte, err error) {
	status := f.config.Status()
	// A diverged node reaches no further index, unless a later history replaces its state.
	if status.NotReadyReason != apitypes.ReasonDiverged || status.KnownHistory > status.History {
		if response, err = f.past.appendDigest(ctx, response, index); err != nil {
			return nil, err
		}
		// A diverged node can equal the cluster at the index, and hold other writes after it.
		status = f.config.Status()
	}
	switch {
	case status.Ready:
		return response, nil
	case status.KnownHistory > status.History:
		return nil, errcode.New(errcode.NotReady, "the node has yet to load history %d", status.KnownHistory)
	}
	return nil, errcode.New(errcode.NotReady, "%s", status.NotReadyReason)
}

func (f *Fleet) appendStatus(ctx context.Context, response []byte, index uint64) []byte {
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, maxHold)
	defer cancel()
	_ = f.config.Store.WaitIndex(ctx, index) // The report shows whether index was reached.
	return appendReport(response, time.Since(start), f.config.Status())
}

// describeFailure returns the reason that an operator sees for a failed call.
func describeFailure(err error) string {
	if err == nil || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return "no response"
	}
	return errcode.From(err).Message
}

package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/transport"
)

const formatVersion = 2

type method byte

// A response is the responder's name, then what the method returns.
const (
	// methodStatus waits up to maxHold for index. It returns the nanoseconds that
	// it waited, and a report.
	methodStatus method = iota
	// methodDigest returns the key count and the digest of the state at index. limit is the
	// digestPoint's checkpoint.
	methodDigest
	// methodScan returns whether more items follow, and up to limit items of keys at index.
	methodScan
	// methodCheckToken fails unless secretHash is that of a valid token.
	methodCheckToken
	// methodLineage returns the system.Lineage as JSON, if the history is at least index, and the index at least limit.
	methodLineage
	// methodLoadCopy returns the caller's copy of its registry, which methodStoreCopy replaces.
	methodLoadCopy
	methodStoreCopy
	// methodContacts returns how long ago the responder last heard from each site.
	methodContacts
	// methodScanValues is methodScan with the owner of each item, and with hidden values.
	methodScanValues
	// methodDirectory returns a voter's hostRecords, with the followers of the hosts in content.
	methodDirectory
	// methodFollowerDigests returns the results of methodDigest of the followers in content.
	methodFollowerDigests
	// methodScopeDigest is methodDigest for the user keys under the prefixes in content.
	methodScopeDigest
	// methodGather passes each gatherRequest in content to its site, with a timeout of limit nanoseconds.
	// The responder returns their gatherResults in calls of methodDeliver that have the same index.
	methodGather
	methodDeliver
	// methodContact does nothing. It keeps the caller's session open, and shows that the caller is alive.
	methodContact
)

// isRelayable is false for the methods that depend on who calls. A relay would pass for its caller.
func (m method) isRelayable() bool {
	return m != methodLoadCopy && m != methodStoreCopy && m != methodGather && m != methodDeliver
}

func (m method) hasContent() bool { return m == methodStoreCopy || m >= methodDirectory }

type request struct {
	method       method
	index, limit uint64
	keys         kv.Range
	secretHash   string
	// relayTo, if set, names the site to which the receiver passes the request.
	relayTo string
	// content is encoded only if the method hasContent.
	content []byte
}

func encodeRequest(r request) []byte {
	buffer := wire.AppendUvarints([]byte{formatVersion, byte(r.method)}, r.index, r.limit)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, r.keys.Start), r.keys.End)
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, r.secretHash), r.relayTo)
	if r.method.hasContent() {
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
		method: method(reader.Enum(byte(methodContact))), index: reader.Uvarint(), limit: reader.Uvarint(),
		keys: kv.Range{Start: reader.Bytes(), End: reader.Bytes()}, secretHash: reader.Text(), relayTo: reader.Text(),
	}
	if decoded.method.hasContent() {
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

	f.contacts.recordContact(caller.Name, time.Now())
	response := wire.AppendBytes(nil, f.config.Name)
	if decoded.relayTo != "" && decoded.method.isRelayable() {
		return f.relayRequest(ctx, decoded)
	}
	switch decoded.method {
	case methodLoadCopy, methodStoreCopy:
		return f.serveCopy(response, caller.Name, decoded)
	case methodContact:
		return response, nil
	case methodGather:
		return response, f.serveBatch(ctx, caller, decoded)
	case methodDeliver:
		return response, f.receiveDelivery(caller.Name, decoded)
	case methodStatus:
		return f.appendStatus(ctx, response, decoded.index), nil
	case methodDigest:
		point := digestPoint{decoded.index, decoded.limit, decoded.secretHash == leasesFlag}
		return f.past.appendCheckedDigest(ctx, response, point, nil, f.config.Status)
	case methodScopeDigest:
		var prefixes []string
		if err := json.Unmarshal(decoded.content, &prefixes); err != nil {
			return nil, errcode.New(errcode.InvalidRequest, "decode the prefixes of a digest: %v", err)
		}
		point := digestPoint{index: decoded.index, hasLeases: decoded.secretHash == leasesFlag}
		return f.past.appendCheckedDigest(ctx, response, point, prefixes, f.config.Status)
	case methodFollowerDigests:
		return f.appendFollowerDigests(ctx, response, decoded)
	case methodDirectory:
		return f.appendDirectory(response, decoded.content)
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

// appendCheckedDigest fails if the node is not ready. The message is apitypes.ReasonDiverged if it will stay so.
func (p *pastReader) appendCheckedDigest(
	ctx context.Context, response []byte, point digestPoint, prefixes []string, getStatus func() apitypes.Status,
) (_ []byte, err error) {
	status := getStatus()
	// A diverged node reaches no further index, unless a later history replaces its state.
	if status.NotReadyReason != apitypes.ReasonDiverged || status.KnownHistory > status.History {
		if response, err = p.appendDigest(ctx, response, point, prefixes); err != nil {
			return nil, err
		}
		// A diverged node can equal the cluster at the index, and hold other writes after it.
		status = getStatus()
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
	if index != 0 && f.config.Store.WaitIndex(ctx, index) == nil { // The report shows whether index was reached.
		f.waitForFollowers(ctx, index)
	}
	// The status comes first: once it says that the registry is complete, the list is.
	status, now := f.config.Status(), time.Now()
	status.EncodedFollowers = EncodeFollowers(f.config.Followers.ListFollowers(now), now)
	return appendReport(response, now.Sub(start), status)
}

// waitForFollowers returns once the followers that are polling have reported index, or ctx ends. They report a
// little after their host has it, and a report without them would cost the asked node another round trip.
func (f *Fleet) waitForFollowers(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, maxFollowerHold)
	defer cancel()
	isAwaited := func(entry registry.Follower) bool {
		isPolling := !entry.IsLoaded && !entry.HasLeft && time.Since(entry.HeardAt) < maxHold
		return isPolling && entry.Report.AppliedIndex < index
	}
	for slices.ContainsFunc(f.config.Followers.ListFollowers(time.Now()), isAwaited) {
		if !syncutil.Sleep(ctx, censusRoundDuration) {
			return
		}
	}
}

// describeFailure returns the reason that an operator sees for a failed call.
func describeFailure(err error) string {
	if err == nil || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return "no response"
	}
	return errcode.From(err).Message
}

package forward

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// serveCall answers a call that another node forwards. The node's identity grants
// nothing: the leader authorizes the client's token.
func (r *Router) serveCall(ctx context.Context, from transport.Identity, request []byte) (response []byte, err error) {
	reader := wire.NewReader(request)
	mayRelay, method := readHeader(reader)
	if mayRelay && reader.Err() == nil && !r.local.IsLeading() {
		response, err = r.relayCall(ctx, method, request)
	} else {
		if method == methodWrite {
			r.local.CountWrite(from.Name)
		}
		if method == methodWrite && r.reserveWrite != nil {
			release, err := r.reserveWrite(ctx, SummarizeCall(request))
			defer release()
			if err != nil {
				return nil, errcode.From(err)
			}
		}
		response, err = answerCall(ctx, r.local, r.local.IsLeading, method, reader)
	}
	if err != nil {
		return nil, errcode.From(err)
	}
	return response, nil
}

// WriteSummary is what a node knows of a forwarded write before it decodes it.
type WriteSummary struct {
	Token string
	// Size is that of the encoding, and PartCount the number of its operations and conditions.
	Size, PartCount int
}

// SummarizeCall returns the zero WriteSummary unless call is a write.
func SummarizeCall(call []byte) WriteSummary {
	reader := wire.NewReader(call)
	if _, method := readHeader(reader); method != methodWrite || reader.Err() != nil {
		return WriteSummary{}
	}
	token, partCount := txn.PeekRequest(reader)
	return WriteSummary{Token: token, Size: len(call), PartCount: partCount}
}

func readHeader(reader *wire.Reader) (mayRelay bool, method byte) {
	if version := reader.Byte(); version != formatVersion {
		reader.Failf("format version %d, expected %d", version, formatVersion)
	}
	return reader.Bool(), reader.Enum(methodFindPosition)
}

// relayCall makes one attempt to pass request to the leader. The origin retries.
func (r *Router) relayCall(ctx context.Context, method byte, request []byte) (response []byte, err error) {
	route := r.finder.getRoute()
	if route.IsLocal {
		return nil, errNoLeader
	}
	request[relayFlagOffset] = 0
	_, err = r.attemptOnce(ctx, path{Route: route}, func(attemptContext context.Context, through path) (bool, error) {
		if method == methodChangeMembers || method == methodChangeMembersAndRevoke {
			attemptContext = ctx // See ChangeMembers.
		}
		response, err = r.getRemoteLeader(through).exchangeBytes(attemptContext, request)
		return false, err
	})
	if errors.Is(err, errNoResponse) {
		err = errcode.New(errcode.OutcomeUnknown, "%v", err)
	}
	return response, err
}

func answerCall(
	ctx context.Context, leader Leader, isLeading func() bool, method byte, arguments *wire.Reader,
) ([]byte, error) {
	switch method {
	case methodWrite:
		if request := txn.ReadRequest(arguments); arguments.Finish() == nil {
			result, err := leader.Write(ctx, request)
			response := wire.AppendBool(wire.AppendUvarints(nil, result.Index), result.Modified)
			if response = wire.AppendBool(response, result.ConditionFailed); err != nil || result.Outcome == nil {
				return response, err
			}
			outcome, err := json.Marshal(result.Outcome)
			return append(response, outcome...), err
		}
	case methodReadPosition:
		if arguments.Finish() == nil {
			position, err := leader.ReadPosition(ctx)
			return block.AppendPosition(nil, position), err
		}
	case methodFindPosition:
		if sequence := arguments.Uvarint(); arguments.Finish() == nil {
			position, err := leader.FindPosition(ctx, sequence)
			return block.AppendPosition(nil, position), err
		}
	case methodFetchTime:
		if arguments.Finish() == nil {
			now, err := leader.FetchTime(ctx)
			return wire.AppendUvarints(nil, uint64(now.UnixNano())), err
		}
	case methodIssueDeadline:
		if arguments.Finish() == nil {
			deadline, err := leader.IssueDeadline(ctx)
			return requestid.AppendDeadline(nil, deadline), err
		}
	case methodQueryLeases:
		if queries := txn.ReadLeaseQueries(arguments); arguments.Finish() == nil {
			answers, err := leader.QueryLeases(ctx, queries)
			return txn.AppendLeaseAnswers(nil, answers), err
		}
	case methodChangeMembers, methodChangeMembersAndRevoke:
		var message memberChangeMessage
		readJSON(arguments, &message)
		change := message.MemberChange
		change.RequestID, change.ChangeDigest = message.RequestID, message.ChangeDigest
		change.Deadline = message.Deadline
		if arguments.Finish() == nil {
			members, err := leader.ChangeMembers(ctx, change)
			if err != nil {
				return nil, err
			}
			return json.Marshal(members)
		}
	case methodProbe:
		if !isLeading() {
			return nil, errNoLeader
		}
		if arguments.Finish() == nil {
			return []byte{}, nil
		}
	}
	return nil, errcode.New(errcode.InvalidRequest, decodeFailure+"%v", arguments.Err())
}

package forward

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/requestid"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/transport"
)

// A request is formatVersion, a flag that allows relaying, a method, and the
// method's arguments.
const (
	formatVersion   = 2
	relayFlagOffset = 1
)

const (
	methodWrite byte = iota
	methodReadPosition
	methodChangeMembers
	methodProbe
	// methodChangeMembersAndRevoke means methodChangeMembers. A node of protocol version 4 sends it with RevokeBefore.
	methodChangeMembersAndRevoke
	methodFetchTime
	methodIssueDeadline
	methodQueryLeases
	methodFindPosition
)

// decodeFailure starts the message with which every release refuses a method or a part of a
// request that it does not know.
const decodeFailure = "decode forwarded request: "

// ErrLeaderOutdated reports that the leader could not decode a request, and so applied nothing.
var ErrLeaderOutdated = &errcode.Error{
	Code: errcode.InvalidRequest,
	Message: "the leader runs an older release, which cannot enforce this request, so nothing was applied; " +
		"repeat it once the voters are upgraded",
}

// remoteLeader is the calling side of the protocol.
type remoteLeader struct {
	endpoint     *transport.Endpoint
	callUpstream UpstreamCaller
	path         path
}

// startRequest returns the header of a request, with room for argumentSize more bytes.
func (l remoteLeader) startRequest(method byte, argumentSize int) []byte {
	const headerSize = 3
	header := append(make([]byte, 0, headerSize+argumentSize), formatVersion)
	return append(wire.AppendBool(header, l.path.isRelay), method)
}

func (l remoteLeader) sendProbe(ctx context.Context) error {
	return l.sendCall(ctx, l.startRequest(methodProbe, 0), func(*wire.Reader) {})
}

func (l remoteLeader) Write(ctx context.Context, request *txn.Request) (result txn.Result, err error) {
	// The capacity is an upper bound, because growing would copy up to 256 MiB.
	const maxOverhead = 24
	size := len(request.ID) + len(request.Token) + len(request.Message) + request.Size() +
		maxOverhead*(1+len(request.Ops)+len(request.ElseOps)+len(request.Conditions)+len(request.ListPastItems()))
	encoded := l.startRequest(methodWrite, size)
	err = l.sendCall(ctx, txn.AppendRequest(encoded, request), func(response *wire.Reader) {
		result = txn.Result{Index: response.Uvarint(), Modified: response.Bool(), ConditionFailed: response.Bool()}
		if response.Len() > 0 {
			readJSON(response, &result.Outcome)
		}
	})
	return result, err
}

func (l remoteLeader) ReadPosition(ctx context.Context) (position block.Position, err error) {
	err = l.sendCall(ctx, l.startRequest(methodReadPosition, 0), func(response *wire.Reader) {
		position = block.ReadPosition(response)
	})
	return position, err
}

func (l remoteLeader) FindPosition(ctx context.Context, sequence uint64) (position block.Position, err error) {
	request := wire.AppendUvarints(l.startRequest(methodFindPosition, 0), sequence)
	err = l.sendCall(ctx, request, func(response *wire.Reader) { position = block.ReadPosition(response) })
	return position, err
}

func (l remoteLeader) FetchTime(ctx context.Context) (now time.Time, err error) {
	err = l.sendCall(ctx, l.startRequest(methodFetchTime, 0), func(response *wire.Reader) {
		now = time.Unix(0, int64(response.Uvarint()))
	})
	return now, err
}

func (l remoteLeader) IssueDeadline(ctx context.Context) (deadline requestid.Deadline, err error) {
	err = l.sendCall(ctx, l.startRequest(methodIssueDeadline, 0), func(response *wire.Reader) {
		deadline = requestid.ReadDeadline(response)
	})
	return deadline, err
}

func (l remoteLeader) QueryLeases(
	ctx context.Context, queries []txn.LeaseQuery,
) (answers []txn.LeaseAnswer, err error) {
	request := txn.AppendLeaseQueries(l.startRequest(methodQueryLeases, 0), queries)
	err = l.sendCall(ctx, request, func(response *wire.Reader) {
		if answers = txn.ReadLeaseAnswers(response); len(answers) != len(queries) {
			response.Failf("%d lease answers, expected %d", len(answers), len(queries))
		}
	})
	return answers, err
}

// memberChangeMessage adds the fields that the JSON of a peer.MemberChange omits.
type memberChangeMessage struct {
	peer.MemberChange
	RequestID    string             `json:"request_id,omitempty"`
	ChangeDigest uint64             `json:"change_digest,omitzero"`
	Deadline     requestid.Deadline `json:"deadline,omitzero"`
}

func (l remoteLeader) ChangeMembers(
	ctx context.Context, change peer.MemberChange,
) (members []peer.Member, err error) {
	encoded, err := json.Marshal(memberChangeMessage{change, change.RequestID, change.ChangeDigest, change.Deadline})
	if err != nil {
		return nil, err
	}
	request := append(l.startRequest(methodChangeMembers, len(encoded)), encoded...)
	err = l.sendCall(ctx, request, func(response *wire.Reader) {
		readJSON(response, &members)
	})
	return members, err
}

func (l remoteLeader) sendCall(ctx context.Context, request []byte, readResponse func(*wire.Reader)) error {
	response, err := l.exchangeBytes(ctx, request)
	if err != nil {
		return err
	}
	reader := wire.NewReader(response)
	readResponse(reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w at %s: %w", errNoResponse, cmp.Or(l.path.Upstream, l.path.Address.String()), err)
	}
	return nil
}

// exchangeBytes fails with the leader's error, with NoQuorum if request was not sent,
// or with errNoResponse.
func (l remoteLeader) exchangeBytes(ctx context.Context, request []byte) ([]byte, error) {
	if l.path.Upstream != "" {
		return l.exchangeWithUpstream(ctx, request)
	}
	response, err := l.endpoint.Call(ctx, l.path.Address, transport.ChannelForward, request)
	refusal, isFromLeader := errors.AsType[*errcode.Error](err)
	// A relay has already replaced the leader's message with that of ErrLeaderOutdated.
	if isFromLeader && refusal.Code == errcode.InvalidRequest &&
		(strings.HasPrefix(refusal.Message, decodeFailure) || refusal.Message == ErrLeaderOutdated.Message) {
		return nil, ErrLeaderOutdated
	}
	if err == nil || isFromLeader {
		return response, err
	}
	if errors.Is(err, transport.ErrNotSent) {
		return nil, errcode.New(errcode.NoQuorum, "cannot reach the leader at %s: %v", l.path.Address, err)
	}
	return nil, fmt.Errorf("%w at %s: %w", errNoResponse, l.path.Address, err)
}

func readJSON(reader *wire.Reader, target any) {
	if err := json.Unmarshal(reader.Rest(), target); err != nil {
		reader.Failf("%v", err)
	}
}

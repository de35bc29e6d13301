package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"

	"github.com/hulvane/epilog/internal/api/apitypes"
	"github.com/hulvane/epilog/internal/block"
	"github.com/hulvane/epilog/internal/errcode"
	"github.com/hulvane/epilog/internal/transport"
	"github.com/hulvane/epilog/internal/txn"
	"github.com/hulvane/epilog/internal/wire"
)

// A request is formatVersion, a method, and the method's arguments.
const formatVersion = 1

const (
	methodWrite byte = iota
	methodReadPosition
	methodChangeMembers
)

// remoteLeader is the calling side of the protocol.
type remoteLeader struct {
	endpoint *transport.Endpoint
	address  netip.AddrPort
}

func (l remoteLeader) Write(ctx context.Context, request *txn.Request) (result txn.Result, err error) {
	const fixedSize, opOverhead = 160, 8
	encoded := append(make([]byte, 0, fixedSize+request.Size()+opOverhead*len(request.Ops)), formatVersion, methodWrite)
	err = l.sendCall(ctx, txn.AppendRequest(encoded, request), func(response *wire.Reader) {
		result = txn.Result{Index: response.Uvarint(), Modified: response.Bool(), ConditionFailed: response.Bool()}
	})
	return result, err
}

func (l remoteLeader) ReadPosition(ctx context.Context) (position block.Position, err error) {
	err = l.sendCall(ctx, []byte{formatVersion, methodReadPosition}, func(response *wire.Reader) {
		position = block.ReadPosition(response)
	})
	return position, err
}

func (l remoteLeader) ChangeMembers(ctx context.Context, change apitypes.MemberChange) (members []apitypes.Member, err error) {
	encoded, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	err = l.sendCall(ctx, append([]byte{formatVersion, methodChangeMembers}, encoded...), func(response *wire.Reader) {
		readJSON(response, &members)
	})
	return members, err
}

func (l remoteLeader) sendCall(ctx context.Context, request []byte, readResponse func(*wire.Reader)) error {
	response, err := l.endpoint.Call(ctx, l.address, transport.ChannelForward, request)
	if err == nil {
		reader := wire.NewReader(response)
		readResponse(reader)
		err = reader.Finish()
	}
	if _, isFromLeader := errors.AsType[*errcode.Error](err); err == nil || isFromLeader {
		return err
	}
	if errors.Is(err, transport.ErrNotSent) {
		return errcode.New(errcode.NoQuorum, "cannot reach the leader at %s: %v", l.address, err)
	}
	return fmt.Errorf("%w at %s: %w", errNoResponse, l.address, err)
}

func readJSON(reader *wire.Reader, target any) {
	if err := json.Unmarshal(reader.Rest(), target); err != nil {
		reader.Failf("%v", err)
	}
}

// Serve answers the calls that other nodes forward to endpoint. Their identity
// grants nothing: leader authorizes the client's token.
func Serve(endpoint *transport.Endpoint, leader Leader) {
	endpoint.HandleCalls(transport.ChannelForward, func(ctx context.Context, _ transport.Identity, request []byte) ([]byte, error) {
		response, err := handleCall(ctx, leader, request)
		if err != nil {
			return nil, errcode.From(err)
		}
		return response, nil
	})
}

func handleCall(ctx context.Context, leader Leader, encoded []byte) ([]byte, error) {
	reader := wire.NewReader(encoded)
	if version := reader.Byte(); version != formatVersion {
		reader.Failf("format version %d, expected %d", version, formatVersion)
	}
	switch reader.Enum(methodChangeMembers) {
	case methodWrite:
		if request := txn.ReadRequest(reader); reader.Finish() == nil {
			result, err := leader.Write(ctx, request)
			return wire.AppendBool(wire.AppendBool(wire.AppendUvarints(nil, result.Index), result.Modified), result.ConditionFailed), err
		}
	case methodReadPosition:
		if reader.Finish() == nil {
			position, err := leader.ReadPosition(ctx)
			return block.AppendPosition(nil, position), err
		}
	case methodChangeMembers:
		var change apitypes.MemberChange
		if readJSON(reader, &change); reader.Finish() == nil {
			members, err := leader.ChangeMembers(ctx, change)
			if err != nil {
				return nil, err
			}
			return json.Marshal(members)
		}
	}
	return nil, errcode.New(errcode.InvalidRequest, "decode forwarded request: %v", reader.Err())
}

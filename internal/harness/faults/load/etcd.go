package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// etcdErrorCodes translates the errors that have etcd's own text.
var etcdErrorCodes = map[error]string{
	rpctypes.ErrGRPCNoLeader:         "no_quorum",
	rpctypes.ErrGRPCCompacted:        "compacted",
	rpctypes.ErrGRPCFutureRev:        "index_not_reached",
	rpctypes.ErrGRPCInvalidAuthToken: "unauthenticated",
	rpctypes.ErrGRPCPermissionDenied: "forbidden",
}

// etcdClient uses the generated stubs, because etcd's client library retries.
type etcdClient struct {
	connection *grpc.ClientConn
	token      string
	isCache    bool
}

// NewEtcdClient returns a Client of the etcd protocol. isCache says that the listener
// is in a replica's default mode, with only local reads. tlsConfig may be nil.
func NewEtcdClient(address, token string, dial DialFunc, tlsConfig *tls.Config, isCache bool) (Client, error) {
	security := insecure.NewCredentials()
	if tlsConfig != nil {
		security = credentials.NewTLS(tlsConfig)
	}
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dial(ctx, "tcp", address)
		}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: retryInterval, Multiplier: 1, MaxDelay: retryInterval},
			MinConnectTimeout: callTimeout,
		}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	return &etcdClient{connection, token, isCache}, err
}

func (c *etcdClient) GetFeatures() Features {
	return Features{
		Protocol: "etcd", Ranges: true,
		Writes: !c.isCache, Transactions: !c.isCache, LinearizableReads: !c.isCache, PastReadsNeedLeader: !c.isCache,
	}
}

func (c *etcdClient) Close() { c.connection.Close() }

func (c *etcdClient) addToken(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, c.token)
}

func convertEtcdError(err error) error {
	message := status.Convert(err).Message()
	for known, code := range etcdErrorCodes {
		if errors.Is(err, known) {
			return &Error{code, message}
		}
	}
	if match := errorCodePattern.FindStringSubmatch(message); match != nil && strings.HasPrefix(message, "epilog: ") {
		return &Error{match[1], message}
	}
	return err
}

// getPrefixEnd returns the end of the range of prefix, which ends in an ASCII character.
func getPrefixEnd(prefix string) []byte {
	end := []byte(prefix)
	end[len(end)-1]++
	return end
}

func encodeEtcdOp(op checker.Op) *pb.RequestOp {
	if op.Kind == checker.Put {
		return &pb.RequestOp{
			Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(op.Key), Value: []byte(op.Value)}},
		}
	}
	deletion := &pb.DeleteRangeRequest{Key: []byte(op.Key)}
	if op.Kind == checker.DeletePrefix {
		deletion.RangeEnd = getPrefixEnd(op.Key)
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}
}

func (c *etcdClient) Write(ctx context.Context, request *checker.Request) (uint64, error) {
	transaction := new(pb.TxnRequest)
	if condition := request.Condition; condition != nil {
		revision := &pb.Compare_ModRevision{ModRevision: int64(condition.ModIndex)}
		transaction.Compare = []*pb.Compare{
			{Key: []byte(condition.Key), Result: pb.Compare_EQUAL, Target: pb.Compare_MOD, TargetUnion: revision},
		}
	}
	for _, op := range request.Ops {
		transaction.Success = append(transaction.Success, encodeEtcdOp(op))
	}
	switch response, err := pb.NewKVClient(c.connection).Txn(c.addToken(ctx), transaction); {
	case err != nil:
		return 0, convertEtcdError(err)
	case !response.Succeeded:
		return 0, &Error{Code: "condition_failed"}
	default:
		return uint64(response.GetHeader().GetRevision()), nil
	}
}

func (c *etcdClient) Read(ctx context.Context, query checker.Query) (answer checker.Answer, err error) {
	ctx = metadata.AppendToOutgoingContext(c.addToken(ctx), "epilog-min-index", fmt.Sprint(query.MinIndex))
	if query.MaxStaleness != 0 {
		ctx = metadata.AppendToOutgoingContext(ctx, "epilog-max-staleness", query.MaxStaleness.String())
	}
	var header metadata.MD
	response, err := c.fetchRanges(ctx, encodeRanges(query), grpc.Header(&header))
	if err != nil {
		return answer, convertEtcdError(err)
	}
	for _, item := range response.Kvs {
		answer.Items = append(answer.Items, checker.Item{
			Key: string(item.Key), Value: string(item.Value), ModIndex: uint64(item.ModRevision),
		})
	}
	// The header describes the node's current state, even if the items are older.
	answer.Index = cmp.Or(query.ExactIndex, uint64(response.GetHeader().GetRevision()))
	if query.ExactIndex == 0 {
		answer.Staleness, err = parseStaleness(strings.Join(header["epilog-staleness-ms"], ","))
	}
	return answer, err
}

func encodeRanges(query checker.Query) (ranges []*pb.RangeRequest) {
	addRange := func(key string, end []byte) {
		isLocal := !query.Linearizable && query.ExactIndex == 0
		ranges = append(ranges, &pb.RangeRequest{
			Key: []byte(key), RangeEnd: end, Revision: int64(query.ExactIndex), Serializable: isLocal,
		})
	}
	for _, key := range query.Keys {
		addRange(key, nil)
	}
	if len(ranges) == 0 {
		addRange(query.Prefix, getPrefixEnd(query.Prefix))
	}
	return ranges
}

// fetchRanges reads several ranges in one transaction, and merges their items.
func (c *etcdClient) fetchRanges(
	ctx context.Context, ranges []*pb.RangeRequest, option grpc.CallOption,
) (*pb.RangeResponse, error) {
	client, transaction := pb.NewKVClient(c.connection), new(pb.TxnRequest)
	if len(ranges) == 1 {
		return client.Range(ctx, ranges[0], option)
	}
	for _, request := range ranges {
		transaction.Success = append(transaction.Success, &pb.RequestOp{
			Request: &pb.RequestOp_RequestRange{RequestRange: request},
		})
	}
	response, err := client.Txn(ctx, transaction, option)
	merged := &pb.RangeResponse{Header: response.GetHeader()}
	for _, result := range response.GetResponses() {
		merged.Kvs = append(merged.Kvs, result.GetResponseRange().GetKvs()...)
	}
	return merged, err
}

func (c *etcdClient) Watch(
	ctx context.Context, prefix string, fromIndex uint64, deliver func(uint64, []checker.Op),
) error {
	stream, err := pb.NewWatchClient(c.connection).Watch(c.addToken(ctx))
	if err != nil {
		return convertEtcdError(err)
	}
	creation := &pb.WatchCreateRequest{
		Key: []byte(prefix), RangeEnd: getPrefixEnd(prefix), StartRevision: int64(fromIndex), ProgressNotify: true,
	}
	// Recv returns the cause of a failure.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}})
	for {
		switch response, err := stream.Recv(); {
		case err != nil:
			return convertEtcdError(err)
		case response.CompactRevision != 0:
			return &Error{"compacted", response.CancelReason}
		case response.Canceled:
			if strings.Contains(response.CancelReason, "epilog: "+checker.CodeNotStored) {
				return &Error{checker.CodeNotStored, response.CancelReason}
			}
			return &Error{"canceled", response.CancelReason}
		case len(response.Events) > 0:
			deliverEvents(response.Events, deliver)
		case !response.Created:
			deliver(uint64(response.GetHeader().GetRevision()), nil)
		}
	}
}

// deliverEvents passes on the last event of each key in each revision.
func deliverEvents(events []*mvccpb.Event, deliver func(uint64, []checker.Op)) {
	ops := map[string]checker.Op{}
	for i, event := range events {
		op := checker.Op{
			Kind: checker.Put, Key: string(event.GetKv().GetKey()), Value: string(event.GetKv().GetValue()),
		}
		if event.Type == mvccpb.Event_DELETE {
			op.Kind = checker.Delete
		}
		ops[op.Key] = op
		if revision := event.GetKv().GetModRevision(); i+1 == len(events) ||
			events[i+1].GetKv().GetModRevision() != revision {
			deliver(uint64(revision), slices.Collect(maps.Values(ops)))
			clear(ops)
		}
	}
}

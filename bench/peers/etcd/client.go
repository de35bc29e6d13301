package etcd

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
)

// maxRequestSize admits the 7 MB rule set.
const maxRequestSize = 10 << 20

// voterClient talks to etcd members.
type voterClient struct {
	connect func() (*clientv3.Client, error)
}

func newVoterClient(endpoints ...string) voterClient {
	return voterClient{sync.OnceValues(func() (*clientv3.Client, error) {
		return clientv3.New(clientv3.Config{
			Endpoints: endpoints, MaxCallSendMsgSize: maxRequestSize, Logger: zap.NewNop(),
		})
	})}
}

func (c voterClient) Close() {
	if connection, err := c.connect(); err == nil {
		connection.Close()
	}
}

func (c voterClient) commitOps(ctx context.Context, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	connection, err := c.connect()
	if err != nil {
		return nil, err
	}
	return connection.Txn(ctx).Then(ops...).Commit()
}

func (c voterClient) Write(ctx context.Context, _ string, ops []driver.Op) (uint64, error) {
	if len(ops) == 1 && ops[0].Value != nil {
		return c.putValue(ctx, ops[0])
	}
	converted := make([]clientv3.Op, len(ops))
	for i, op := range ops {
		converted[i] = clientv3.OpPut(op.Key, string(op.Value))
		if op.Value == nil {
			converted[i] = clientv3.OpDelete(op.Key)
		}
	}
	response, err := c.commitOps(ctx, converted...)
	if err != nil {
		return 0, err
	}
	return uint64(response.Header.Revision), nil
}

// putValue is cheaper for etcd than a transaction of one put.
func (c voterClient) putValue(ctx context.Context, op driver.Op) (uint64, error) {
	connection, err := c.connect()
	if err != nil {
		return 0, err
	}
	response, err := connection.Put(ctx, op.Key, string(op.Value))
	if err != nil {
		return 0, err
	}
	return uint64(response.Header.Revision), nil
}

// WatchProgress polls, since a watch would add the load of one more site.
func (c voterClient) WatchProgress(ctx context.Context, report func(index uint64)) error {
	return driver.PollProgress(ctx, c, report)
}

func (c voterClient) GetValues(ctx context.Context, keys []string) ([][]byte, error) {
	values, _, err := c.Read(ctx, keys, 0)
	return values, err
}

func (c voterClient) Read(ctx context.Context, keys []string, _ uint64) ([][]byte, uint64, error) {
	gets := make([]clientv3.Op, len(keys))
	for i, key := range keys {
		gets[i] = clientv3.OpGet(key, clientv3.WithSerializable())
	}
	response, err := c.commitOps(ctx, gets...)
	if err != nil {
		return nil, 0, err
	}
	values := make([][]byte, len(keys))
	for i, result := range response.Responses {
		for _, item := range result.GetResponseRange().Kvs {
			values[i] = item.Value
		}
	}
	return values, uint64(response.Header.Revision), nil
}

// Scan uses large pages because etcd counts all remaining keys for each one.
func (c voterClient) Scan(
	ctx context.Context, prefix string, _ uint64, visit func(key string, value []byte),
) (uint64, error) {
	const pageSize = 100_000
	for start := max(prefix, "\x00"); ; {
		response, err := c.commitOps(ctx, clientv3.OpGet(start,
			clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)), clientv3.WithLimit(pageSize),
			clientv3.WithSerializable()))
		if err != nil {
			return 0, err
		}
		page := response.Responses[0].GetResponseRange()
		for _, item := range page.Kvs {
			visit(string(item.Key), item.Value)
			start = string(item.Key) + "\x00"
		}
		if !page.More {
			return uint64(response.Header.Revision), nil
		}
	}
}

func (c voterClient) GetStatus(ctx context.Context) (driver.Status, error) {
	connection, err := c.connect()
	if err != nil {
		return driver.Status{}, err
	}
	status, err := clientv3.RetryMaintenanceClient(connection, connection.ActiveConnection()).Status(ctx,
		&etcdserverpb.StatusRequest{})
	if err != nil {
		return driver.Status{}, err
	}
	return driver.Status{IsLeader: status.Leader == status.Header.MemberId, Term: status.RaftTerm}, nil
}

// siteClient reads from a site and writes to the nearest voters.
type siteClient struct {
	driver.Client
	voters voterClient
}

func (c siteClient) Write(ctx context.Context, requestID string, ops []driver.Op) (uint64, error) {
	return c.voters.Write(ctx, requestID, ops)
}

func (c siteClient) Close() {
	c.Client.Close()
	c.voters.Close()
}

package valkey

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
)

// IndexKey names a counter of transactions, and the channel on which each
// transaction publishes it. Replication delivers both in order with the writes.
const IndexKey = "index"

// writeScript applies one transaction. An empty argument deletes its key.
var writeScript = redis.NewScript(`
for i = 2, #KEYS do
  if ARGV[i - 1] == '' then redis.call('DEL', KEYS[i]) else redis.call('SET', KEYS[i], ARGV[i - 1]) end
end
local index = redis.call('INCR', KEYS[1])
redis.call('PUBLISH', KEYS[1], index)
return index`)

type client struct{ pool *redis.Client }

// NewClient returns a client of a server that keeps IndexKey.
func NewClient(address, password string) driver.Client {
	logging.Disable() // Refused connections are expected while a node is down.
	return client{redis.NewClient(&redis.Options{
		Addr: address, Password: password, Protocol: 2, DisableIdentity: true, PoolSize: 256,
		MaxRetries: -1, DialerRetries: 1, ReadTimeout: -1, ContextTimeoutEnabled: true,
	})}
}

func (c client) Close() { c.pool.Close() }

func (c client) Write(ctx context.Context, _ string, ops []driver.Op) (uint64, error) {
	keys, values := []string{IndexKey}, make([]any, len(ops))
	for i, op := range ops {
		keys, values[i] = append(keys, op.Key), op.Value
	}
	return writeScript.Run(ctx, c.pool, keys, values...).Uint64()
}

func (c client) WatchProgress(ctx context.Context, report func(index uint64)) error {
	subscription := c.pool.Subscribe(ctx, IndexKey)
	defer subscription.Close()
	defer context.AfterFunc(ctx, func() { subscription.Close() })()
	if _, err := subscription.Receive(ctx); err != nil {
		return err
	}
	index, err := c.pool.Get(ctx, IndexKey).Uint64()
	for err == nil {
		report(index)
		var message *redis.Message
		if message, err = subscription.ReceiveMessage(ctx); err == nil {
			var published uint64
			published, err = strconv.ParseUint(message.Payload, 10, 64)
			index = max(index, published)
		}
	}
	return err
}

func (c client) GetValues(ctx context.Context, keys []string) ([][]byte, error) {
	replies, err := c.pool.MGet(ctx, keys...).Result()
	values := make([][]byte, len(replies))
	for i, reply := range replies {
		if text, found := reply.(string); found {
			values[i] = []byte(text)
		}
	}
	return values, err
}

func (c client) Read(ctx context.Context, keys []string, _ uint64) ([][]byte, uint64, error) {
	values, err := c.GetValues(ctx, append([]string{IndexKey}, keys...))
	if err != nil {
		return nil, 0, err
	}
	index, err := strconv.ParseUint(string(values[0]), 10, 64)
	return values[1:], index, err
}

func (c client) Scan(
	ctx context.Context, prefix string, _ uint64, visit func(key string, value []byte),
) (index uint64, err error) {
	const batchSize = 2000
	var keys []string
	cursor := c.pool.Scan(ctx, 0, "", batchSize).Iterator()
	for key := range cursor.Vals(ctx) {
		if key != IndexKey && strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys) // SCAN may return a key twice.
	for batch := range slices.Chunk(slices.Compact(keys), batchSize) {
		var values [][]byte
		if values, index, err = c.Read(ctx, batch, 0); err != nil {
			return 0, err
		}
		for i, key := range batch {
			visit(key, values[i])
		}
	}
	return index, cursor.Err()
}

func (c client) GetStatus(ctx context.Context) (driver.Status, error) {
	info := c.pool.InfoMap(ctx, "stats", "replication")
	status := driver.Status{
		IsLeader: info.Item("Replication", "role") == "master", Counters: map[driver.Counter]uint64{},
	}
	for counter, text := range map[driver.Counter]string{
		driver.BytesReceived: info.Item("Stats", "total_net_repl_input_bytes"),
		driver.BytesSent:     info.Item("Stats", "total_net_repl_output_bytes"),
	} {
		if count, err := strconv.ParseUint(text, 10, 64); err == nil {
			status.Counters[counter] = count
		}
	}
	return status, info.Err()
}

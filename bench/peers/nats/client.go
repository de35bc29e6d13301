package nats

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

const (
	// operationHeader marks the message that deletes a key.
	operationHeader = "KV-Operation"
	// publishTimeout ends the wait for a message that a failed leader dropped.
	publishTimeout = 10 * time.Second
)

// client uses the bucket's stream directly, because the key-value API has no pipelined writes.
type client struct {
	node plan.Node

	mutex sync.Mutex
	// api and stream are nil until first used, and are replaced after a disconnection.
	api    jetstream.JetStream
	stream jetstream.Stream
	// publishMutex keeps the messages of one transaction adjacent, so that
	// transactions have one order.
	publishMutex sync.Mutex
}

func (c *client) connect() (jetstream.JetStream, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.api != nil && !c.api.Conn().IsClosed() {
		return c.api, nil
	}
	connection, err := nats.Connect(c.node.GetLoopbackAddress(clientPortOffset), nats.NoReconnect())
	if err != nil {
		return nil, err
	}
	c.stream = nil
	c.api, err = jetstream.New(connection, jetstream.WithPublishAsyncMaxPending(1<<17),
		jetstream.WithPublishAsyncTimeout(publishTimeout))
	return c.api, err
}

// fetchStream returns the node's own stream with its current information.
func (c *client) fetchStream(ctx context.Context) (jetstream.Stream, error) {
	api, err := c.connect()
	if err != nil {
		return nil, err
	}
	name := mirrorStream
	if c.node.Role == plan.Voter {
		name = hubStream
	}
	stream, err := api.Stream(ctx, name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stream = stream
	return stream, err
}

func (c *client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.api != nil {
		c.api.Conn().Close()
	}
}

func (c *client) Write(ctx context.Context, requestID string, ops []driver.Op) (index uint64, err error) {
	futures, err := c.publishOps(requestID, ops)
	for _, future := range futures {
		select {
		case acknowledgement := <-future.Ok():
			index = max(index, acknowledgement.Sequence)
		case err = <-future.Err():
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
	return index, err
}

func (c *client) publishOps(requestID string, ops []driver.Op) ([]jetstream.PubAckFuture, error) {
	api, err := c.connect()
	if err != nil {
		return nil, err
	}
	c.publishMutex.Lock()
	defer c.publishMutex.Unlock()
	futures := make([]jetstream.PubAckFuture, len(ops))
	for i, op := range ops {
		message := &nats.Msg{Subject: subjectPrefix + op.Key, Data: op.Value, Header: nats.Header{}}
		if op.Value == nil {
			message.Header.Set(operationHeader, "DEL")
		}
		if requestID != "" {
			message.Header.Set(jetstream.MsgIDHeader, requestID+"-"+strconv.Itoa(i))
		}
		if futures[i], err = api.PublishMsgAsync(message); err != nil {
			return nil, err
		}
	}
	return futures, nil
}

// consumeMessages passes messages to visit, in order, until it returns false.
func (c *client) consumeMessages(
	ctx context.Context, config jetstream.OrderedConsumerConfig, visit func(jetstream.Msg, *jetstream.MsgMetadata) bool,
) error {
	stream, err := c.fetchStream(ctx)
	if err != nil {
		return err
	}
	config.MaxResetAttempts = 1
	consumer, err := stream.OrderedConsumer(ctx, config)
	if err != nil {
		return err
	}
	messages, err := consumer.Messages()
	if err != nil {
		return err
	}
	defer messages.Stop()
	for {
		message, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return err
		}
		metadata, err := message.Metadata()
		if err != nil || !visit(message, metadata) {
			return err
		}
	}
}

func (c *client) WatchProgress(ctx context.Context, report func(index uint64)) error {
	if c.node.Role == plan.Voter {
		return driver.PollProgress(ctx, c, report)
	}
	config := jetstream.OrderedConsumerConfig{DeliverPolicy: jetstream.DeliverLastPolicy, HeadersOnly: true}
	return c.consumeMessages(ctx, config, func(_ jetstream.Msg, metadata *jetstream.MsgMetadata) bool {
		report(metadata.Sequence.Stream)
		return true
	})
}

func (c *client) GetValues(ctx context.Context, keys []string) ([][]byte, error) {
	c.mutex.Lock()
	stream := c.stream
	c.mutex.Unlock()
	if stream == nil {
		return nil, jetstream.ErrStreamNotFound
	}
	values := make([][]byte, len(keys))
	var gets errgroup.Group
	for i, key := range keys {
		gets.Go(func() error {
			message, err := stream.GetLastMsgForSubject(ctx, subjectPrefix+key)
			if errors.Is(err, jetstream.ErrMsgNotFound) {
				return nil
			}
			if err == nil && message.Header.Get(operationHeader) == "" {
				values[i] = message.Data
			}
			return err
		})
	}
	return values, gets.Wait()
}

// Read returns an index that the values are at least as new as.
func (c *client) Read(ctx context.Context, keys []string, _ uint64) ([][]byte, uint64, error) {
	stream, err := c.fetchStream(ctx)
	if err != nil {
		return nil, 0, err
	}
	values, err := c.GetValues(ctx, keys)
	return values, stream.CachedInfo().State.LastSeq, err
}

// Scan stops at the stream's last sequence when it began.
func (c *client) Scan(
	ctx context.Context, prefix string, _ uint64, visit func(key string, value []byte),
) (uint64, error) {
	if c.node.Role == plan.Voter {
		return 0, errors.ErrUnsupported // The hub places a consumer on any of its servers.
	}
	_, index, err := c.Read(ctx, nil, 0)
	if err != nil || index == 0 {
		return 0, err
	}
	return index, c.consumeMessages(ctx, jetstream.OrderedConsumerConfig{},
		func(message jetstream.Msg, metadata *jetstream.MsgMetadata) bool {
			key := strings.TrimPrefix(message.Subject(), subjectPrefix)
			if strings.HasPrefix(key, prefix) && message.Headers().Get(operationHeader) == "" {
				visit(key, message.Data())
			}
			return metadata.Sequence.Stream < index
		})
}

func (c *client) GetStatus(ctx context.Context) (driver.Status, error) {
	stream, err := c.fetchStream(ctx)
	if err != nil {
		return driver.Status{}, err
	}
	cluster := stream.CachedInfo().Cluster
	return driver.Status{IsLeader: c.node.Role == plan.Voter && (cluster == nil || cluster.Leader == c.node.Name)}, nil
}

package nats

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
)

// ServerCommand runs one NATS server and creates its part of the bucket.
type ServerCommand struct {
	Plan          string `required:"" type:"existingdir"`
	Node          string `required:""`
	Configuration string `required:"" type:"existingfile"`
}

// Run serves until ctx ends.
func (c *ServerCommand) Run(ctx context.Context) error {
	p, node, err := plan.LoadNode(c.Plan, c.Node)
	if err != nil {
		return err
	}
	options, err := server.ProcessConfigFile(c.Configuration)
	if err != nil {
		return err
	}
	options.NoSigs = true
	instance, err := server.NewServer(options)
	if err != nil {
		return err
	}
	instance.ConfigureLogger()
	instance.Start()
	defer instance.Shutdown()

	// The first attempts fail until the hub has elected its leaders.
	local := &client{node: node}
	for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		err := setUpBucket(ctx, p, local)
		if err == nil {
			break
		}
		slog.Warn("the bucket is not ready", "error", err)
	}
	local.Close()
	<-ctx.Done()
	return nil
}

func setUpBucket(ctx context.Context, p *plan.Plan, local *client) error {
	api, err := local.connect()
	if err != nil {
		return err
	}
	if local.node.Role == plan.Replica {
		return createMirror(ctx, api)
	}
	if local.node != p.GetVoters()[0] {
		return nil
	}
	if _, err := api.CreateKeyValue(ctx, jetstream.KeyValueConfig{
		Bucket: "bench", Replicas: len(p.GetVoters()),
	}); err != nil {
		return err
	}
	stream, err := api.Stream(ctx, hubStream)
	if err != nil {
		return err
	}
	info := stream.CachedInfo()
	if info.State.LastSeq >= p.Dataset.KeyCount {
		return nil
	}
	if info.Cluster != nil && info.Cluster.Leader != local.node.Name {
		// As for Epilog, the leader belongs on the writer's host.
		request := fmt.Appendf(nil, `{"placement": {"preferred": %q}}`, local.node.Name)
		_, err := api.Conn().Request(fmt.Sprintf(server.JSApiStreamLeaderStepDownT, hubStream), request, 2*time.Second)
		return errors.Join(fmt.Errorf("the stream's leader is %q", info.Cluster.Leader), err)
	}
	return publishInitialData(ctx, p, local, info.State.LastSeq)
}

// createMirror waits for the bucket, since a mirror retries a missing origin only slowly.
func createMirror(ctx context.Context, api jetstream.JetStream) error {
	hub, err := jetstream.NewWithDomain(api.Conn(), "hub")
	if err != nil {
		return err
	}
	if _, err := hub.Stream(ctx, hubStream); err != nil {
		return err
	}
	_, err = api.CreateStream(ctx, jetstream.StreamConfig{
		Name: mirrorStream, Mirror: &jetstream.StreamSource{Name: hubStream, Domain: "hub"}, MaxMsgsPerSubject: 1,
		AllowDirect: true,
	})
	return err
}

// publishInitialData skips the first storedCount items, which an earlier attempt published.
func publishInitialData(ctx context.Context, p *plan.Plan, local *client, storedCount uint64) error {
	const batchSize = 4000
	var batch []driver.Op
	var count uint64
	for key, value := range p.Dataset.GenerateItems() {
		count++
		if count <= storedCount {
			continue
		}
		batch = append(batch, driver.Op{Key: string(key), Value: append([]byte{}, value...)})
		if len(batch) == batchSize || count == p.Dataset.KeyCount {
			if _, err := local.Write(ctx, "", batch); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	slog.Info("published the initial data", "keys", count)
	return nil
}

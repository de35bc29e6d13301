// Command etcd-go uses etcd's Go client to commit a transaction at a voter, and to
// watch and read it at a replica.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
)

func main() {
	voterAddress := flag.String("voter", "127.0.0.1:7102", "etcd address of a voter")
	replicaAddress := flag.String("replica", "127.0.0.1:7117", "etcd address of a replica")
	flag.Parse()
	if err := runExample(*voterAddress, *replicaAddress); err != nil {
		log.Fatal(err)
	}
}

func runExample(voterAddress, replicaAddress string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	voter, err := clientv3.New(clientv3.Config{
		Context: ctx, Endpoints: []string{voterAddress}, Username: "epilog", Password: os.Getenv("EPILOG_TOKEN"),
	})
	if err != nil {
		return err
	}
	defer voter.Close()
	replica, err := clientv3.New(clientv3.Config{Context: ctx, Endpoints: []string{replicaAddress}})
	if err != nil {
		return err
	}
	defer replica.Close()

	committed, err := voter.Txn(ctx).Then(clientv3.OpPut("demo/pool", "green"),
		clientv3.OpPut("demo/weight", "100")).Commit()
	if err != nil {
		return err
	}
	revision := committed.Header.Revision

	// This metadata makes the replica wait until it has the write.
	afterWrite := metadata.AppendToOutgoingContext(ctx, "epilog-min-index", strconv.FormatInt(revision, 10))
	listed, err := replica.Get(afterWrite, "demo/", clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for _, item := range listed.Kvs {
		fmt.Printf("read %s=%s\n", item.Key, item.Value)
	}

	// One response holds the whole transaction.
	changes := <-replica.Watch(ctx, "demo/", clientv3.WithPrefix(), clientv3.WithRev(revision))
	for _, event := range changes.Events {
		fmt.Printf("event %s %s=%s\n", event.Type, event.Kv.Key, event.Kv.Value)
	}
	return errors.Join(changes.Err(), ctx.Err())
}

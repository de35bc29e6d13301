// Command go-redis uses go-redis to commit a transaction at one node, and to read
// it at another without ever seeing an older state.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	writerAddress := flag.String("writer", "127.0.0.1:7101", "RESP address of the node that takes the write")
	readerAddress := flag.String("reader", "127.0.0.1:7116", "RESP address or Unix socket of the node to read from")
	flag.Parse()
	index, err := publishPool(context.Background(), *writerAddress)
	if err == nil {
		err = printPool(context.Background(), *readerAddress, index)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func publishPool(ctx context.Context, address string) (index uint64, err error) {
	// The protocol has no request IDs, so an automatic retry could apply a write twice.
	client := redis.NewClient(&redis.Options{Addr: address, Password: os.Getenv("EPILOG_TOKEN"), MaxRetries: -1})
	defer client.Close()
	pipeline := client.Pipeline() // Its commands share one connection.
	pipeline.MSet(ctx, "demo/pool/name", "green", "demo/pool/weight", 100)
	writeIndex := pipeline.Do(ctx, "EPILOG.WRITEINDEX")
	if _, err := pipeline.Exec(ctx); err != nil {
		return 0, err
	}
	return writeIndex.Uint64()
}

func printPool(ctx context.Context, address string, minIndex uint64) error {
	client := redis.NewClient(&redis.Options{Addr: address})
	defer client.Close()
	pipeline := client.Pipeline()
	pipeline.Do(ctx, "EPILOG.MININDEX", minIndex)
	pool := pipeline.HGetAll(ctx, "demo/pool")
	if _, err := pipeline.Exec(ctx); err != nil {
		return err
	}
	fmt.Printf("at index %d or later: %v\n", minIndex, pool.Val())
	return nil
}

// Command cluster_change_client uses one client across the replacement of its cluster. Its argument is
// an endpoint. It prints "ready", reads the new cluster's token from standard input, and prints the result.
package main

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/client"
)

func main() {
	var token atomic.Value
	token.Store(os.Getenv("EPILOG_TOKEN"))
	c, _ := client.New(client.Config{Endpoints: os.Args[1:], GetToken: func() string { return token.Load().(string) }})
	ctx := context.Background()
	result, _ := c.Get(ctx, "routes/0")
	fmt.Println("ready")
	var secret string
	_, _ = fmt.Scanln(&secret)
	token.Store(secret)
	_, _ = c.Get(ctx, "routes/1", client.WithTimeout(500*time.Millisecond))
	_, err := c.Txn(ctx, client.Txn{
		Conditions: []client.Condition{{Key: "routes/0", ModIndex: result.Item.ModIndex}},
		Ops:        []client.Op{{Kind: client.OpPut, Key: "routes/0", Value: []byte("derived from old")}},
	})
	fmt.Printf("%q\n", client.CodeOf(err))
}

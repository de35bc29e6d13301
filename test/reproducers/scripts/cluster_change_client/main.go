// Command cluster_change_client uses one client across the replacement of its cluster. Its arguments are a scenario and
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
	c, _ := client.New(client.Config{Endpoints: os.Args[2:], GetToken: func() string { return token.Load().(string) }})
	ctx := context.Background()
	waitForNewCluster := func() {
		fmt.Println("ready")
		var secret string
		if _, err := fmt.Scanln(&secret); err != nil {
			panic(err)
		}
		token.Store(secret)
	}
	getKey := func() client.Code {
		_, err := c.Get(ctx, "routes/0", client.WithTimeout(500*time.Millisecond))
		return client.CodeOf(err)
	}
	switch os.Args[1] {
	case "watch": // The handler of the first event lasts until another call has met the new cluster.
		var codes []client.Code
		for _, err := range c.Watch(ctx, "routes/", 2) {
			if err != nil {
				break
			} else if codes == nil {
				time.Sleep(500 * time.Millisecond)
				waitForNewCluster()
				codes = append(codes, getKey(), getKey())
			}
		}
		fmt.Printf("%q\n", append(codes, getKey(), getKey(), getKey()))
	case "no-watch":
		getKey()
		waitForNewCluster()
		fmt.Printf("%q\n", []client.Code{getKey(), getKey(), getKey(), getKey(), getKey()})
	case "condition":
		result, _ := c.Get(ctx, "routes/0")
		waitForNewCluster()
		_, err := c.Txn(ctx, client.Txn{
			Conditions: []client.Condition{{Key: "routes/0", ModIndex: result.Item.ModIndex}},
			Ops:        []client.Op{{Kind: client.OpPut, Key: "routes/0", Value: []byte("derived from old")}},
		})
		fmt.Printf("%q\n", client.CodeOf(err))
	case "scan", "scan-beside-get":
		var values []string
		for cursor := ""; values == nil || cursor != ""; {
			page, err := c.ScanPage(ctx, "routes/", cursor, client.WithLimit(2))
			if err != nil {
				values = append(values, string(client.CodeOf(err)))
				break
			}
			for _, item := range page.Items {
				values = append(values, string(item.Value))
			}
			if cursor == "" {
				if waitForNewCluster(); os.Args[1] == "scan-beside-get" {
					getKey()
				}
			}
			cursor = page.Cursor
		}
		fmt.Printf("%q\n", values)
	}
}

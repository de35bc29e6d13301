// This program embeds the replica of a bundle, waits for an index, and prints the allocations of one MatchCIDR and one
// MatchPrefix. Its arguments are the configuration file, the data directory and that index.
package main

import (
	"context"
	"fmt"
	"log"
	"net/netip"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/hulvane/epilog/replica"
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), 40*time.Second)
	defer cancel()
	index, err := strconv.ParseUint(os.Args[3], 10, 64)
	requireSuccess(err)
	rules, err := replica.Open(replica.Config{ConfigFile: os.Args[1], DataDirectory: os.Args[2]})
	requireSuccess(err)
	defer rules.Close()
	requireSuccess(rules.WaitReady(ctx))
	view, err := rules.ViewWith(ctx, replica.ViewOptions{MinIndex: index})
	requireSuccess(err)
	const runCount = 100_000
	address := netip.MustParseAddr("10.9.2.3")
	fmt.Println(testing.AllocsPerRun(runCount, func() { _, _, _ = view.MatchCIDR("block/", address) }),
		testing.AllocsPerRun(runCount, func() { _, _, _ = view.MatchPrefix("block/", "10.0.0.0/8") }))
}

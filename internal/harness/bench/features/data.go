package features

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
)

const (
	// The values under routePrefix are one word, those under poolPrefix JSON, and the keys under blockPrefix addresses.
	routePrefix, poolPrefix, blockPrefix = "routes/", "pools/", "block/"
	// batchSize is the number of keys in a read of several.
	batchSize = 16
	// maxKeyCount is that of one transaction.
	maxKeyCount = 1_000_000
)

type item struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// generateItems returns the same keys for each version, in order. Every stride-th value depends on version.
func (b *benchmark) generateItems(prefix string, version, stride int) []item {
	random, items := rand.New(rand.NewPCG(b.seed, 0)), make([]item, b.keyCount)
	for i := range items {
		number := random.IntN(1000)
		if i%stride == 0 {
			number += 1000 * version
		}
		items[i] = item{fmt.Sprintf("%s%x-%d.example.com", prefix, random.Uint32(), i), fmt.Sprint("pool-", number)}
		if prefix == poolPrefix {
			items[i].Value = fmt.Sprintf(`{"servers":["10.0.%d.1:80","10.1.%d.2:80"],"weight":%d,"zone":"zone-%d"}`,
				i%256, number%256, number, i%7)
		}
	}
	slices.SortFunc(items, func(x, y item) int { return strings.Compare(x.Key, y.Key) })
	return items
}

// getAddress returns distinct public and private addresses for distinct arguments.
func (b *benchmark) getAddress(i, version int) string {
	number := uint32(b.seed+uint64(version*maxKeyCount+i)) * 2654435761
	return netip.AddrFrom4([4]byte{byte(number >> 24), byte(number >> 16), byte(number >> 8), byte(number)}).String()
}

// writeFile returns the file's path.
func (b *benchmark) writeFile(name string, content []byte) string {
	b.err = errors.Join(b.err, os.WriteFile(b.getPath(name), content, 0o600))
	return b.getPath(name)
}

func (b *benchmark) writeItems(name string, items []item) string {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, item := range items {
		_ = encoder.Encode(item) // Strings cannot fail.
	}
	return b.writeFile(name+".jsonl", lines.Bytes())
}

func (b *benchmark) writeAddresses(version int) string {
	var lines []byte
	for i := range b.keyCount {
		lines = fmt.Appendln(lines, b.getAddress(i, version))
	}
	return b.writeFile(fmt.Sprintf("addresses-%d.txt", version), lines)
}

func (b *benchmark) storeData(ctx context.Context) {
	b.routes = b.generateItems(routePrefix, 0, 1)
	for _, input := range [][2]string{
		{routePrefix, b.writeItems("routes", b.routes)},
		{poolPrefix, b.writeItems("pools", b.generateItems(poolPrefix, 0, 1))}, {blockPrefix, b.writeAddresses(0)},
	} {
		_, err := b.runCommand(ctx, "apply", "--prefix", input[0], input[1], "--wait")
		b.err = errors.Join(b.err, err)
	}
}

// getRoute spreads consecutive iterations over the keys.
func (b *benchmark) getRoute(iteration int) item { return b.routes[iteration*7919%len(b.routes)] }

// getBatch returns batchSize distinct keys, and their values joined.
func (b *benchmark) getBatch(iteration int) (keys []string, values string) {
	for i := range batchSize {
		route := b.routes[(iteration*7919+i*(len(b.routes)/batchSize))%len(b.routes)]
		keys, values = append(keys, route.Key), values+route.Value
	}
	return keys, values
}

// Package requestid generates request IDs that cost little in the log.
//
// Every site stores each write's ID. An ID is a random prefix and a counter, so the IDs
// of one process compress to about two bytes each, where random ones take 17.
package requestid

import (
	"crypto/rand"
	"strconv"
	"sync"
	"time"
)

const (
	// prefixLength is 80 random bits in base 32.
	prefixLength = 16
	// prefixLifetime is in wall time, so that the copies of a process that are resumed from
	// one snapshot of a virtual machine choose different prefixes.
	prefixLifetime = time.Second
)

// Generator produces unique IDs. The zero value is ready, and safe for concurrent use.
type Generator struct {
	mutex     sync.Mutex
	prefix    string
	createdAt time.Time
	counter   uint64
}

// GenerateID returns a new ID.
func (g *Generator) GenerateID() string {
	now := time.Now().Round(0) // Round removes the monotonic reading.
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now.Sub(g.createdAt).Abs() >= prefixLifetime {
		g.prefix, g.createdAt, g.counter = rand.Text()[:prefixLength], now, 0
	}
	g.counter++
	return g.prefix + strconv.FormatUint(g.counter, 36)
}

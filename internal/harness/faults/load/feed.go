package load

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	// feedTTL is short enough for a key's whole life to fit between two faults.
	feedTTL = time.Second
	// probesPerSecond is the number of feed writes each second whose expiry is checked.
	probesPerSecond = 10
)

// GetFeedPrefix returns the prefix of the expiring keys.
// It is outside GetPrefix, because the checker's model knows no index at which a key expires.
func (w *Workload) GetFeedPrefix() string { return "epilog-check/" + w.runID + "-feed/" }

// ListVersionedPrefixes returns the prefixes that an administrator should make versioned.
// They receive large transactions, small ones and expiry.
func (w *Workload) ListVersionedPrefixes(includesRuleSet bool) []string {
	prefixes := []string{w.GetPrefix() + "group/", w.GetFeedPrefix()}
	if includesRuleSet {
		return append([]string{w.getRulePrefix()}, prefixes...)
	}
	return prefixes
}

// runFeed puts expiring keys as a blocklist feed does. The load is open-loop, so a slow
// leader gets a backlog. callTimeout bounds the number of requests in flight.
func (w *Workload) runFeed() {
	interval := time.Second * time.Duration(w.config.FeedBatchSize) / time.Duration(w.config.FeedRate)
	probeStride, random := max(1, int(time.Second/interval)/probesPerSecond), w.newRandom()
	for number, next := 0, time.Now(); syncutil.Sleep(w.loadContext, time.Until(next)); number++ {
		if !w.writeGate.TryRLock() {
			w.writeGate.RLock()
			next = time.Now() // The writes of a pause are not made up for.
		}
		next = next.Add(interval)
		endpoint := w.chooseEndpoint(random, hasRequestIDs)
		w.loadGroup.Go(func() {
			write, key := w.putExpiringKeys(endpoint, number)
			w.writeGate.RUnlock()
			if write.ErrorCode == "" && number%probeStride == 0 {
				write.Probes = w.probeExpiry(endpoint, key)
			}
			w.withLock(func() { w.history.ExpiringWrites = append(w.history.ExpiringWrites, write) })
		})
	}
}

func (w *Workload) putExpiringKeys(endpoint Endpoint, number int) (write *checker.ExpiringWrite, lastKey string) {
	ops := make([]map[string]string, w.config.FeedBatchSize)
	for i := range ops {
		lastKey = fmt.Sprint(w.GetFeedPrefix(), "block/", number, "/", i)
		ops[i] = map[string]string{"op": "put", "key": lastKey, "value": "deny", "ttl": feedTTL.String()}
	}
	call := w.sendTransaction(endpoint, ops, serverTimeout)
	return &checker.ExpiringWrite{Call: call, KeyCount: len(ops), TTL: feedTTL}, lastKey
}

// probeExpiry reads key well before its TTL has passed, and just after it must be gone.
func (w *Workload) probeExpiry(endpoint Endpoint, key string) (probes []checker.ExpiryProbe) {
	for _, delay := range []time.Duration{feedTTL / 2, feedTTL*3/4 + checker.ExpiryBound} {
		if !syncutil.Sleep(w.loadContext, delay) {
			break
		}
		read := w.sendQuery(endpoint, checker.Query{Keys: []string{key}, Linearizable: true}, callTimeout)
		probes = append(probes, checker.ExpiryProbe{Call: read.Call, IsPresent: len(read.Items) > 0})
	}
	return probes
}

// PutBulk puts size bytes under the feed's prefix in one transaction, which the history omits.
// randomPercent of them are random letters, and the rest compresses to nothing.
func (w *Workload) PutBulk(endpoint Endpoint, size, valueSize, randomPercent int, timeout time.Duration) checker.Call {
	return w.sendTransaction(endpoint,
		w.generatePuts(w.GetFeedPrefix()+"bulk/", 0, size/valueSize, valueSize, randomPercent), timeout)
}

// PutValues is like PutBulk, for keyCount keys from number firstKey under a prefix that keeps no versions.
func (w *Workload) PutValues(
	endpoint Endpoint, firstKey, keyCount, valueSize, randomPercent int, timeout time.Duration,
) checker.Call {
	prefix := "epilog-check/" + w.runID + "-values/"
	return w.sendTransaction(endpoint, w.generatePuts(prefix, firstKey, keyCount, valueSize, randomPercent), timeout)
}

func (w *Workload) generatePuts(prefix string, firstKey, keyCount, valueSize, randomPercent int) []map[string]string {
	random, randomSize := w.newRandom(), valueSize*randomPercent/100
	ops := make([]map[string]string, keyCount)
	for i := range ops {
		value := generatePadding(random, randomSize) + strings.Repeat("-", valueSize-randomSize)
		ops[i] = map[string]string{"op": "put", "key": fmt.Sprint(prefix, firstKey+i), "value": value}
	}
	return ops
}

// sendTransaction requires an HTTP endpoint.
func (w *Workload) sendTransaction(endpoint Endpoint, ops []map[string]string, timeout time.Duration) checker.Call {
	return w.timeCall(endpoint, timeout+responseMargin, func(ctx context.Context) error {
		path, input := "/v1/txn?timeout="+timeout.String(), map[string]any{"ops": ops}
		_, err := endpoint.Client.(*HTTPClient).ExchangeJSON(ctx, http.MethodPost, path, input, new(struct{}))
		return err
	})
}

package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	writerCount = 16
	// Registers take puts, deletes and conditions. A group's keys change together.
	registerCount         = 16
	groupCount, groupSize = 4, 5
	// A rule set has about 400 KB, which exceeds a block, so the leader stages it.
	ruleCount, ruleSize = 500, 1024
	ruleSetInterval     = 2 * time.Second
	// abandonProbability leaves some refused and unknown attempts without a retry,
	// which would hide whether they were applied.
	abandonProbability = 0.3
	// repeatProbability is that of sending a settled request again, as after a lost response.
	repeatProbability = 0.1
)

// chooseRegister is skewed, so that some conditions conflict.
func (w *Workload) chooseRegister(random *rand.Rand) string {
	return fmt.Sprintf("%sregister/%d", w.GetPrefix(), random.IntN(1+random.IntN(registerCount)))
}

func (w *Workload) chooseGroup(random *rand.Rand) (prefix string, keys []string) {
	prefix = fmt.Sprintf("%sgroup/%d/", w.GetPrefix(), random.IntN(groupCount))
	for i := range groupSize {
		keys = append(keys, fmt.Sprint(prefix, i))
	}
	return prefix, keys
}

func (w *Workload) getRulePrefix() string { return w.GetPrefix() + "rule/" }

func (w *Workload) formatMarker(requestNumber uint64) string {
	return fmt.Sprint(w.GetPrefix(), "marker/", requestNumber)
}

// newMarkedRequest returns a request that puts a marker: a key that nothing else
// changes, so that the final state shows whether and where the request committed.
func (w *Workload) newMarkedRequest() *checker.Request {
	number := w.requestCount.Add(1)
	request := &checker.Request{ID: fmt.Sprint(w.runID, "-", number), Timeout: serverTimeout}
	appendPut(request, w.formatMarker(number), "")
	return request
}

func appendPut(request *checker.Request, key, padding string) {
	request.Ops = append(request.Ops, checker.Op{Kind: checker.Put, Key: key, Value: request.ID + ":" + padding})
}

// generatePadding returns letters that compress poorly.
func generatePadding(random *rand.Rand, size int) string {
	padding := make([]byte, size)
	for i := range padding {
		padding[i] = 'a' + byte(random.UintN(26))
	}
	return string(padding)
}

// acquireWriteEndpoint returns an endpoint of a node with the fewest writers. With
// a uniform choice, all writers would soon wait at a faulty node and the load would stop.
func (w *Workload) acquireWriteEndpoint(random *rand.Rand) (chosen Endpoint) {
	endpoints := w.listEndpoints(func(features Features) bool { return features.Writes })
	random.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	w.withLock(func() {
		chosen = slices.MinFunc(endpoints, func(a, b Endpoint) int {
			return w.writerCounts[a.Node] - w.writerCounts[b.Node]
		})
		w.writerCounts[chosen.Node]++
	})
	return chosen
}

func (w *Workload) sendRandomWrite(random *rand.Rand) {
	w.writeGate.RLock()
	defer w.writeGate.RUnlock()
	endpoint := w.acquireWriteEndpoint(random)
	defer w.withLock(func() { w.writerCounts[endpoint.Node]-- })
	features, request, abandon := endpoint.GetFeatures(), w.newMarkedRequest(), abandonProbability
	register := w.chooseRegister(random)
	groupPrefix, groupKeys := w.chooseGroup(random)
	switch choice := random.IntN(10); {
	case choice == 0 && features.RequestIDs:
		// A single put has no marker, so only a settled outcome tells its index.
		request.Ops, abandon = nil, 0
		appendPut(request, register, "")
	case choice <= 1:
		appendPut(request, register, "")
	case choice <= 5 && features.Transactions:
		request.Condition = w.readCondition(endpoint, register)
		if choice == 5 {
			request.Ops = append(request.Ops, checker.Op{Kind: checker.Delete, Key: register})
		} else {
			appendPut(request, register, "")
		}
	case choice == 6 && features.Transactions:
		request.Ops = append(request.Ops, checker.Op{Kind: checker.DeletePrefix, Key: groupPrefix})
	default:
		for _, key := range groupKeys {
			appendPut(request, key, generatePadding(random, random.IntN(100)))
		}
	}
	if index := w.sendUntilSettled(random, endpoint, request, abandon); index != 0 && random.IntN(4) == 0 {
		// Reading at once, elsewhere, races with the commit's dissemination.
		reader := w.chooseEndpoint(random, func(Features) bool { return true })
		w.loadGroup.Go(func() { w.Read(reader, checker.Query{Keys: []string{request.Ops[0].Key}, MinIndex: index}) })
	}
}

// readCondition returns the condition that key is unchanged, or nil if it cannot be read.
func (w *Workload) readCondition(endpoint Endpoint, key string) *checker.Item {
	switch read := w.Read(endpoint, checker.Query{Keys: []string{key}}); {
	case read.ErrorCode != "":
		return nil
	case len(read.Items) == 0:
		return &checker.Item{Key: key}
	default:
		return &read.Items[0]
	}
}

// replaceRuleSet replaces all rules by a random subset of them in one staged transaction.
func (w *Workload) replaceRuleSet(random *rand.Rand) {
	w.writeGate.RLock()
	defer w.writeGate.RUnlock()
	request := w.newMarkedRequest()
	request.Timeout = cmp.Or(w.config.RuleSetTimeout, serverTimeout)
	request.Ops = append(request.Ops, checker.Op{Kind: checker.DeletePrefix, Key: w.getRulePrefix()})
	for i := range ruleCount {
		if random.IntN(5) > 0 {
			appendPut(request, fmt.Sprint(w.getRulePrefix(), i), generatePadding(random, ruleSize))
		}
	}
	w.sendUntilSettled(random, w.chooseEndpoint(random, hasRequestIDs), request, abandonProbability)
	w.withLock(func() { w.ruleSetAttempts = append(w.ruleSetAttempts, request.Attempts[0]) })
}

// ListRuleSetAttempts returns the first attempt of each rule set that has ended, if it started at start or later.
func (w *Workload) ListRuleSetAttempts(start time.Duration) (attempts []checker.Attempt) {
	w.withLock(func() { attempts = slices.Clone(w.ruleSetAttempts) })
	return slices.DeleteFunc(attempts, func(attempt checker.Attempt) bool { return attempt.Start < start })
}

// WriteOnce makes one recorded attempt to put a marker and the key name, with paddingSize bytes of padding.
func (w *Workload) WriteOnce(endpoint Endpoint, name string, paddingSize int) checker.Attempt {
	request := w.newMarkedRequest()
	appendPut(request, w.GetPrefix()+name, generatePadding(w.newRandom(), paddingSize))
	defer w.recordRequest(request)
	return w.sendAttempt(endpoint, request)
}

// PrepareWrite returns a function that makes one more recorded attempt of the same request at each call.
func (w *Workload) PrepareWrite() func(Endpoint) checker.Attempt {
	request := w.newMarkedRequest()
	record := sync.OnceFunc(func() { w.recordRequest(request) })
	return func(endpoint Endpoint) checker.Attempt {
		defer record()
		return w.sendAttempt(endpoint, request)
	}
}

// sendUntilSettled sends request to endpoint and, if that is safe, retries at
// others. It returns the acknowledged index, or 0.
func (w *Workload) sendUntilSettled(
	random *rand.Rand, endpoint Endpoint, request *checker.Request, abandonProbability float64,
) uint64 {
	defer w.recordRequest(request)
	for {
		attempt := w.sendAttempt(endpoint, request)
		if !endpoint.GetFeatures().RequestIDs {
			return attempt.Index
		}
		endpoint = w.chooseEndpoint(random, hasRequestIDs)
		if attempt.Outcome == checker.Committed || attempt.Outcome == checker.ConditionFailed {
			if random.Float64() < repeatProbability {
				w.sendAttempt(endpoint, request)
			}
			return attempt.Index
		}
		if random.Float64() < abandonProbability || !syncutil.Sleep(w.watchContext, retryInterval) {
			return 0
		}
	}
}

func (w *Workload) sendAttempt(endpoint Endpoint, request *checker.Request) (attempt checker.Attempt) {
	attempt.Call = w.timeCall(endpoint, request.Timeout+responseMargin, func(ctx context.Context) (err error) {
		attempt.Index, err = endpoint.Write(ctx, request)
		return err
	})
	attempt.Outcome = classifyOutcome(attempt.ErrorCode)
	request.Protocol, request.Attempts = endpoint.GetFeatures().Protocol, append(request.Attempts, attempt)
	w.withLock(func() {
		w.firstIndex, w.highestIndex = cmp.Or(w.firstIndex, attempt.Index), max(w.highestIndex, attempt.Index)
	})
	return attempt
}

func (w *Workload) recordRequest(request *checker.Request) {
	shortenValues(request.Ops)
	w.withLock(func() { w.history.Requests = append(w.history.Requests, request) })
}

func shortenValues(ops []checker.Op) {
	for i := range ops {
		ops[i].Value = checker.ShortenValue(ops[i].Value)
	}
}

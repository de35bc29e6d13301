package load

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/checker"
)

const (
	// Each of the rule sets "a/" and "b/", and the unmarked prefix "c/", has overlayKeyCount keys.
	overlayKeyCount = 8
	// Some versions of "b/" also have bulk keys. They exceed a block and a page, and are too few for a delete_range.
	bulkKeyCount, bulkValueSize = 240, 1200
	// A temporary value or a rollout with shortLifetime ends during the run, and one with longLifetime does not.
	shortLifetime, longLifetime = 500 * time.Millisecond, time.Hour

	overlayWriteInterval, overrideInterval = 60 * time.Millisecond, 300 * time.Millisecond
	labelInterval, rolloutStepInterval     = 500 * time.Millisecond, 300 * time.Millisecond
)

// CanarySelector is the first stage of every rollout.
const CanarySelector = "ring=canary"

// varyingLabels holds the values that the label writer draws from. No site has two values of one label, so the
// overrides by tier never tie.
var varyingLabels = map[string][]string{"ring": {"canary", "", ""}, "tier": {"large", "small", ""}}

// finalErrorCodes end the retries of a step.
var finalErrorCodes = []string{"", "condition_failed", "guard_failed", "invalid_request"}

// OverlayConfig describes the sites of StartOverlays.
type OverlayConfig struct {
	// NodeSites holds the site of each node, or checker.BaseSite.
	NodeSites map[string]string
	// Regions holds the region of each site on the roster.
	Regions map[string]string
	// FixedLabels holds labels that a site keeps throughout. They must include ring=canary, tier=large and tier=small,
	// because a selector that matches no site is refused.
	FixedLabels map[string]map[string]string
}

// overlayLoad is the part of a Workload that runs rollouts, overrides and label changes.
type overlayLoad struct {
	*Workload
	OverlayConfig
	// record is guarded by the workload's mutex.
	record *checker.OverlayHistory
	sites  []string
	// firstIndex is an index at which every site exists. lastIndex is 0 until the last write has committed.
	firstIndex   uint64
	lastIndex    atomic.Uint64
	watcherGroup sync.WaitGroup
	drivers      []*rolloutDriver
}

// GetOverlayPrefix returns the prefix of the keys of StartOverlays.
func (w *Workload) GetOverlayPrefix() string { return "epilog-check/" + w.runID + "-overlays/" }

// ListScopedOverlayPrefixes returns what a scoped node must store: one rule set, and one key of the other.
func (w *Workload) ListScopedOverlayPrefixes() []string {
	return []string{w.GetOverlayPrefix() + "a/", w.GetOverlayPrefix() + "b/1"}
}

// StartOverlays adds rollouts, overrides, label changes and writes on a few shared keys, and readers and watchers of
// those keys at the present endpoints. The roster must not change afterwards.
func (w *Workload) StartOverlays(config OverlayConfig) {
	o := &overlayLoad{
		Workload: w, OverlayConfig: config, sites: slices.Sorted(maps.Keys(config.Regions)),
		record: &checker.OverlayHistory{NodeSites: config.NodeSites, Labels: map[string]map[string]string{}},
	}
	w.overlays = o
	w.withLock(func() { w.history.Overlays = o.record })
	for _, site := range o.sites {
		o.record.Labels[site] = map[string]string{"site": site, "region": config.Regions[site]}
	}
	for i, name := range []string{"a/", "b/"} {
		o.drivers = append(o.drivers, &rolloutDriver{
			overlayLoad: o, prefix: w.GetOverlayPrefix() + name, hasBulkKeys: i == 1,
			planNumber: i * len(rolloutPlans) / 2,
		})
	}
	w.loadGroup.Go(o.startClients)
}

// startClients first sets the fixed labels and marks the rule sets.
func (o *overlayLoad) startClients() {
	random := o.newRandom()
	for _, site := range o.sites {
		if labels := o.FixedLabels[site]; labels != nil {
			step := o.newStep(checker.StepLabel)
			step.Site, step.Labels = site, labels
			o.sendStep(random, step)
		}
	}
	for _, driver := range o.drivers {
		o.firstIndex = o.sendStep(random, driver.drawPublication(random, checker.StepApply, longLifetime))
	}
	for _, driver := range o.drivers {
		o.startWriter(rolloutStepInterval, driver.sendNextStep)
	}
	for range 2 {
		o.startWriter(2*overlayWriteInterval, o.sendOrdinaryWrite)
	}
	o.startWriter(overrideInterval, o.changeOverrides)
	o.startWriter(labelInterval, o.changeLabel)
	o.startReaders()
}

func (o *overlayLoad) startWriter(meanInterval time.Duration, write func(*rand.Rand)) {
	o.startLoop(meanInterval, func(random *rand.Rand) {
		o.writeGate.RLock()
		defer o.writeGate.RUnlock()
		write(random)
	})
}

func (o *overlayLoad) newStep(kind checker.StepKind) *checker.Step {
	return &checker.Step{ID: fmt.Sprint("s", o.requestCount.Add(1), "-", o.runID), Kind: kind}
}

func chooseElement[T any](random *rand.Rand, list []T) T { return list[random.IntN(len(list))] }

func (o *overlayLoad) choosePrefix(random *rand.Rand) string {
	return o.GetOverlayPrefix() + chooseElement(random, []string{"a/", "a/", "b/", "b/", "c/"})
}

// chooseKey is skewed, so that some keys change during nearly every rollout, and others stay staged.
func chooseKey(random *rand.Rand, prefix string) string {
	return fmt.Sprint(prefix, random.IntN(1+random.IntN(overlayKeyCount)))
}

func newPut(step *checker.Step, key string) checker.Op {
	return checker.Op{Kind: checker.Put, Key: key, Value: step.ID + ":"}
}

func (o *overlayLoad) sendOrdinaryWrite(random *rand.Rand) {
	step, prefix := o.newStep(checker.StepWrite), o.choosePrefix(random)
	key := chooseKey(random, prefix)
	step.Ops = []checker.Op{newPut(step, key)}
	switch choice := random.IntN(100); {
	case choice < 2:
		step.Ops = []checker.Op{{Kind: checker.DeletePrefix, Key: prefix}}
	case choice < 20:
		step.Ops = []checker.Op{{Kind: checker.Delete, Key: key}}
	case choice < 30:
		if other := chooseKey(random, o.choosePrefix(random)); other != key {
			step.Ops = append(step.Ops, checker.Op{Kind: checker.Delete, Key: other})
		}
	case choice < 80:
		// A put that keeps a permanent key of an unmarked prefix would change nothing.
		step.KeepsPermanent = choice%2 == 0 && prefix != o.GetOverlayPrefix()+"c/"
		step.TTL = chooseElement(random, []time.Duration{shortLifetime, shortLifetime, longLifetime})
		step.Ops = []checker.Op{newPut(step, fmt.Sprint(prefix, random.IntN(overlayKeyCount)))}
	}
	o.sendStep(random, step)
}

// changeOverrides removes more overrides than it adds, so that they hide only a few keys, and at times none.
func (o *overlayLoad) changeOverrides(random *rand.Rand) {
	step, prefix := o.newStep(checker.StepOverride), o.choosePrefix(random)
	step.Only = []string{"tier=" + chooseElement(random, []string{"large", "small"})}
	if random.IntN(2) == 0 {
		first, second := chooseElement(random, o.sites), chooseElement(random, o.sites)
		step.Only = slices.Compact([]string{"site=" + first, "site=" + second})
	}
	put := newPut(step, chooseKey(random, prefix))
	step.Ops = chooseElement(random, [][]checker.Op{
		{put}, {put}, {{Kind: checker.DeletePrefix, Key: prefix}, put}, {{Kind: checker.Delete, Key: put.Key}},
		{{Kind: checker.DeletePrefix, Key: o.GetOverlayPrefix()}},
	})
	o.sendStep(random, step)
}

func (o *overlayLoad) changeLabel(random *rand.Rand) {
	step, label := o.newStep(checker.StepLabel), chooseElement(random, []string{"ring", "tier"})
	if step.Site = chooseElement(random, o.sites); o.FixedLabels[step.Site][label] == "" {
		// The second label makes each request a commit of its own.
		step.Labels = map[string]string{label: chooseElement(random, varyingLabels[label]), "step": step.ID}
		o.sendStep(random, step)
	}
}

// encodeStep returns the path and the body of step's request.
func encodeStep(step *checker.Step) (path string, body map[string]any) {
	var ops []map[string]any
	for _, op := range step.Ops {
		encoded := map[string]any{"op": op.Kind, "key": op.Key}
		if op.Kind == checker.Put {
			encoded["value"] = op.Value
		}
		if ttl := cmp.Or(step.TTL, step.EntryTTLs[op.Key]); ttl != 0 {
			encoded["ttl"] = ttl.String()
		}
		ops = append(ops, encoded)
	}
	timeout, stage := "?timeout="+serverTimeout.String(), map[string]any{"revert_after": step.RevertAfter.String()}
	if step.Only != nil {
		stage["only"] = step.Only
	}
	target := map[string]any{"prefix": step.Prefix, "id": step.RolloutID}
	ruleSet := map[string]any{"prefix": step.Prefix, "complete": true, "confirmed": map[string]bool{"all": true}}
	switch step.Kind {
	case checker.StepLabel:
		return "/v1/sites/" + step.Site + "/labels", map[string]any{"labels": step.Labels}
	case checker.StepWrite:
		return "/v1/txn" + timeout, map[string]any{"ops": ops, "keep_permanent": step.KeepsPermanent}
	case checker.StepOverride:
		return "/v1/txn" + timeout, map[string]any{"ops": ops, "only": step.Only}
	case checker.StepStart:
		ruleSet["rollout"] = stage
		fallthrough
	case checker.StepApply:
		return "/v1/txn" + timeout, map[string]any{"ops": ops, "rule_set": ruleSet}
	case checker.StepPromote:
		maps.Copy(target, stage)
	}
	return "/v1/rollouts/" + string(step.Kind) + timeout, target
}

// chooseFullEndpoint returns an HTTP endpoint of a node that stores every key.
func (o *overlayLoad) chooseFullEndpoint(random *rand.Rand) Endpoint {
	for {
		endpoint := o.chooseEndpoint(random, hasRequestIDs)
		if _, isScoped := o.findLastScope(endpoint.Node); !isScoped {
			return endpoint
		}
	}
}

// sendStep retries step at random nodes until it commits or the leader refuses it, and returns its index or 0.
// It abandons no step, because the checker cannot find the index of one whose effect no reader happened to see.
func (o *overlayLoad) sendStep(random *rand.Rand, step *checker.Step) uint64 {
	path, input := encodeStep(step)
	body, _ := json.Marshal(input) // It holds only strings, numbers and booleans.
	for isSettled := false; !isSettled; {
		var result struct{ Index uint64 }
		endpoint := o.chooseEndpoint(random, hasRequestIDs)
		call := o.timeCall(endpoint, callTimeout, func(ctx context.Context) error {
			_, err := endpoint.Client.(*HTTPClient).exchangeBytes(ctx, http.MethodPost, path, step.ID, body, &result)
			return err
		})
		step.Attempts = append(step.Attempts,
			checker.Attempt{Call: call, Outcome: classifyOutcome(call.ErrorCode), Index: result.Index})
		isSettled = slices.Contains(finalErrorCodes, call.ErrorCode) || !syncutil.Sleep(o.watchContext, retryInterval)
	}
	shortenValues(step.Ops)
	index := step.GetLastAttempt().Index
	o.withLock(func() { o.record.Steps, o.highestIndex = append(o.record.Steps, step), max(o.highestIndex, index) })
	return index
}

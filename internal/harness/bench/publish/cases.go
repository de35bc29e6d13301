package publish

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/workload"
)

const (
	// steadyDuration gives the steady p99 some 14,000 one-key writes.
	steadyDuration = 8 * time.Second
	// settleDuration separates two measurements, so that neither inherits a queue.
	settleDuration = 2 * time.Second
	// steadyCaseName is the measurement that the others' latencies are compared with.
	steadyCaseName = "steady"
)

var ratedLoad = workload.Load{ChangesPerSecond: workload.RatedChangesPerSecond}

type benchmarkCase struct {
	name string
	run  func(ctx context.Context, r *runner, name string) error
}

var benchmarkCases = []benchmarkCase{
	{"7mb", publication{ruleSet{keyCount: 10_000}, 3, false}.run},
	{"7mb-random", publication{ruleSet{keyCount: 10_000, isIncompressible: true}, 3, false}.run},
	{"100mb", publication{ruleSet{keyCount: 143_000}, 1, false}.run},
	{"addresses", publication{addressList{addressCount: 1_000_000}, 1, true}.run},
	{"small-burst", burst{load: workload.Load{ChangesPerSecond: 30_000, SmallChanges: true}, hasProbe: true}.run},
	{"flood", burst{load: workload.Load{ChangesPerSecond: 40_000, Incompressible: true}, hasProbe: true}.run},
	{"peak", burst{load: workload.Load{ChangesPerSecond: 30_000}}.run},
	// These two come last, because the raised rate stays.
	{"tenfold", burst{load: workload.Load{ChangesPerSecond: 30_000}, raisesRate: true}.run},
	{"random-8mb", burst{load: workload.Load{ChangesPerSecond: 11_000, Incompressible: true}, raisesRate: true}.run},
}

// ListCaseNames returns the valid entries of Options.Cases, in the order in which they run.
func ListCaseNames() (names []string) {
	for _, known := range benchmarkCases {
		names = append(names, known.name)
	}
	return names
}

// Options selects what the writer's host measures.
type Options struct {
	Cases         []string      `default:"7mb,7mb-random,100mb,addresses" placeholder:"NAME" help:"Publications (7mb, 7mb-random, 100mb, addresses) and bursts (small-burst, flood, peak, tenfold, random-8mb) to time (default: the publications)."`
	BurstDuration time.Duration `default:"60s" help:"Length of each burst."`
	// Excluded is for replicas that are meant to fall behind.
	Excluded []string `name:"exclude" placeholder:"NAME" help:"Replicas that the final verify leaves out."`
}

// Validate reports an unknown case.
func (o Options) Validate() error {
	for _, name := range o.Cases {
		if !slices.Contains(ListCaseNames(), name) {
			return fmt.Errorf("--cases has %q, expected some of %s", name, strings.Join(ListCaseNames(), ", "))
		}
	}
	return nil
}

// publication replaces every key of a prefix, beside the rated load.
type publication struct {
	input        input
	repeatCount  int
	isRolledBack bool
}

func (p publication) run(ctx context.Context, r *runner, name string) error {
	prefix := "published/" + name + "/"
	path := filepath.Join(r.config.WorkDirectory, "input"+p.input.getExtension())
	defer os.Remove(path)
	defer r.startLoad(ctx, r.ratedClient, ratedLoad, true)()
	var digests []dataset.Digest
	// Version 0 is not timed. It gives the later ones previous values to replace.
	for version := range p.repeatCount + 1 {
		digest, err := writeInput(path, p.input, r.config.Plan.Dataset, version)
		if err != nil {
			return err
		}
		digests = append(digests, digest)
		err = r.publish(ctx, name, version > 0, prefix, digest, "apply", "--keys=relative", path)
		if err != nil {
			return err
		}
	}
	if !p.isRolledBack {
		return nil
	}
	return r.publish(ctx, "rollback", true, prefix, digests[len(digests)-2], "rollback", "--to", "previous")
}

// publish runs a command that changes prefix, and requires the result to have the expected digest.
func (r *runner) publish(
	ctx context.Context, name string, isTimed bool, prefix string, expected dataset.Digest, arguments ...string,
) error {
	syncutil.Sleep(ctx, settleDuration)
	start := r.getTime()
	if _, err := r.runCommand(ctx, append(arguments, "--prefix", prefix, "--yes", "--wait")...); err != nil {
		return err
	}
	if isTimed {
		r.addMeasurement(Measurement{Name: name, Start: start, End: r.getTime(), IsPublication: true})
	}
	syncutil.Sleep(ctx, settleDuration/2) // The scan must not slow the writes that are still spreading.
	var actual dataset.Digest
	_, err := r.replicaClient.Scan(ctx, prefix, 0, func(key string, value []byte) {
		actual.AddItem([]byte(strings.TrimSuffix(key[len(prefix):], "/32")), value)
	})
	if err == nil && actual != expected {
		return fmt.Errorf("wrong answer: %s has the digest %+v after %s, expected %+v", prefix, actual, name, expected)
	}
	return err
}

// burst offers a load above the rated one. A refusal of one of its writes is final.
type burst struct {
	load workload.Load
	// raisesRate first sets the guaranteed rate to ten times the default.
	raisesRate bool
	// hasProbe takes the latencies from another token's light load instead.
	hasProbe bool
}

func (b burst) run(ctx context.Context, r *runner, name string) error {
	if b.raisesRate {
		_, err := r.runCommand(ctx, "limits", "set",
			"--changes-per-second", "30000", "--bytes-per-second", "25MB")
		if err != nil {
			r.config.Logger.Warn("the guaranteed rate stays at its default", "error", err)
		}
	}
	syncutil.Sleep(ctx, settleDuration)
	stopProbe := func() {}
	if b.hasProbe {
		stopProbe = r.startLoad(ctx, r.ratedClient, workload.Load{ChangesPerSecond: 300}, true)
	}
	start, stopBurst := r.getTime(), r.startLoad(ctx, r.burstClient, b.load, !b.hasProbe)
	syncutil.Sleep(ctx, r.options.BurstDuration)
	r.addMeasurement(Measurement{Name: name, Start: start, End: r.getTime()})
	stopBurst()
	stopProbe()
	return ctx.Err()
}

// measureSteadyLoad runs the rated load alone, once parity and admission have adapted to it.
func (r *runner) measureSteadyLoad(ctx context.Context) {
	defer r.startLoad(ctx, r.ratedClient, ratedLoad, true)()
	syncutil.Sleep(ctx, r.config.Plan.WarmUpTime)
	start := r.getTime()
	syncutil.Sleep(ctx, steadyDuration)
	r.addMeasurement(Measurement{Name: steadyCaseName, Start: start, End: r.getTime()})
}

package host

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/driver"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/harness/bench/report"
)

// fakeSystem is one map that every node serves, with at most one defect.
type fakeSystem struct {
	driver.Deployment
	defect string

	mutex     sync.Mutex
	values    map[string][]byte
	index     uint64
	indexByID map[string]uint64
}

func (s *fakeSystem) PreparePlan(context.Context) error { return nil }
func (s *fakeSystem) Connect(plan.Node) driver.Client   { return s }
func (s *fakeSystem) Close()                            {}

func (s *fakeSystem) GetStatus(context.Context) (driver.Status, error) { return driver.Status{}, nil }

func (s *fakeSystem) GetGuarantees() driver.Guarantees {
	return driver.Guarantees{AtomicReads: true, ExactlyOnce: true, MinIndex: true}
}

func (s *fakeSystem) Preload(context.Context, []plan.Node) error {
	s.values, s.index, s.indexByID = map[string][]byte{}, 1, map[string]uint64{}
	for key, value := range s.Plan.Dataset.GenerateItems() {
		s.values[string(key)] = append([]byte{}, value...)
	}
	return nil
}

func (s *fakeSystem) BuildCommand(plan.Node) *exec.Cmd {
	if s.defect == "crashes" {
		return exec.Command("sh", "-c", "echo 'panic: on purpose'; echo stack; exit 2")
	}
	return exec.Command("sleep", "120")
}

// Write loses one acknowledgement in twenty, which forces retries.
func (s *fakeSystem) Write(_ context.Context, requestID string, ops []driver.Op) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, found := s.indexByID[requestID]; found && s.defect != "applies retries" {
		return index, nil
	}
	if s.defect == "applies half" {
		ops = ops[:(len(ops)+1)/2]
	}
	for _, op := range ops {
		s.values[op.Key] = op.Value
	}
	s.index++
	s.indexByID[requestID] = s.index
	if s.index%20 == 0 {
		return 0, errors.New("outcome unknown")
	}
	return s.index, nil
}

func (s *fakeSystem) WatchProgress(ctx context.Context, report func(uint64)) error {
	return driver.PollProgress(ctx, s, report)
}

func (s *fakeSystem) GetValues(ctx context.Context, keys []string) ([][]byte, error) {
	values, _, err := s.Read(ctx, keys, 0)
	return values, err
}

func (s *fakeSystem) readState(ctx context.Context, minIndex uint64, read func()) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.index < minIndex && s.defect != "ignores min_index" {
		return 0, errors.New("index not reached")
	}
	read()
	return s.index, ctx.Err()
}

func (s *fakeSystem) Read(
	ctx context.Context, keys []string, minIndex uint64,
) (values [][]byte, index uint64, err error) {
	index, err = s.readState(ctx, minIndex, func() {
		for _, key := range keys {
			values = append(values, s.values[key])
		}
	})
	if s.defect == "overstates its index" {
		index += 100
	}
	return values, index, err
}

func (s *fakeSystem) Scan(
	ctx context.Context, prefix string, minIndex uint64, visit func(string, []byte),
) (uint64, error) {
	return s.readState(ctx, minIndex, func() {
		for key, value := range s.values {
			if value != nil && strings.HasPrefix(key, prefix) {
				visit(key, value)
			}
		}
	})
}

func newConfig(t *testing.T, defect string) Config {
	kill := plan.Fault{
		Action: plan.Kill, At: time.Second, Duration: time.Second, Empty: true, Nodes: []string{"replica-2"},
	}
	p, err := plan.New(plan.Settings{
		Dataset: dataset.Dataset{Seed: 1, KeyCount: 200, MeanItemSize: 200}, ChangesPerSecond: 1000,
		ReadsPerSecond: 200, ReadEvery: 1, ReadBatchSize: 16,
		StartupTime: 2 * time.Second, WarmUpTime: time.Millisecond, BasePort: 7000,
	}, []plan.Host{{Address: "127.0.0.1", Region: "test", VoterCount: 1, ReplicaCount: 2}},
		[]plan.Window{{Name: "test", Duration: 3 * time.Second, Faults: []plan.Fault{kill}}})
	if err != nil {
		t.Fatal(err)
	}
	deployment := driver.Deployment{Plan: p, WorkDirectory: t.TempDir()}
	return Config{
		Deployment: deployment, System: &fakeSystem{Deployment: deployment, defect: defect},
		OutputDirectory: t.TempDir(), SharesClock: true, Logger: slog.New(slog.DiscardHandler),
	}
}

func TestRunExposesEachDefect(t *testing.T) {
	// The runs mostly sleep, so they overlap regardless of the -parallel limit.
	var runs sync.WaitGroup
	for defect, expected := range map[string]string{
		"":                     "snapshot rejoin: current",
		"crashes":              "exit status 2: panic: on purpose",
		"applies retries":      "belong to no acknowledged transaction",
		"applies half":         "shows part of a transaction",
		"ignores min_index":    "a read with minimum index",
		"overstates its index": "expected found=",
	} {
		config := newConfig(t, defect)
		runs.Go(func() {
			runErr := Run(t.Context(), config, time.Now())
			result, err := report.Build(config.Plan, []string{config.OutputDirectory})
			if err := errors.Join(runErr, err); err != nil {
				t.Errorf("defect %q: %v", defect, err)
				return
			}
			var text strings.Builder
			checked := result.Verification
			isClean := checked.WrongAnswers.Count+checked.Failures.Count+checked.MissingRecords.Count == 0
			if err := result.WriteText(&text); err != nil || isClean != (defect == "") ||
				!strings.Contains(text.String(), expected) {
				t.Errorf("defect %q: error = %v, expected %q in:\n%s", defect, err, expected, &text)
			}
		})
	}
	runs.Wait()
}

func TestMachineUsageOmitsOnlyTheStealFaults(t *testing.T) {
	if ReadMachineTicks().Total == 0 {
		t.Skip("the operating system reports no CPU counters")
	}
	p := &plan.Plan{Windows: []plan.Window{{Duration: time.Second}, {Start: time.Second, Duration: time.Second}}}
	steals := []plan.Fault{{At: time.Second, Duration: time.Second}}
	usages := measureMachineUsage(t.Context(), p, steals, timeline{time.Now()})
	if usages[0].All.Total == 0 || usages[0].OutsideSteals != usages[0].All || usages[1].OutsideSteals.Total != 0 {
		t.Errorf("usages = %+v, expected all of the first window and none of the second outside the fault", usages)
	}
}

func TestPreloadDeletesOnlyItsOwnFiles(t *testing.T) {
	config := newConfig(t, "")
	if err := errors.Join(Preload(t.Context(), config), Preload(t.Context(), config)); err != nil {
		t.Fatal(err)
	}
	config.WorkDirectory = t.TempDir()
	path := filepath.Join(config.WorkDirectory, "notes.txt")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	preloadErr := Preload(t.Context(), config)
	if _, err := os.Stat(path); preloadErr == nil || err != nil {
		t.Errorf("Preload error = %v and Stat error = %v, expected a refusal that keeps the file", preloadErr, err)
	}
}

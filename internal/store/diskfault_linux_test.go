package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/model/kv"
)

// diskFaultRun is one store that goes through a faultScenario, with restarts and reads of its history.
type diskFaultRun struct {
	t        *testing.T
	scenario *faultScenario
	options  Options
	store    *Store
	// durableSequence is the last result of Sync.
	durableSequence uint64
}

func newDiskFaultRun(t *testing.T, scenario *faultScenario) *diskFaultRun {
	// The values go to files, and the log and the checkpoints expire within the scenario.
	r := &diskFaultRun{t: t, scenario: scenario, options: Options{
		Directory: t.TempDir(), Voter: true, Retention: time.Minute, ValueMemoryLimit: 1, layout: testLayout,
		minStackedOpCount: 4,
	}}
	t.Cleanup(func() { _ = r.closeStore() })
	return r
}

func (r *diskFaultRun) closeStore() error {
	if r.store == nil {
		return nil
	}
	return r.store.Close()
}

func (r *diskFaultRun) restartStore() error {
	closeError := r.closeStore()
	opened, err := Open(r.options)
	if err == nil {
		r.store = opened
	}
	return errors.Join(closeError, err)
}

func (r *diskFaultRun) readHistory() error {
	manifest := r.store.generation.Load().checkpoints[0]
	_, err := r.store.AcquireAt(r.t.Context(), min(manifest.Position.Index+1, r.store.Head().Index), kv.Range{})
	if errors.Is(err, ErrCompacted) {
		err = nil
	}
	return errors.Join(err, (&scrubber{store: r.store}).runStep(r.t.Context()))
}

// listSteps returns steps that can each be repeated after a failure.
func (r *diskFaultRun) listSteps() []func() error {
	steps := []func() error{r.restartStore}
	for i := range r.scenario.listSteps(r.t, nil, nil) {
		steps = append(steps, func() error { return r.scenario.listSteps(r.t, r.store, &r.durableSequence)[i]() })
		if i >= 27 { // After the second checkpoint, and each step of the snapshot.
			steps = append(steps, r.readHistory, r.restartStore)
		}
	}
	return steps
}

// runSteps passes each call of steps, with its number, to selectError. It returns the first error of a step.
func (r *diskFaultRun) runSteps(selectError func(int, powerloss.Call, func() []string) syscall.Errno) (err error) {
	callCount := 0
	powerloss.InjectErrors(r.t, func() {
		for _, step := range r.listSteps() {
			if err = step(); err != nil {
				return
			}
		}
	}, func(call powerloss.Call, getStack func() []string) syscall.Errno {
		if !strings.HasPrefix(call.Path, r.options.Directory) {
			return 0
		}
		callCount++
		return selectError(callCount, call, getStack)
	})
	return err
}

// TestEachDiskCallFails fails, one at a time, the first system call from each chain of three functions.
// It must not be parallel; see powerloss.InjectErrors.
func TestEachDiskCallFails(t *testing.T) {
	scenario := newFaultScenario(t)
	firstCalls := map[string]int{}
	requireNoError(t, newDiskFaultRun(t, scenario).runSteps(
		func(number int, call powerloss.Call, getStack func() []string) syscall.Errno {
			const depth = 3
			lines := slices.DeleteFunc(getStack(), func(line string) bool {
				return !strings.Contains(line, "internal/store/")
			})
			if stack := fmt.Sprint(call.Name, " ", lines[:depth]); firstCalls[stack] == 0 {
				firstCalls[stack] = number
			}
			return 0
		}))
	if len(firstCalls) < 80 {
		t.Fatalf("the scenario has %d distinct calls, expected at least 80", len(firstCalls))
	}
	t.Logf("failing %d distinct calls", len(firstCalls))
	var group errgroup.Group
	group.SetLimit(4)
	for stack, number := range firstCalls {
		errnos := []syscall.Errno{syscall.ENOSPC}
		if name, _, _ := strings.Cut(stack, " "); isReadCall(name) { // The store replaces a chunk after EIO.
			errnos = append(errnos, syscall.EIO)
		}
		for _, errno := range errnos {
			group.Go(func() error {
				t.Run(fmt.Sprintf("%d %v", number, errno), func(t *testing.T) {
					t.Log(stack)
					checkFailedCall(newDiskFaultRun(t, scenario), number, errno)
				})
				return nil
			})
		}
	}
	requireNoError(t, group.Wait())
}

func isReadCall(name string) bool { return slices.Contains([]string{"open", "read", "stat"}, name) }

func checkFailedCall(r *diskFaultRun, failedNumber int, errno syscall.Errno) {
	t, m := r.t, new(*r.scenario.model)
	m.random = rand.New(rand.NewPCG(1, 2)) // Other runs share the original.
	r.scenario = new(*r.scenario)
	r.scenario.model = m
	var failed powerloss.Call
	err := r.runSteps(func(number int, call powerloss.Call, _ func() []string) syscall.Errno {
		if number != failedNumber {
			return 0
		}
		failed = call
		return errno
	})
	t.Logf("%v returned %v", failed, err)
	if slices.Contains([]string{"write", "sync", "rename"}, failed.Name) && err == nil {
		t.Errorf("the failure of %v was not reported", failed)
	}

	// A crash now loses nothing that was synced.
	crashed := r.options
	crashed.Directory = copyDirectory(t, r.options.Directory)
	recovered := openStore(t, crashed)
	checkNothingWrongIsServed(t, recovered, m)
	if head := recovered.Head().Sequence; head < r.durableSequence {
		t.Errorf("recovered sequence %d, expected at least %d", head, r.durableSequence)
	}
	requireNoError(t, recovered.Close())

	// Without a restart, the store repairs itself and reaches the end.
	if r.store == nil || r.store.generation.Load().isClosed() {
		requireNoError(t, r.restartStore())
	}
	checkNothingWrongIsServed(t, r.store, m)
	powerloss.InjectErrors(t, func() {
		err = (&scrubber{store: r.store}).runStep(t.Context())
		for _, step := range r.scenario.listSteps(t, r.store, new(uint64)) {
			err = errors.Join(err, step())
		}
	}, func(powerloss.Call, func() []string) syscall.Errno { return 0 })
	requireNoError(t, errors.Join(err, r.store.CheckIntegrity(), r.restartStore()))
	r.scenario.checkFinalState(t, r.store)
}

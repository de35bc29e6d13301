package server

import (
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/node"
)

// The check runs in a new process, because a build with cgo executes that process again.
func TestTimerSlackReachesOtherThreads(t *testing.T) {
	const childVariable, slack, threadCount = "EPILOG_TEST_TIMER_SLACK", 70 * time.Microsecond, 16
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		child.Env = append(os.Environ(), childVariable+"=1")
		child.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		runtime.LockOSThread() // The signal follows the exit of this thread.
		defer runtime.UnlockOSThread()
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("child process: %v: %s", err, output)
		}
		return
	}
	// These threads exist before the call.
	started, isSet, results := make(chan struct{}), make(chan struct{}), make(chan time.Duration)
	for range threadCount {
		go func() {
			runtime.LockOSThread()
			started <- struct{}{}
			<-isSet
			results <- getTimerSlack()
		}()
		<-started
	}
	if err := setTimerSlack(slack, true); err != nil {
		t.Fatal(err)
	}
	if handover.ParentDeathSignal != syscall.SIGKILL {
		t.Errorf("parent death signal = %d, expected %d", handover.ParentDeathSignal, syscall.SIGKILL)
	}
	close(isSet)
	for range threadCount {
		if actual := <-results; actual != slack {
			t.Errorf("timer slack = %v, expected %v", actual, slack)
		}
	}
}

func TestSchedulerDoesNotRepeatAStartThatHasReadAPipe(t *testing.T) {
	const childVariable, path = "EPILOG_TEST_PIPED_INPUT", "/dev/stdin"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		child.Env, child.Stdin = append(os.Environ(), childVariable+"=1", "GOMAXPROCS=1"), strings.NewReader("token")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("child process: %v: %s", err, output)
		}
		return
	}
	if content, err := os.ReadFile(path); string(content) != "token" {
		t.Fatalf("%s has %q with error %v, expected the token", path, content, err)
	}
	(&Config{Node: node.Config{Role: peer.Follower}}).ConfigureScheduler(slog.Default(), "", path)
}

package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hulvane/epilog/internal/model/peer"
)

const (
	readinessPollInterval = 25 * time.Millisecond
	// readinessRequestTimeout lets the poll notice an exit after a hung request.
	readinessRequestTimeout = 2 * time.Second
	// stopTimeout covers a leadership handover and the draining of requests.
	stopTimeout = 10 * time.Second
	logTailSize = 4 << 10
)

// Node is one node of a local cluster. Only the process that called Start can
// control it; one read from cluster.json is a description.
type Node struct {
	Name string    `json:"name"`
	Role peer.Role `json:"role"`
	// Site is set for a follower.
	Site          string `json:"site,omitempty"`
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	// Command starts the node from any working directory.
	Command []string `json:"command"`
	HTTP    string   `json:"http"`
	RESP    string   `json:"resp"`
	Etcd    string   `json:"etcd"`
	Peer    string   `json:"peer"`
	LogPath string   `json:"log"`

	process *exec.Cmd
	// exited is closed once process has been reaped.
	exited chan struct{}
}

// Start starts the node's process, which must not be running.
func (n *Node) Start() error {
	if err := os.MkdirAll(filepath.Dir(n.LogPath), 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	process := exec.Command(n.Command[0], n.Command[1:]...)
	process.Stdout, process.Stderr, process.SysProcAttr = logFile, logFile, newProcessAttributes()
	// Settings meant for another node must not override those of the bundle.
	process.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "EPILOG_")
	})
	if err := process.Start(); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	exited := make(chan struct{})
	n.process, n.exited, n.PID = process, exited, process.Process.Pid
	go func() {
		_ = process.Wait() // DescribeExit reports the outcome.
		close(exited)
	}()
	return nil
}

// Exited returns a channel that is closed when the current process has exited.
func (n *Node) Exited() <-chan struct{} { return n.exited }

// DescribeExit returns the exit status. Call it only after Exited is closed.
func (n *Node) DescribeExit() string { return n.process.ProcessState.String() }

// Signal sends signal to the node's process, if that is running.
func (n *Node) Signal(signal os.Signal) {
	if n.process != nil {
		_ = n.process.Process.Signal(signal) // It fails only after the exit.
	}
}

// Kill ends the node's process as a crash would, and waits for its exit.
func (n *Node) Kill() {
	if n.process != nil {
		n.Signal(syscall.SIGKILL)
		<-n.exited
	}
}

// Stop ends the node's process gracefully, even if it is paused, and waits for
// its exit.
func (n *Node) Stop() {
	if n.process == nil {
		return
	}
	n.Signal(syscall.SIGTERM)
	n.Signal(syscall.SIGCONT)
	select {
	case <-n.exited:
	case <-time.After(stopTimeout):
		n.Kill()
	}
}

// WaitReady returns once the node serves reads. It fails if the process exits.
func (n *Node) WaitReady(ctx context.Context) error {
	prober := &http.Client{Timeout: readinessRequestTimeout, Transport: &http.Transport{}}
	defer prober.CloseIdleConnections()
	for {
		err := n.checkReadiness(prober)
		if err == nil {
			return nil
		}
		select {
		case <-n.exited:
			return fmt.Errorf("%s exited (%s); %s ends with:\n%s", n.Name, n.DescribeExit(), n.LogPath, n.ReadLogTail())
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w); see %s: %w", n.Name, err, n.LogPath, ctx.Err())
		case <-time.After(readinessPollInterval):
		}
	}
}

func (n *Node) checkReadiness(prober *http.Client) error {
	response, err := prober.Get("http://" + n.HTTP + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, logTailSize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(body))
	}
	return err
}

// ReadLogTail returns the last lines of the node's log, or why it cannot.
func (n *Node) ReadLogTail() string {
	content, err := os.ReadFile(n.LogPath)
	if err != nil {
		return err.Error()
	}
	if len(content) > logTailSize {
		_, content, _ = bytes.Cut(content[len(content)-logTailSize:], []byte("\n"))
	}
	return string(bytes.TrimSpace(content))
}

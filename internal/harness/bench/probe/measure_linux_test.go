package probe

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const processVariable = "EPILOG_TEST_PROBE_PROCESS"

func TestMain(m *testing.M) {
	if os.Getenv(processVariable) == "" {
		os.Exit(m.Run())
	}
	// The test signals the process while RunProcess owns its exec.Cmd, so it reads the ID from this file.
	err := os.WriteFile(os.Getenv(processVariable), fmt.Append(nil, os.Getpid()), 0o600)
	if err == nil {
		err = ServeProcess(context.Background(), os.Stdin, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildCommand(pidPath string) *exec.Cmd {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), processVariable+"="+pidPath)
	return command
}

func listenOnLoopback(t *testing.T) net.PacketConn {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestAStoppedProcessShowsItsPauseAndItsTargetsDoNot(t *testing.T) {
	const hostCount, pauseDuration = 3, 1500 * time.Millisecond
	var addresses [hostCount]string
	var sockets [hostCount]net.PacketConn
	for i := range sockets {
		sockets[i] = listenOnLoopback(t)
		addresses[i] = sockets[i].LocalAddr().String()
	}
	ctx, cancel := context.WithCancel(t.Context())
	start, directory := time.Now(), t.TempDir()
	var results [hostCount]Result
	var hosts sync.WaitGroup
	defer hosts.Wait()
	defer cancel()
	for i := range hostCount {
		sockets[i].Close()
		config := Config{RunID: 7, Start: start, End: time.Minute, ListenAddress: addresses[i], Targets: []Target{
			{Address: addresses[(i+1)%hostCount]}, {Address: addresses[(i+2)%hostCount], PathIndex: 1},
		}}
		hosts.Go(func() {
			var err error
			if results[i], err = RunProcess(ctx, buildCommand(fmt.Sprint(directory, "/", i)), config); err != nil {
				t.Error(err)
			}
		})
	}
	var pids [hostCount]int
	for i := range pids {
		for ; pids[i] == 0 && time.Since(start) < 30*time.Second; time.Sleep(10 * time.Millisecond) {
			text, _ := os.ReadFile(fmt.Sprint(directory, "/", i))
			_, _ = fmt.Sscan(string(text), &pids[i])
		}
	}
	if slices.Contains(pids[:], 0) {
		t.Fatalf("process IDs = %v, expected all processes to start", pids)
	}
	time.Sleep(time.Second)
	_ = syscall.Kill(pids[0], syscall.SIGSTOP)
	time.Sleep(pauseDuration)
	_ = syscall.Kill(pids[0], syscall.SIGCONT)
	time.Sleep(500 * time.Millisecond)
	cancel()
	hosts.Wait()
	for i, result := range results {
		longest := slices.Max(append(result.Delays, 0))
		if result.MeasuredCount == 0 || (longest > pauseDuration*2/3) != (i == 0) {
			t.Errorf("host %d has %d measurements and delays up to %v, expected about %v on host 0 only", i,
				result.MeasuredCount, longest, pauseDuration)
		}
	}
}

func TestForeignDatagramsAreIgnored(t *testing.T) {
	listener, sender := listenOnLoopback(t), listenOnLoopback(t)
	encode := func(runID, pathIndex uint64) []byte {
		encoded, _ := binary.Append(nil, binary.NativeEndian, datagram{runID: runID, pathIndex: pathIndex})
		return encoded
	}
	for _, encoded := range [][]byte{
		encode(7, 1), encode(8, 0), encode(7, PathCount), encode(7, 0)[:datagramSize-1], append(encode(7, 0), 0), {},
	} {
		if _, err := sender.WriteTo(encoded, listener.LocalAddr()); err != nil {
			t.Fatal(err)
		}
	}
	socket, err := detachSocket(listener.(*net.UDPConn))
	if err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(socket)
	run := &measurement{runID: 7, origin: readClock(), end: time.Second}
	if paths := run.receiveDatagrams(socket); len(paths[0]) != 0 || len(paths[1]) != 1 {
		t.Errorf("arrivals = %v, expected one on the second path", paths)
	}
}

func TestRunProcessReportsAPortInUse(t *testing.T) {
	config := Config{Start: time.Now(), End: time.Minute, ListenAddress: listenOnLoopback(t).LocalAddr().String()}
	_, err := RunProcess(t.Context(), buildCommand(t.TempDir()+"/pid"), config)
	if err == nil || !strings.Contains(err.Error(), config.ListenAddress) {
		t.Errorf("error = %v, expected one that names %s", err, config.ListenAddress)
	}
}

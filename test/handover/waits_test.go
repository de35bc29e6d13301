//go:build linux

package handover_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/hulvane/epilog/internal/base/handover"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// After the last check a voter no longer campaigns, so voters that waited there together would have no leader.
func TestVoterDoesNotWaitForRequestsAfterTheLastCheck(t *testing.T) {
	t.Parallel()
	installed := newInstallation(t)
	node := installed.startCluster(1, 0).Nodes[0]
	pipePath := filepath.Join(t.TempDir(), "pipe")
	testutil.RequireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	installed.installFile(fmt.Sprintf(
		"#!/bin/sh\ncase \"$*\" in *--check) cat '%s'; echo '%s'; exit;; esac\nexec %s \"$@\"\n",
		pipePath, handover.CheckOutput, testcluster.GetExecutable()))
	readDuringCheck := func(timeout time.Duration) (hasTimedOut bool) {
		var pipe *os.File
		testcluster.WaitUntil(t, "the check runs", func() bool {
			pipe, _ = os.OpenFile(pipePath, os.O_WRONLY|syscall.O_NONBLOCK, 0) // It fails without a reader.
			return pipe != nil
		})
		time.AfterFunc(time.Second, func() { pipe.Close() })
		startTime := time.Now()
		fetchPage(node, "/v1/kv/"+probeKey+"?min_index=1000000&timeout="+timeout.String())
		return time.Since(startTime) >= timeout
	}
	node.Signal(syscall.SIGHUP)
	if !readDuringCheck(3 * time.Second) {
		t.Error("the handover has not waited for a read that began during its first check")
	}
	if readDuringCheck(6 * time.Second) {
		t.Error("the handover has waited for a read that began during its last check")
	}
}

// slowReader reads at most 8 MiB per second, and closes started after its first MiB.
type slowReader struct {
	source   io.Reader
	readSize int
	started  chan struct{}
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	size, err := r.source.Read(buffer)
	if r.readSize < 1<<20 && r.readSize+size >= 1<<20 {
		close(r.started)
	}
	r.readSize += size
	select {
	case <-r.started:
		time.Sleep(time.Duration(size) * time.Second / (8 << 20))
	default:
	}
	return size, err
}

func TestClientsThatKeepReadingFinishLargeResponses(t *testing.T) {
	const valueSize = 14 << 20
	cluster := newInstallation(t).startCluster(1, 0)
	node := cluster.Nodes[0]
	_, err := cluster.NewClient().Put(t.Context(), "large", make([]byte, valueSize))
	testutil.RequireNoError(t, err)
	handOver(t, node) // The next one then needs no checkpoint.
	readSlowly := func(connection *rawConnection) *slowReader {
		testutil.RequireNoError(t, connection.Conn.(*net.TCPConn).SetReadBuffer(128<<10))
		return &slowReader{source: connection.Conn, started: make(chan struct{})}
	}

	relay, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer relay.Close()
	upstream, redis := connectRaw(t, "tcp", node.Etcd), connectRaw(t, "tcp", node.RESP)
	etcdReader, redisReader := readSlowly(upstream), readSlowly(redis)
	go func() {
		if accepted, err := relay.Accept(); err == nil {
			defer accepted.Close()
			relay.Close()                  // The client cannot repeat its call.
			go io.Copy(upstream, accepted) //nolint:errcheck // It ends with the test.
			_, _ = io.Copy(accepted, etcdReader)
		}
	}()
	etcd := newEtcdClient(t, &devcluster.Node{Etcd: relay.Addr().String()}, nil)
	testutil.RequireNoError(t, redis.sendText("GET large\r\n"))
	results := make(chan error, 2)
	go func() {
		_, err := etcd.Get(t.Context(), "large", clientv3.WithSerializable())
		results <- err
	}()
	go func() {
		_, err := io.CopyN(io.Discard, redisReader, valueSize)
		results <- err
	}()
	<-etcdReader.started
	<-redisReader.started
	handOver(t, node)
	for range 2 {
		if err := <-results; err != nil {
			t.Errorf("a large response has failed: %v", err)
		}
	}
}

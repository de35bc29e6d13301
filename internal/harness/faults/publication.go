package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hulvane/epilog/internal/harness/checker"
)

// publicationStep is a moment of a publication. Only bytes on links and reads define it, so the scenarios
// do not depend on how the nodes spread a large transaction.
type publicationStep string

const (
	stepUploading  publicationStep = "the command has uploaded a part"
	stepForwarding publicationStep = "the leader has received a third"
	stepEvaluating publicationStep = "the leader has received all"
	stepSpreading  publicationStep = "a site has received a quarter"
	stepSpread     publicationStep = "a site has received nearly all"
	stepCommitted  publicationStep = "the leader serves it"
)

var publicationSteps = []publicationStep{
	stepUploading, stepForwarding, stepEvaluating, stepSpreading, stepSpread, stepCommitted,
}

// publisher runs the real commands on publishedPrefix. It belongs to the scenario's goroutine.
type publisher struct {
	*run
	observer *versionObserver
	// servers store the prefix.
	servers []*node
	// current is the version that every server had last, previous the one before it, and newest the last written.
	current, previous, newest int
	// workloadBytesPerSecond is what a site receives without a publication.
	workloadBytesPerSecond float64
}

// startPublisher publishes two versions, and then observes the servers until stop is called.
func (r *run) startPublisher(edited map[string]bool) (p *publisher, stop func()) {
	p = &publisher{run: r, servers: r.listPeers(), observer: &versionObserver{versionByIndex: map[uint64]int{}}}
	watched := r.replicas[2]
	if len(r.followers) > 0 {
		p.servers, watched = append(p.servers, r.followers[:2]...), r.followers[1] // The others have a scope.
	}
	host := r.network.Host(r.replicas[1].hostIndex)
	initialCount := host.CountReceivedBytes()
	r.runLoad(warmUpDuration)
	p.workloadBytesPerSecond = float64(host.CountReceivedBytes()-initialCount) / warmUpDuration.Seconds()
	for range 2 {
		p.expectSuccess(p.startApply())
	}
	p.observer, stop = r.startVersionObserver(p.servers, watched, edited)
	return p, stop
}

// publication is one running command.
type publication struct {
	version   int
	startTime time.Time
	command   *exec.Cmd
	// isDone is closed once output and err are set.
	isDone              chan struct{}
	output, errorOutput bytes.Buffer
	err                 error
	leader, entry       *node
	// initialByteCounts holds what each node had received at the start.
	initialByteCounts map[*node]uint64
	uploadedSize      atomic.Int64
	// The upload pauses at a part of its size until resumeUpload is called, which closes isUploadResumed.
	isUploadResumed chan struct{}
	resumeUpload    func()
}

const pausedUploadSize = publishedSize / 3

func (p *publisher) startApply() *publication {
	p.newest++
	path := filepath.Join(p.Directory, fmt.Sprintf("version-%d.jsonl", p.newest%2))
	p.requireNoError(os.WriteFile(path, encodeVersion(p.newest), 0o600))
	return p.startCommand(p.newest, "apply", path)
}

func (p *publisher) startRollback() *publication {
	return p.startCommand(p.previous, "rollback", "--to", "previous")
}

// startCommand gives the command the first replica as its endpoint, and the last as its spare one.
func (p *publisher) startCommand(version int, arguments ...string) *publication {
	started := &publication{
		version: version, startTime: time.Now(), isDone: make(chan struct{}), isUploadResumed: make(chan struct{}),
		leader: p.waitForLeader(), entry: p.replicas[0], initialByteCounts: map[*node]uint64{},
	}
	started.resumeUpload = sync.OnceFunc(func() { close(started.isUploadResumed) })
	for _, n := range p.listNodes() {
		started.initialByteCounts[n] = p.network.Host(n.hostIndex).CountReceivedBytes()
	}
	ctx, cancel := context.WithCancel(p.ctx)
	p.addCleanup(func() error {
		cancel()
		return nil
	})
	endpoints := []string{p.startProxy(ctx, started, started.entry), p.startProxy(ctx, started, p.replicas[2])}
	p.logEvent("epilog %s of version %d", arguments[0], version)
	started.command = p.buildCommand(ctx, append(arguments, "--prefix", publishedPrefix, "--yes", "--json",
		"--retry-timeout", recoveryTimeout.String(), "--endpoints", strings.Join(endpoints, ","))...)
	started.command.Stdout, started.command.Stderr = &started.output, &started.errorOutput
	p.requireNoError(p.runOnHost(started.entry, started.command.Start))
	go func() {
		started.err = started.command.Wait()
		cancel()
		close(started.isDone)
	}()
	return started
}

// startProxy returns an address on the entry's host that leads to target until ctx ends. It can pause the upload.
func (p *publisher) startProxy(ctx context.Context, started *publication, target *node) (address string) {
	host, _, _ := net.SplitHostPort(started.entry.HTTP)
	var listener net.Listener
	p.requireNoError(p.runOnHost(started.entry, func() (err error) {
		listener, err = net.Listen("tcp4", host+":0")
		return err
	}))
	context.AfterFunc(ctx, func() { listener.Close() })
	dial := p.network.Host(target.hostIndex).DialContext
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer client.Close()
				if server, err := dial(ctx, "tcp4", target.HTTP); err == nil {
					defer server.Close()
					go func() {
						defer server.Close()
						started.copyUpload(ctx, server, client)
					}()
					_, _ = io.Copy(client, server) // Either side may end the connection.
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func (u *publication) copyUpload(ctx context.Context, server io.Writer, client io.Reader) {
	buffer := make([]byte, 64<<10)
	for {
		size, err := client.Read(buffer)
		if err != nil {
			return
		}
		if u.uploadedSize.Add(int64(size)) > pausedUploadSize {
			select {
			case <-u.isUploadResumed:
			case <-ctx.Done():
				return
			}
		}
		if _, err := server.Write(buffer[:size]); err != nil {
			return
		}
	}
}

func (u *publication) hasEnded() bool {
	select {
	case <-u.isDone:
		return true
	default:
		return false
	}
}

// waitForStep returns at step, as site sees it, or when the command has ended. At stepUploading the upload is paused.
func (p *publisher) waitForStep(started *publication, step publicationStep, site *node) {
	hasReceived := func(n *node, size uint64) bool {
		workloadSize := uint64(time.Since(started.startTime).Seconds() * p.workloadBytesPerSecond)
		return p.network.Host(n.hostIndex).CountReceivedBytes()-started.initialByteCounts[n] > size+workloadSize
	}
	isReached := map[publicationStep]func() bool{
		stepUploading:  func() bool { return started.uploadedSize.Load() > pausedUploadSize },
		stepForwarding: func() bool { return hasReceived(started.leader, publishedSize/3) },
		stepEvaluating: func() bool {
			return hasReceived(started.leader, max(uint64(started.uploadedSize.Load()), publishedSize))
		},
		stepSpreading: func() bool { return hasReceived(site, publishedSize/4) },
		stepSpread:    func() bool { return hasReceived(site, publishedSize) },
		stepCommitted: func() bool { return p.observer.readVersion(p.ctx, started.leader) == started.version },
	}[step]
	if step != stepUploading {
		started.resumeUpload()
	}
	for deadline := time.Now().Add(bulkTimeout); !isReached(); p.runLoad(2 * time.Millisecond) {
		if started.hasEnded() {
			p.logEvent("the command has ended before %s", step)
			return
		} else if time.Now().After(deadline) {
			p.abortRun("timeout of %s while waiting until %s", bulkTimeout, step)
		}
	}
	p.logEvent("%s", step)
}

// waitForExit returns the index that the command has printed, or 0 if it has failed.
func (p *publisher) waitForExit(started *publication) (index uint64) {
	started.resumeUpload()
	p.waitUntil(bulkTimeout, fmt.Sprint("the command of version ", started.version, " has ended"), started.hasEnded)
	if started.err != nil {
		p.logEvent("it gave %v: %.300s%.300s", started.err, &started.errorOutput, &started.output)
		return 0
	}
	var result struct{ Index uint64 }
	p.requireNoError(json.Unmarshal(started.output.Bytes(), &result))
	return result.Index
}

// expectSuccess requires the command to succeed, and the servers to get its version.
func (p *publisher) expectSuccess(started *publication) (index uint64) {
	if index = p.waitForExit(started); index == 0 {
		p.abortRun("the command of version %d gave %v: %s", started.version, started.err, &started.errorOutput)
	}
	p.expectVersion(started.version)
	// The leader uses a prefetch only while the host has idle cores, so the events tell which path a run has tested.
	p.logEvent("%s has prefetched %.1f MB since its start", p.replicas[2],
		p.getMetric(p.replicas[2], "epilog_prefetch_received_bytes_total")/1e6)
	return index
}

// expectVersion requires a random healthy server to have all keys of one of versions, and returns its items.
func (p *publisher) expectVersion(versions ...int) (items []checker.Item) {
	index := p.waitForCommit(p.findHealthyNode())
	// The observer samples the others, and `epilog verify` compares all at the end of the run.
	scanned := p.shuffleNodes(slices.DeleteFunc(slices.Clone(p.servers), func(n *node) bool { return !n.isHealthy }))
	return p.expectVersionAt(scanned[0], index, versions)
}

func (p *publisher) expectVersionAt(n *node, index uint64, versions []int) []checker.Item {
	var answer checker.Answer
	p.waitUntil(recoveryTimeout, n.Name+" serves all of "+publishedPrefix, func() bool {
		ctx, cancel := context.WithTimeout(p.ctx, recoveryTimeout)
		defer cancel()
		var err error
		answer, err = n.http.Read(ctx, checker.Query{Prefix: publishedPrefix, MinIndex: index})
		return err == nil
	})
	version := p.observer.checkItems(n, answer.Index, answer.Items, nil)
	if !slices.Contains(versions, version) {
		p.abortRun("%s has version %d at index %d, expected one of %v", n, version, answer.Index, versions)
	}
	if version != p.current {
		p.current, p.previous = version, p.current
	}
	return answer.Items
}

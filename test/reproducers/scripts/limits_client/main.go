//go:build linux

// Command limits_client holds the parts of lib/limits.py that need exact timing.
//
//	driver                         reads JSON commands from stdin, writes and samples, and prints JSON records
//	router DEVICE                  delays and drops the packets of a TUN device; reads its settings from stdin
//	starve PID STOP_MS RUN_MS SPIN stops and continues a process, and spins for SPIN percent of each stop
package main

import (
	"bufio"
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math/rand"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func main() {
	switch os.Args[1] {
	case "driver":
		runDriver()
	case "router":
		runRouter(os.Args[2])
	case "starve":
		runStarvation(parseInt(os.Args[2]), parseInt(os.Args[3]), parseInt(os.Args[4]), parseInt(os.Args[5]))
	}
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func parseInt(text string) int {
	value, _ := strconv.Atoi(text)
	return value
}

func runStarvation(pid, stopMilliseconds, runMilliseconds, spinPercent int) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
	for deadline := time.Now().Add(20 * time.Minute); len(signals) == 0 && time.Now().Before(deadline); {
		scale := 0.75 + rand.Float64()/2 // A fixed period would resonate with the node's timers.
		if syscall.Kill(pid, syscall.SIGSTOP) != nil {
			return
		}
		start, duration := time.Now(), time.Duration(scale*float64(stopMilliseconds)*1e6)
		for time.Since(start) < duration*time.Duration(spinPercent)/100 {
			continue
		}
		time.Sleep(duration - time.Since(start))
		if syscall.Kill(pid, syscall.SIGCONT) != nil {
			return
		}
		time.Sleep(time.Duration(scale * float64(runMilliseconds) * 1e6))
	}
}

// routerSettings are indexed by the third byte of the source and destination addresses.
type routerSettings struct {
	DelayMilliseconds [][]int     `json:"delays"`
	Loss              [][]float64 `json:"losses"`
}

type delayedPacket struct {
	data  []byte
	dueAt time.Time
}

func runRouter(device string) {
	var settings atomic.Pointer[routerSettings]
	for range 3 {
		descriptor, err := syscall.Open("/dev/net/tun", syscall.O_RDWR, 0)
		requireSuccess(err)
		request, err := unix.NewIfreq(device)
		requireSuccess(err)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
		requireSuccess(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
		go forwardPackets(descriptor, &settings)
	}
	for decoder := json.NewDecoder(os.Stdin); ; {
		next := new(routerSettings)
		if decoder.Decode(next) != nil {
			return
		}
		settings.Store(next)
	}
}

func forwardPackets(descriptor int, settings *atomic.Pointer[routerSettings]) {
	queues, buffer := map[int]chan delayedPacket{}, make([]byte, 2048)
	for {
		size, err := syscall.Read(descriptor, buffer)
		current := settings.Load()
		if err != nil || size < 20 || buffer[0]>>4 != 4 || current == nil {
			continue
		}
		source, destination := int(buffer[14]), int(buffer[18])
		if max(source, destination) >= len(current.Loss) || rand.Float64() < current.Loss[source][destination] {
			continue
		}
		delay := current.DelayMilliseconds[source][destination]
		if queues[delay] == nil {
			queue := make(chan delayedPacket, 1<<16)
			queues[delay] = queue
			go func() {
				for packet := range queue {
					if wait := time.Until(packet.dueAt); wait > 0 {
						time.Sleep(max(wait, time.Millisecond))
					}
					_, _ = syscall.Write(descriptor, packet.data) // A failed write is a lost packet.
				}
			}()
		}
		dueAt := time.Now().Add(time.Duration(delay) * time.Millisecond)
		queues[delay] <- delayedPacket{bytes.Clone(buffer[:size]), dueAt}
	}
}

// driverCommand starts a sampler if Kind is "sample", and replaces the load called Name if it is "load".
type driverCommand struct {
	Kind, Name, Token, Prefix string
	// Namespaces are the paths of the network namespaces in which a node listens on 127.0.0.1:7100.
	Namespaces                             []string
	ChangesPerSecond, BatchSize, ValueSize int
	KeyCount                               int
	IsRandom                               bool
	// A load with a ClientCount is a closed loop of that many clients, which get Path.
	Path        string
	ClientCount int
}

var (
	outputMutex  sync.Mutex
	output       = bufio.NewWriter(os.Stdout)
	commitsMutex sync.Mutex
	commits      []commit
)

type commit struct {
	index          int64
	acknowledgedAt time.Time
}

func printRecord(fields ...any) {
	outputMutex.Lock()
	defer outputMutex.Unlock()
	requireSuccess(json.NewEncoder(output).Encode(fields))
}

func convertToSeconds(instant time.Time) float64 { return float64(instant.UnixMicro()) / 1e6 }

func createClient(namespace string, timeout time.Duration) *http.Client {
	return &http.Client{Timeout: timeout, Transport: &http.Transport{
		MaxIdleConnsPerHost: 2000, IdleConnTimeout: 5 * time.Second,
		DialContext: func(_ context.Context, network, address string) (connection net.Conn, err error) {
			done := make(chan struct{})
			go func() {
				defer close(done)
				runtime.LockOSThread() // The thread ends with the goroutine.
				file, openErr := os.Open(namespace)
				if err = openErr; err == nil {
					defer file.Close()
					requireSuccess(unix.Setns(int(file.Fd()), unix.CLONE_NEWNET))
					connection, err = net.DialTimeout(network, address, timeout)
				}
			}()
			<-done
			return connection, err
		}}}
}

func sendRequest(client *http.Client, token, method, path string, body []byte) (int, http.Header, []byte) {
	request, _ := http.NewRequest(method, "http://127.0.0.1:7100"+path, bytes.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if err != nil {
		return 0, http.Header{}, nil
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, response.Header, content
}

func runDriver() {
	go func() {
		for {
			start := time.Now()
			time.Sleep(50 * time.Millisecond)
			if stall := time.Since(start) - 50*time.Millisecond; stall > 100*time.Millisecond {
				printRecord("stall", "", convertToSeconds(start), stall.Seconds())
			}
			outputMutex.Lock()
			output.Flush()
			outputMutex.Unlock()
		}
	}()
	cancels := map[string]context.CancelFunc{}
	for decoder := json.NewDecoder(os.Stdin); ; {
		var command driverCommand
		if decoder.Decode(&command) != nil {
			return
		}
		if command.Kind == "sample" {
			go sampleNode(command)
			continue
		}
		if cancel := cancels[command.Name]; cancel != nil {
			cancel()
		}
		ctx, cancel := context.WithCancel(context.Background())
		if cancels[command.Name] = cancel; command.ChangesPerSecond > 0 {
			go generateLoad(ctx, command)
		} else if command.ClientCount > 0 {
			go generateFlood(ctx, command)
		}
	}
}

// sampleNode prints the lag of each read: how long the oldest commit that it lacked had been acknowledged
// when it was sent.
func sampleNode(command driverCommand) {
	client := createClient(command.Namespaces[0], 30*time.Second)
	for ; ; time.Sleep(100 * time.Millisecond) {
		start := time.Now()
		status, header, _ := sendRequest(client, command.Token, "GET", "/v1/kv/"+command.Prefix+"absent", nil)
		index, _ := strconv.ParseInt(header.Get("Epilog-Index"), 10, 64)
		staleness, err := strconv.ParseFloat(header.Get("Epilog-Staleness-Ms"), 64)
		if err != nil {
			staleness = -1000
		}
		lag := 0.0
		commitsMutex.Lock()
		next := sort.Search(len(commits), func(i int) bool { return commits[i].index > index })
		if next < len(commits) {
			lag = max(0, start.Sub(commits[next].acknowledgedAt).Seconds())
		}
		commitsMutex.Unlock()
		printRecord("sample", command.Name, convertToSeconds(start), status, index, staleness/1000, lag,
			time.Since(start).Seconds())
	}
}

func generateValue(size int, isRandom bool) string {
	if isRandom {
		value := make([]byte, size)
		cryptorand.Read(value)
		return `"value_base64":"` + base64.StdEncoding.EncodeToString(value) + `"`
	}
	var text strings.Builder
	for text.Len() < size {
		fmt.Fprintf(&text, `{"address":"10.%d.%d.%d","port":443,"weight":%d,"health_check":"/healthz","action":"forward","token":"%016x%016x%08x"},`,
			rand.Intn(256), rand.Intn(256), rand.Intn(256), rand.Intn(100), rand.Uint64(), rand.Uint64(), rand.Uint32())
	}
	encoded, _ := json.Marshal(text.String()[:size])
	return `"value":` + string(encoded)
}

// generateLoad is an open loop. It retries nothing, and uses the next node after an error other than 429.
func generateLoad(ctx context.Context, command driverCommand) {
	var clients []*http.Client
	for _, namespace := range command.Namespaces {
		clients = append(clients, createClient(namespace, 8*time.Second))
	}
	var clientIndex, inFlightCount atomic.Int64
	interval := time.Duration(float64(time.Second) * float64(command.BatchSize) / float64(command.ChangesPerSecond))
	for due := time.Now(); ctx.Err() == nil; due = due.Add(interval) {
		time.Sleep(time.Until(due))
		if time.Since(due) > 100*time.Millisecond {
			due = time.Now()
		}
		if inFlightCount.Load() > 1500 {
			printRecord("write", command.Name, convertToSeconds(due), -1, 0, command.BatchSize, "unsent")
			continue
		}
		inFlightCount.Add(1)
		go func() {
			defer inFlightCount.Add(-1)
			operations, firstKey := make([]string, command.BatchSize), rand.Intn(command.KeyCount)
			for i := range operations {
				operations[i] = fmt.Sprintf(`{"op":"put","key":"%s%08d",%s}`, command.Prefix, (firstKey+i*7919)%command.KeyCount,
					generateValue(command.ValueSize, command.IsRandom))
			}
			start, used := time.Now(), clientIndex.Load()
			client := clients[int(used)%len(clients)]
			status, _, content := sendRequest(client, command.Token, "POST", "/v1/txn?timeout=5s",
				[]byte(`{"ops":[`+strings.Join(operations, ",")+`]}`))
			var result struct {
				Index json.Number
				Code  string
				Error struct{ Code string }
			}
			_ = json.Unmarshal(content, &result) // A connection error has no body.
			if index, _ := result.Index.Int64(); status == 200 {
				commitsMutex.Lock()
				if len(commits) == 0 || commits[len(commits)-1].index < index {
					commits = append(commits, commit{index, time.Now()})
				}
				commitsMutex.Unlock()
			} else if status != 429 {
				clientIndex.CompareAndSwap(used, used+1)
			}
			printRecord("write", command.Name, convertToSeconds(start), status, time.Since(start).Seconds(),
				command.BatchSize, result.Code+result.Error.Code)
		}()
	}
}

// generateFlood prints the number of responses with each outcome twice a second.
func generateFlood(ctx context.Context, command driverCommand) {
	var mutex sync.Mutex
	counts := map[string]int{}
	countOutcome := func(outcome string) {
		mutex.Lock()
		defer mutex.Unlock()
		counts[outcome]++
	}
	clients := make([]*http.Client, len(command.Namespaces))
	for i, namespace := range command.Namespaces {
		clients[i] = createClient(namespace, 30*time.Second)
		defer clients[i].CloseIdleConnections()
	}
	for i := range command.ClientCount {
		go func() {
			client := clients[i%len(clients)]
			for ctx.Err() == nil {
				request, _ := http.NewRequest("GET", "http://127.0.0.1:7100"+command.Path, nil)
				request.Header.Set("Authorization", "Bearer "+command.Token)
				countOutcome(drainResponse(client.Do(request)))
			}
		}()
	}
	for ctx.Err() == nil {
		time.Sleep(500 * time.Millisecond)
		mutex.Lock()
		for outcome, count := range counts {
			printRecord("flood", command.Name, convertToSeconds(time.Now()), outcome, count)
		}
		clear(counts)
		mutex.Unlock()
	}
}

func drainResponse(response *http.Response, err error) string {
	if err != nil {
		time.Sleep(50 * time.Millisecond)
		return "connection error"
	}
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return "truncated"
	}
	return strconv.Itoa(response.StatusCode)
}

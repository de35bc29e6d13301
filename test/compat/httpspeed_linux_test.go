package compat

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	serverCore     = flag.String("server-core", "0", "BenchmarkReadsOnOneCore: the core of the servers")
	serverBinaries = flag.String("server-binaries", "", "BenchmarkReadsOnOneCore: other epilog binaries, with commas")
	readCases      = flag.String("read-cases", "get,token-get,authorize,redis", "BenchmarkReadsOnOneCore: the cases")
	readRounds     = flag.Int("read-rounds", 3, "BenchmarkReadsOnOneCore: how often to measure each case")
)

const (
	speedKeyCount, speedConnectionCount = 500_000, 64
	speedDuration                       = 3 * time.Second
)

// formatBlockedAddress returns an address that is blocked if row is below speedKeyCount.
func formatBlockedAddress(row uint64) string {
	return fmt.Sprintf("10.%d.%d.%d", row>>15, row>>7&255, row&127*2)
}

func formatBlockReason(row uint64) string {
	return fmt.Sprintf(`{"reason":"credential stuffing","source":"detector-%d","ticket":%d,"action":"deny"}`, row%97, row)
}

// readCase sends the request for row, and checks the answer.
type readCase func(connection *bufio.ReadWriter, row uint64) error

func readOverRedis(connection *bufio.ReadWriter, row uint64) error {
	key, expected := "block/"+formatBlockedAddress(row), formatBlockReason(row)
	fmt.Fprintf(connection, "*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n", len(key), key)
	connection.Flush()
	return readExpected(connection, fmt.Sprintf("$%d\r\n%s\r\n", len(expected), expected))
}

func readExpected(reader io.Reader, expected string) error {
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(reader, actual); err != nil || string(actual) != expected {
		return fmt.Errorf("answer is %q, expected %q: %w", actual, expected, err)
	}
	return nil
}

// readOverHTTP parses less than net/http, so that the client needs fewer cores than the server has.
func readOverHTTP(connection *bufio.ReadWriter, target, fields, expectedStatus, expectedBody string) error {
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: 127.0.0.1:7100\r\nUser-Agent: proxy\r\n%s\r\n", target, fields)
	connection.Flush()
	err := readExpected(connection, "HTTP/1.1 "+expectedStatus)
	for line := []byte(nil); err == nil && !bytes.Equal(line, []byte("\r\n")); {
		line, err = connection.ReadSlice('\n')
	}
	if err != nil {
		return err
	}
	return readExpected(connection, expectedBody)
}

// BenchmarkReadsOnOneCore compares a follower with Valkey, alternately, on persistent connections without
// pipelining and with skewed keys. Run it with -benchtime=1x, under a taskset that excludes -server-core.
func BenchmarkReadsOnOneCore(b *testing.B) {
	requireProgram(b, "valkey-server")
	cluster := testcluster.Start(b, 1, 0)
	valkeyAddress, valkeyPID := startLoadedValkey(b)
	var bulk client.Txn
	for row := range uint64(speedKeyCount) {
		bulk.Ops = append(bulk.Ops, client.Op{
			Kind: client.OpPut, Key: "block/" + formatBlockedAddress(row), Value: []byte(formatBlockReason(row)),
		})
	}
	_, err := cluster.NewClient().Txn(b.Context(), bulk)
	testutil.RequireNoError(b, err)
	get := func(fields string) readCase {
		return func(connection *bufio.ReadWriter, row uint64) error {
			return readOverHTTP(connection, "/v1/kv/block/"+formatBlockedAddress(row), fields, "200",
				formatBlockReason(row))
		}
	}
	cases := map[string]readCase{
		"get": get(""), "token-get": get("Authorization: Bearer " + cluster.AdminToken + "\r\n"),
		"redis": readOverRedis,
		"authorize": func(connection *bufio.ReadWriter, row uint64) error {
			expectedStatus := "403"
			if row%10 != 0 { // Most clients are not blocked.
				row, expectedStatus = row+speedKeyCount, "200"
			}
			return readOverHTTP(connection, "/v1/authorize?deny=block/&header=X-Real-Ip",
				"X-Real-IP: "+formatBlockedAddress(row)+"\r\n", expectedStatus, "")
		},
	}
	var measurements []func()
	valkeyCost := 0.0
	for i, binary := range strings.Split(testcluster.GetExecutable()+","+*serverBinaries, ",") {
		if binary == "" {
			continue
		}
		node := cluster.NewFollower(fmt.Sprint("server-", i), cluster.AdminToken, cluster.Nodes[0].HTTP)
		node.Command = append([]string{"taskset", "-c", *serverCore, binary}, node.Command[1:]...)
		testcluster.StartNodes(b, node)
		for name := range strings.SplitSeq(*readCases, ",") {
			address := node.HTTP
			if name == "redis" {
				address = node.RESP
			}
			measurements = append(measurements, func() {
				cost, report := measureReads(b, address, node.PID, cases[name])
				fmt.Printf("binary %d %-10s %s, %.2f of Valkey\n", i, name, report, valkeyCost/cost)
			})
		}
	}
	time.Sleep(15 * time.Second) // The followers write a checkpoint of the keys.
	for range *readRounds {
		var report string
		valkeyCost, report = measureReads(b, valkeyAddress, valkeyPID, readOverRedis)
		fmt.Printf("Valkey              %s\n", report)
		for _, measure := range measurements {
			measure()
		}
	}
}

func startLoadedValkey(b *testing.B) (address string, pid int) {
	port := testcluster.ReservePorts(b)
	server := exec.CommandContext(b.Context(), "taskset", "-c", *serverCore, "valkey-server", "--bind", "127.0.0.1",
		"--port", strconv.Itoa(port), "--save", "")
	testutil.RequireNoError(b, server.Start())
	b.Cleanup(func() { _ = server.Wait() }) // The context has killed it.
	var socket net.Conn
	testcluster.WaitUntil(b, "Valkey listens", func() bool {
		socket, _ = net.Dial("tcp", testcluster.FormatAddress(port))
		return socket != nil
	})
	defer socket.Close()
	var commands bytes.Buffer
	for row := range uint64(speedKeyCount) {
		fmt.Fprintf(&commands, "SET block/%s '%s'\r\n", formatBlockedAddress(row), formatBlockReason(row))
	}
	go func() { _, _ = commands.WriteTo(socket) }() // After a failure the replies are missing.
	testutil.RequireNoError(b, readExpected(socket, strings.Repeat("+OK\r\n", speedKeyCount)))
	return testcluster.FormatAddress(port), server.Process.Pid
}

// measureReads returns the processor time that the process pid takes for each read, in microseconds.
func measureReads(b *testing.B, address string, pid int, read readCase) (cost float64, report string) {
	readProcessorTime := func() float64 {
		process, err := procfs.NewProc(pid)
		testutil.RequireNoError(b, err)
		stat, err := process.Stat()
		testutil.RequireNoError(b, err)
		return stat.CPUTime()
	}
	var count, slowCount atomic.Int64
	var clients sync.WaitGroup
	before, deadline := readProcessorTime(), time.Now().Add(speedDuration)
	for range speedConnectionCount {
		socket, err := net.Dial("tcp", address)
		testutil.RequireNoError(b, err)
		clients.Go(func() {
			defer socket.Close()
			connection := bufio.NewReadWriter(bufio.NewReader(socket), bufio.NewWriter(socket))
			rows := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 10, speedKeyCount-1)
			for start := time.Now(); start.Before(deadline); count.Add(1) {
				if err := read(connection, rows.Uint64()*7919%speedKeyCount); err != nil {
					b.Error(err)
					return
				}
				end := time.Now()
				if end.Sub(start) > 5*time.Millisecond {
					slowCount.Add(1)
				}
				start = end
			}
		})
	}
	clients.Wait()
	total := float64(count.Load())
	cost = (readProcessorTime() - before) * 1e6 / total
	return cost, fmt.Sprintf("%6.0f reads/s, %5.1f µs each, %5.2f%% over 5 ms", total/speedDuration.Seconds(), cost,
		100*float64(slowCount.Load())/total)
}

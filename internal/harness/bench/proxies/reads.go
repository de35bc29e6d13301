package proxies

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/harness/bench/host"
)

// wrkScript asks for 65,536 random addresses in turn, in the header and in the path that its argument, a Lua
// expression, builds from address or stored_address. About 1% are in the blocklist.
const wrkScript = `local requests, position, stored = {}, 0, {}
function init()
    for line in io.lines("addresses") do stored[#stored + 1] = line end
    for index = 1, 65536 do
        local address = string.format("%%d.%%d.%%d.%%d", math.random(223), math.random(0, 255), math.random(0, 255),
            math.random(0, 255))
        local stored_address = stored[math.random(#stored)]
        requests[index] = wrk.format("GET", %s, { Subject = address })
    end
end
function request()
    position = position %% #requests + 1
    return requests[position]
end
function done(summary, latency)
    local errors = summary.errors
    print("result", summary.requests, summary.duration, latency.max, errors.status,
        errors.connect + errors.read + errors.write + errors.timeout)
end
`

// maxRefusedFraction is well above the share of random addresses that the blocklist covers. wrk counts every status
// from 400, so a higher share means that requests fail.
const maxRefusedFraction = 0.2

const connectionCount = "48"

type wrkResult struct {
	requestCount float64
	rate         float64
	maxLatency   time.Duration
}

// runWrk loads server for LoadDuration. pathExpression is the argument of wrkScript.
func (b *benchmark) runWrk(ctx context.Context, server, pathExpression string) (wrkResult, error) {
	if err := b.writeFile("wrk.lua", wrkScript, pathExpression); err != nil {
		return wrkResult{}, err
	}
	output, err := b.runLoadProgram(ctx, "wrk", "--threads", "3", "--connections", connectionCount,
		"--duration", fmt.Sprint(int(b.LoadDuration.Seconds())), "--script", "wrk.lua", "http://"+server)
	if err != nil {
		return wrkResult{}, err
	}
	var requestCount, microseconds, maxMicroseconds, refusedCount, failedCount float64
	_, result, _ := strings.Cut(string(output), "result")
	_, err = fmt.Sscan(result, &requestCount, &microseconds, &maxMicroseconds, &refusedCount, &failedCount)
	if err != nil || failedCount > 0 || refusedCount >= maxRefusedFraction*requestCount {
		return wrkResult{}, fmt.Errorf("requests to %s have failed:\n%s", server, output)
	}
	maxLatency := time.Duration(maxMicroseconds) * time.Microsecond
	return wrkResult{requestCount, requestCount / microseconds * 1e6, maxLatency}, nil
}

func (b *benchmark) runLoadProgram(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "taskset", append([]string{"-c", b.loadCores}, arguments...)...)
	command.Dir = b.directory
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("run %s: %w", arguments[0], err)
	}
	return output, nil
}

// measureReads compares the replica with Valkey, each on one core, without pipelining. It divides by the CPU time of
// the server, because the two load generators differ in whether they keep that core busy.
func (b *benchmark) measureReads(ctx context.Context) error {
	b.replica.Stop()
	b.replica.Command = slices.Concat([]string{"taskset", "-c", b.serverCore}, b.replica.Command)
	if err := b.replica.Start(); err != nil {
		return err
	} else if err := b.replica.WaitReady(ctx); err != nil {
		return err
	}
	valkey := b.formatProxyAddress(5)
	_, port, _ := net.SplitHostPort(valkey)
	valkeyPID, stop, err := b.startProgram("taskset", "-c", b.serverCore, "valkey-server", "--bind", "127.0.0.1",
		"--port", port, "--save", "")
	if err != nil {
		return err
	}
	defer stop()
	if _, err := waitUntil(ctx, "Valkey listens", func() bool {
		connection, err := net.Dial("tcp", valkey)
		return err == nil && connection.Close() == nil
	}); err != nil {
		return err
	}
	// Three times as many random writes as keys store 95% of them.
	if err := b.runValkeyBenchmark(ctx, port, 3*b.Entries, "-t", "set", "-P", "64"); err != nil {
		return err
	}

	defer b.startChanges(ctx)()
	for range roundCount {
		requestCount, initialCPUTime := 100_000*b.LoadDuration.Seconds(), host.ReadCPUTime(valkeyPID)
		if err := b.runValkeyBenchmark(ctx, port, int(requestCount), "-t", "get"); err != nil {
			return err
		}
		valkeyRate := requestCount / (host.ReadCPUTime(valkeyPID) - initialCPUTime).Seconds()
		b.recordValue("reads: Valkey's GET", "requests per CPU second", valkeyRate)
		for _, read := range []struct{ name, pathExpression string }{
			{"HTTP get", `"/v1/kv/block/" .. stored_address`},
			{"/v1/authorize", `"/v1/authorize?deny=block/&address=" .. address`},
		} {
			initialCPUTime := host.ReadCPUTime(b.replica.PID)
			result, err := b.runWrk(ctx, b.replica.HTTP, read.pathExpression)
			if err != nil {
				return err
			}
			cpuTime := host.ReadCPUTime(b.replica.PID) - initialCPUTime
			b.recordValue("reads: "+read.name, "of that", result.requestCount/cpuTime.Seconds()/valkeyRate)
		}
	}
	return nil
}

func (b *benchmark) runValkeyBenchmark(ctx context.Context, port string, requestCount int, arguments ...string) error {
	_, err := b.runLoadProgram(ctx, append([]string{
		"valkey-benchmark", "-p", port, "-q", "-c", connectionCount, "--threads", "3", "-d", "11",
		"-r", strconv.Itoa(b.Entries), "-n", strconv.Itoa(requestCount),
	}, arguments...)...)
	return err
}

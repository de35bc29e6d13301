package compat

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

func TestRedisExamples(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	voter, replica := cluster.Nodes[0].RESP, cluster.Nodes[1].RESP
	const matches = "1) \"shop.test/api/\"\n2) \"green\"\n1) \"203.0.113.0/24\"\n2) \"scraper\"\n(integer) 2\n"
	for _, test := range []struct {
		program           string
		command, expected []string
	}{
		{
			"valkey-cli", []string{getExamplePath("valkey-cli/run.sh")},
			[]string{`4) "green"`, matches, "epilog_ready:1"},
		},
		{
			"valkey-cli", []string{getExamplePath("valkey-cli/run.sh"), "-3"},
			[]string{`2# "shop.test/api/" => "green"`, matches, "epilog_ready:1"},
		},
		{
			"go", []string{"go", "run", "./examples/go-redis", "-writer", voter, "-reader", replica},
			[]string{"map[name:green weight:100]"},
		},
	} {
		t.Run(test.program, func(t *testing.T) {
			requireProgram(t, test.program)
			command := exec.CommandContext(t.Context(), test.command[0], test.command[1:]...)
			command.Dir, command.Env = repositoryRoot,
				append(os.Environ(), "REPLICA_RESP="+replica, "EPILOG_TOKEN="+cluster.AdminToken)
			output, err := command.CombinedOutput()
			for _, expected := range test.expected {
				if err != nil || !strings.Contains(string(output), expected) ||
					strings.Contains(string(output), "(error)") {
					t.Fatalf("error = %v, expected none and the text %q in:\n%s", err, expected, output)
				}
			}
		})
	}
}

func TestGoRedisReadsItsOwnWritesOverAUnixSocket(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), testcluster.Start(t, 1, 1)
	directory, err := os.MkdirTemp("", "resp") // A path under t.TempDir can be too long for a socket.
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(directory)
	replica, socketPath := cluster.Nodes[1], filepath.Join(directory, "resp.sock")
	replica.Command = append(replica.Command, "--resp-socket", socketPath)
	for _, protocol := range []int{2, 3} {
		replica.Kill() // The second start finds the socket file of the first.
		if err := errors.Join(replica.Start(), replica.WaitReady(ctx)); err != nil {
			t.Fatal(err)
		}
		// go-redis sends pipelines and single commands on different connections.
		client := redis.NewClient(&redis.Options{
			Addr: socketPath, Password: cluster.AdminToken, Protocol: protocol, ReadTimeout: testcluster.Timeout,
		})
		defer client.Close()
		const roundCount, keysPerRound = 25, 100
		for round := range roundCount {
			transaction, value := client.TxPipeline(), fmt.Sprint(protocol, round)
			for i := range keysPerRound {
				transaction.Set(ctx, fmt.Sprint("p/", round, "/", i), value, 0)
			}
			_, err := transaction.Exec(ctx)
			if actual := client.Get(ctx, fmt.Sprint("p/", round, "/0")); err != nil || actual.Val() != value {
				t.Fatalf("%v after a write with error %v, expected %q", actual, err, value)
			}
		}
		keys := slices.Collect(client.Scan(ctx, 0, "p/*", 10).Iterator().Vals(ctx))
		if count, err := client.Del(ctx, append(keys, "absent")...).Result(); count != roundCount*keysPerRound {
			t.Fatalf("DEL of the scanned keys = %d, %v, expected %d", count, err, roundCount*keysPerRound)
		}
		if err := client.Get(ctx, keys[0]).Err(); !errors.Is(err, redis.Nil) {
			t.Fatalf("GET of a deleted key failed with %v, expected redis.Nil", err)
		}
	}
}

func TestGoRedisDoesNotRepeatAPipelineWhoseReadFails(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	client := redis.NewClient(&redis.Options{
		Addr: replica.RESP, Password: cluster.AdminToken, ReadTimeout: testcluster.Timeout,
	})
	defer client.Close()
	replica.Stop()
	replica.Command = append(replica.Command, "--max-staleness", "1ns")
	testutil.RequireNoError(t, replica.Start())
	testcluster.WaitUntil(t, "the replica forwards writes and refuses reads as too stale", func() bool {
		return client.Set(ctx, "a", "1", 0).Err() == nil &&
			strings.Contains(fmt.Sprint(client.Get(ctx, "a").Err()), "too_stale")
	})
	pipeline := client.Pipeline()
	read, write := pipeline.Get(ctx, "a"), pipeline.SetNX(ctx, "block/192.0.2.1", "1", 0)
	_, _ = pipeline.Exec(ctx) // Each command holds its own error.
	if read.Err() == nil || !write.Val() {
		t.Errorf("replies = %v and %v, expected an error and true", read, write)
	}
}

func TestGoRedisWritesALargePipelineBeforeItReads(t *testing.T) {
	t.Parallel()
	const commandCount = 300_000
	ctx, cluster, text := t.Context(), testcluster.Start(t, 1, 0), strings.Repeat("a", 100)
	client := redis.NewClient(&redis.Options{
		Addr: cluster.Nodes[0].RESP, Password: cluster.AdminToken, MaxRetries: -1,
		ReadTimeout: testcluster.Timeout, WriteTimeout: testcluster.Timeout,
	})
	defer client.Close()
	testutil.RequireNoError(t, client.Set(ctx, text, text, 0).Err())
	pipeline := client.Pipeline()
	var last *redis.StringCmd
	for range commandCount {
		last = pipeline.Get(ctx, text)
	}
	if _, err := pipeline.Exec(ctx); err != nil || last.Val() != text {
		t.Errorf("last reply = %v, error = %v, expected the value", last, err)
	}
}

package ownership

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/test/testcluster"
)

// response is what a command told its user.
type response struct {
	exitCode      int
	PrintedIndex  uint64 `json:"index"`
	PreviousIndex uint64 `json:"previous_index"`
	RestoredIndex uint64 `json:"restored_index"`
	counts
	// isCommitted is meaningful only for an apply or a rollback.
	isCommitted bool
	output      string
}

// execution is a finished command.
type execution struct {
	*command
	response
	startTime, endTime time.Time
	// startIndex was committed before the command started. Nothing after endIndex was when it ended.
	startIndex, endIndex uint64
	// mayBeRetried is set if a leader was killed during the command, or it was slow enough for an attempt to time out.
	mayBeRetried bool
	// histories were read after the command, and before endIndex.
	histories []storedHistory
}

// storedHistory is what the cluster says about the versions of a prefix.
type storedHistory struct {
	prefix string
	client.RuleSet
	// previousIndex is the target of `rollback --to previous` at RuleSet.Index or later, or 0 if there is none.
	previousIndex uint64
}

// driver runs commands against a cluster, and records them. It is safe for concurrent use.
type driver struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	client     *client.Client
	executable string

	// killEventCount is incremented before and after each kill.
	killEventCount atomic.Int64

	mutex      sync.Mutex
	lastID     int
	executions []*execution
	// endIndexes holds the endIndex of each execution, by root.
	endIndexes map[string][]uint64
}

func newDriver(t *testing.T, cluster *testcluster.Cluster, executable string) *driver {
	connection, err := client.New(client.Config{
		Endpoints: cluster.ListEndpoints(), Token: cluster.AdminToken, RetryTimeout: testcluster.Timeout,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(connection.Close)
	return &driver{
		t: t, cluster: cluster, client: connection, executable: executable, endIndexes: map[string][]uint64{},
	}
}

// fetchIndex returns an index that covers every commit acknowledged so far.
func (d *driver) fetchIndex(ctx context.Context) (uint64, error) {
	page, err := d.client.Read(ctx, []string{"absent"}, client.WithLinearizable())
	return page.Index, err
}

// executeCommand gives c an ID, runs it and records it. An error means that the run cannot continue.
func (d *driver) executeCommand(ctx context.Context, c *command) (result *execution, err error) {
	result = &execution{command: c, startTime: time.Now()}
	if result.startIndex, err = d.fetchIndex(ctx); err != nil {
		return nil, fmt.Errorf("read the index before %s: %w", c, err)
	}
	d.prepareCommand(c, result.startIndex)
	killEventCount := d.killEventCount.Load()
	sentAt := time.Now()
	if c.UsesHTTP {
		result.response, err = d.sendRequest(ctx, c)
	} else {
		result.response, err = d.runProcess(ctx, c)
	}
	isSlow := time.Since(sentAt) > time.Second
	if err == nil && c.Prefix != "" && result.exitCode == 0 {
		result.histories, err = d.fetchHistories(ctx, c.Prefix, getRoot(c.Prefix)+subprefixes[c.ID%len(subprefixes)])
	}
	if err == nil {
		result.endIndex, err = d.fetchIndex(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("run %s: %w", c, err)
	}
	result.endTime = time.Now()
	wasLeaderKilled := killEventCount%2 == 1 || d.killEventCount.Load() != killEventCount
	result.mayBeRetried = wasLeaderKilled || isSlow
	d.mutex.Lock()
	defer d.mutex.Unlock()
	root := getRoot(c.getSubject())
	d.executions, d.endIndexes[root] = append(d.executions, result), append(d.endIndexes[root], result.endIndex)
	return result, nil
}

func (d *driver) fetchHistories(ctx context.Context, prefixes ...string) (histories []storedHistory, err error) {
	for _, prefix := range slices.Compact(prefixes) {
		description, err := d.client.GetRuleSet(ctx, prefix)
		if err != nil {
			return nil, fmt.Errorf("read the rule set %q: %w", prefix, err)
		}
		minIndex := client.WithMinIndex(description.Index)
		preview, err := d.client.PreviewRollback(ctx, prefix, targetPrevious, false, minIndex)
		if err != nil && exitCodes[string(client.CodeOf(err))] != exitNotFound {
			return nil, fmt.Errorf("preview a rollback of %q: %w", prefix, err)
		}
		histories = append(histories, storedHistory{prefix, description, preview.Rollback.RestoredIndex})
	}
	return histories, nil
}

// prepareCommand sets the fields of c that depend on the commands before it.
func (d *driver) prepareCommand(c *command, startIndex uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastID++
	c.ID = d.lastID
	if c.Value.isExpiring() {
		c.Value.Writer = c.ID
	}
	for key, entry := range c.Input {
		if entry.isExpiring() {
			entry.Writer = c.ID
			c.Input[key] = entry
		}
	}
	if c.IndexAge != 0 {
		c.Index = startIndex
		if indexes := takeLast(d.endIndexes[getRoot(c.Prefix)], c.IndexAge); len(indexes) > 0 {
			c.Index = indexes[0]
		}
	}
}

func (d *driver) runProcess(ctx context.Context, c *command) (response, error) {
	arguments := append(c.listArguments(), "--json", "--retry-timeout", testcluster.Timeout.String())
	if c.Kind != kindDiff {
		arguments = append(arguments, "-m", c.getMessage())
	}
	process := exec.CommandContext(ctx, d.executable, arguments...)
	var standardError strings.Builder
	process.Dir, process.Env = d.cluster.WorkingDirectory, d.cluster.Environment
	process.Stdin, process.Stderr = strings.NewReader(c.formatStandardInput()), &standardError
	output, err := process.Output()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited {
		return response{}, err
	}
	result := response{exitCode: process.ProcessState.ExitCode(), output: standardError.String()}
	if result.exitCode == 0 {
		err := json.Unmarshal(output, &result)
		result.isCommitted = result.PrintedIndex > result.PreviousIndex
		return result, err
	}
	return result, ctx.Err()
}

// exitCodes translates the error codes of docs/reference/api.md to the exit codes of docs/reference/cli.md.
var exitCodes = map[string]int{
	"invalid_request": exitInvalid, "not_found": exitNotFound, "compacted": exitNotFound,
	"condition_failed": exitConditionFailed, "guard_failed": exitRefused, "no_quorum": exitUnavailable,
	"outcome_unknown": exitOutcomeUnknown,
}

func (d *driver) sendRequest(ctx context.Context, c *command) (result response, err error) {
	if request := *c.buildTransaction(); request.RuleSet == nil {
		result.PrintedIndex, err = d.client.Txn(ctx, request)
	} else {
		var published client.PublishResult
		published, err = d.client.PublishRuleSet(ctx, request)
		result.PrintedIndex, result.RestoredIndex = published.Index, published.RestoredIndex
		result.isCommitted = published.Committed
		summary, _ := json.Marshal(published.Summary) // It has only numbers.
		_ = json.Unmarshal(summary, &result.counts)
	}
	if err != nil {
		return response{exitCode: cmp.Or(exitCodes[string(client.CodeOf(err))], 1), output: err.Error()}, ctx.Err()
	}
	return result, nil
}

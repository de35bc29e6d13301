// Package archivetest holds the drill that test/operations runs on a directory, and test/compat on an S3 server.
package archivetest

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/bundle"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/internal/cli/restore"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/chunk"
	"github.com/hulvane/epilog/test/testcluster"
)

// Drill is a cluster with an archiver.
type Drill struct {
	*testcluster.Cluster
	t                               *testing.T
	location, token, metricsAddress string
}

// Start returns a Drill of voterCount voters and one replica. Its commands get the additional environment.
func Start(t *testing.T, voterCount int, location string, environment ...string) *Drill {
	d := &Drill{Cluster: testcluster.Start(t, voterCount, 1), t: t, location: location}
	d.Environment = append(d.Environment, environment...)
	d.metricsAddress = testcluster.FormatAddress(testcluster.ReservePorts(t))
	d.token = strings.TrimSpace(d.RequireSuccess("token", "create", "archiver", "--backup"))
	return d
}

// StartArchiver starts `epilog archive` with the token that may only take backups.
func (d *Drill) StartArchiver(flags ...string) *testcluster.Process {
	process := d.StartCommand("", append([]string{
		"archive", "--output", d.location, "--token", d.token, "--metrics", d.metricsAddress,
		"--segment-interval", "50ms", "--retry-timeout", "500ms",
	}, flags...)...)
	d.t.Cleanup(func() {
		if result := process.Kill(); d.t.Failed() {
			d.t.Logf("output of the archiver:\n%s", result.Stderr)
		}
	})
	return process
}

// FetchMetrics returns "" while the archiver does not answer.
func (d *Drill) FetchMetrics() string {
	response, err := testutil.HTTPClient.Get("http://" + d.metricsAddress + "/metrics")
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	return string(page)
}

// ReadMetric returns the gauge epilog_archive_NAME, or -1.
func (d *Drill) ReadMetric(name string) float64 {
	match := regexp.MustCompile(`(?m)^epilog_archive_` + name + ` (.*)$`).FindStringSubmatch(d.FetchMetrics())
	if match == nil {
		return -1
	}
	value, _ := strconv.ParseFloat(match[1], 64)
	return value
}

// WaitForArchive waits until the archive has index, and a checkpoint from after checkpointTime.
func (d *Drill) WaitForArchive(index string, checkpointTime time.Time) {
	d.t.Helper()
	expected, _ := strconv.ParseFloat(index, 64)
	testcluster.WaitUntil(d.t, "the archive has a checkpoint and index "+index, func() bool {
		return d.ReadMetric("index") >= expected &&
			d.ReadMetric("checkpoint_timestamp_seconds") > float64(checkpointTime.UnixMilli())/1000
	})
}

// RequireHistory compares the changes of key, oldest first, with "AUTHOR [OVERLAY] ACTION [VALUE]" for each.
func (d *Drill) RequireHistory(key string, expected ...string) {
	d.t.Helper()
	var changes []struct{ Author, Overlay, Action, Value string }
	output := d.RequireSuccess("history", key, "--archive", d.location, "--since", "7d", "--values", "--json")
	testutil.RequireNoError(d.t, json.Unmarshal([]byte(output), &changes))
	var actual []string
	for _, c := range slices.Backward(changes) {
		actual = append(actual, strings.Join(strings.Fields(fmt.Sprintln(c.Author, c.Overlay, c.Action, c.Value)), " "))
	}
	if !slices.Equal(actual, expected) {
		d.t.Errorf("the history of %s is %.100q, expected %.100q", key, actual, expected)
	}
}

// readBackup returns the header of a backup and each of its items, with all their attributes.
func (d *Drill) readBackup(name string) (header backup.Header, items []string) {
	file, err := os.Open(filepath.Join(d.WorkingDirectory, name))
	testutil.RequireNoError(d.t, err)
	defer file.Close()
	summary, err := store.ReadBackup(file, func(space kv.Space, record *chunk.Record) error {
		item := record.BuildItem(nil)
		items = append(items, fmt.Sprintf("%d %q %d %d %d %v %q", space, item.Key, item.CreateIndex, item.ModIndex,
			item.Version, item.GetAttributes(), record.Value.Decode()))
		return nil
	})
	testutil.RequireNoError(d.t, err)
	return summary.Header, items
}

func (d *Drill) createPlan(name, target string, flags ...string) (plan restore.Plan) {
	d.t.Helper()
	output := d.RequireSuccess(append([]string{
		"restore", "plan", "--archive", d.location, "--at", target, "--output", name + ".json", "--json",
	}, flags...)...)
	testutil.RequireNoError(d.t, json.Unmarshal([]byte(output), &plan))
	return plan
}

// commitEachKindOfChange returns the index of an apply that is staged, and a value of it that spans several blocks.
func (d *Drill) commitEachKindOfChange() (stagedIndex, largeValue string) {
	random, site := rand.New(rand.NewPCG(1, 0)), "site="+d.Nodes[len(d.Nodes)-1].Name
	largeValue = strings.Map(func(rune) rune { return 'a' + random.Int32N(26) }, strings.Repeat(" ", 700<<10))
	rules := map[string]string{"a": "1", "b": "1"}
	apply := func() string {
		content, _ := json.Marshal(rules)
		return d.RequireCommit("apply", "--prefix", "routes/", d.WriteFile("routes.json", string(content)))
	}
	firstVersion := apply()
	rules = map[string]string{"a": "2", "large": largeValue}
	for i := range 5000 {
		rules[fmt.Sprint("many/", i)] = fmt.Sprint(random.Uint64())
	}
	stagedIndex = apply()
	d.RequireSuccess("rollback", "--prefix", "routes/", "--to", firstVersion, "--yes")
	d.StartRollout("routes/", site, map[string]string{"routes/a": "canary", "routes/b": "1"}).Change("abort")
	d.PutOverrides(site, map[string]string{"routes/b": "local"})
	d.StartRollout("routes/", site, map[string]string{"routes/a": "1", "routes/b": "1", "routes/c": "in progress"})
	d.RequireCommit("put", "block/short", "spam", "--ttl", "1s")
	d.RequireCommit("put", "block/long", "spam", "--ttl", "1h")
	d.RequireCommit("put", "temporary/a", "1")
	d.RequireSuccess("del", "--prefix", "temporary/", "--yes")
	d.RequireSuccess("freeze", "--prefix", "frozen/")
	testcluster.WaitUntil(d.t, "block/short has expired", func() bool {
		return d.RunCommand("get", "block/short", "--linearizable").ExitCode != 0
	})
	return stagedIndex, largeValue
}

// Run archives through the death of the archiver and of its node. It then loses every node, restores the cluster
// to a chosen second, and archives the new history.
func (d *Drill) Run() {
	t, voters, startTime := d.t, d.Nodes[:len(d.Nodes)-1], time.Now()
	archiver := d.StartArchiver()
	d.WaitForArchive(d.RequireCommit("put", "key", "before the crash"), startTime)
	archiver.Kill()
	d.RequireCommit("put", "key", "while no archiver runs")
	d.StartArchiver()
	d.WaitForArchive(d.RequireCommit("put", "key", "after the restart"), startTime)
	voters[0].Kill()
	d.WaitForArchive(d.RequireCommit("put", "key", "after the failover"), startTime)
	testcluster.StartNodes(t, voters[0])
	stagedIndex, largeValue := d.commitEachKindOfChange()
	d.RequireSuccess("token", "create", "leaked", "--write", "routes/")

	lastIndex := d.RequireCommit("put", "key", "at the chosen second")
	d.RequireSuccess("backup", "--output", "expected.backup", "--min-index", lastIndex)
	expectedExport := d.RequireSuccess("export", "--min-index", lastIndex, "--as-site=-")
	expectedStaged := d.RequireSuccess("export", "--index", stagedIndex, "--endpoints", voters[1].HTTP)
	header, expectedItems := d.readBackup("expected.backup")
	chosenSecond := header.Time.Truncate(time.Second).Add(time.Second)
	testcluster.WaitUntil(t, "the cluster's time has passed the chosen second", func() bool {
		return d.ReadMetric("log_timestamp_seconds") > float64(chosenSecond.Unix())
	})
	d.RequireSuccess("token", "revoke", "leaked")
	d.WaitForArchive(d.RequireCommit("put", "key", "damage"), startTime)

	for _, node := range d.Nodes {
		node.Kill()
		testutil.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	d.RequireHistory("routes/a", "admin put 1", "admin put 2", "admin put 1", "admin rollout put canary",
		"admin rollout abort")
	d.RequireHistory("routes/b", "admin put 1", "admin delete", "admin put 1", "admin override put local")
	d.RequireHistory("routes/large", "admin put "+largeValue, "admin delete")
	d.RequireHistory("block/short", "admin put spam", "(expiry) delete")
	d.RequireHistory("temporary/a", "admin put 1", "admin delete range")
	d.RequireHistory("never")
	table := d.RequireSuccess("history", "routes/large", "--archive", d.location, "--values")
	if !regexp.MustCompile(`^INDEX .* VALUE\n.* delete .* -\n.* put .*  [a-z]+\n$`).MatchString(table) ||
		!strings.HasSuffix(table, " "+largeValue+"\n") {
		t.Errorf("the table is %.400q, expected a deletion, and a put with its value", table)
	}

	d.createPlan("exact", header.Time.Add(time.Nanosecond).Format(time.RFC3339Nano), "--trust-backup")
	if actual, items := d.readBackup("exact.backup"); actual != header || !slices.Equal(items, expectedItems) {
		t.Errorf("the archive's state is %+v with %.200q, expected %+v with %.200q", actual, items, header,
			expectedItems)
	}
	if plan := d.createPlan("staged", stagedIndex); int(plan.Backup.KeyCount) != strings.Count(expectedStaged, "\n") {
		t.Errorf("the state at index %s has %d keys", stagedIndex, plan.Backup.KeyCount)
	}
	d.RequireExit(3, "the last state before it is index", "restore", "plan", "--archive", d.location, "--at",
		time.Now().Add(time.Hour).Format(time.RFC3339), "--output", "future.json")
	plan := d.createPlan("plan", chosenSecond.Format(time.RFC3339))
	if plan.Backup.Index != header.Index || !slices.Equal(plan.RevokedTokens, []string{"leaked"}) {
		t.Fatalf("the plan has index %d and revokes %q, expected %d and the token that was revoked later",
			plan.Backup.Index, plan.RevokedTokens, header.Index)
	}
	restoreTime := time.Now()
	var restores []*testcluster.Process // Each waits some seconds for an answer of the lost nodes.
	for _, voter := range voters {
		config := filepath.Join(bundle.BuildPath(devcluster.BuildDeploymentPath(d.Directory), voter.Name),
			bundle.ConfigFile)
		restores = append(restores, d.StartCommand("", "restore", "plan.backup", "--plan", "plan.json", "--config",
			config, "--data-dir", voter.DataDirectory, "--yes"))
	}
	for _, process := range restores {
		if result := process.Wait(); result.ExitCode != 0 {
			t.Fatalf("the restore ends with %+v", result)
		}
	}
	testcluster.StartNodes(t, d.Nodes...)
	for _, node := range d.Nodes {
		actual := d.RequireSuccess("export", "--endpoints", node.HTTP, "--as-site=-", "--min-index",
			fmt.Sprint(plan.FirstIndex))
		if actual != expectedExport {
			t.Errorf("%s has %.2000s, expected %.2000s", node.Name, actual, expectedExport)
		}
	}

	lastIndex = d.RequireCommit("put", "key", "after the restore")
	d.WaitForArchive(lastIndex, restoreTime)
	d.RequireHistory("key", "admin put before the crash", "admin put while no archiver runs",
		"admin put after the restart", "admin put after the failover", "admin put at the chosen second",
		"admin put damage", "admin put after the restore")
	d.RequireExit(0, "The cluster was restored", "history", "key", "--archive", d.location)
	if plan := d.createPlan("latest", "latest"); fmt.Sprint(plan.Backup.Index) != lastIndex {
		t.Errorf("the latest state has index %d, expected %s", plan.Backup.Index, lastIndex)
	}
	if gapTime := d.ReadMetric("gap_timestamp_seconds"); gapTime != 0 {
		t.Errorf("the archiver reports a gap at %v", gapTime)
	}
}

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/hulvane/epilog/test/upgrade/fixture"
)

// keptVersionCount is the least number of versions that every release keeps.
const keptVersionCount = 20

func recordQueries(c *cluster) {
	c.writeInput("other.jsonl", `{"key":"other","value":"1"}`+"\n")
	c.recordQuery("list", "")
	for _, records := range []string{"token", "guard", "freeze"} {
		c.recordQuery(records, "list")
	}
	c.recordQuery("history", "marks")
	for _, prefix := range ruleSetPrefixes {
		recordRuleSet(c, prefix)
	}
	if c.isAtLeast(fixture.Release2d8a7d4) {
		for _, feed := range transactionFeeds {
			c.recordQuery("rollback", "--prefix", feed.prefix, "--to", "previous", "--dry-run")
		}
		recordExpiryDelays(c)
	}
}

// recordQuery runs a command with --json.
func (c *cluster) recordQuery(arguments ...string) {
	arguments = append(arguments, "--json")
	stdout, _, exitCode := c.runCommand(arguments...)
	output, err := fixture.SplitJSON(stdout)
	requireNoError(err)
	c.record.Queries = append(c.record.Queries, fixture.Query{Arguments: arguments, ExitCode: exitCode, Output: output})
}

func recordRuleSet(c *cluster, prefix string) {
	history := []string{"history", "--prefix", prefix, "--limit", fmt.Sprint(keptVersionCount)}
	if c.isAtLeast(fixture.ReleaseCa4a3d0) {
		history = []string{"history", "--prefix", prefix, "--limit", "100", "--applied"}
	}
	c.recordQuery(history...)
	var versions []struct {
		Index json.Number
		Tag   string
	}
	c.decodeOutput(&versions, history...)
	var targets []string
	for _, version := range versions {
		if c.isAtLeast(fixture.Release2d8a7d4) {
			c.recordQuery("export", prefix, "--index", version.Index.String())
		} else { // Before it, only a rollback read a version that had left the log.
			targets = append(targets, version.Index.String())
		}
		if version.Tag != "" {
			targets = append(targets, version.Tag)
		}
	}
	if c.isAtLeast(fixture.ReleaseCa4a3d0) {
		targets = append(targets, "previous")
	}
	for _, target := range targets {
		c.recordQuery("rollback", "--prefix", prefix, "--to", target, "--dry-run")
	}
	// An input that has none of the stored keys deletes exactly those of the rule set, so it shows each owner.
	c.recordQuery("diff", "--prefix", prefix, "other.jsonl", "--keys", "relative")
	// Before 2d8a7d4 an expires_at was sent as a ttl, so the stored deadline differs a little from that of the file.
	name := formatInputName(prefix)
	hasExactDeadlines := c.isAtLeast(fixture.Release2d8a7d4) || !strings.Contains(c.record.Inputs[name], "expires_at")
	if c.record.Inputs[name] != "" && hasExactDeadlines {
		c.recordQuery("diff", "--prefix", prefix, name)
	}
}

// recordExpiryDelays compares the lifetime that the Redis protocol reports for each key with its expires_at.
func recordExpiryDelays(c *cluster) {
	connection, err := net.Dial("tcp", c.voter.RESP)
	requireNoError(err)
	defer connection.Close()
	reader := bufio.NewReader(connection)
	c.record.ExpiryDelays = map[string]time.Duration{}
	isListing := func(query fixture.Query) bool { return query.Arguments[0] == "list" }
	for _, encoded := range c.record.Queries[slices.IndexFunc(c.record.Queries, isListing)].Output {
		var item struct {
			Key       string    `json:"key"`
			ExpiresAt time.Time `json:"expires_at"`
		}
		requireNoError(json.Unmarshal(encoded, &item))
		if item.ExpiresAt.IsZero() {
			continue
		}
		_, err := fmt.Fprintf(connection, "*2\r\n$4\r\nPTTL\r\n$%d\r\n%s\r\n", len(item.Key), item.Key)
		requireNoError(err)
		var milliseconds int64
		_, err = fmt.Fscanf(reader, ":%d\r\n", &milliseconds)
		requireNoError(err)
		c.record.ExpiryDelays[item.Key] = time.Duration(milliseconds)*time.Millisecond - time.Until(item.ExpiresAt)
	}
	// The keys since the last restart have no delay, so theirs is the offset of the cluster's clock.
	clockOffset := slices.Min(slices.Collect(maps.Values(c.record.ExpiryDelays)))
	for key := range c.record.ExpiryDelays {
		c.record.ExpiryDelays[key] -= clockOffset
	}
}

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/hulvane/epilog/test/upgrade/fixture"
)

const (
	// No deadline passes before 2076.
	longTTL, lateDeadline = "438000h", "2080-01-01T00:00:00Z"
	// A short retention makes the voter write checkpoints and trim its log.
	shortRetention, longRetention = time.Second, time.Hour
)

// ruleSetPrefixes lists the marked prefixes of the final state.
var ruleSetPrefixes = []string{
	"routes/", "feed/", "block/", "team/", "team/eu/", "team/us/", "deleted/", "recreated/", "reverted/",
}

// commitHistory leaves its first parts in a checkpoint, and its last in the log. An outage separates them,
// so the keys of the three parts have different delays. The name of an expiring key says who wrote it.
func commitHistory(c *cluster) {
	c.start(shortRetention)
	commitRecords(c)
	commitRoutes(c)
	c.apply("feed/", buildFeed("good"), "--tag", "good")
	c.commit("put", "feed/temporary-1", "1", "--ttl", longTTL)
	c.commit("put", "unmarked/temporary-1", "1", "--ttl", longTTL)
	commitNestedRuleSets(c)
	blockIndex := commitBlocklist(c)

	c.restartAfterOutage(2*time.Second, shortRetention)
	c.commit("put", "feed/temporary-2", "1", "--ttl", longTTL)
	c.apply("feed/", buildFeed("bad"), "--tag", "bad")
	c.commit("rollback", "--prefix", "block/", "--to", blockIndex, "--yes")
	time.Sleep(4 * shortRetention)

	c.restartAfterOutage(3*time.Second, longRetention)
	c.apply("feed/", buildFeed("bad")) // Two repeats, which only renew.
	c.apply("feed/", buildFeed("bad"))
	c.commit("put", "feed/temporary-3", "1", "--ttl", longTTL)
	c.apply("block/", buildBlocklist("3"))
	c.commit("put", "block/temporary-3", "1", "--ttl", longTTL)
	c.commit("put", "block/added", "1")
	commitDeletions(c)
	commitRollbacks(c)
	if c.isAtLeast(fixture.Release2d8a7d4) {
		commitTransactionFeeds(c)
	}
}

func commitRecords(c *cluster) {
	for _, name := range []string{"bot", "revoked"} {
		var token struct{ Secret string }
		c.decodeOutput(&token, "token", "create", name, "--write", "bot/")
		c.record.Secrets[name] = token.Secret
	}
	revocation := []string{"token", "revoke", "revoked"}
	if c.isAtLeast(fixture.ReleaseCa4a3d0) {
		revocation = append(revocation, "--yes")
	}
	c.requireSuccess(revocation...)
	c.requireSuccess("guard", "set", "--prefix", "routes/", "--no-empty-values")
	if c.isAtLeast(fixture.Release40c47cac) { // Format 3 records which names are Redis sets.
		var token struct{ Secret string }
		c.decodeOutput(&token, "token", "create", "redis", "--admin")
		connection := redis.NewClient(&redis.Options{Addr: c.voter.RESP, Password: token.Secret})
		requireNoError(errors.Join(connection.SAdd(context.Background(), "frozen", "key").Err(), connection.Close()))
	}
	c.commit("put", "frozen/key", "1")
	c.requireSuccess("freeze", "--prefix", "frozen/", "--reason", "incident")
	for version := range 3 {
		c.commit("put", "unmarked/permanent", strconv.Itoa(version))
	}
}

// commitRoutes applies more versions than are kept, with tags and edits between them.
func commitRoutes(c *cluster) {
	var entries []entry
	for version := 1; version <= 24; version++ {
		entries = []entry{
			{Key: "api", Value: fmt.Sprintf("pool-%d", version)},
			{Key: "static", Value: "cdn"},
			{Key: fmt.Sprintf("canary-%d", version%3), Value: "1"},
		}
		var flags []string
		if version%10 == 0 {
			flags = []string{"--tag", fmt.Sprintf("v%d", version)}
		}
		c.apply("routes/", entries, flags...)
		if version%7 == 0 {
			c.commit("put", "routes/api", "edited")
			c.commit("del", "routes/static")
		}
	}
	c.apply("routes/", entries, "--tag", "repeated")
	c.commit("put", "routes/api", "edited")
	c.commit("put", "routes/added", "1")
}

func buildFeed(value string) []entry {
	return []entry{
		{Key: "published-ttl", Value: value, TTL: longTTL},
		{Key: "published-" + value, Value: "1", TTL: longTTL},
		{Key: "published-deadline", Value: value, ExpiresAt: lateDeadline},
		// No apply after the first writes this key, so its owner is an earlier publication.
		{Key: "published-unchanged", Value: "1", ExpiresAt: lateDeadline},
	}
}

func buildBlocklist(value string) []entry {
	return []entry{
		{Key: "permanent", Value: value},
		{Key: "published-ttl", Value: value, TTL: longTTL},
		{Key: "published-deadline", Value: value, ExpiresAt: lateDeadline},
	}
}

// commitBlocklist prunes a temporary key, and returns an index at which it existed. A rollback to
// that index puts the key in the same transaction as the rule set's own entries.
func commitBlocklist(c *cluster) (index string) {
	c.apply("block/", buildBlocklist("1"), "--tag", "first")
	c.commit("put", "block/temporary-lifted", "1", "--ttl", longTTL)
	c.commit("del", "block/temporary-lifted")
	index = c.commit("put", "block/temporary-restored", "1", "--ttl", longTTL)
	c.apply("block/", buildBlocklist("2"), "--prune")
	return index
}

// commitNestedRuleSets splits two rule sets from team/. team/us/ is only marked, so it inherits its entries.
func commitNestedRuleSets(c *cluster) {
	buildTeam := func(value string) []entry {
		return []entry{{Key: "permanent", Value: value}, {Key: "published-ttl", Value: value, TTL: longTTL}}
	}
	c.apply("team/", buildTeam("1"), "--tag", "alone")
	c.apply("team/", append(buildTeam("2"),
		entry{Key: "eu/published-inherited", Value: "1", ExpiresAt: lateDeadline},
		entry{Key: "us/published-inherited", Value: "1", TTL: longTTL},
	), "--tag", "whole")
	c.requireSuccess("history", "mark", "--prefix", "team/us/")
	c.commit("put", "team/us/temporary-1", "1", "--ttl", longTTL)
	c.apply("team/eu/", buildTeam("1"), "--tag", "first")
	c.commit("put", "team/eu/temporary-1", "1", "--ttl", longTTL)
	c.apply("team/eu/", buildTeam("2"))
	if c.isAtLeast(fixture.ReleaseCa4a3d0) { // In b42310f it would delete the nested keys.
		c.apply("team/", buildTeam("3"))
	}
}

// commitDeletions removes temporary keys that a rollback puts back, unless they were lifted since.
func commitDeletions(c *cluster) {
	for _, prefix := range []string{"deleted/", "recreated/"} {
		c.apply(prefix, buildBlocklist("1"), "--tag", "first")
		c.commit("put", prefix+"added", "1")
		c.commit("put", prefix+"temporary-1", "1", "--ttl", longTTL)
		c.commit("put", prefix+"temporary-lifted", "1", "--ttl", longTTL)
		c.commit("del", "--prefix", prefix, "--yes")
	}
	c.apply("recreated/", buildBlocklist("2"))
	c.commit("put", "recreated/temporary-lifted", "2", "--ttl", longTTL)
	c.commit("del", "recreated/temporary-lifted")
}

// commitRollbacks ends in a rollback, after which `previous` is the version before the restored one.
func commitRollbacks(c *cluster) {
	c.apply("reverted/", buildBlocklist("1"))
	index := c.apply("reverted/", buildBlocklist("2"))
	c.apply("reverted/", buildBlocklist("3"))
	c.commit("rollback", "--prefix", "reverted/", "--to", index, "--yes")
}

// transactionFeeds lists, by prefix, the keys of each version that a program wrote with keep_versions. Such a
// version records no input, and these differ in no value. The key "short" expires before the fixture is written.
var transactionFeeds = []struct {
	prefix   string
	versions [][]string
}{
	{"grown/", [][]string{{"1"}, {"1", "2"}}},
	{"shrunk/", [][]string{{"1", "2"}, {"1"}}},
	{"renewed/", [][]string{{"1"}, {"2", "short"}, {"2", "short"}}},
}

func commitTransactionFeeds(c *cluster) {
	const shortTTL = time.Second
	for _, feed := range transactionFeeds {
		for _, names := range feed.versions {
			ops := []map[string]string{{"op": "replace_prefix", "key": feed.prefix}}
			for _, name := range names {
				key := feed.prefix + "published-" + name
				put := map[string]string{"op": "put", "key": key, "value": "1", "ttl": longTTL}
				if name == "short" {
					put["ttl"] = shortTTL.String()
				}
				ops = append(ops, put)
			}
			encoded, err := json.Marshal(map[string]any{"keep_versions": feed.prefix, "ops": ops})
			requireNoError(err)
			c.writeInput("txn.json", string(encoded))
			c.commit("txn", "txn.json")
		}
	}
	time.Sleep(2 * shortTTL)
}

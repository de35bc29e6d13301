package follower_test

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/cli/devcluster"
	"github.com/hulvane/epilog/test/testcluster"
)

// comparedRedisWrites has every write command, on keys that exist and keys that do not. @ is replaced by a prefix.
var comparedRedisWrites = []string{
	"SET @a 1", "SET @a 2 NX", "SET @a 3 XX", "SET @absent 3 XX", "SETNX @b 1", "SETNX @b 2", "SETEX @c 1000 1",
	"PSETEX @d 1000000 1", "MSET @e 1 @f 2", "EXPIRE @a 1000", "EXPIRE @a 5000 GT", "EXPIRE @a 10 GT", "EXPIRE @a 9 NX",
	"PEXPIRE @absent 1000", "PERSIST @a", "PERSIST @a", "EXPIRE @f 0", "DEL @e", "DEL @e", "UNLINK @b @c @absent",
	"SADD @set x", "SADD @set x y z", "DEL @set", "EXPIRE @set 10", "SREM @set x absent", "SREM @set y",
	"DEL @set/z @set", "HSET @hash f 1", "HSET @hash f 2 g 3", "HMSET @hash h 4", "HSETNX @hash h 5", "HDEL @hash f i",
	"SET @hash/ 1 NX", "SET @hash 1 NX", "SET @hash 1 XX", "SADD @hash-2 x", "SREM @hash-2 x", "SETNX @hash-2 1",
	"MULTI", "SET @m 1", "DEL @m @d", "HSET @hash g 4 j 5", "EXEC",
}

// sendRedisWrites returns the replies of node to writes, which it sends one by one or as a pipeline.
func sendRedisWrites(
	t *testing.T, node *devcluster.Node, token, prefix string, isPipelined bool, writes ...string,
) (replies []string) {
	connection, err := net.Dial("tcp", node.RESP)
	testutil.RequireNoError(t, err)
	defer connection.Close()
	commands := slices.Concat([]string{"AUTH " + token}, writes, []string{"QUIT"})
	if isPipelined {
		commands = []string{strings.Join(commands, "\r\n")}
	}
	lines := bufio.NewScanner(connection)
	for i, command := range commands {
		fmt.Fprint(connection, strings.ReplaceAll(command, "@", prefix), "\r\n")
		for hasNext := true; hasNext && lines.Scan(); hasNext = i == len(commands)-1 {
			replies = append(replies, strings.ReplaceAll(lines.Text(), prefix, "@"))
		}
	}
	return replies
}

func TestFollowersAnswerEveryRedisWriteAsAReplicaDoes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 1)
	replica := cluster.Nodes[1]
	writer := createToken(cluster, "writer", "--write", "in/", "--write", "out/")
	scoped := startScopedFollower(t, cluster, replica.HTTP, "in/")
	leaf := cluster.NewFollower("leaf", createToken(cluster, "leaf", "--join", "shop"), scoped.HTTP)
	testcluster.StartNodes(t, leaf)
	for _, isPipelined := range []bool{false, true} {
		var expected []string
		for _, node := range []*devcluster.Node{replica, scoped, leaf} {
			for _, root := range []string{"in/", "out/"} {
				prefix := fmt.Sprintf("%s%s-%t/", root, node.Name, isPipelined)
				replies := sendRedisWrites(t, node, writer, prefix, isPipelined, comparedRedisWrites...)
				listing := strings.ReplaceAll(cluster.RequireSuccess("export", "--prefix", prefix), prefix, "@")
				if replies = append(replies, listing); expected == nil {
					expected = replies
				} else if !slices.Equal(replies, expected) {
					t.Errorf("replies and state under %s = %q, expected %q", prefix, replies, expected)
				}
			}
		}
	}
	// The upstream applies the client's rights, not the follower's.
	replies := sendRedisWrites(t, scoped, writer, "forbidden/", false, comparedRedisWrites...)
	if slices.Contains(replies, ":0") || slices.Contains(replies, ":1") {
		t.Errorf("replies under a forbidden prefix = %q, expected errors", replies)
	}
}

func TestScopedFollowerWritesMembersOutsideItsScopeAsAReplicaDoes(t *testing.T) {
	t.Parallel()
	cluster, _, upstream := startRuleSet(t)
	cluster.RequireSuccess("apply", "--prefix", "block/", cluster.WriteFile("old.txt", "a\nb\nc\n"))
	cluster.RequireSuccess("apply", "--prefix", "block/", cluster.WriteFile("new.txt", "c\nstaged\n"), "--yes",
		"--only", "ring=canary")
	// The token may write a member of quota, but not the type of quota.
	writer := createToken(cluster, "writer", "--read", "in/", "--write", "block/", "--write", "quota/acme")
	scoped := startScopedFollower(t, cluster, upstream.HTTP, "in/")
	replies := slices.Concat(
		sendRedisWrites(t, scoped, writer, "block", false, "SADD @ a", "SREM @ staged", "HSET quota acme 1")[1:4],
		sendRedisWrites(t, scoped, writer, "block", true, "SADD @ b c", "SADD quota acme-2")[1:3])
	if expected := []string{":0", ":0", ":1", ":0", ":1"}; !slices.Equal(replies, expected) {
		t.Errorf("replies = %q, expected %q", replies, expected)
	}
	cluster.RequireSuccess("rollout", "finish", "--prefix", "block/")
	for _, key := range []string{"block/a", "block/b"} {
		cluster.RequireSuccess("get", key, "--linearizable")
	}
}

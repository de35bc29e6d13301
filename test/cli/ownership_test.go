package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestExpiringKeysDoNotDiluteAGuard(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--max-delete-percent", "25", "--max-add-percent", "25",
		"--max-change-percent", "25")
	cluster.RequireSuccess("import", "--prefix", "b/", "--ttl", "1h", writeBlocklist(cluster, "attack.txt", 0, 100))
	const rules = "key,value,ttl\na,1,\nb,1,\nc,1,1h\nd,1,1h\n"
	cluster.RequireSuccess("apply", "--prefix", "b/", cluster.WriteFile("rules.csv", rules))
	for expected, content := range map[string]string{
		"deletes 2 keys where 4 exist":               "key,value,ttl\na,1,\nc,1,1h\n",
		"adds 2 keys where 4 exist":                  rules + "e,1,\nf,1,1h\n",
		"changes the values of 2 keys where 4 exist": "key,value,ttl\na,2,\nb,1,\nc,2,1h\nd,1,1h\n",
	} {
		cluster.RequireExit(6, expected, "apply", "--prefix", "b/", cluster.WriteFile("bad.csv", content))
	}
	cluster.RequireSuccess("import", "--prefix", "b/", "--ttl", "1h", writeBlocklist(cluster, "more.txt", 100, 126))
	cluster.RequireExit(6, "deletes 126 keys where 130 exist", "del", "--prefix", "b/10.", "--yes")
}

func TestRollbackDoesNotOwnTheExpiringKeysThatItRestores(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for prefix, deleteKeys := range map[string]func(prefix string){
		"pruned/":  func(prefix string) { applyText(cluster, prefix, "a: 1\nb: 1\nc: 1\nd: 1\ne: 1\n", "--prune") },
		"deleted/": func(prefix string) { cluster.RequireSuccess("del", "--prefix", prefix, "--yes") },
	} {
		cluster.RequireSuccess("put", prefix+"ban", "1", "--ttl", "1h")
		cluster.RequireSuccess("put", prefix+"lifted", "1", "--ttl", "1h")
		goodIndex := cluster.RequireCommit("apply", "--prefix", prefix,
			cluster.WriteFile("good.csv", "key,value,ttl\na,1,\nb,1,\nc,1,\nd,1,\nown,1,1h\n"))
		cluster.RequireSuccess("del", prefix+"lifted")
		deleteKeys(prefix)
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", "previous")
		requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d=1 own=1")
		for _, value := range []string{"2", "3"} {
			applyText(cluster, prefix, "a: 1\nb: 1\nc: 1\nd: "+value)
			requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d="+value)
		}
		cluster.RequireSuccess("rollback", "--prefix", prefix, "--to", goodIndex)
		requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d=1 lifted=1 own=1")
		applyText(cluster, prefix, "a: 1\nb: 1\nc: 1\nd: 1\n")
		requireKeys(t, cluster, prefix, "a=1 b=1 ban=1 c=1 d=1 lifted=1")
	}
}

package cli_test

import (
	"testing"

	"github.com/hulvane/epilog/test/testcluster"
)

func TestZeroTTLStoresNoPermanentKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	path := cluster.WriteFile("keys.yaml", "a: 1")
	for _, command := range [][]string{{"put", "r/a", "1"}, {"import", path}, {"apply", "--prefix", "r/", path}} {
		cluster.RequireExit(2, "not a positive duration", append(command, "--ttl", "0s")...)
	}
	requireEqual(t, "keys", cluster.RequireSuccess("export"), "")
}

func TestDeleteRemovesBothSpellingsOfAnAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	cluster.RequireSuccess("guard", "set", "--prefix", "b/", "--network-keys")
	for _, key := range []string{"b/192.0.2.7/32", "b/2001:db8::1", "b/10.0.0.1/32", "c/192.0.2.7/32"} {
		cluster.RequireSuccess("put", key, "1")
	}
	for _, key := range []string{"b/192.0.2.7", "b/2001:DB8::1/128", "c/192.0.2.7"} {
		cluster.RequireSuccess("del", key)
	}
	cluster.RequireSuccess("del", "b/10.0.0.1", "--exact-keys")
	requireEqual(t, "keys", cluster.RequireSuccess("export"),
		`{"key":"b/10.0.0.1/32","value":"1"}`+"\n"+`{"key":"c/192.0.2.7/32","value":"1"}`+"\n")
}

package cli_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hulvane/epilog/client"
	"github.com/hulvane/epilog/internal/cli"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/test/testcluster"
)

var (
	keyPrefixes = []string{"", "block/", "cms/blocks/", "deny:", "ip-allowlist/v4/", "/", "a//", "a/../", "-", "./"}
	// keySpellings has in each row the spellings that a conversion would merge.
	keySpellings = [][]string{
		{"ads.example", "Ads.Example", "ads.example.", ".ads.example", "*.ads.example", "||ads.example^",
			"ads[.]example", "https://ads.example/a?b#c", "ads.example:80"},
		{"footer.md", "Footer.md", "footer.md ", "footer.md\n", "footer.md\u200b", "footer%2Emd", "\ufefffooter.md"},
		{"b\u00fccher.de", "bu\u0308cher.de", "xn--bcher-kva.de", "b\xfccher.de", "b\ufffdcher.de"},
		{"10.1.2.0/24", "10.1.2.3/24", "10.1.2.*", "10.1.2.x", "10.1.2.0-10.1.2.255", "10.1.2.0/255.255.255.0"},
		{"1.2.3.4", "001.002.003.004", "::ffff:1.2.3.4", "1.2.3.4/32", "\uff11.2.3.4", "1.2.3.4\r"},
		{"2001:db8::1", "2001:DB8::1", "2001:db8::0001", "[2001:db8::1]", "2001:db8::1%eth0"},
	}
)

// generateKeys returns the spellings of one name under one prefix, and some with a random byte inserted.
func generateKeys(random *rand.Rand, row int) (keys []string) {
	prefix := keyPrefixes[random.IntN(len(keyPrefixes))]
	for _, name := range keySpellings[row] {
		keys = append(keys, prefix+name)
	}
	for range 3 {
		key := keys[random.IntN(len(keys))]
		offset := random.IntN(len(key) + 1)
		keys = append(keys, key[:offset]+string([]byte{byte(random.Uint32())})+key[offset:])
	}
	return keys
}

// keyModel runs commands in this process, and holds the keys that they must have stored.
type keyModel struct {
	t          *testing.T
	cluster    *testcluster.Cluster
	connection *client.Client
	expected   map[string]string
}

func (m *keyModel) runCommand(input, command string, arguments ...string) (exitCode int, stdout, stderr string) {
	var output, messages strings.Builder
	arguments = append([]string{command, "--endpoints", m.cluster.Nodes[0].HTTP, "--token", m.cluster.AdminToken},
		arguments...)
	exitCode = cli.Run(m.t.Context(), arguments, strings.NewReader(input), &output, &messages)
	return exitCode, output.String(), messages.String()
}

// recordPut accepts a refusal only of a key that may be a misspelled network.
func (m *keyModel) recordPut(key, value string, exitCode int, stderr string) {
	if exitCode == 0 {
		m.expected[key] = value
	} else if exitCode != 2 || !strings.Contains(stderr, "ends in an address or network") {
		m.t.Fatalf("write of %q exited with %d: %s", key, exitCode, stderr)
	}
}

func (m *keyModel) runRandomStep(random *rand.Rand, key, value string) {
	storedValue, isStored := m.expected[key]
	switch random.IntN(6) {
	case 0:
		exitCode, _, stderr := m.runCommand("", "put", "--", key, value)
		m.recordPut(key, value, exitCode, stderr)
	case 1:
		record := apitypes.Marshal(client.Item{Key: key, Value: []byte(value)})
		exitCode, _, stderr := m.runCommand(string(record), "import")
		m.recordPut(key, value, exitCode, stderr)
	case 2, 3:
		exitCode, _, stderr := m.runCommand("", "put", "--exact-keys", "--if-mod-index=0", "--", key, value)
		requireEqual(m.t, fmt.Sprintf("conflict of %q", key), exitCode == 4, isStored)
		if !isStored {
			m.recordPut(key, value, exitCode, stderr)
		}
	case 4:
		exitCode, _, _ := m.runCommand("", "del", "--", key)
		requireEqual(m.t, fmt.Sprintf("exit code of del %q", key), exitCode, 0)
		delete(m.expected, key)
	default:
		exitCode, stdout, _ := m.runCommand("", "get", "--linearizable", "--", key)
		requireEqual(m.t, fmt.Sprintf("value of %q", key), stdout, storedValue)
		requireEqual(m.t, fmt.Sprintf("absence of %q", key), exitCode == 3, !isStored)
	}
}

func (m *keyModel) requireStoredKeys(step string) {
	actual := map[string]string{}
	for item, err := range m.connection.Scan(m.t.Context(), "", client.WithLinearizable()) {
		requireEqual(m.t, "error", err, nil)
		actual[item.Key] = string(item.Value)
	}
	if !maps.Equal(actual, m.expected) {
		m.t.Fatalf("after %s, keys = %q, expected %q", step, actual, m.expected)
	}
}

func TestCommandsKeepAnyKeyExactlyOrRefuseIt(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, 1, 0)
	for seed := range 2 * len(keySpellings) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			model := &keyModel{t: t, cluster: cluster, connection: cluster.NewClient(), expected: map[string]string{}}
			deleteAllKeys := func() { cluster.RequireSuccess("del", "--prefix=", "--yes") }
			deleteAllKeys()
			keys := generateKeys(random, seed%len(keySpellings))
			for step := range 25 {
				key := keys[random.IntN(len(keys))]
				model.runRandomStep(random, key, fmt.Sprint(step))
				model.requireStoredKeys(fmt.Sprintf("step %d on %q", step, key))
			}
			_, exported, _ := model.runCommand("", "export", "--linearizable")
			deleteAllKeys()
			_, _, stderr := model.runCommand(exported, "import")
			model.requireStoredKeys("the import of an export, which printed " + stderr)
		})
	}
}

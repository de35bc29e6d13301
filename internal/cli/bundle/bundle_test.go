package bundle

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/transport/auth"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}

var testLayout = Layout{
	Voters: []system.Site{{Name: "voter", Address: "127.0.0.1:1000", Region: "east"}},
	Sites:  []system.Site{{Name: "site", Address: "127.0.0.1:2000", Region: "no"}},
}

func createDeployment(t *testing.T) *Deployment {
	t.Helper()
	directory := t.TempDir()
	testutil.RequireNoError(t, Init(directory, testLayout))
	deployment, err := Open(directory)
	testutil.RequireNoError(t, err)
	return deployment
}

func TestInitKeepsSecretsOutOfReplicaBundles(t *testing.T) {
	d := createDeployment(t)
	requireErrorText(t, Init(d.directory, testLayout), "already exists")
	if region := d.readConfig("voter").LeaderRegion; region != "east" {
		t.Errorf("leader region = %q, expected that of the first voter", region)
	}
	secret, err := ReadAdminToken(d.directory)
	testutil.RequireNoError(t, err)
	paths, _ := filepath.Glob(filepath.Join(BuildPath(d.directory, "site"), "*"))
	var names []string
	for _, path := range paths {
		names = append(names, filepath.Base(path))
		content, _ := os.ReadFile(path)
		if strings.Contains(string(content), secret) || strings.Contains(string(content), system.HashSecret(secret)) {
			t.Errorf("%s contains the administrator's token or its hash", path)
		}
	}
	expected := []string{"ca.pem", "epilog.yaml", "genesis.json", "node-key.pem", "node.pem"}
	if !slices.Equal(names, expected) {
		t.Errorf("bundle files = %q, expected %q", names, expected)
	}
}

func TestRewrittenBundleKeepsCredentialsAndSettings(t *testing.T) {
	d := createDeployment(t)
	directory := BuildPath(d.directory, "site")
	testutil.RequireNoError(t,
		os.WriteFile(filepath.Join(directory, ConfigFile),
			[]byte("address: 127.0.0.1:2000\ndata_dir: state\nlog-retention: 5m\n"), 0o600))
	issuedAt, err := d.ReadIssueTime("site")
	testutil.RequireNoError(t, err)

	moved := []system.Site{{Name: "site", Address: "[::1]:3000", Region: "no"}}
	testutil.RequireNoError(t, d.writeReplicas(moved, testLayout.Voters, moved))
	expected := Config{
		BundleDir: directory, DataDir: filepath.Join(directory, "state"), Address: "[::1]:3000", Region: "no",
		LogRetention: 5 * time.Minute,
	}
	if actual := d.readConfig("site"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("configuration = %+v, expected %+v", actual, expected)
	}
	if actual, _ := d.ReadIssueTime("site"); !actual.Equal(issuedAt) {
		t.Errorf("issue time = %s, expected the original %s", actual, issuedAt)
	}
	requireErrorText(t, d.writeReplicas(testLayout.Voters, nil, nil), `is that of voter "voter"`)
}

func TestAuthorityRotationKeepsMutualTrust(t *testing.T) {
	d := createDeployment(t)
	var nodes []*auth.Credentials
	for _, name := range []string{"voter", "site"} {
		credentials, err := auth.LoadCredentials(BuildPath(d.directory, name))
		testutil.RequireNoError(t, err)
		nodes = append(nodes, credentials)
	}
	original := nodes[0].TLSCertificate().Leaf
	requireErrorText(t, d.ActivateRotation(), "no rotation is prepared")
	testutil.RequireNoError(t, d.PrepareRotation())
	requireErrorText(t, d.FinishRotation(), "still from the old authority")
	for _, runStage := range []func() error{
		d.PrepareRotation, d.ActivateRotation, d.ActivateRotation, d.FinishRotation,
	} {
		testutil.RequireNoError(t, runStage())
		// The nodes receive each stage at different times.
		for _, updated := range nodes {
			testutil.RequireNoError(t, updated.Reload())
			for i, verifier := range nodes {
				_, err := verifier.VerifyPeer(nodes[1-i].TLSCertificate().Leaf)
				testutil.RequireNoError(t, errors.Join(err, verifier.Verify(block.Hash{}, nodes[0].Sign(block.Hash{}))))
			}
		}
	}
	if _, err := nodes[1].VerifyPeer(original); !errors.Is(err, auth.ErrUntrusted) {
		t.Errorf("error for a certificate of the old authority = %v, expected ErrUntrusted", err)
	}
}

var invalidSiteRows = map[string]string{
	"a,h:1\nA,h:2":             `line 3: name "A" is used twice`,
	"a,[::1]:1\nb,[0:0::1]:01": "line 3: a and b both use address [::1]:1",
	"../a,h:1":                 `line 2: name "../a" is invalid`,
	"a,10.0.0.1":               `line 2: address "10.0.0.1" of a is invalid`,
	"a,10.0.0.256:1":           "line 2: address",
	"a,0.0.0.0:1":              "line 2: address",
	"a,[fe80::1%eth0]:1":       "line 2: address",
	"a,h:65536":                "line 2: address",
}

func TestSitesAreValidated(t *testing.T) {
	for rows, expected := range invalidSiteRows {
		_, err := parseSites(strings.NewReader("name,address\n"+rows), true)
		requireErrorText(t, err, expected)
	}
	requireErrorText(t, validateSites(testLayout.Voters, []system.Site{{Name: "a", Address: "127.0.0.1:1001"}}),
		"voter and a both use")
	requireErrorText(t, validateSites(testLayout.Voters, []system.Site{{Name: "a", Address: "h:1", Region: "East"}}),
		"only in case")
}

func FuzzParseSites(f *testing.F) {
	f.Add("Name;Address;Failure Domain\r\na;h:1;rack 1\r\n")
	for rows := range invalidSiteRows {
		f.Add("name,address\n" + rows)
	}
	f.Fuzz(func(t *testing.T, text string) {
		sites, _ := parseSites(strings.NewReader(text), true)
		for _, site := range sites {
			if path := BuildPath("d", site.Name); filepath.Dir(path) != "d/nodes" {
				t.Fatalf("bundle of site %q is %s, expected a child of d/nodes", site.Name, path)
			}
		}
	})
}

func TestConfigErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"region: a\ndata-directory: b": `line 2: unknown key "data-directory"`,
		"data-dir: a\ndata_dir: b":     "line 2: mapping key \"data-dir\" already defined",
		"log-retention: 600":           "line 1: cannot unmarshal",
		"- a":                          `expected lines of the form "key: value"`,
	} {
		_, _, err := parseConfig([]byte(text))
		requireErrorText(t, err, expected)
	}
}

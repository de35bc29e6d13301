// Command generate writes the fixture of one release with that release's own binary:
//
//	git worktree add /tmp/release 2d8a7d4 && go build -C /tmp/release ./cmd/epilog
//	go run ./test/upgrade/generate -release 2d8a7d4 -binary /tmp/release/epilog
//
// It runs a single voter on loopback, commits the history in scenario.go, and records the answers to queries.go.
package main

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/test/upgrade/fixture"
)

func main() {
	release := flag.String("release", "", fmt.Sprintf("Commit of the release: one of %v", fixture.Releases))
	binary := flag.String("binary", "", "Absolute path of the epilog binary of that commit")
	outputDirectory := flag.String("output", "test/upgrade/fixture/testdata", "Directory of the fixtures")
	basePort := flag.Int("base-port", 19000, "First of three free ports on loopback")
	flag.Parse()
	if !slices.Contains(fixture.Releases, *release) || !filepath.IsAbs(*binary) {
		log.Fatalf("-release is %q and -binary is %q, expected one of %v and an absolute path",
			*release, *binary, fixture.Releases)
	}
	directory, err := os.MkdirTemp("", "epilog-fixture")
	requireNoError(err)
	defer os.RemoveAll(directory)
	c := &cluster{
		release: *release, binary: *binary, directory: directory, basePort: *basePort,
		record: fixture.Record{Secrets: map[string]string{}, Inputs: map[string]string{}},
	}
	defer c.stop()
	writeFixture(c, filepath.Join(*outputDirectory, *release))
}

// requireNoError panics instead of exiting, so that main stops the voter.
func requireNoError(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func writeFixture(c *cluster, pathPrefix string) {
	commitHistory(c)
	recordQueries(c)
	c.requireSuccess("backup", "--output", "final.backup")
	c.stop()
	backup, err := os.ReadFile(filepath.Join(c.directory, "final.backup"))
	requireNoError(err)
	for suffix, content := range map[string][]byte{
		fixture.BackupSuffix: backup,
		fixture.DataSuffix:   archiveDataDirectory(c),
		fixture.RecordSuffix: encodeRecord(c),
	} {
		requireNoError(os.WriteFile(pathPrefix+suffix, content, 0o600))
	}
}

// archiveDataDirectory omits the cluster's ID, which names its authority. A test can then start the voter with
// a new bundle, so the fixture has no private key and no certificate that could expire.
func archiveDataDirectory(c *cluster) []byte {
	requireNoError(os.Remove(filepath.Join(c.voter.DataDirectory, "cluster-id")))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	requireNoError(writer.AddFS(os.DirFS(c.voter.DataDirectory)))
	requireNoError(writer.Close())
	return archive.Bytes()
}

// encodeRecord puts each query on one line.
func encodeRecord(c *cluster) []byte {
	encoded, err := json.Marshal(c.record)
	requireNoError(err)
	return append(bytes.ReplaceAll(encoded, []byte(`{"arguments"`), []byte("\n"+`{"arguments"`)), '\n')
}

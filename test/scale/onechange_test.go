package scale_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/test/testcluster"
)

// BenchmarkOneChangedKey times the commands that handle a whole rule set when one key has changed.
func BenchmarkOneChangedKey(b *testing.B) {
	cluster := testcluster.Start(b, *voterCount, *replicaCount)
	path, key := createRuleFile(b, rulePrefix, 1), formatKey(rulePrefix, *keyCount/2)
	cluster.RequireSuccess("apply", "--prefix", rulePrefix, path, "--wait")

	b.Run("apply", func(b *testing.B) {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(b, err)
		versionOffset := bytes.Index(content, []byte(key)) + len(key) + len(`","value":"`)
		for b.Loop() {
			b.StopTimer()
			content[versionOffset] ^= '1' ^ '2'
			testutil.RequireNoError(b, os.WriteFile(path, content, 0o600))
			b.StartTimer()
			cluster.RequireExit(0, "0 added, 1 updated, 0 deleted", "apply", "--prefix", rulePrefix, path)
		}
	})

	b.Run("render", func(b *testing.B) {
		output, connection := filepath.Join(b.TempDir(), "rules.map"), cluster.NewClient()
		renderer := cluster.StartCommand("", "render", "--prefix", rulePrefix, "--format", "haproxy-map",
			"--output", output, "--min-interval", "1ms")
		defer renderer.Interrupt()
		var rendered os.FileInfo
		waitForNewFile := func() {
			for deadline := time.Now().Add(testcluster.Timeout); time.Now().Before(deadline); {
				if current, err := os.Stat(output); err == nil && (rendered == nil || !os.SameFile(rendered, current)) {
					rendered = current
					return
				}
				time.Sleep(time.Millisecond)
			}
			b.Fatal("the file was not replaced")
		}
		waitForNewFile()
		for number := 0; b.Loop(); number++ {
			value := fmt.Sprint("change-", number)
			_, err := connection.Put(b.Context(), key, []byte(value))
			testutil.RequireNoError(b, err)
			waitForNewFile()
			b.StopTimer()
			if content, _ := os.ReadFile(output); !bytes.Contains(content, []byte(value+"\n")) {
				b.Fatalf("the file lacks %q", value)
			}
			time.Sleep(500 * time.Millisecond) // The renderer finishes with the previous file.
			b.StartTimer()
		}
	})
}
